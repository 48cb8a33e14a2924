package ledger

import (
	"iter"
	"math"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
)

// maxMatchSteps bounds the search for a match in each direction. It passes only over instructions that
// are about to lapse or be cancelled, and that the one counterparty sent for this very trade.
const maxMatchSteps = 16

// enter takes in a trade that may stay open. Unless it is refused outright, it writes its own leaf.
func (x *execution) enter(p *prepared, body []byte) instruction.Outcome {
	from, to, refusal := x.locateBoth(p)
	if refusal != unrefused {
		return refusal
	}
	t := tradeOf(&p.Instruction, body, Ref{Key: p.key, Terms: p.terms}, party{from.member, from.account}, party{to.member, to.account}, x.ledger.calendar)
	sender := t.sides[0].sender
	if p.Schedule.Hold {
		t.held = t.sidesOf(sender)
	}
	other := x.matchFor(&p.Instruction, &t)
	full := other == nil && x.register.shareOf(sender).open >= x.ledger.Limits.Open
	switch {
	case other != nil:
		t = joined(&t, other)
		t.step = 0
	case p.Kind.OneSided():
		t.step = instruction.Unmatched
	}
	t.number, t.partial = x.register.numbered+1, t.partial && !full
	t.revocations = [2]uint32{x.register.shareOf(from.member).revocations, x.register.shareOf(to.member).revocations}
	t.setDay(x.ledger.calendar.DateAt(max(t.due, x.block.Time)), x.ledger.calendar)
	near := hints{from.hint, to.hint}
	if p.Kind == instruction.Pay {
		near = hints{to.hint, from.hint}
	}
	outcome, moved := x.advance(&t, near)
	if !outcome.Ended() {
		if full {
			return instruction.TooManyOpen
		}
		x.ownRegister().numbered++
	}
	x.report(other, &t, outcome, moved)
	return reported
}

// matchFor returns the other side of an instruction, or nil. Of several it takes the nearest
// in amount, then the oldest.
func (x *execution) matchFor(in *instruction.Instruction, own *trade) *trade {
	side, oneSided := in.Kind.OtherSide()
	if !oneSided {
		return nil
	}
	var tolerance genesis.Tolerance
	if in.Schedule.Dated() {
		tolerance = x.ledger.settlement.Tolerance(in.Currency)
	}
	allowed := func(t *trade) bool {
		if t == nil {
			return false
		}
		if in.Kind.Receives() {
			return tolerance.Allows(t.whole.Amount, in.Amount)
		}
		return tolerance.Allows(in.Amount, t.whole.Amount)
	}
	wanted := own.matchKey(side).with(in.Amount, 0)
	above, below := x.firstLive(wanted), x.firstLiveBelow(wanted)
	if !allowed(above) {
		above = nil
		if in.Kind.Receives() && tolerance.Threshold >= in.Amount { // A seller's amount beyond the threshold may differ by more.
			above = x.firstLive(wanted.with(tolerance.Threshold+1, 0))
		}
	}
	switch {
	case !allowed(above) && !allowed(below):
		return nil
	case !allowed(above):
		return below
	case !allowed(below):
		return above
	}
	if up, down := above.whole.Amount-in.Amount, in.Amount-below.whole.Amount; up < down || up == down && above.number < below.number {
		return above
	}
	return below
}

// firstLive returns the oldest of those with the lowest amount that is at least the wanted one.
func (x *execution) firstLive(wanted matchKey) *trade {
	return x.firstLiveAmong(x.queues.unmatched.from(wanted), wanted)
}

// firstLiveBelow returns the oldest of those with the highest amount that is below the wanted one.
func (x *execution) firstLiveBelow(wanted matchKey) *trade {
	if wanted.amount() == 0 {
		return nil
	}
	newest := x.firstLiveAmong(x.queues.unmatched.downFrom(wanted.with(wanted.amount()-1, math.MaxUint64)), wanted)
	if newest == nil {
		return nil
	}
	return x.firstLive(wanted.with(newest.whole.Amount, 0))
}

func (x *execution) firstLiveAmong(keys iter.Seq2[matchKey, struct{}], wanted matchKey) *trade {
	steps := 0
	for key := range keys {
		steps++
		if key.terms() != wanted.terms() || steps > maxMatchSteps {
			break
		}
		if t := x.register.trade(key.number()); x.isLive(t) {
			return t
		}
	}
	return nil
}
