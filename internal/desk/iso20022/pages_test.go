package iso20022

import (
	"fmt"
	"reflect"
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/receipt"
)

func TestAPageIsTheSameWhicheverOthersAreSkipped(t *testing.T) {
	file, period := new(genesis.File), &Period{ID: "1"}
	desk := &Desk{Network: file, Owner: Party{Member: 1}, Find: Founders(file)}
	in := instruction.Instruction{Kind: instruction.DVP, Ref: "T", From: instruction.Account{Member: 2, ID: "1"}, To: instruction.Account{Member: 1, ID: "1"}}
	for _, asset := range []string{"XS0000000017", "USD"} {
		period.Positions = append(period.Positions, receipt.Position{Account: "1", Asset: asset, Quantity: 9000})
		for i := range 2*pageSize + 1 {
			period.Postings = append(period.Postings, Posting{Account: "1", Asset: asset, Quantity: 3, ID: fmt.Sprint(i), Body: in.AppendBody(nil)})
		}
	}
	write := func() []Reply {
		return slices.Concat(desk.Statements(Query{Report: PostingReport}, new(Message), period),
			desk.Statements(Query{Report: HoldingsReport}, new(Message), period), desk.CashStatements(period))
	}
	whole := write()
	if len(whole) != 7 {
		t.Fatalf("it has %d pages", len(whole))
	}
	for wanted := range whole {
		page := -1
		period.Skips = func(int) bool { page++; return page != wanted }
		if !reflect.DeepEqual(write(), whole[wanted:wanted+1]) {
			t.Errorf("page %d differs when it is written alone", wanted)
		}
	}
}
