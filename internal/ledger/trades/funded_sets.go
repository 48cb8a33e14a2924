package trades

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/ledger/netting"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// A set of trades is funded if each position that it debits holds all that it owes, once it has the set's credits. If A
// and B hold nothing, and owe only 100 to each other, neither payment is funded but the two together are. No choice is
// made in settling them, so they need no window, and need not wait for anyone else's night.
//
// Two funded sets make a funded set, and settling one leaves the other funded. So there is one largest, no credit from a
// stranger can spoil it, and it may be settled in parts. But its outcomes must fit in one block, so it is sought only among
// the trades of the members that have few at that due time.

func (x *Run) largestSet() int { return x.Limits.Window / 2 }

// mostHeldForSet keeps a set's credits from overflowing a position.
const mostHeldForSet = 1<<61 - 1

// settleSmallMembersSet reports false if it must wait for another block.
func (x *Run) settleSmallMembersSet() bool {
	r := x.register
	left := r.appendOpen(nil, r.ofSmall)
	if len(left) == 0 {
		return true
	}
	if !x.Budget.Admits(len(left) * (state.SetWork + state.ChangeWork + state.LeafWork)) {
		return false
	}
	x.Charge(len(left) * state.SetWork)
	set := x.newDueSet(left)
	// What a later instruction has spent is gone, though the position held it at the clock's time.
	surplus := slices.Clone(set.balances)
	for _, t := range set.legs {
		surplus[t.Securities.From] -= t.Securities.Quantity
		surplus[t.Cash.From] -= t.Cash.Quantity
	}
	for number, key := range set.debited {
		surplus[number] = min(surplus[number], x.surplusOf(key))
	}
	x.settleTogether(set, netting.Funded(set.legs, surplus, nil))
	return true
}

// newDueSet returns those of some trades that may be in a funded set. It overwrites the list.
func (x *Run) newDueSet(trades []*trade) *netSet {
	allowed := trades[:0]
	for _, t := range x.warmed(&trades, x.resolveTrade, x.reachTrade) {
		// What a repo's opening brings is owed back, so it funds nothing.
		if x.maySettleAsDue(t) && (t.closing || !t.isRepo()) && !x.mayOverflow(t) {
			allowed = append(allowed, t)
		}
	}
	return x.newNetSet(allowed)
}

func (x *Run) mayOverflow(t *trade) bool {
	for leg := range t.moving {
		if x.Read(new(x.PlaceOf(leg.to))) > mostHeldForSet {
			return true
		}
	}
	return false
}

// debited yields, once each, the positions that the set's trades debit.
func (s *netSet) debited(yield func(number int32, key state.PositionKey) bool) {
	seen := make([]bool, len(s.positions))
	for i, t := range s.trades {
		for side, leg := range [...]netting.Leg{s.legs[i].Securities, s.legs[i].Cash} {
			if leg.Quantity == 0 || seen[leg.From] {
				continue
			}
			if seen[leg.From] = true; !yield(leg.From, t.legs()[side].from) {
				return
			}
		}
	}
}
