package gateway

import (
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/iso20022/messagetest"
)

func TestANumberInAnotherIssuersSchemeNamesNoTaker(t *testing.T) {
	o := inMemory(t)
	for _, issuer := range []string{"BANK", "TDWR"} {
		o.sendAndSettle(issuer, messagetest.Example(t, "pledge.semt.013.xml", "M002ZZ22XXX</Id>", "0002</Id><Issr>"+issuer+"</Issr>"))
	}
	o.expect("sese.024.BANK ICAG\nsese.024.TDWR Mtchd\nsemt.015.TDWR 300")
}

func TestASpaceIsPartOfATxId(t *testing.T) {
	o := inMemory(t)
	o.sendAndSettle("a", messagetest.Change(t, o.delivery("\n  S\n"), onHold...))
	o.sendAndSettle("b", messagetest.Change(t, o.delivery("S "), onHold...))
	o.sendAndSettle("c", o.release("S "))
	o.expectOnLedger("S", instruction.OnHold)
	o.expectOnLedger("S ", instruction.Settled)
}

func TestAnAmountMayEndInZeros(t *testing.T) {
	o := inMemory(t)
	o.offer(o.purchase("P", 500))
	o.sendAndSettle("a", o.sale("S", "501.25", "501.250"))
	o.expectOnLedger("S", instruction.Settled)
}

func TestATradeThatMayNotBeCancelledIsNotCancelledByItsOtherSide(t *testing.T) {
	o := inMemory(t)
	deliver, receive := o.ownTrade("true")
	o.send("a", messagetest.Change(t, deliver, "</SttlmParams>", "<ModCxlAllwd><Ind>false</Ind></ModCxlAllwd>$0"))
	o.send("b", receive)
	o.sendAndSettle("c", o.request(cancel, "R", "APMT", "FREE", "DELI", "RECE"))
	o.expectLast("sese.027.c OTHR")
	o.expectOnLedger("D", instruction.OnHold)
}

func TestATakerNamesItsReleaseByTheAccountOfItsInstruction(t *testing.T) {
	o := inMemory(t)
	theirs := instruction.Account{Member: 2, ID: "1"}
	o.offer(instruction.Instruction{Kind: instruction.Pledge, Ref: "P", From: theirs, To: theirs.PledgedTo(1), Subject: 1, ISIN: bond, Quantity: 100})
	o.sendAndSettle("a", messagetest.Example(t, "pledge.semt.013.xml", "AWAS", "FROM", ">PLED<", ">AWAS<", "FROM", "PLED", "M001", "OWNER", "M002", "M001", "OWNER", "M002"))
	for account, want := range map[string]string{"9": "SAFE", "1": "Cmpltd"} {
		o.sendAndSettle("b", o.request(hold, "PLEDGE-1", "<ReqDtls>", "<SfkpgAcct><Id>"+account+"</Id></SfkpgAcct>$0"))
		o.expectLast("sese.031.b " + want)
	}
}
