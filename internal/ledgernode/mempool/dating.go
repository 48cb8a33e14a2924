package mempool

import (
	"slices"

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

// NeededTime returns the earliest time at which a block whose batches are here would skip none of its instructions.
func (p *Pool) NeededTime(block *chain.Block) uint64 {
	var latest int64
	for _, digest := range block.Batches {
		if h := p.shelf.byDigest[digest]; h != nil {
			latest = max(latest, h.lastSignedAt())
		}
	}
	return uint64(max(0, latest-p.limitsIn(block.Electorate).clockTolerance.Milliseconds()))
}

func (h *heldBatch) lastSignedAt() (latest int64) {
	if h.isChecked() {
		return slices.Max(h.signedAt)
	}
	var in instruction.Instruction
	for _, e := range h.Envelopes {
		latest = max(latest, e.Sending().SentAt)
		for _, body := range e.Bodies {
			if in.ParseBody(body) == nil {
				latest = max(latest, in.SignedAt())
			}
		}
	}
	return latest
}

// IsDatedTooEarly reports whether a candidate that is held would skip instructions for no good reason. One interval
// after the parent is always late enough, since validators with slow clocks accept no more.
func (p *Pool) IsDatedTooEarly(candidate *chain.Block, parentsTime uint64) bool {
	onTimetable := parentsTime + uint64(p.limitsIn(candidate.Electorate).leastInterval.Milliseconds())
	return candidate.Time < min(p.NeededTime(candidate), onTimetable)
}

// carriedOut ends the submissions in a batch of a final block. An envelope of which the block has skipped any part is new
// to the pool again, and waits at its relay until the next block will probably carry it out.
func (p *Pool) carriedOut(h *heldBatch, block *chain.Block) {
	limits := p.limitsIn(block.Electorate)
	for i, k := range h.keys {
		s, signedAt := p.submissions.byKey[k], int64(0)
		if h.isChecked() {
			signedAt = h.signedAt[i]
		} else if signedAt = h.Envelopes[i].Sending().SentAt; s != nil {
			signedAt = max(signedAt, s.SignedAt)
		}
		if signedAt-int64(block.Time) <= limits.clockTolerance.Milliseconds() {
			p.submissions.end(s)
			continue
		}
		delete(p.shelf.byEnvelope, k)
		p.dispatches.refundOne(h.labels[i].dispatch, h.slot)
		if s != nil {
			s.batch, s.heldUntil = nil, s.SignedAt-(limits.clockTolerance+limits.leastInterval).Milliseconds()
		}
	}
}

// lateUntil returns the time that a final block must have before an envelope which arrives now may be batched. That is just
// after the last of its deadlines that have passed by this relay's clock. The chain's time can lag by minutes, and the
// envelope's signatures may be too old to keep such a block from carrying it out.
//
// Only the arrival counts. An instruction whose deadline passes later was sent in time. To wait for those too would hold an
// envelope with deadlines a second apart until the last of them, and all would expire.
func (p *Pool) lateUntil(e *instruction.Envelope) (until int64) {
	now := p.TrueTime(p.now).UnixMilli()
	for _, deadline := range e.Deadlines {
		if deadline < now {
			until = max(until, deadline+1)
		}
	}
	return until
}

// isHeldBack reports whether a submission must wait for a later final block.
func (p *Pool) isHeldBack(s *submission) bool {
	if s.lateUntil > p.TrueTime(p.now).UnixMilli() { // The clock was fast when it came.
		s.lateUntil = p.lateUntil(s.Envelope)
	}
	return int64(p.FinalTime) < max(s.heldUntil, s.lateUntil)
}

// holdsTooMuchFor reports whether a new envelope would be held back, and its payer has its share of those already. All that
// is held may be queued at once, so the share is what one cut is sure to take.
func (p *Pool) holdsTooMuchFor(e *instruction.Envelope) bool {
	payer := payerOf(e.Sender())
	return p.submissions.held.byPayer[payer] >= p.shares.weight(payer)*firstBulk &&
		p.submissions.byKey[keyOf(e.Contents)] == nil && int64(p.FinalTime) < p.lateUntil(e)
}
