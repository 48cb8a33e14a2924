package gateway

import (
	"cmp"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/iso20022"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// A gateway of format 1 may have stopped within a block. Its cursor is a place in that block's tree, which no migration
// keeps. So the block is read again, and what the old state has made of it shows which outcomes have had their replies.

func (old *oldState) noteSplitBlock(s *state) {
	s.Progress.SplitHeight = s.Progress.Cursor.Height
	for _, p := range s.Postings.rows {
		if p.Height == s.Progress.SplitHeight {
			s.Progress.SplitPostings++
		}
	}
	endedAt, last := map[int64][]string{}, int64(0)
	for name, was := range old.Entries.rows {
		if !was.Rejected && was.Outcome.Ended() && was.Outcome != instruction.Expired {
			endedAt[was.Ended], last = append(endedAt[was.Ended], cmp.Or(was.Ref, name)), max(last, was.Ended)
		}
	}
	for _, ref := range endedAt[last] {
		s.OldEndings.set(ref, &struct{}{})
	}
}

// wasReportedInFormat1 must be given each outcome once, in order.
func (g *Gateway) wasReportedInFormat1(o receipt.FeedOutcome) bool {
	p, in := &g.Progress, &o.Instruction
	switch {
	case o.Height != p.SplitHeight:
		for ref := range g.OldEndings.rows {
			g.OldEndings.set(ref, nil)
		}
		return false
	case p.SplitPostings > 0:
		for _, made := range g.desk.Postings(o, new(iso20022.Message)) {
			if !made.IsCash() {
				p.SplitPostings--
			}
		}
		return true
	case !g.isOwn(in): // An allegement is never announced twice.
		return false
	case g.OldEndings.rows[in.Ref] != nil:
		return true
	}
	// The same step again is news only if a part has settled, or a request has changed the trade.
	e := g.Entries.rows[g.nameOf(in.Ref)]
	mayBeNews := o.Moved().Quantity > 0 || o.Progress.Held|o.Progress.Cancelling != 0 || g.reading.acted[act{instruction.Release, in.Ref}]
	return e != nil && e.Outcome == o.Outcome && !mayBeNews
}
