package gateway

import (
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
)

func TestWhatTheRegisterDoesNotAllowIsRejectedAndARepaymentCancelsWhatIsOpen(t *testing.T) {
	o := inMemory(t)
	o.offer(instruction.Instruction{Kind: instruction.Assign, Ref: "A", By: 0, Subject: 1, Governance: instruction.Governance{Asset: bond}}, 3)
	o.settle()
	o.offer(instruction.Instruction{Kind: instruction.Register, Ref: "B", By: 1, Governance: instruction.Governance{Asset: bond},
		BondTerms: &instruction.BondTerms{Currency: "USD", Minimum: 100, Multiple: 50}})
	o.settle()
	o.sendAndSettle("a", o.sale("A", bond, "XS2027000012"))
	o.sendAndSettle("b", o.sale("B1", `"USD"`, `"CHF"`))
	o.sendAndSettle("c", o.sale("C", "500.00", "50"))
	o.sendAndSettle("d", o.sale("D", "500.00", "120"))
	o.sendAndSettle("e", o.sale("E", "500.00", "150"))
	o.offer(instruction.Instruction{Kind: instruction.Repay, Ref: "R", From: instruction.Account{Member: 1, ID: "1"}, ISIN: bond, Quantity: 1,
		Currency: "USD", Amount: 1, Subject: 0, OtherOperators: []uint64{3}}, 0, 3)
	o.settle()
	o.sendAndSettle("f", o.sale("F"))
	o.expect(`
		sese.024.a DSEC
		sese.024.b NCRR
		sese.024.c MINO
		sese.024.d MUNO
		sese.024.e CMIS
		sese.024.e CORP
		sese.024.f DSEC`)
	o.validate()
}
