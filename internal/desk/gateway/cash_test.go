package gateway

import (
	"regexp"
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
	if proofs := strings.Join(must.Get(o.fs.List("gateway/receipts")), " "); strings.Count(proofs, "camt.054") != 7 || strings.Count(proofs, "camt.053") != 4 {
		t.Errorf("it has kept %s", proofs)
	}
	o.validate()
}

func TestAWithdrawalIsAskedForOnceAndAnswered(t *testing.T) {
	o := inMemory(t)
	withdraw := func(changes ...string) []byte { return messagetest.Example(t, "withdraw.camt.050.xml", changes...) }
	o.sendAndSettle("a", withdraw())
	o.sendAndSettle("again", withdraw())
	o.sendAndSettle("short", withdraw("OUT-1", "B", "250.00", "99999"))
	o.sendAndSettle("later", withdraw("OUT-1", "C", "</DbtrAcct>", "$0<SttlmDt>2027-01-01</SttlmDt>"))
	o.sendAndSettle("elsewhere", withdraw("OUT-1", "D", "<TrfdAmt>", "<CdtrAcct><Id><IBAN>DE89370400440532013000</IBAN></Id></CdtrAcct>$0"))
	o.expectCash("camt.025.a\ncamt.054.a 250.00D FICT\ncamt.025.again\ncamt.025.short\ncamt.025.later\ncamt.025.elsewhere")
	for i, want := range []string{"MSG-2001.*OUT-1.*SETTLED", "OUT-1", "REJECTED.*REFE", "MONY", "DDAT", ">CASH<"} {
		if messagetest.Lacks(o.cash[i].data, want) != "" {
			t.Errorf("there is no %s in\n%s", want, o.cash[i].data)
		}
	}
	o.validate()
}

func TestABuyerIsToldOfItsMarketClaimAndCanHoldIt(t *testing.T) {
	o := inMemory(t)
	own := instruction.Account{Member: 1, ID: "1"}
	for _, id := range []string{"CUM", "EX"} {
		sale := o.purchase(id, 5000)
		sale.Kind, sale.From, sale.To, sale.Schedule.Partial, sale.Schedule.NoClaims = instruction.Deliver, sale.To, sale.From, false, true
		o.offer(sale)
		o.sendAndSettle(id, messagetest.Example(t, "receive.sese.023.xml", "PURCHASE-1", id, "<Id>1</Id><Issr>", "<Id>2</Id><Issr>", "<FaceAmt>[0-9.]*", "<FaceAmt>5000",
			"</SctiesTxTp>", map[string]string{"CUM": "$0", "EX": "$0<SttlmTxCond><Cd>NOMC</Cd></SttlmTxCond>"}[id]))
	}
	o.offer(instruction.Instruction{Kind: instruction.Coupon, Ref: "C", From: own, ISIN: bond, Quantity: 100, Currency: "USD", Amount: 1_00,
		Record: midnight.UnixMilli(), Schedule: instruction.Schedule{Due: midnight.Add(time.Minute).UnixMilli()}})
	o.settle()
	o.now = midnight
	o.settle()
	claim := regexp.MustCompile("~claim-[0-9a-f]+").FindString(string(o.received[4].data))
	o.restart()
	o.sendAndSettle("a", o.request(hold, claim, "</ReqDtls>", "$0<AddtlInf><Qty><FaceAmt>0</FaceAmt></Qty></AddtlInf>"))
	o.now = midnight.Add(time.Minute)
	o.settle()
	o.sendAndSettle("b", o.release(claim))
	o.expectLast("sese.032 CLAI\nsemt.017\nsemt.002 1000\nsese.024 Mtchd PREA\nsese.031.a Cmpltd\nsese.025 0\nsese.031.b Cmpltd")
	o.expectIn(5, "DELI.*<SctiesSttlmTxId>CUM<.*>50.00</Amt><CdtDbtInd>CRDT.*CLAI.*5000 that were undelivered on the record date 2026-12-31")
	o.expectCash("camt.053 10000.00C 10000.00C\ncamt.054 20.00D INTR\ncamt.054 10.00C INTR\ncamt.054 50.00C INTR")
	o.validate()
}

func TestACashMessageThatIsNotReadGetsACashReply(t *testing.T) {
	o := inMemory(t)
	o.sendAndSettle("query", []byte(`<Document xmlns="urn:iso:std:iso:20022:tech:xsd:camt.003.001.08"><GetAcct><MsgHdr><MsgId>Q-1</MsgId></MsgHdr></GetAcct></Document>`))
	o.expectCash("camt.025.query")
	if lacks := messagetest.Lacks(o.cash[0].data, "<OrgnlMsgId><MsgId>Q-1<.*REJECTED.*camt.050 are read"); lacks != "" {
		t.Errorf("there is no %s", lacks)
	}
	messagetest.Validate(t, o.cash[0].data)
}

func TestAClaimBetweenTwoClientsIsAnnouncedAndConfirmedToBoth(t *testing.T) {
	o := inMemory(t)
	o.ownTrade("false")
	receipt := o.purchase("R", 5000)
	receipt.To, receipt.Schedule.Partial = instruction.Account{Member: 1, ID: "B"}, false
	delivery := receipt
	delivery.Kind, delivery.Ref = instruction.Deliver, "D"
	o.offer(delivery)
	o.offer(receipt)
	o.offerAndSettle(instruction.Instruction{Kind: instruction.Coupon, Ref: "C", From: instruction.Account{Member: 1, ID: "1"}, ISIN: bond, Quantity: 100,
		Currency: "USD", Amount: 1_00, Record: midnight.UnixMilli(), Schedule: instruction.Schedule{Due: midnight.Add(time.Minute).UnixMilli()}})
	for _, o.now = range []time.Time{midnight, midnight.Add(time.Minute)} {
		o.settle()
	}
	o.expectLast("sese.032 CLAI\nsese.032 CLAI\nsemt.017\nsemt.002 1000\nsese.025 0\nsese.025 0")
	last := len(o.received)
	o.expectIn(last-4, "RECE.*<SfkpgAcct><Id>1<.*>50.00</Amt><CdtDbtInd>DBIT")
	o.expectIn(last-1, "<AcctSvcrTxId>[0-9]+<", "</AcctOwnr><SfkpgAcct><Id>B<.*>50.00</Amt><CdtDbtInd>CRDT")
	o.expectIn(last, "<AcctSvcrTxId>[0-9]+D<", "</AcctOwnr><SfkpgAcct><Id>1<.*>50.00</Amt><CdtDbtInd>DBIT")
	o.validate()
}
