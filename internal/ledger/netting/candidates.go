package netting

import (
	"cmp"
	"slices"
)

// The search by value goes by rules of thumb. So it may miss a circle, and it may spend on one trade what a senior could have
// had. The solver mends both with a search that misses nothing, unless it runs out of steps.
//
// A trade's rivals are the later trades that debit a position which it debits. A set passes a trade over if it has a
// rival of that trade, but not the trade. The solver changes the set for a senior only once it has found
// another set which has that trade. So a trade that can't settle holds up nothing.

// A Candidate is a trade that is offered to the solver.
type Candidate struct {
	Trade
	Standing Standing
	// Member pays for the search for a set that has this trade.
	Member uint32
	// The rest is for the claims of protocol versions 2 and 3. Whole is set only in a claim for one trade's part. It is what that trade has left to settle.
	Whole Size
	// Exact says that a claim stands for one trade or group, and keeps no more than that can use.
	Exact bool
	// PartOf is set in an exact claim whose trade is a candidate too, to that one's index plus one. The set needs only one of them.
	PartOf int32
}

// Standing says whether a candidate may be passed over.
type Standing uint8

const (
	// Ordinary candidates have normal priority.
	Ordinary Standing = iota
	// Urgent candidates have priority. They and the claims come before the ordinary ones.
	Urgent
	// A Claim stands for the trades with priority that wait for a position, and that can't be netted or can settle in
	// parts. It debits the least that one of them needs, as a Cash leg. A claim for one trade's part has both legs. To is ignored.
	Claim
	// Older candidates are searched for like urgent ones, but nothing is held back for them. Every senior of a run is one.
	Older
)

// mostSteps is the most that one search gets.
const mostSteps = 1 << 19

// An Effort is the steps that the solver may spend.
type Effort struct {
	// Value is for the search by value. All the searches for trades that are passed over share Priority, and each round of searches for
	// further trades shares Further.
	Value, Priority, Further int
}

// EffortFor returns the effort that the ledger spends on so many trades. Unless it is thorough, all of it is in
// proportion to the trades.
func EffortFor(trades int, thorough bool) Effort {
	const stepsPerTrade, prioritySteps, furtherSteps = 1000, 8_000_000, 1_000_000
	paid := stepsPerTrade * trades
	if thorough {
		return Effort{min(paid, Budget), prioritySteps, furtherSteps}
	}
	return Effort{min(paid, Budget), min(paid, prioritySteps), min(paid, furtherSteps)}
}

// withinReach returns the admissible trades, without those that exceed all that their position could get. Otherwise the search by value
// might drop a circle's payment in order to keep a larger one, which only that circle would have paid for in part.
func withinReach(trades []Trade, balances []int64, m *meter) []int32 {
	admitted, most := admissible(trades, balances, m), slices.Clone(balances)
	// Only the debits that exceed a position's own balance can exceed all that it could get.
	type debit struct {
		number   int32
		quantity int64
	}
	debits := make([][]debit, len(balances))
	for _, number := range admitted {
		m.spend(6)
		for leg := range trades[number].moving {
			if most[leg.To] += leg.Quantity; leg.Quantity > balances[leg.From] {
				debits[leg.From] = append(debits[leg.From], debit{number, leg.Quantity})
			}
		}
	}
	lowered, hopeless := make([]int32, len(balances)), make([]bool, len(trades))
	for position := range debits {
		m.spend(2)
		sortMetered(m, debits[position], func(a, b debit) int { return cmp.Compare(b.quantity, a.quantity) })
		lowered[position] = int32(position)
	}
	for ; len(lowered) > 0; lowered = lowered[1:] {
		for at := lowered[0]; len(debits[at]) > 0 && debits[at][0].quantity > most[at]; debits[at] = debits[at][1:] {
			if number := debits[at][0].number; !hopeless[number] {
				m.spend(6)
				hopeless[number] = true
				for leg := range trades[number].moving {
					most[leg.To] -= leg.Quantity
					lowered = append(lowered, leg.To)
				}
			}
		}
	}
	return slices.DeleteFunc(admitted, func(number int32) bool { return hopeless[number] })
}

// takeFurther adds each trade that can settle on top of the set, with any others that it needs.
func (s *solver) takeFurther() {
	var leftOut []int32
	for _, number := range s.admitted {
		if s.spend(2); s.taken[number] {
			s.fix(number)
		} else {
			leftOut = append(leftOut, number)
		}
	}
	s.inShares(leftOut, s.effort.Further, func(number int32) {
		// What a search has taken stays fixed, and so does a trade for which there is no set.
		if !s.fixed[number] && !s.include(number) && !s.exhausted() {
			s.fix(number)
		}
	})
	s.unfix()
}

// inShares calls search for each of some trades. The members have equal shares of the steps, so one that sets puzzles
// for itself spends only its own. A search may spend what its member has left, less an equal part for each of that member's later
// trades that the set lacked at the start. The others will most likely need no search.
func (s *solver) inShares(numbers []int32, steps int, search func(number int32)) {
	later, spent, lacked := map[uint32]int{}, map[uint32]int{}, make([]int, len(numbers))
	for i, number := range numbers {
		if s.spend(1); !s.taken[number] {
			lacked[i] = 1
		}
		later[s.candidates[number].Member] += lacked[i]
	}
	for i, number := range numbers {
		member := s.candidates[number].Member
		later[member] -= lacked[i]
		allowance := min((steps/len(later)-spent[member])/(later[member]+1), mostSteps)
		s.steps = allowance
		search(number)
		spent[member] += allowance - s.steps
		s.spent += allowance - s.steps
		s.spend(4 + allowance - s.steps)
	}
}
