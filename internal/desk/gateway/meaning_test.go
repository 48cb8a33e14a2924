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

func TestACancellationWaitsForEarlierSidesThatForbidItAndForNoLaterOne(t *testing.T) {
	fixed := func(o *office, side []byte, changes ...string) []byte {
		return messagetest.Change(o, side, append(changes, "</SttlmParams>", "<ModCxlAllwd><Ind>false</Ind></ModCxlAllwd>$0")...)
	}
	for date, want := range map[string]instruction.Outcome{"2026-12-31": instruction.OnHold, "2027-01-04": instruction.Cancelled} {
		for backlog := range 2 {
			o := inMemory(t)
			deliver, receive := o.ownTrade("true")
			o.sendAndSettle("a", deliver)
			o.sendBacklog(backlog)
			o.send("n", fixed(o, receive, "2026-12-31", date))
			o.send("o", o.request(cancel, "D", "APMT", "FREE"))
			o.sendAndSettle("p", fixed(o, receive, ">R<", ">LATER<", "2026-12-31", "2027-01-05"))
			o.expectOnLedger("D", want)
		}
	}
}

func TestNoTradeIsNamedNONREF(t *testing.T) {
	o := inMemory(t)
	o.sendAndSettle("a", o.sale("NONREF"))
	o.expect("sese.024.a REFE")
}

func TestEachRequestUnderARefusedHeaderIsAnswered(t *testing.T) {
	o := inMemory(t)
	o.sendAndSettle("a", messagetest.Change(t, o.requests("1", "A", toHold, "B", toHold), "</AppHdr>", "<Odd>1</Odd>$0"))
	o.expect("sese.031.a OTHR\nsese.031.a OTHR")
	o.expectIn(2, ">B<")
}
