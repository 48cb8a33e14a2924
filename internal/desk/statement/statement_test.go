package statement

import (
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/receipt"
)

func TestAMatchedTradeCountsOnce(t *testing.T) {
	const bond = "US0378331005"
	for _, buyer := range []uint64{2, 1} {
		var moved []Movement
		for _, outcome := range []instruction.Outcome{instruction.Unmatched, instruction.Settled} {
			for _, kind := range []instruction.Kind{instruction.Deliver, instruction.Receive} {
				in := instruction.Instruction{Kind: kind, From: instruction.Account{Member: 1, ID: "10"}, To: instruction.Account{Member: buyer, ID: "20"},
					ISIN: bond, Quantity: 5, Currency: "USD", Amount: 70}
				moved = append(moved, MovementsOf(&receipt.Receipt{Block: new(receipt.Block), Instruction: in, Outcome: outcome}, 1)...)
			}
		}
		after := []client.Position{{Account: "10", Asset: "USD", Quantity: 70}}
		want := []client.Position{{Account: "10", Asset: bond, Quantity: 5}}
		if buyer == 1 {
			after, want = append(after, client.Position{Account: "20", Asset: bond, Quantity: 5}), append(want, client.Position{Account: "20", Asset: "USD", Quantity: 70})
		}
		before := func(after []client.Position) ([]client.Position, error) {
			held := positions{}
			for _, p := range after {
				held.add(p.Account, p.Asset, int64(p.Quantity))
			}
			held.move(moved, -1)
			return held.list()
		}
		if got, err := before(after); !slices.Equal(got, want) {
			t.Errorf("with buyer %d: got %v, %v", buyer, got, err)
		}
		if _, err := before(nil); err == nil {
			t.Error("positions that can't have been are accepted")
		}
	}
}
