package statement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/genesis"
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
			held := positions{after, map[client.Position]int64{}}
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

func TestAnOpenTradeSaysWhatIsLeftAndWhoIsAtFault(t *testing.T) {
	const bond = "US0378331005"
	sale := instruction.Instruction{Kind: instruction.Deliver, From: instruction.Account{Member: 1, ID: "10"}, To: instruction.Account{Member: 2, ID: "20"},
		ISIN: bond, Quantity: 5, Currency: "USD", Amount: 70, Schedule: instruction.Schedule{Repo: instruction.Repo{Due: 1, Amount: 71}}}
	claim := sale
	claim.Kind, claim.Schedule = instruction.Claim, instruction.Schedule{}
	for want, open := range map[string]receipt.OpenInstruction{
		"us deliver 5 70":           {Instruction: sale, Step: instruction.FailingForSecurities},
		"counterparty deliver 5 70": {Instruction: sale, Step: instruction.FailingForCash},
		"counterparty receive 5 71": {Instruction: sale, Step: instruction.FailingForSecurities, Progress: instruction.Progress{Closing: true}},
		"us receive 5 71":           {Instruction: sale, Step: instruction.Failing, Progress: instruction.Progress{Closing: true, Held: instruction.FromSide}},
		"us deliver 70 70":          {Instruction: claim, Step: instruction.AwaitingCash},
	} {
		u := unsettled(open, 1, new(genesis.File).Calendar())
		if got := fmt.Sprint(u.AtFault, " ", u.Direction, " ", u.Quantity, u.Amount); got != want || u.Account != "10" || u.Counterparty != 2 {
			t.Errorf("got %s in %+v, want %s", got, u, want)
		}
	}
}

func TestEachLegOfARepoHasItsOwnDirectionAndDate(t *testing.T) {
	const day = 24 * 60 * 60 * 1000
	repo := instruction.Instruction{Kind: instruction.Deliver, From: instruction.Account{Member: 1, ID: "10"}, To: instruction.Account{Member: 2, ID: "20"},
		ISIN: "US0378331005", Quantity: 5, Currency: "USD", Amount: 70, Schedule: instruction.Schedule{Due: day, Repo: instruction.Repo{Due: 3 * day, Amount: 71}}}
	for want, closing := range map[string]bool{"-5 deliver 1970-01-02 20": false, "5 receive 1970-01-04 20": true} {
		settled := &receipt.Receipt{Block: new(receipt.Block), Instruction: repo, Outcome: instruction.Settled, Progress: instruction.Progress{Closing: closing, Moved: instruction.Movement{Quantity: 5}}}
		moved, _ := Describe(receipt.FeedOutcome{Receipt: settled}, 1, new(genesis.File).Calendar())
		if m := moved[0]; fmt.Sprint(m.Quantity, " ", m.Direction, " ", m.SettlementDate, " ", m.CounterpartyAccount) != want {
			t.Errorf("got %+v, want %s", m, want)
		}
	}
}
