package ledger

import (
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
	t := tradeOf(&p.Instruction, body, party{from.member, from.account}, party{to.member, to.account}, x.ledger.calendar)
	sender := t.instructions[0].sender
	if p.Schedule.Hold {
		t.held = t.sidesOf(sender)
	}
	other := x.matchFor(&p.Instruction)
	full := other == nil && x.register.shareOf(sender).open >= x.ledger.Limits.Open
	switch {
	case other != nil:
		t = joined(t, other)
		t.step = 0
	case p.Kind.OneSided():
		t.step = instruction.Unmatched
	}
	t.number, t.partial = x.register.numbered+1, t.partial && !full
	t.revocations = [2]uint32{x.register.shareOf(from.member).revocations, x.register.shareOf(to.member).revocations}
	t.setDay(x.ledger.calendar.DateAt(max(t.due, x.block.Time)), x.ledger.calendar)
	outcome, moved := x.advance(t)
	if !outcome.Ended() {
		if full {
			return instruction.TooManyOpen
		}
		x.ownRegister().numbered++
	}
	x.report(other, t, outcome, moved)
	return reported
}

// matchFor returns the other side of an instruction, or nil. Of several it takes the nearest
// in amount, then the oldest.
func (x *execution) matchFor(in *instruction.Instruction) *trade {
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
	wanted := matchEntry{terms: matchingTerms(in, side), amount: in.Amount}
	above, below := x.firstLive(wanted), x.firstLiveBelow(wanted)
	if !allowed(above) {
		above = nil
		if in.Kind.Receives() && tolerance.Threshold >= in.Amount { // A seller's amount beyond the threshold may differ by more.
			above = x.firstLive(matchEntry{terms: wanted.terms, amount: tolerance.Threshold + 1})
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
func (x *execution) firstLive(wanted matchEntry) (found *trade) {
	x.register.unmatched.AscendGreaterOrEqual(wanted, x.untilLive(wanted, &found))
	return found
}

// firstLiveBelow returns the oldest of those with the highest amount that is below the wanted one.
func (x *execution) firstLiveBelow(wanted matchEntry) (found *trade) {
	if wanted.amount > 0 {
		x.register.unmatched.DescendLessOrEqual(matchEntry{wanted.terms, wanted.amount - 1, math.MaxUint64}, x.untilLive(wanted, &found))
	}
	if found == nil {
		return nil
	}
	return x.firstLive(matchEntry{terms: wanted.terms, amount: found.whole.Amount})
}

func (x *execution) untilLive(wanted matchEntry, found **trade) func(matchEntry) bool {
	steps := 0
	return func(entry matchEntry) bool {
		steps++
		if entry.terms != wanted.terms || steps > maxMatchSteps {
			return false
		}
		if t := x.register.trade(entry.number); x.isLive(t) {
			*found = t
		}
		return *found == nil
	}
}
