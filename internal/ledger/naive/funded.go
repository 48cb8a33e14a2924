package naive

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// nextDue returns the first due time from one time to another that has yet to be judged, and whether there is one.
func (n *Ledger) nextDue(first, last int64) (due int64, found bool) {
	for _, t := range n.trades {
		if t.step == instruction.AwaitingDate && t.due > n.judged && first <= t.due && t.due <= last {
			last, found = t.due, true
		}
	}
	return last, found
}

// settleFunded sees to the trades that fall due now.
func (n *Ledger) settleFunded() {
	n.judged = n.now
	funded := n.sorted(byBond, func(t *trade) bool {
		return t.step == instruction.AwaitingDate && t.due == n.now && (n.cutOffOf(t) <= n.now || n.isFunded(t))
	})
	first, round, counts := len(n.Leaves), map[*trade]int{}, map[uint64]int{}
	for _, t := range funded {
		round[t] = counts[t.terms().Sender()] / 1024
		counts[t.terms().Sender()]++
	}
	slices.SortStableFunc(funded, func(a, b *trade) int { return round[a] - round[b] })
	for _, t := range funded {
		if n.cutOffOf(t) <= n.now {
			if ending := n.roll(t); ending != 0 {
				n.step(t, ending)
			}
			continue
		}
		if t.hasLinks() || n.now > n.lapse(t) || t.revoked != 0 || n.isOnHoliday(n.now) {
			continue
		}
		untried := *t
		if outcome, moved := n.try(t, false); outcome == instruction.Settled {
			n.report(t, outcome, moved)
		} else {
			*t = untried
		}
	}
	n.dateFrom(first)
}

func (n *Ledger) isFunded(t *trade) bool {
	return !slices.ContainsFunc(t.debits(), func(at position) bool {
		paysOut := func(p *payout) bool {
			return p.step != instruction.Paying && p.due <= n.now && at == position{p.From, p.Currency}
		}
		return !n.holdsAllItOwes(at) || slices.ContainsFunc(n.payouts, paysOut)
	})
}

func (n *Ledger) holdsAllItOwes(at position) bool {
	return n.owedBy(at) < uint64(n.limits.Owed) && n.owedBy(at) <= n.positions[at]
}

func (n *Ledger) owedBy(at position) (sum uint64) {
	for _, t := range n.where(func(t *trade) bool { return t.step != instruction.Unmatched && !t.isSweep() }) {
		for _, leg := range t.legs() {
			if leg.from == at {
				sum += min(leg.quantity, 1<<47)
			}
		}
	}
	return sum
}
