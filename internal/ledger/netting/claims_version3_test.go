package netting

import (
	"slices"
	"testing"
)

// The seller's bonds come only by a rival of the second claim. So without its rivals that claim has
// nothing, though it has shrunk to nothing by what the first one keeps.
func TestAClaimThatCountsOnADroppedOneHoldsNothingBack(t *testing.T) {
	const seller, other, buyer, payee, first = 0, 1, 2, 3, 4
	whole := Size{10, 10}
	s := newSolver([]Candidate{
		{Trade: Trade{Leg{From: seller, Quantity: 10}, Leg{From: first, Quantity: 10}}, Standing: Claim, Whole: whole},
		{Trade: Trade{Leg{From: seller, Quantity: 1}, Leg{From: buyer, Quantity: 1}}, Standing: Claim, Whole: whole},
		{Trade: Trade{Leg{other, seller, 10}, Leg{buyer, payee, 5}}},
	}, []int64{0, 10, 5, 0, 10}, mostChosen, nil)
	s.flip(2)
	s.flip(0)
	s.share(1)
	if s.holdBack([]int32{1}); !s.taken[2] {
		t.Error("the only trade that brings the bonds is held back for a claim on them")
	}
}

func TestAPartsClaimKeepsOnlyThePriceOfTheBondsThatAreThere(t *testing.T) {
	const seller, buyer = 0, 1
	s := newSolver([]Candidate{{Trade: Trade{Leg{From: seller, Quantity: 1}, Leg{From: buyer, Quantity: 2}}, Standing: Claim, Whole: Size{10, 20}}}, []int64{4, 100}, mostChosen, nil)
	s.flip(0)
	if s.enlarge(0, Size{}); s.candidates[0].Securities.Quantity != 4 || s.candidates[0].Cash.Quantity != 8 {
		t.Errorf("it keeps %+v", s.candidates[0].Trade)
	}
}

func TestAnEarlierClaimOnTheSameBondsLeavesAPartItsBuyersCash(t *testing.T) {
	const seller, first, second, payee = 0, 1, 2, 3
	candidates := []Candidate{
		{Trade: Trade{Leg{From: seller, Quantity: 1}, Leg{From: first, Quantity: 1}}, Standing: Claim, Whole: Size{140, 140}},
		{Trade: Trade{Leg{From: seller, Quantity: 1}, Leg{From: second, Quantity: 1}}, Standing: Claim, Whole: Size{40, 40}},
		{Trade: Trade{Cash: Leg{second, payee, 40}}},
		{Trade: Trade{Cash: Leg{first, payee, 140}}},
	}
	for earlierClaim, count := range map[string]int{"has no rival": 3, "keeps all the bonds": 4} {
		if Choose(slices.Clone(candidates[:count]), []int64{140, 140, 40, 0}, EffortFor(count, true)).Taken[2] {
			t.Errorf("if the earlier claim %s, a normal payment spends the cash of a part with priority", earlierClaim)
		}
	}
}
