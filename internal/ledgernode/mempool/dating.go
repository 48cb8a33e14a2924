package mempool

import (
	"bytes"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// Nothing may count as of a time before it was sent. So each signature says when it was made, and the ledger skips an
// instruction in a block that is dated more than the clocks' tolerance before that. That rule alone is safe. This file
// keeps it from making transfers late:
//
//   - A proposer dates its block late enough for all that the block holds.
//   - A candidate is refused if it could have done so without leaving the timetable. Otherwise a faulty proposer could
//     take every waiting batch, and so not censor, and yet have all of them skipped.
//   - If a block skips an instruction all the same, the relay that took it from the desk batches its envelope again.

// NeededTime returns the earliest time at which a block that is held would skip none of its instructions.
func (p *Pool) NeededTime(block *chain.Block) uint64 {
	var latest int64
	for _, digest := range block.Batches {
		if h := p.held.checked(digest); h != nil {
			latest = max(latest, p.lastSignedAt(h))
		}
	}
	return uint64(max(0, latest-p.limitsIn(block.Electorate).clockTolerance.Milliseconds()))
}

// IsDatedTooEarly reports whether a candidate that is held would skip instructions for no good reason. One interval
// after the parent is always late enough, since validators with slow clocks accept no more.
func (p *Pool) IsDatedTooEarly(candidate *chain.Block, parentsTime uint64) bool {
	onTimetable := parentsTime + uint64(p.limitsIn(candidate.Electorate).interval.Milliseconds())
	return candidate.Time < min(p.NeededTime(candidate), onTimetable)
}

// lastSignedAt returns the latest time in any of a batch's signatures. Checking a batch notes it, so it is worked out here
// only for this relay's own batches.
func (p *Pool) lastSignedAt(h *heldBatch) int64 {
	if h.signedAt == nil {
		h.signedAt = new(int64)
		for index := range h.Envelopes {
			*h.signedAt = max(*h.signedAt, p.signedAt(h, index))
		}
	}
	return *h.signedAt
}

// signedAt is lastSignedAt for one of a batch's envelopes.
func (p *Pool) signedAt(h *heldBatch, index int) (latest int64) {
	if s := p.submissions.outstanding[h.keys[index]]; s != nil && bytes.Equal(s.Dispatch, h.Envelopes[index].Dispatch) {
		return s.signedAt
	}
	var in instruction.Instruction
	latest = h.Envelopes[index].Sending().SentAt
	for _, body := range h.Envelopes[index].Bodies {
		if in.ParseBody(body) == nil {
			latest = max(latest, in.SignedAt())
		}
	}
	return latest
}

// takeBackSkipped takes a block that is about to be final. It returns a function to call once the block's batches count
// as final, which makes the envelopes of which it skipped any part new to the pool, and queues those that were submitted here.
func (p *Pool) takeBackSkipped(block *chain.Block) (requeue func()) {
	limits := p.limitsIn(block.Electorate)
	var skipped []key
	var again []submission
	for _, digest := range block.Batches {
		h := p.held.checked(digest)
		if h == nil || p.lastSignedAt(h)-int64(block.Time) <= limits.clockTolerance.Milliseconds() {
			continue
		}
		for index, k := range h.keys {
			if p.signedAt(h, index)-int64(block.Time) <= limits.clockTolerance.Milliseconds() {
				continue
			}
			skipped = append(skipped, k)
			if s := p.submissions.outstanding[k]; s != nil {
				again = append(again, submission{submitted: s.submitted, heldUntil: s.signedAt - (limits.clockTolerance + limits.interval).Milliseconds()})
			}
		}
	}
	return func() {
		for _, k := range skipped {
			delete(p.held.index, k)
		}
		for _, s := range again {
			p.enter(s.submitted).heldUntil = s.heldUntil
		}
	}
}

// isEarly reports whether the next block would probably skip a submission again. While the chain's time lags, it would
// otherwise be batched for every block.
func (p *Pool) isEarly(s *submission) bool { return int64(p.chain.finalTime) < s.heldUntil }
