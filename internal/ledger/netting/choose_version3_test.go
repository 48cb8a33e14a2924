package netting

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func pay(from, to int32, amount int64) Candidate {
	return Candidate{Trade: Trade{Cash: Leg{from, to, amount}}}
}

func urgent(from, to int32, amount int64) Candidate {
	return Candidate{Trade: Trade{Cash: Leg{from, to, amount}}, Standing: Urgent}
}

func claim(position int32, least int64) Candidate {
	return Candidate{Trade: Trade{Cash: Leg{From: position, Quantity: least}}, Standing: Claim}
}

func withPriorities(random *rand.Rand, trades []Trade) (candidates []Candidate) {
	count := random.IntN(len(trades)/2 + 1)
	for number, trade := range trades {
		candidates = append(candidates, Candidate{Trade: trade})
		if number < count {
			candidates[number].Standing = Urgent
		}
	}
	return candidates
}

func TestWhatIsChosen(t *testing.T) {
	for name, c := range map[string]struct {
		candidates []Candidate
		balances   []int64
		want       []bool
	}{
		"not a rival that a claim can do without, but one that it needs": { // Without the 110 too, the 210 would not come back.
			[]Candidate{claim(0, 150), pay(0, 1, 900), pay(1, 0, 900), pay(1, 0, 210), pay(0, 1, 120), pay(0, 1, 110)},
			[]int64{100, 100}, []bool{false, true, true, true, false, true},
		},
		"as much as a claim can have": {
			[]Candidate{claim(0, 1), pay(1, 0, 100), pay(0, 2, 50), pay(0, 2, 49)}, []int64{0, 100, 0}, []bool{false, true, false, false},
		},
		"the circle with priority, of two that need the same cash": {
			[]Candidate{urgent(0, 1, 1000), pay(0, 2, 5000), pay(2, 0, 4900), pay(1, 0, 900)}, []int64{100, 0, 0}, []bool{true, false, false, true},
		},
		"a payer's own urgent payment before the one that its payee's needs": {
			[]Candidate{urgent(1, 2, 150), urgent(0, 2, 100), pay(3, 0, 150), pay(0, 1, 150)}, []int64{0, 0, 0, 150}, []bool{false, true, true, false},
		},
		"a circle beside a payment that it only just fails to cover": {
			[]Candidate{pay(0, 2, 5050), pay(0, 1, 5000), pay(1, 0, 5000)}, []int64{100, 100, 0}, []bool{false, true, true},
		},
	} {
		if got, _ := chooseWithin(c.candidates, c.balances, Budget); !slices.Equal(got, c.want) {
			t.Errorf("%s: chose %v, want %v", name, got, c.want)
		}
	}
}

// A smallDay is few enough trades to look at all their subsets. A subset has a bit for each trade.
type smallDay struct {
	candidates []Candidate
	balances   []int64
}

// newSmallDay draws payments or sales among a few members who hold little.
func newSmallDay(seed uint64, count int) smallDay {
	random := rand.New(rand.NewPCG(seed, 1))
	trades, balances := randomDay(random, 2+random.Int32N(3), count, 100)
	for number := range trades {
		if seed%3 > 0 && random.Uint64N(2) < seed%3 {
			trades[number].Securities = Leg{}
		}
	}
	for position := range balances {
		balances[position] /= 1 + int64(seed%5)
	}
	return smallDay{withPriorities(random, trades), balances}
}

func (d smallDay) settles(subset int) bool {
	after := slices.Clone(d.balances)
	for number, c := range d.candidates {
		for _, leg := range []Leg{c.Securities, c.Cash} {
			after[leg.From] -= leg.Quantity * int64(subset>>number&1)
			after[leg.To] += leg.Quantity * int64(subset>>number&1)
		}
	}
	return slices.Min(after) >= 0
}

