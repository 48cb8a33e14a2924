package ledgernode

import (
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/link"
)

// The settlement clock works only in blocks, so it must not wait for one. But no block opens before an interval after its
// parent's time, and readers rely on that: see access.Moment. So a proposer hurries the next block by dating its own back, as
// it does if that is full. It is then dated an interval ago, or at the time that it needs if that is later.

// hurried has the block after a selection's open at once if the clock is behind, and otherwise no later than a night falls due.
func hurried(selection link.Selection, parent ledger.Outlook, now time.Time, interval time.Duration) link.Selection {
	switch night := time.UnixMilli(parent.Night); {
	case parent.IsBehind:
	case parent.Night == 0 || night.Sub(now) >= interval:
		return selection
	case !night.After(now): // This block begins the night.
		selection.NeededTime = max(selection.NeededTime, uint64(parent.Night))
	case !selection.Full:
		selection.NeededTime = max(selection.NeededTime, uint64(night.Add(-interval).UnixMilli()))
	}
	selection.Full = true
	return selection
}
