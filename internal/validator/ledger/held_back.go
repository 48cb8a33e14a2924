package ledger

import "github.com/tidewater-clearing/tidewater/instruction"

// A due trade that doesn't wait has only one try, and may count on what another trade of the same cycle brings it. Say
// that A pays B 100, and B pays C that 100. If A's payment is held back for a trade with priority that the cycle has had
// no time for, then B's must stay due with it, or it would end as short of cash.

// delayedCredits are the positions that trades which are held back would credit, directly or through other trades.
type delayedCredits map[positionKey]bool

// delayedAmong follows the credits of those trades that are held back through the others that are still open. A trade of
// more than some priority has had its turn, so if it is still due, it is held back too.
func (x *execution) delayedAmong(trades []*trade, priority instruction.Priority) delayedCredits {
	if x.queues.dated.size == 0 {
		return nil
	}
	var reached []*trade
	debits := map[positionKey][]*trade{}
	for _, t := range trades {
		switch t = x.register.trade(t.number); {
		case t == nil:
		case t.priority > priority && t.step == instruction.AwaitingDate || x.dueAhead(t) != nil:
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

// staysDueFor reports whether a due trade is short of a position whose credit is delayed, and is to stay due for that.
// A normal trade that waits needn't, since it is netted just as well once it is short. But one of high priority would
// then be tried after the due trades of its priority that it pays.
func (x *execution) staysDueFor(t *trade, delayed delayedCredits) bool {
	if t.wait && t.priority == instruction.Normal || x.block.Time > t.lapse {
		return false
	}
	for _, leg := range t.legs() {
		if delayed[leg.from] && x.balance(leg.from) < leg.quantity {
			return true
		}
	}
	return false
}
