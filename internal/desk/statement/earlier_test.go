package statement

import (
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestAStatementOfRelease03WithAClosingLegAndARepaymentStillVerifies(t *testing.T) {
	p := newPast(t)
	issuer, buyer := instruction.Account{Member: 1, ID: "0"}, instruction.Account{Member: 2, ID: "0"}
	for hour, in := range []instruction.Instruction{
		{Kind: instruction.Fund, Ref: "F", By: 2, To: buyer, Currency: "USD", Amount: 100},
		{Kind: instruction.DVP, Ref: "REPO", From: issuer, To: buyer, ISIN: apitest.Bond, Quantity: 5, Currency: "USD", Amount: 100,
			Schedule: instruction.Schedule{Repo: instruction.Repo{Due: p.began.Add(day / 10).UnixMilli(), Amount: 50}}},
		{Kind: instruction.Void, Ref: "V", By: 2},
		{Kind: instruction.Repay, Ref: "R", From: issuer, ISIN: apitest.Bond, Quantity: apitest.Holding, Currency: "USD", Amount: 1},
	} {
		at := day / 24 * time.Duration(hour+1)
		in.Expiry = p.began.Add(at).UnixMilli()
		p.Offer(ledgertest.SignedTogether(ledgertest.Body(in, nil, 0, 3), in.Expiry))
		p.stepAt(at, 4)
	}
	p.stepAt(2*day, 16)
	p.connect()
	s := p.drawDay(1, 0)
	earlier := s.asInRelease03()
	if len(s.Supply) != 2 || len(earlier.Supply) != 0 || s.Movements[2].Sender != 1 || earlier.Movements[2].Sender != 2 {
		t.Fatalf("the statement is %+v", s)
	}
	for _, written := range []*AccountStatement{s, earlier} {
		if read, err := Verify(p.client.Verifier(), must.Get(written.MarshalProven())); err != nil {
			t.Error(err)
		} else if read.HasOldFaults != (written == earlier) || len(read.Supply) != len(written.Supply) {
			t.Errorf("a file with %d rows of supply is read with %d, and known to be wrong: %t", len(written.Supply), len(read.Supply), read.HasOldFaults)
		}
	}
}