// passedOver returns the trades with priority that a subset passes over.
func (d smallDay) passedOver(subset int) (passed int) {
	compete := func(a, b Leg) bool { return a.From == b.From && a.moves() && b.moves() }
	for number, c := range d.candidates {
		for rival := number + 1; c.Standing == Urgent && subset>>number&1 == 0 && rival < len(d.candidates); rival++ {
			if other := d.candidates[rival]; subset>>rival&1 == 1 && (compete(c.Cash, other.Cash) || compete(c.Securities, other.Securities)) {
				passed |= 1 << number
			}
		}
	}
	return passed
}

func subsetOf(marked []bool) (subset int) {
	for number, is := range marked {
		if is {
			subset |= 1 << number
		}
	}
	return subset
}

func FuzzNoSubsetOfASmallDayDoesBetterByPriority(f *testing.F) {
	for seed := range uint64(40) {
		f.Add(100 * seed)
	}
	f.Add(uint64(4200))
	f.Fuzz(func(t *testing.T, first uint64) {
		for seed := first; seed != first+100; seed++ {
			d := newSmallDay(seed, 4+int(seed%7))
			taken, putOff := chooseWithin(d.candidates, d.balances, Budget)
			chosen := subsetOf(taken)
			passed, served := d.passedOver(chosen), false
			for number, c := range d.candidates {
				served = served || taken[number] && c.Standing == Urgent
			}
			if !d.settles(chosen) || subsetOf(putOff) != 0 && !served {
				t.Fatalf("seed %d: %b overdraws, or %b is put off for nothing", seed, chosen, subsetOf(putOff))
			}
			d.compare(t, seed, chosen, passed, subsetOf(putOff) != 0)
		}
	})
}

func (d smallDay) compare(t *testing.T, seed uint64, chosen, passed int, hasPutOff bool) {
	for subset := range 1 << len(d.candidates) {
		if !d.settles(subset) {
			continue
		}
		newlyPassed := d.passedOver(subset) &^ passed
		if served := subset & passed; served != 0 && (newlyPassed == 0 || served&-served < newlyPassed&-newlyPassed) {
			t.Fatalf("seed %d: %b passes over a trade that %b has", seed, chosen, subset)
		}
		if subset != chosen && subset&chosen == chosen && (newlyPassed == 0 || !hasPutOff) {
			t.Fatalf("seed %d: %b could have been %b", seed, chosen, subset)
		}
	}
}

// puzzle has position `at` pay even amounts to the next, which pays back only if it gets an odd sum or more. The urgent
// payment needs just that sum, so it can't settle, but it takes nearly every subset to find that out.
func puzzle(at int32, size int64) (hopeless Candidate, circle []Candidate) {
	var sum int64
	for i := range size {
		circle, sum = append(circle, pay(at, at+1, 2000+2*i)), sum+2000+2*i
	}
	return urgent(at, at+2, 4000), append(circle, pay(at+1, at, (sum/2|1)+4000))
}

// The rival feeds a chain that is too long for any search. The cash is itself a rival, in another member's puzzle.
func TestATradeWhoseSearchRunsOutStillGetsWhatComesWithoutARival(t *testing.T) {
	const chain = 100_000
	hopeless, circle := puzzle(0, 31)
	hopeless.Member = 1
	candidates := slices.Concat([]Candidate{hopeless, urgent(3, 2, 100)}, circle, []Candidate{pay(0, 3, 150), pay(3, 4, 150)})
	cash, rival := len(candidates)-2, len(candidates)-1
	for at := range int32(chain) {
		candidates = append(candidates, pay(4+at, 5+at, 150))
	}
	balances := make([]int64, 5+chain)
	balances[1] = 4000
	taken, putOff := chooseWithin(candidates, balances, Budget)
	if !taken[cash] || !putOff[rival] {
		t.Errorf("the cash comes: %v, and the rival takes it: %v", taken[cash], taken[rival])
	}
	if slices.Contains(putOff[:cash], true) || !taken[cash-1] {
		t.Error("a circle is put off for a payment that can't settle")
	}
}

