package trades

import (
	"cmp"
	"iter"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/netting"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// In protocol versions 2 and 3, netting goes by value, and settles only its candidates, and only whole. Say that A has a payment of 100 at top priority
// that is no candidate, and a candidate of 150 at normal priority, and that netting brings A 150. A claim keeps the 100
// in A's account, where the next retry finds it.

// smallestUrgent yields the smallest trade of each priority above normal and each day in a position's queue, apart
// from the trades whose numbers are in except.
func (q *Queues) smallestUrgent(key state.PositionKey, except map[uint64]bool) iter.Seq[shortKey] {
	return func(yield func(shortKey) bool) {
		for first, found := q.seekShort(queueHead(key)); found && first.priority() > instruction.Normal; first, found = q.seekShort(first.needing(0)) {
			for next := range q.short.DownFrom(first.needing(0)) {
				if !except[next.number()] && !yield(next) {
					return
				}
				if !except[next.number()] || next == first {
					break
				}
			}
		}
	}
}

// claimsOn returns, by priority, the claims on the positions that a set debits. Netting sees to the set's own trades,
// but only as wholes. So the claims stand for the other short trades with priority, and for those that allow parts.
func (x *Run) claimsOn(set *netSet) (claims [instruction.Top + 1][]netting.Candidate) {
	if x.queues.urgent == 0 && (len(set.trades) == 0 || set.trades[0].priority == instruction.Normal) {
		return claims
	}
	seenTo, looked := map[uint64]bool{}, make([]bool, len(set.positions))
	for i, t := range set.trades {
		switch legs := set.legs[i]; {
		case t.priority == instruction.Normal:
		case !t.partial:
			seenTo[t.number] = true
		case legs.Securities.Quantity > 0 && legs.Cash.Quantity > 0:
			claims[t.priority] = append(claims[t.priority], t.claimForPart(legs))
		}
	}
	for i, t := range x.warmed(&set.trades, x.prefetchLacked) {
		for side, leg := range [...]netting.Leg{set.legs[i].Securities, set.legs[i].Cash} {
			if leg.Quantity == 0 || looked[leg.From] {
				continue
			}
			looked[leg.From] = true
			key, least := t.legs()[side].from, [len(claims)]uint64{}
			for short := range x.queues.smallestUrgent(key, seenTo) {
				x.Charge(state.SeekWork)
				least[short.priority()] = min(cmp.Or(least[short.priority()], state.MaxPosition), short.need())
			}
			for priority, need := range least {
				if need > 0 {
					claim := netting.Trade{Cash: netting.Leg{From: leg.From, Quantity: int64(need)}}
					claims[priority] = append(claims[priority], netting.Candidate{Trade: claim, Standing: netting.Claim, Member: key.Member})
				}
			}
		}
	}
	return claims
}

// claimForPart returns a claim on each of a trade's legs. A DVP's queue gives it a claim only on the leg that it lacks, so
// netting could bring it that one and spend the other. A separate claim on the other leg would not do: a DVP whose
// bonds never come would keep its buyer's cash out of netting for good.
func (t *trade) claimForPart(legs netting.Trade) netting.Candidate {
	price := t.need
	if t.lacking != instruction.AwaitingCash {
		price = max(t.part(t.leastPart()).Amount, 1)
	}
	whole := netting.Size{Securities: legs.Securities.Quantity, Cash: legs.Cash.Quantity}
	legs.Securities.Quantity, legs.Cash.Quantity = int64(t.leastPart()), min(int64(price), whole.Cash)
	return netting.Candidate{Trade: legs, Standing: netting.Claim, Member: t.lacks().Member, Whole: whole}
}

// mayClaimBoth reports whether netting may keep both legs for a part of the trade, beside the trade itself.
func (t *trade) mayClaimBoth() bool { return t.wishes.parts != 0 && t.bond != 0 && t.cash != 0 }

// claimedBeside returns what other trades' claims may keep of a leg's position beyond what it owes, before the trade is due.
// After the upgrade, only the moment that was in hand may have any.
func (x *Run) claimedBeside(t *trade, leg movement) uint64 {
	if r := x.register; x.Protocol >= 4 && r.phase != admittingForWindows && r.phase != nettingWindows && !r.keptForSeniors {
		return 0
	}
	d := &x.queues.debts
	parts := x.inOneWord(d.parts.Get(d.wordOf(leg.from)))
	if t.mayClaimBoth() {
		parts -= leg.quantity
	}
	if parts > 0 && x.Protocol >= 3 { // Only the trades that are due sooner can be netted by then.
		sooner := x.queues.pressedFrom(leg.from, t.due-1)
		parts = min(parts, sooner)
	}
	return parts
}
