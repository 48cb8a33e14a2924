package netting

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// trade has a seller deliver to a buyer. Member m's securities are position 2m, and its cash is 2m+1.
func trade(seller, buyer int32, quantity, amount int64) Trade {
	return Trade{Leg{2 * seller, 2 * buyer, quantity}, Leg{2*buyer + 1, 2*seller + 1, amount}}
}

func selectByValue(trades []Trade, balances []int64, budget int) []bool {
	return searchByValue(trades, balances, budget).taken
}

func TestWhatIsSelected(t *testing.T) {
	for name, c := range map[string]struct {
		trades   []Trade
		balances []int64
		want     []bool
	}{
		"a circle with no securities or cash": {
			[]Trade{trade(0, 1, 5, 9), trade(1, 2, 5, 9), trade(2, 0, 5, 9)}, make([]int64, 6), []bool{true, true, true},
		},
		"a circle that is one unit short": {
			[]Trade{trade(0, 1, 5, 9), trade(1, 2, 5, 9), trade(2, 0, 5, 10)}, make([]int64, 6), []bool{false, false, false},
		},
		"the small trade that a long chain needs": {
			[]Trade{trade(0, 1, 5, 12), trade(0, 2, 5, 9), trade(2, 3, 5, 9)}, []int64{5, 0, 0, 12, 0, 0, 0, 9}, []bool{false, true, true},
		},
		"the more urgent of two equals": {
			[]Trade{trade(0, 1, 5, 9), trade(0, 2, 5, 9)}, []int64{5, 0, 0, 9, 0, 9}, []bool{true, false},
		},
		"a free delivery and a payment that a trade needs": {
			[]Trade{trade(0, 1, 5, 0), trade(1, 2, 5, 9), trade(2, 0, 0, 9)}, []int64{5, 9, 0, 0, 0, 0}, []bool{true, true, true},
		},
		"not what would overflow": {
			[]Trade{trade(0, 1, 5, 9), trade(0, 1, 5, 9)}, []int64{10, math.MaxInt64 - 9, 0, 18}, []bool{true, false},
		},
	} {
		if got := selectByValue(c.trades, c.balances, Budget); !slices.Equal(got, c.want) {
			t.Errorf("%s: selected %v, want %v", name, got, c.want)
		}
	}
}

func randomDay(random *rand.Rand, members int32, count int, largest int64) (trades []Trade, balances []int64) {
	for range count {
		trades = append(trades, trade(random.Int32N(members), random.Int32N(members), random.Int64N(largest), random.Int64N(largest)))
	}
	for range 2 * members {
		balances = append(balances, random.Int64N(largest))
	}
	return trades, balances
}

// settle books credits first, so a balance is negative only if it is overdrawn or has overflowed.
func settle(trades []Trade, balances []int64, selected func(int) bool) (value int64, sound bool) {
	after := slices.Clone(balances)
	for _, debits := range []bool{false, true} {
		for number, trade := range trades {
			for _, leg := range trade.legs() {
				switch {
				case !selected(number) || !leg.moves():
				case debits:
					after[leg.From] -= leg.Quantity
				default:
					after[leg.To] += leg.Quantity
				}
				if min(after[leg.From], after[leg.To]) < 0 {
					return 0, false
				}
			}
			if debits && selected(number) {
				value += trade.value()
			}
		}
	}
	return value, true
}

func FuzzNothingIsOverdrawnWhateverTheBudget(f *testing.F) {
	for seed := range uint64(400) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 0))
		trades, balances := randomDay(random, 1+random.Int32N(12), random.IntN(200), 1<<(1+random.IntN(62)))
		budget := random.IntN(1 << random.IntN(20))
		selected := selectByValue(trades, balances, budget)
		if _, sound := settle(trades, balances, func(number int) bool { return selected[number] }); !sound {
			t.Errorf("with %d steps, the selection overdraws or overflows a position", budget)
		}
		candidates := withPriorities(random, trades)
		for number := range candidates {
			if candidates[number].Standing == Urgent && random.IntN(2) == 0 {
				candidates[number] = claim(random.Int32N(int32(len(balances))), 1+random.Int64N(1<<random.IntN(63)))
			}
		}
		kept, _ := chooseWithin(candidates, balances, budget)
		if _, sound := settle(trades, balances, func(number int) bool { return kept[number] }); !sound {
			t.Errorf("with %d steps, giving way overdraws a position", budget)
		}
	})
}

func TestSmallDaysComeCloseToTheBestOfAllSubsets(t *testing.T) {
	var ours, best int64
	for seed := range uint64(200) {
		trades, balances := randomDay(rand.New(rand.NewPCG(seed, 0)), 4, 10, 100)
		selected := selectByValue(trades, balances, Budget)
		value, _ := settle(trades, balances, func(number int) bool { return selected[number] })
		ours += value
		for subset := range 1 << len(trades) {
			other, _ := settle(trades, balances, func(number int) bool { return subset>>number&1 == 1 })
			value = max(value, other)
		}
		best += value
	}
	if 100*ours < 95*best {
		t.Errorf("selected %d, where %d was possible", ours, best)
	}
}

// hub has many sellers deliver to member 0, and that deliver to as many buyers. Nobody has anything.
func hub(spokes int32) (trades []Trade, balances []int64) {
	for spoke := range spokes {
		trades = append(trades, trade(1+spoke, 0, 1, 0), trade(0, 1+spokes+spoke, 1, 0))
	}
	return trades, make([]int64, 2*(1+2*spokes))
}

// Each seller has few steps. If each could still look through the hub's deliveries, the work would be their square.
func TestAPositionDoesNotLookFurtherThanItsSteps(t *testing.T) {
	trades, balances := hub(2000)
	s := newSearch(trades, balances)
	s.steps = 250
	s.cheapestDrop(2)
	if s.steps < -10 {
		t.Errorf("it took %d steps more than it had", -s.steps)
	}
}

func BenchmarkHub(b *testing.B) {
	trades, balances := hub(16384)
	for b.Loop() {
		selectByValue(trades, balances, 1000*len(trades))
	}
}

// Two members trade back and forth 20,000 times, so that every trial of theirs is a long one.
func TestAPuzzleSpendsOnlyItsOwnSteps(t *testing.T) {
	var trades []Trade
	for range 10_000 {
		trades = append(trades, trade(0, 1, 3, 1<<40), trade(1, 0, 2, 1<<40))
	}
	puzzle := len(trades)
	trades = append(trades, trade(2, 3, 5, 12), trade(2, 4, 5, 9), trade(4, 5, 5, 9))
	selected := selectByValue(trades, []int64{0, 0, 0, 0, 5, 0, 0, 12, 0, 0, 0, 9}, Budget)
	if want := []bool{false, true, true}; !slices.Equal(selected[puzzle:], want) {
		t.Errorf("beside a puzzle, selected %v, want %v", selected[puzzle:], want)
	}
}
