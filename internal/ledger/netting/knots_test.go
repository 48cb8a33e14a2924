package netting

import (
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
)

// drawKnots joins many random problems, which share only a position that holds all that they take from it.
func drawKnots(r *rand.Rand, units int) Problem {
	all := Problem{Positions: holding(0, math.MaxInt64/4), Thorough: true, Slice: 1000}
	for len(all.Units) < units {
		p, shift := drawProblem(r), int32(len(all.Positions))
		if slices.ContainsFunc(p.Units, hasVastLeg) {
			continue
		}
		moved := func(t Trade) Trade {
			return Trade{Leg{t.Securities.From + shift, t.Securities.To + shift, t.Securities.Quantity}, Leg{t.Cash.From + shift, t.Cash.To + shift, t.Cash.Quantity}}
		}
		for _, u := range p.Units {
			for i := range u.Group {
				u.Group[i] = moved(u.Group[i])
			}
			if u.Group == nil {
				u.Trade = moved(u.Trade)
			}
			all.Units = append(all.Units, u)
		}
		all.Positions, all.Units = append(all.Positions, p.Positions...), append(all.Units, payment(0, shift/2, 20, 1))
	}
	slices.SortStableFunc(all.Units, func(a, b Unit) int { return int(a.Rank) - int(b.Rank) })
	return all
}

func TestADecisionGoesOnFromAnyOfItsPlans(t *testing.T) {
	t.Parallel()
	p := drawKnots(rand.New(rand.NewPCG(1, 3)), 4*batchSize)
	book(t, &p, DecideAll(p))
	whole, count := Decide(p, 0), 0
	for isLast := false; !isLast; count++ {
		plan, resumed := whole.Within(count, math.MaxInt), Decide(p, count)
		if resumed.Within(count, plan.Steps/2) != nil || resumed.Within(count, plan.Steps-1) != nil || !reflect.DeepEqual(resumed.Within(count, plan.Steps), plan) {
			t.Fatalf("plan %d, or its steps, depend on where the decision began", count)
		}
		if isLast = plan.IsLast; !isLast && !reflect.DeepEqual(resumed.Within(count+1, math.MaxInt), whole.Within(count+1, math.MaxInt)) {
			t.Fatalf("so does the one after plan %d", count)
		}
	}
	if count < 3 {
		t.Errorf("it has only %d plans", count)
	}
}

func TestAStrangersCircleIsDecidedBeforeAGridlock(t *testing.T) {
	const accounts = 200
	r, p := rand.New(rand.NewPCG(1, 4)), Problem{Positions: holding(make([]int64, 2*accounts+4)...), Slice: batchSize}
	for range 2 * batchSize {
		from := r.Int32N(accounts)
		p.Units = append(p.Units, payment(from, (from+1+r.Int32N(accounts-1))%accounts, 1+r.Int64N(1000), 0))
	}
	p.Units = append(p.Units, ring(accounts, 2)...)
	first := Decide(p, 0).Within(0, 50*len(p.Units))
	if first == nil || len(slices.Concat(first.Slices...)) != 2 || first.IsLast {
		t.Fatalf("the first plan is %+v", first)
	}
}

// Member 1 buys and sells on, and has nothing for its senior purchase. To drop the junior one brings it no cash.
func TestARepairDropsNoPurchaseThatIsSoldOnWhileAnotherWouldDo(t *testing.T) {
	p := Problem{Positions: holding(5, 0, 0, 0, 0, 9, 1, 0), Units: []Unit{
		{Trade: Trade{Leg{6, 8, 1}, Leg{3, 7, 4}}}, {Trade: trade(0, 1, 5, 9), Rank: 1}, {Trade: trade(1, 2, 5, 9), Rank: 1}}}
	p.Positions = append(p.Positions, holding(0)...)
	s := newTestSet(&p)
	if s.start(s.open); s.isWhole(0) || !s.isWhole(1) || !s.isWhole(2) {
		t.Errorf("the set is %v", s.sizes())
	}
}

func TestALostDecisionIsTakenAgainInStrides(t *testing.T) {
	t.Parallel()
	p := drawKnots(rand.New(rand.NewPCG(1, 5)), batchSize-100)
	plan, lost, strides := DecideAll(p), Decide(p, 0), 1
	for ; !lost.Approach(0, plan.Steps-1); strides++ {
		if lost.steps > strides*(stride+mostSteps) {
			t.Fatalf("%d strides have taken %d steps", strides, lost.steps)
		}
	}
	if strides < 2 || !reflect.DeepEqual(lost.Within(0, plan.Steps), plan) {
		t.Errorf("%d strides give another plan, or were too few for %d steps", strides, plan.Steps)
	}
}

// The last payment is a change, after which the senior is looked at again. To bar its position would break up the circle.
func TestASeniorBarsNothingWhileTheCheckHasSteps(t *testing.T) {
	p := Problem{Positions: holding(0, 0, 0, 0, 0, 0, 0, 5), Units: []Unit{payment(0, 1, 100, 0), payment(0, 2, 100, 1), payment(2, 0, 100, 1), payment(3, 1, 5, 1)}}
	s := newTestSet(&p)
	if s.rankedPass(func(s *set, _ bool) { s.start([]int32{1, 2}) }, patience{looks: 1, stepsPerUnit: 100}); !s.isWhole(1) || !s.isWhole(3) {
		t.Errorf("the set is %v", s.sizes())
	}
}
