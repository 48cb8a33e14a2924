package ledger

import (
	"cmp"
	"iter"
	"math"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
)

// maxMatchSteps bounds how many unmatched trades the search looks at, above the wanted amount and
// again below it. It skips only those that are about to lapse or be cancelled. They all come from the
// one counterparty and have this very trade's terms, so no third party can hide a match behind them.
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
func (x *execution) matchFor(in *instruction.Instruction, own *trade) (best *trade) {
	side, oneSided := in.Kind.OtherSide()
	if !oneSided {
		return nil
	}
	first := own.matchKey(side)
	for group := termSet(0); group <= allTerms; group++ {
		next, found := x.queues.unmatched.seek(first.in(group, 0))
		if !found || next.mandatory() != first.mandatory() {
			break
		}
		group = next.group() // Those before it are empty.
		wanted := first.in(group, own.optional.digest(group)).with(in.Amount, 0)
		best = nearer(best, x.matchUnder(wanted, in), in.Amount)
	}
	return best
}

// matchUnder returns the best match among the trades whose keys have the wanted terms, or nil.
func (x *execution) matchUnder(wanted matchKey, in *instruction.Instruction) *trade {
	var tolerance genesis.Tolerance
	if in.Schedule.Dated() {
		tolerance = x.ledger.settlement.Tolerance(in.Currency)
	}
	ifAllowed := func(t *trade) *trade {
		switch {
		case t == nil:
		case in.Kind.Receives() && tolerance.Allows(t.whole.Amount, in.Amount), !in.Kind.Receives() && tolerance.Allows(in.Amount, t.whole.Amount):
			return t
		}
		return nil
	}
	above := ifAllowed(x.firstLive(wanted))
	if above != nil && above.whole.Amount == in.Amount {
		return above
	}
	if above == nil && in.Kind.Receives() && tolerance.Threshold >= in.Amount { // A seller's amount beyond the threshold may differ by more.
		above = ifAllowed(x.firstLive(wanted.with(tolerance.Threshold+1, 0)))
	}
	return nearer(above, ifAllowed(x.firstLiveBelow(wanted)), in.Amount)
}

// nearer returns the trade that is nearer to an amount, or if neither is, the older. Either may be nil.
func nearer(a, b *trade, amount uint64) *trade {
	if a == nil || b == nil {
		return cmp.Or(a, b)
	}
	distance := func(t *trade) uint64 { return max(t.whole.Amount, amount) - min(t.whole.Amount, amount) }
	if cmp.Or(cmp.Compare(distance(a), distance(b)), cmp.Compare(a.number, b.number)) < 0 {
		return a
	}
	return b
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
