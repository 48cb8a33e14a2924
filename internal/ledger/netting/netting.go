// Package netting decides which due trades settle, when some can settle only together and others compete for the same cover.
//
// If A owes B 100, B owes C 100 and C owes A 90, and A has 10, then none of them can pay first, but all three can at
// once. A set of trades can settle if every position covers its net change. Finding the best such set is NP-hard, and every
// ledger node must find the same one. So all of this is in whole numbers, and counts its own steps.
//
// Decide sorts the units into knots that don't matter to each other (knots.go). A knot that can't settle whole gets passes. In
// each a search only proposes a set (propose.go), and a check has the last word. So a poor or exhausted search costs value, and
// can't break a rule:
//
//  1. A ranked pass passes no senior over, unless the senior's cover depends on its juniors (check.go).
//  2. A circle pass adds only trades without which its set would overdraw a position (circles.go). A ranked pass follows it.
//  3. The set is cut into slices, which decide nothing (slices.go).
//
// If some units come after the set's, a second decision has its juniors give way to those (followers.go).
//
// The solver is shared with protocol versions 2 and 3, whose results a change to it must keep.
// journal/checked-netting.md and journal/a-shorter-decision.md have what else was tried.
package netting

import (
	"math"
	"slices"
)

// A Leg moves a quantity between two positions, which are indices into the balances. A trade that
// lacks one of its legs leaves it zero.
type Leg struct {
	From, To int32
	Quantity int64
}

// A Trade settles both of its legs or neither. No position is used for both securities and cash.
type Trade struct{ Securities, Cash Leg }

// Budget is the most steps that the search by value of protocol versions 2 and 3 gets.
const Budget = 10_000_000

// maxValue is the most that one trade counts for, in minor units of any currency.
const maxValue = 1 << 44

// value is what settling a trade is worth. A free delivery is worth the least, unless another trade needs it.
func (t *Trade) value() int64 { return min(t.Cash.Quantity, maxValue) + 1 }

const none = -1

// admissible returns the trades that the search may take, by priority. It leaves out any that would take a
// position's balance plus all its debits and credits beyond an int64. So no subset can overflow, in any order.
func admissible(trades []Trade, balances []int64, m *meter) (admitted []int32) {
	turnover := slices.Clone(balances)
	fits := func(leg Leg) bool {
		return leg.Quantity == 0 || max(turnover[leg.From], turnover[leg.To]) <= math.MaxInt64-leg.Quantity
	}
	for number, trade := range trades {
		if m.spend(2); !fits(trade.Securities) || !fits(trade.Cash) {
			continue
		}
		for _, leg := range trade.legs() {
			if leg.moves() {
				turnover[leg.From] += leg.Quantity
				turnover[leg.To] += leg.Quantity
			}
		}
		admitted = append(admitted, int32(number))
	}
	return admitted
}

func (t *Trade) legs() [2]Leg { return [2]Leg{t.Securities, t.Cash} }

func (l Leg) moves() bool { return l.Quantity != 0 && l.From != l.To }

// moving yields the legs that move something.
func (t *Trade) moving(yield func(Leg) bool) {
	_ = (!t.Securities.moves() || yield(t.Securities)) && t.Cash.moves() && yield(t.Cash)
}

// book adds a trade to some balances if it is taken, and otherwise takes it off them. Most of a search's time goes here,
// so it has no branch: a leg that moves nothing adds and subtracts the same.
func (t *Trade) book(balances []int64, taken bool) {
	securities, cash := signed(t.Securities.Quantity, taken), signed(t.Cash.Quantity, taken)
	balances[t.Securities.From] -= securities
	balances[t.Securities.To] += securities
	balances[t.Cash.From] -= cash
	balances[t.Cash.To] += cash
}

func signed(quantity int64, positive bool) int64 {
	if !positive {
		quantity = -quantity
	}
	return quantity
}

// listsOf lists each position's debits and credits among some trades, in order. All lists share one allocation.
func listsOf(trades []Trade, numbers []int32, positions int, m *meter) (debits, credits [][]int32) {
	counts, room := make([]struct{ debits, credits int32 }, positions), make([]int32, 4*len(numbers))
	for _, number := range numbers {
		m.spend(2)
		for leg := range trades[number].moving {
			counts[leg.From].debits++
			counts[leg.To].credits++
		}
	}
	debits, credits = make([][]int32, positions), make([][]int32, positions)
	for i, count := range counts {
		m.spend(1)
		debits[i], room = room[:0:count.debits], room[count.debits:]
		credits[i], room = room[:0:count.credits], room[count.credits:]
	}
	for _, number := range numbers {
		m.spend(4)
		for leg := range trades[number].moving {
			debits[leg.From], credits[leg.To] = append(debits[leg.From], number), append(credits[leg.To], number)
		}
	}
	return debits, credits
}
