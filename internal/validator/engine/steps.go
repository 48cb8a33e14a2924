package engine

import (
	"time"

	"github.com/tidewater-clearing/tidewater/internal/link"
	"github.com/tidewater-clearing/tidewater/internal/link/timeline"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// noteSteps enters in the timeline the steps that notices to the ledger node reveal.
func (e *Engine) noteSteps(now time.Time, notices []link.Notice) {
	note := func(height uint64, ofTransfers, ofClosing timeline.Step) {
		if chain.IsClosing(height) {
			e.steps.Note(height, ofClosing, now)
		} else {
			e.steps.Note(height, ofTransfers, now)
		}
	}
	for _, notice := range notices {
		switch notice := notice.(type) {
		case link.Check:
			e.steps.Note(notice.Candidate.Height, timeline.Backed, now)
		case link.Validated:
			note(notice.Block.Height, timeline.Validated, timeline.Closing)
		case link.Certified:
			note(notice.Certificate.Height, timeline.Ratified, timeline.Closed)
		}
	}
}
