package ledger

import "github.com/tidewater-clearing/tidewater/instruction"

// A due trade that doesn't wait has only one try, and may count on what another trade of the same cycle brings it. Say
// that A pays B 100, and B pays C that 100. If A's payment is held back for a trade with priority that the cycle has had
// no time for, then B's must stay due with it, or it would end as short of cash.

// delayedCredits are the positions that trades which are held back would credit, directly or through other trades.
type delayedCredits map[positionKey]bool

// delayedAmong follows the credits of those trades that are held back through the others that are still open. A trade of
// high priority has had its turn, so if it is still due, it is held back too.
func (x *execution) delayedAmong(trades []*trade) delayedCredits {
	if x.queues.dated.size == 0 {
		return nil
	}
	var reached []*trade
	debits := map[positionKey][]*trade{}
	for _, t := range trades {
		switch t = x.register.trade(t.number); {
		case t == nil:
		case t.priority > instruction.Normal && t.step == instruction.AwaitingDate || x.dueAhead(t) != nil:
			reached = append(reached, t)
		default:
			for _, leg := range t.legs() {
				if leg.quantity > 0 {
					debits[leg.from] = append(debits[leg.from], t)
				}
			}
		}
	}
	delayed := delayedCredits{}
	for ; len(reached) > 0; reached = reached[1:] {
		for _, leg := range reached[0].legs() {
			if leg.quantity > 0 && !delayed[leg.to] {
				delayed[leg.to], reached = true, append(reached, debits[leg.to]...)
			}
		}
	}
	return delayed
}

// staysDueFor reports whether a due trade of normal priority is short of a position whose credit is delayed, and is to
// stay due for that. One that waits needn't, since it is netted just as well once it is short.
func (x *execution) staysDueFor(t *trade, delayed delayedCredits) bool {
	if t.wait || x.block.Time > t.lapse {
		return false
	}
	for _, leg := range t.legs() {
		if delayed[leg.from] && x.balance(leg.from) < leg.quantity {
			return true
		}
	}
	return false
}

// tryHigh tries the due trades of high priority in order. One that stays due holds back the normal trades from its
// positions, so it does that only if the earlier ones that are still due would cover it. Even one that waits stays due
// then, or it would be tried after the due trades that it pays.
func (x *execution) tryHigh(trades []*trade) {
	// pending is what the trades that are still due would add to each position, or take from it.
	pending := map[positionKey]int64{}
	for _, t := range trades {
		x.tryDue(t, func() bool {
			legs, covered := x.legsAfter(t, pending)
			now, coveredNow := x.legsAfter(t, nil)
			return covered && x.block.Time <= t.lapse && (!coveredNow || legs[0].quantity > now[0].quantity)
		})
		if t = x.register.trade(t.number); t == nil || t.step != instruction.AwaitingDate {
			continue
		}
		if legs, covered := x.legsAfter(t, pending); covered {
			for _, leg := range legs {
				pending[leg.from] -= int64(leg.quantity)
				pending[leg.to] += int64(leg.quantity)
			}
		}
	}
}

// legsAfter returns what a trade would move after some changes to the positions, and whether they would cover that.
func (x *execution) legsAfter(t *trade, changes map[positionKey]int64) (legs [2]movement, covered bool) {
	legs = t.legs()
	holds := func(leg movement) uint64 { return uint64(max(int64(x.balance(leg.from))+changes[leg.from], 0)) }
	if held := holds(legs[0]); held < legs[0].quantity && held >= t.leastPart() {
		legs[0].quantity, legs[1].quantity = held, t.part(held).Amount
	}
	return legs, holds(legs[0]) >= legs[0].quantity && holds(legs[1]) >= legs[1].quantity
}

// awaitsCycle reports whether t is a due trade of high priority that can't settle in full yet. Only a cycle can tell
// whether what it lacks is held back, so a short trade that gives way to it must not use up its try.
func (x *execution) awaitsCycle(t *trade) bool {
	if t.step != instruction.AwaitingDate || t.priority != instruction.High {
		return false
	}
	legs, covered := x.legsAfter(t, nil)
	return !covered || legs != t.legs()
}
