package nearmiss

import (
	"fmt"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
)

func side(kind instruction.Kind, ref string, change func(*instruction.Instruction)) *instruction.Instruction {
	in := &instruction.Instruction{Kind: kind, Ref: ref, From: instruction.Account{Member: 1, ID: "A"}, To: instruction.Account{Member: 2, ID: "B"},
		ISIN: "XS0000000017", Quantity: 500, Currency: "EUR", Amount: 499_00, Schedule: instruction.Schedule{Traded: 20_000, Due: 5, Matching: instruction.Matching{CommonRef: "deal"}}}
	change(in)
	return in
}

func TestTheNearestSideIsFoundAmongManyWithWhatDiffers(t *testing.T) {
	type terms = instruction.Instruction
	for want, change := range map[string]func(*terms){
		"amount":                func(in *terms) { in.Amount += 3_00 },
		"quantity":              func(in *terms) { in.Quantity++ },
		"bond":                  func(in *terms) { in.ISIN = "XS0000000025" },
		"settlement date":       func(in *terms) { in.Schedule.Due++; in.Amount += 1_00 },
		"closing leg":           func(in *terms) { in.Schedule.Repo.Due = 9 },
		"payment":               func(in *terms) { in.Kind, in.Currency, in.Amount = instruction.ReceiveFree, "", 0 },
		"receiving account":     func(in *terms) { in.To.ID, in.Schedule.Matching.CommonRef = "C", "" },
		"amount and common ref": func(in *terms) { in.Amount, in.Schedule.Matching.CommonRef = 7, "other" },
		"":                      func(in *terms) { in.To.Member = 3 },
	} {
		x := NewIndex(genesis.Settlement{Tolerances: []genesis.Tolerance{{Currency: "EUR", Small: 2_00, Large: 2_00}}})
		for i := range uint64(1000) {
			x.Add(side(instruction.Receive, fmt.Sprint(i), func(in *terms) { in.Quantity, in.Amount = 1000+i, 1+i }))
		}
		sale, purchase := side(instruction.Deliver, "S", func(*terms) {}), side(instruction.Receive, "P", change)
		x.Add(sale)
		x.Add(purchase)
		if miss := x.Nearest(sale); (miss == nil) != (want == "") || miss != nil && (miss.Ref != "P" || miss.Terms() != want) {
			t.Errorf("for %q it finds %+v", want, miss)
		}
		if x.Remove(purchase); x.Nearest(sale) != nil {
			t.Errorf("for %q it finds what has been removed", want)
		}
	}
}

func TestFindingASideAmongLikeOnesComparesFew(t *testing.T) {
	const sides = 500
	withDeal := func(i int) func(*instruction.Instruction) {
		return func(in *instruction.Instruction) { in.Schedule.Matching.CommonRef = fmt.Sprint("deal-", i) }
	}
	x, compared := NewWholeIndex(genesis.Settlement{}), 0
	for i := range sides {
		x.Add(side(instruction.Deliver, fmt.Sprint(i), withDeal(i)))
	}
	for i := range sides {
		purchase := side(instruction.Receive, "P", withDeal(i))
		if _, other := x.Find(purchase, func(*instruction.Instruction) instruction.Instruction { compared++; return *purchase }); other == nil {
			t.Fatalf("side %d is not found", i)
		}
	}
	if compared > maxCompared*sides {
		t.Errorf("it takes %d comparisons for %d sides", compared, sides)
	}
}
