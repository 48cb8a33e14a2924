package gateway

import (
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/iso20022/messagetest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestEveryMovementOfCashIsNotifiedAndIsInItsDaysStatement(t *testing.T) {
	o := inMemory(t)
	own, theirs := instruction.Account{Member: 1, ID: "1"}, instruction.Account{Member: 2, ID: "1"}
	long := instruction.Account{Member: 1, ID: strings.Repeat("L", 35)}
	for _, in := range []instruction.Instruction{
		{Kind: instruction.Open, Ref: "O", To: long},
		{Kind: instruction.Pay, Ref: "IN", From: theirs, To: own, Currency: "USD", Amount: 7_00},
		{Kind: instruction.Pay, Ref: "OWN", From: own, To: long, Currency: "USD", Amount: 2_00},
		{Kind: instruction.Fund, Ref: "F", By: 2, To: own, Currency: "USD", Amount: 100_00},
		{Kind: instruction.Coupon, Ref: "C", From: own, ISIN: bond, Quantity: 100, Currency: "USD", Amount: 1_00},
	} {
		o.offer(in)
		o.settle()
	}
	o.settleAt(midnight, instruction.Instruction{Kind: instruction.Pay, Ref: "LATER", From: own, To: theirs, Currency: "USD", Amount: 50})
	o.settle()
	o.restart()
	o.now = midnight.Add(24 * time.Hour)
	o.settle()
	o.expectCash(`
		camt.054 7.00C BOOK
		camt.054 2.00D BOOK
		camt.054 2.00C BOOK
		camt.054 100.00C FICT
		camt.054 20.00D INTR
		camt.054 10.00C INTR
		camt.054 0.50D BOOK
		camt.053 10000.00C 10095.00C 7.00C BOOK 2.00D BOOK 100.00C FICT 20.00D INTR 10.00C INTR
		camt.053 0.00C 2.00C 2.00C BOOK
		camt.053 10095.00C 10094.50C 0.50D BOOK
		camt.053 2.00C 2.00C`)
	if lacks := messagetest.Lacks(o.cash[0].data, "<AcctOwnrTxId>NONREF<.*<PrcgId>IN<.*<Dbtr>.*M002ZZ22") +
		messagetest.Lacks(o.cash[5].data, "<FaceAmt>1000<.*"+bond); lacks != "" {
		t.Errorf("there is no %s", lacks)
	}
	if proofs := strings.Join(must.Get(o.fs.List("gateway/receipts")), " "); strings.Count(proofs, "camt.054") != 7 || strings.Count(proofs, "camt.053") != 2 {
		t.Errorf("it has kept %s", proofs)
	}
	o.validate()
}
