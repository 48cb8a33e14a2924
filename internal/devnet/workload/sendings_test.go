package workload

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
)

func TestTheLaterSideGoesAtTheRowsTime(t *testing.T) {
	var w Workload
	for row := range 1000 {
		w.Transfers = append(w.Transfers, Transfer{At: 9000, Ref: fmt.Sprint("T", row), Terms: Terms{Kind: Matched}})
	}
	sendings := w.Sendings(SidesApart)
	earlier, later, buyersFirst := sendings[:1000], sendings[1000:], 0
	for _, sending := range earlier {
		if sending.Buyer {
			buyersFirst++
		}
	}
	if earlier[0].At < 4000 || earlier[0].At > 4100 || later[0].At != 9000 || later[999].At != 9000 || buyersFirst < 450 || buyersFirst > 550 {
		t.Errorf("sides go from %d ms, the later from %d to %d, and %d buyers first", earlier[0].At, later[0].At, later[999].At, buyersFirst)
	}
}

func TestRowsThatShareARefStartAtDifferentRelays(t *testing.T) {
	w := Workload{Transfers: []Transfer{{Ref: "a"}, {Ref: "b"}, {Ref: "b", Terms: Terms{From: Account{Member: 1}}}, {Ref: "b"}}}
	var vias []int
	for _, sending := range w.Sendings(0) {
		vias = append(vias, sending.Via)
	}
	if !slices.Equal(w.FirstUses(), []int{0, 1, 2, 1}) || !slices.Equal(vias, []int{-1, 1, -1, 2}) {
		t.Errorf("the first uses are %v, and the relays %v", w.FirstUses(), vias)
	}
}

func TestABuyersRefsAreInItsOwnStyle(t *testing.T) {
	sale := instruction.Instruction{Kind: instruction.Deliver, Ref: "T1"}
	random, early, late := Sending{RandomRef: true}.BuyersSide(sale), Sending{Serial: 999}.BuyersSide(sale), Sending{Serial: 1000}.BuyersSide(sale)
	again := Sending{Serial: 1000}.BuyersSide(late)
	if !uuid.MatchString(random.Ref) || early.Ref >= late.Ref || len(early.Ref) != len(late.Ref) || again.Ref == late.Ref {
		t.Errorf("the refs are %s, %s, %s and %s", random.Ref, early.Ref, late.Ref, again.Ref)
	}
}

func TestOnlyANightGetsMoreTime(t *testing.T) {
	dated := func(count int) *Workload {
		return &Workload{Transfers: slices.Repeat([]Transfer{{Terms: Terms{Due: 90_000}}}, count)}
	}
	if usual, night := dated(50_000), dated(50_001); usual.LastEnding() != 90_000 || night.LastEnding() != 95_000 {
		t.Errorf("the runs wait until %d and %d ms", usual.LastEnding(), night.LastEnding())
	}
	for from, want := range map[Millis]Millis{80_000: 0, 80_001: 50_000, 90_000: 50_000, 149_999: 50_000, 150_000: 0} {
		if got := (Nights{{90_000, 500_000}}).Allowance(from); got != want {
			t.Errorf("a wait from %d ms is allowed %d more, want %d", from, got, want)
		}
	}
}
