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
		if got, err := before(after, moved); !slices.Equal(got, want) {
			t.Errorf("with buyer %d: got %v, %v", buyer, got, err)
		}
		if _, err := before(nil, moved); err == nil {
			t.Error("positions that can't have been are accepted")
		}
	}
}

func TestACopyThatExpiredIsNoFailureIfAnotherGotIn(t *testing.T) {
	s := &AccountStatement{Member: 1, fates: map[[32]byte]fate{}}
	note := func(ref string, amount uint64, outcome instruction.Outcome) {
		in := instruction.Instruction{Kind: instruction.Pay, Ref: ref, From: instruction.Account{Member: 1, ID: "1"}, Currency: "USD", Amount: amount}
		s.note(&receipt.Receipt{Block: new(receipt.Block), Instruction: in, Outcome: outcome})
	}
	note("sent again", 1, instruction.Expired)
	note("corrected", 2, instruction.Expired)
	note("late twice", 3, instruction.Expired)
	note("sent again", 1, instruction.Settled)
	note("corrected", 4, instruction.Settled)
	note("late twice", 3, instruction.Expired)
	if len(s.Failed) != 2 || s.Failed[0].Ref != "corrected" || s.Failed[1].Ref != "late twice" {
		t.Errorf("these are said to have failed: %+v", s.Failed)
	}
}

func TestACopyIsNoFailureIfItsTwinGotIn(t *testing.T) {
	for _, outcomes := range [][]instruction.Outcome{
		{instruction.Expired, instruction.Settled}, {instruction.Settled, instruction.RefUsed},
		{instruction.Expired, instruction.Unmatched, instruction.RefUsed}, {instruction.RefUsed, instruction.Settled},
	} {
		s := &AccountStatement{Member: 1, fates: map[[32]byte]fate{}}
		in := instruction.Instruction{Kind: instruction.Pay, Ref: "A", From: instruction.Account{Member: 1, ID: "1"}, Currency: "USD", Amount: 1}
		for _, outcome := range outcomes {
			in.Stamp++
			s.note(&receipt.Receipt{Block: new(receipt.Block), Instruction: in, Outcome: outcome})
		}
		in.Amount = 2
		s.note(&receipt.Receipt{Block: new(receipt.Block), Instruction: in, Outcome: instruction.RefUsed})
		if len(s.Failed) != 1 || s.Failed[0].Quantity != 2 {
			t.Errorf("after %v, these are said to have failed: %+v", outcomes, s.Failed)
		}
	}
}