// The rival feeds a chain that is too long for the few steps that the member's puzzles leave.
func TestAMembersOwnPuzzlesDoNotCostItWhatComesWithoutARival(t *testing.T) {
	const puzzles, chain = 300, 20_000
	first, rest, balances := []Candidate{urgent(1, 2, 100)}, []Candidate{pay(0, 1, 150), pay(1, 3, 150)}, []int64{150, 0, 0, 0}
	for range chain {
		rest, balances = append(rest, pay(int32(len(balances)-1), int32(len(balances)), 150)), append(balances, 0)
	}
	for range puzzles {
		hopeless, circle := puzzle(int32(len(balances)), 30)
		first, rest, balances = append(first, hopeless), append(rest, circle...), append(balances, 0, 4000, 0)
	}
	taken, putOff := chooseWithin(append(first, rest...), balances, Budget)
	if cash, rival := len(first), len(first)+1; !taken[cash] || taken[rival] || !putOff[rival] {
		t.Errorf("the cash comes: %v, and the rival takes it: %v", taken[cash], taken[rival])
	}
	if slices.Contains(putOff[len(first)+2+chain:], true) || !taken[len(taken)-1] {
		t.Error("a circle is put off for a payment that can't settle")
	}
}

// Only with the 110 and a 200 does member 1 keep enough.
func TestAMembersPuzzlesLeaveAnotherItsSteps(t *testing.T) {
	var first, rest []Candidate
	balances := []int64{100, 100, 0}
	for range 100 {
		hopeless, circle := puzzle(int32(len(balances)), 30)
		first, rest, balances = append(first, hopeless), append(rest, circle...), append(balances, 0, 4000, 0)
	}
	first = append(first, Candidate{Trade: urgent(0, 2, 150).Trade, Standing: Urgent, Member: 1})
	taken, _ := chooseWithin(slices.Concat(first, rest, []Candidate{pay(1, 0, 400), pay(0, 1, 200), pay(0, 1, 200), pay(0, 1, 110)}), balances, Budget)
	if !taken[len(first)-1] {
		t.Error("the urgent payment is passed over")
	}
}

// lure has member 1 offer position 0 the payment that its puzzle can't cover.
func lure(at int32) []Candidate {
	hopeless, circle := puzzle(at, 30)
	hopeless.Standing, hopeless.Cash.To = Ordinary, 0
	outsiders := append(circle, hopeless)
	for i := range outsiders {
		outsiders[i].Member = 1
	}
	return outsiders
}

func TestAPaymentOutOfAPuzzleDoesNotLeadItsPayeesSearchAstray(t *testing.T) {
	own := []Candidate{urgent(0, 2, 150), pay(1, 0, 400), pay(0, 1, 200), pay(0, 1, 200), pay(0, 1, 110)}
	if taken, _ := chooseWithin(append(own, lure(3)...), []int64{100, 100, 0, 0, 4000}, Budget); !taken[0] {
		t.Error("the urgent payment is passed over")
	}
}

// The urgent payment is covered only if member 0 pays by way of member 3, and not directly.
func TestAPaymentOutOfAPuzzleDoesNotHideTheCashThatOtherMembersBring(t *testing.T) {
	honest := []Candidate{urgent(0, 3, 148), pay(1, 0, 296), pay(0, 1, 252), pay(0, 2, 182), pay(2, 1, 230)}
	honest[1].Member, honest[4].Member = 2, 3
	if taken, _ := chooseWithin(append(honest, lure(4)...), []int64{38, 76, 50, 0, 0, 4000}, Budget); !taken[0] {
		t.Error("the urgent payment is passed over")
	}
}

// chooseWithin is a thorough Choose, with so many steps for Select.
func chooseWithin(candidates []Candidate, balances []int64, budget int) (taken, putOff []bool) {
	effort := EffortFor(len(candidates), true)
	effort.Value = budget
	choice := Choose(candidates, balances, effort)
	return choice.Taken, choice.PutOff
}
