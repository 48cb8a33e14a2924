package statement

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
	"github.com/tidewater-clearing/tidewater/receipt"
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

// The issuer holds some of the bonds itself, and the last row that release 0.3 gave it is the repayment's rounding.
func TestACursorOfRelease03GetsAllOfARepaymentsSupplyOrNone(t *testing.T) {
	p := newPast(t)
	issuer := instruction.Account{Member: 1, ID: "0"}
	for hour, in := range []instruction.Instruction{
		{Kind: instruction.Fund, Ref: "F", By: 2, To: issuer, Currency: "USD", Amount: 100},
		{Kind: instruction.Repay, Ref: "R", From: issuer, ISIN: apitest.Bond, Quantity: 3 * apitest.Holding, Currency: "USD", Amount: 5},
	} {
		at := day / 24 * time.Duration(hour+1)
		in.Expiry = p.began.Add(at).UnixMilli()
		p.Offer(ledgertest.SignedTogether(ledgertest.Body(in, nil, 0, 3), in.Expiry))
		p.stepAt(at, 4)
	}
	p.stepAt(2*day, 16)
	p.connect()
	s, all := p.drawDay(1, 0), must.Get(p.export(Export{}))
	isSupply := func(m Movement) bool { return m.Account == "" }
	if len(s.Supply) < 2 {
		t.Fatalf("the supply is %+v", s.Supply)
	}
	for i, row := range all {
		if rest := must.Get(p.export(Export{After: new(must.Get(ParseCursor(row.ID.Cursor())))})); len(rest) != len(all)-i-1 {
			t.Errorf("after %v of this release it gets %d of %d rows", row.ID, len(rest), len(all)-i-1)
		}
		if isSupply(row) {
			continue
		}
		// It stops after each row, and goes on from that row's cursor.
		row.ID.isOf03 = true
		supply, got := 0, 0
		for cursor := row.ID.Cursor(); ; got++ {
			rest := must.Get(p.export(Export{After: new(must.Get(ParseCursor(cursor)))}))
			if len(rest) == 0 {
				break
			} else if cursor = rest[0].ID.Cursor(); isSupply(rest[0]) {
				supply++
			}
		}
		if supply != 0 && supply != len(s.Supply) || i == 0 && supply == 0 {
			t.Errorf("after %v it gets only some of the %d rows of supply: %d", row.ID, len(s.Supply), supply)
		} else if moved := slices.DeleteFunc(slices.Clone(all[i+1:]), isSupply); got-supply != len(moved) {
			t.Errorf("after %v it gets %d of %d movements", row.ID, got-supply, len(moved))
		}
	}
}

// oldCursorsIn says how many outcomes keep the old form: f is other business, s a repayment's start, p an own holding's and e its ending.
func oldCursorsIn(letters string) int {
	page, issuer := new(receipt.FeedPage), instruction.Account{Member: 1, ID: "0"}
	for _, letter := range letters {
		r := &receipt.Receipt{Instruction: instruction.Instruction{Ref: "R", From: issuer, To: issuer, By: 1}, Outcome: instruction.Settled}
		r.Instruction.Kind = map[rune]instruction.Kind{'f': instruction.Fund, 's': instruction.Repay, 'p': instruction.Principal, 'e': instruction.Repay}[letter]
		if letter == 's' {
			r.Outcome = instruction.Paying
		}
		page.Outcomes = append(page.Outcomes, receipt.FeedOutcome{Receipt: r})
	}
	_, unsure := (&begunRepayments{later: map[string]bool{}}).judge(page, 1)
	return unsure
}

func TestOtherBusinessWithinAnOldRepaymentKeepsTheOldCursor(t *testing.T) {
	for letters, want := range map[string]int{"ffef": 3, "fpff": 4, "fpef": 3, "fspfe": 0} {
		if got := oldCursorsIn(letters); got != want {
			t.Errorf("of %s, %d keep the old form, and not %d", letters, got, want)
		}
	}
}

// The repayment's ending is on the next page, or has yet to come.
func TestAPageOfOnlyOtherBusinessWithinAnOldRepaymentKeepsTheOldCursor(t *testing.T) {
	if openbug.Fails(t, 1575, "forgets the repayment") {
		return
	}
	if oldCursorsIn("ff") != 2 {
		t.Error("its cursor forgets the repayment")
	}
}
