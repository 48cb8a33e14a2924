package naive

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// This file is the funded trades of docs/specification/settlement.md.

const tradesInARound = 1024

// nextDue returns the earliest due time between two times, both included, whose trades have yet to be judged.
func (n *Ledger) nextDue(first, last int64) (due int64, found bool) {
	for _, t := range n.trades {
		if t.step == instruction.AwaitingDate && t.due > n.judged && first <= t.due && t.due <= last {
			due, last, found = t.due, t.due, true
		}
	}
	return due, found
}

// settleFunded is for a due time.
func (n *Ledger) settleFunded() {
	if n.judged = n.now; n.isOnHoliday(n.now) {
		return
	}
	small, before := n.smallMembers(), len(n.Leaves)
	funded := func(isSmall bool) []*trade {
		return n.sorted(byBond, func(t *trade) bool {
			return n.fallsDue(t) && small[t.terms().Sender()] == isSmall && n.isFunded(t, nil)
		})
	}
	ofSmall, ofOthers := funded(true), funded(false)
	n.tryWhole(ofSmall)
	n.settleTogether(n.largestFundedSet(small))
	n.tryWhole(inRounds(ofOthers))
	n.settleTogether(n.largestFundedSet(small))
	n.dateFrom(before)
	n.Funded = append(n.Funded, n.Leaves[before:]...)
}

func (n *Ledger) fallsDue(t *trade) bool { return t.step == instruction.AwaitingDate && t.due == n.now }

func (n *Ledger) smallMembers() map[uint64]bool {
	counts, small := map[uint64]int{}, map[uint64]bool{}
	for _, t := range n.where(n.fallsDue) {
		counts[t.terms().Sender()]++
	}
	for member, own := range counts {
		together := 0
		for _, count := range counts {
			together += min(count, own)
		}
		small[member] = together <= n.limits.Window/2
	}
	return small
}

func inRounds(trades []*trade) []*trade {
	var rounds [][]*trade
	sent := map[uint64]int{}
	for _, t := range trades {
		round := sent[t.terms().Sender()] / tradesInARound
		sent[t.terms().Sender()]++
		if round == len(rounds) {
			rounds = append(rounds, nil)
		}
		rounds[round] = append(rounds[round], t)
	}
	return slices.Concat(rounds...)
}

// tryWhole leaves what doesn't settle as it was.
func (n *Ledger) tryWhole(trades []*trade) {
	for _, t := range trades {
		if t.hasLinks() || n.overdue(t) || t.revoked != 0 {
			continue
		}
		untried := *t
		if outcome, moved := n.try(t, false); outcome == instruction.Settled {
			n.report(t, outcome, moved)
		} else {
			*t = untried
		}
	}
}

// largestFundedSet starts from all that may be in it. A trade that is not funded with all their credits is in no funded set.
func (n *Ledger) largestFundedSet(small map[uint64]bool) []*trade {
	set, _, _ := n.nettingProblem(n.sorted(byBond, func(t *trade) bool {
		legs := t.legs()
		creditsTooMuch := slices.ContainsFunc(legs[:], func(l leg) bool { return l.quantity > 0 && n.positions[l.to] >= 1<<61 })
		return n.fallsDue(t) && small[t.terms().Sender()] && !t.isOpening() && !creditsTooMuch
	}))
	for {
		rest := slices.DeleteFunc(slices.Clone(set), func(t *trade) bool { return !n.isFunded(t, set) })
		if len(rest) == len(set) {
			return set
		}
		set = rest
	}
}

// isFunded counts what a set credits as held.
func (n *Ledger) isFunded(t *trade, set []*trade) bool {
	for _, at := range t.debits() {
		if owed := n.owedBy(at); owed >= uint64(n.limits.Owed) || owed > n.positions[at]+creditsTo(at, set) || n.isToPayOut(at) {
			return false
		}
	}
	return true
}

func creditsTo(at position, set []*trade) (sum uint64) {
	for _, t := range set {
		for _, leg := range t.legs() {
			if leg.to == at {
				sum += leg.quantity
			}
		}
	}
	return sum
}

func (n *Ledger) owedBy(at position) (sum uint64) {
	for _, t := range n.where(func(t *trade) bool { return t.step != instruction.Unmatched && !t.isSweep() }) {
		legs := t.legs()
		for _, leg := range legs {
			if leg.from == at {
				sum += min(leg.quantity, 1<<47)
			}
		}
		if cash, closing := legs[1], t.terms().Schedule.Repo.Amount; t.isOpening() && cash.to == at && closing > cash.quantity {
			sum += min(closing-cash.quantity, 1<<47)
		}
	}
	return sum
}

// isToPayOut reports whether a position is that of a payout which is due, and has yet to begin paying.
func (n *Ledger) isToPayOut(at position) bool {
	return slices.ContainsFunc(n.payouts, func(p *payout) bool {
		return at == position{p.From, p.Currency} && p.due <= n.now && p.step != instruction.Paying
	})
}
