package netting

import (
	"slices"
	"testing"
)

func TestFundedIsTheUnionOfAllFundedSets(t *testing.T) {
	partial := 0
	for seed := range uint64(2000) {
		d := newSmallDay(seed, 2+int(seed%6))
		trades, surplus := make([]Trade, len(d.candidates)), slices.Clone(d.balances)
		for i, c := range d.candidates {
			trades[i] = c.Trade
			for leg := range c.moving {
				surplus[leg.From] -= leg.Quantity
			}
		}
		union, all := 0, 1<<len(trades)-1
		for subset := range all + 1 {
			if isFunded(trades, surplus, subset) {
				union |= subset
			}
		}
		if got := subsetOf(Funded(trades, surplus, nil)); got != union {
			t.Fatalf("seed %d: took %b, and not %b", seed, got, union)
		}
		if union != 0 && union != all {
			partial++
		}
	}
	if partial < 100 {
		t.Errorf("only %d days were partly funded", partial)
	}
}

func isFunded(trades []Trade, surplus []int64, subset int) bool {
	after, debited := slices.Clone(surplus), []int32(nil)
	for i := range trades {
		for leg := range trades[i].moving {
			if subset>>i&1 == 1 {
				after[leg.To], debited = after[leg.To]+leg.Quantity, append(debited, leg.From)
			}
		}
	}
	return !slices.ContainsFunc(debited, func(at int32) bool { return after[at] < 0 })
}

func TestADoubledDebitCountsOnceIfItsTradeIsTaken(t *testing.T) {
	circle := []Trade{pay(0, 1, 5).Trade, pay(1, 0, 5).Trade}
	if taken := Funded(circle, []int64{-10, -5}, []bool{true, false}); slices.Contains(taken, false) {
		t.Errorf("took %v", taken)
	}
}
