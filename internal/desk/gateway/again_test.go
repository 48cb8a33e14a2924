package gateway

import (
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// unopened changes a sale so that the ledger refuses it.
var unopened = []string{"<Id>1</Id>", "<Id>NOPE</Id>"}

func withID(id string) []string {
	return []string{"<Document", "<AppHdr><BizMsgIdr>" + id + "</BizMsgIdr></AppHdr>$0"}
}

func (o *office) sendAndSettle(name string, message []byte) {
	o.send(name, message)
	o.settle()
}

func TestATxIdThatWasUsedSomeOtherWayStaysInUse(t *testing.T) {
	o := inMemory(t)
	o.offer(pay("S"))
	o.settle()
	o.sendAndSettle("a", o.sale("S"))
	o.sendAndSettle("b", o.sale("S"))
	o.expect(`
		sese.024.a REFE
		sese.024.b REFE`)
}

func TestATradeThatWasOpenEndsAsCancelledAndKeepsItsTxId(t *testing.T) {
	for partial, first := range map[string]string{
		"PART": "sese.024.a Mtchd\nsese.025.a 1000\nsese.024.a Mtchd PART LACK\nsese.024.a Mtchd PART CYCL",
		"NPAR": "sese.024.a Mtchd LACK\nsese.024.a Mtchd CYCL",
	} {
		o := inMemory(t)
		purchase, givesUp := o.purchase("P", 1500), o.now.Add(time.Hour)
		purchase.Schedule.GiveUp = givesUp.UnixMilli()
		o.offer(purchase)
		o.sendAndSettle("a", o.sale("S", "500.00", "1500", "NPAR", partial))
		o.offer(instruction.Instruction{Kind: instruction.Suspend, Ref: "X", By: 0, Subject: 2}, 3)
		o.settle()
		o.offer(instruction.Instruction{Kind: instruction.Issue, Ref: "I", By: 1, To: instruction.Account{Member: 1, ID: "1"}, ISIN: bond, Quantity: 500})
		o.settle()
		o.now = givesUp.Add(time.Second)
		o.settle()
		o.sendAndSettle("b", o.sale("S"))
		o.expect("sese.028\n" + first + "\nsese.024.a CANS\nsese.024.b REFE")
	}
}

func TestATradeThatWasOpenBeforeTheFirstStartEndsAsCancelled(t *testing.T) {
	o := inMemory(t)
	sale := o.gift("S", 1500)
	sale.From, sale.To, sale.Schedule.Wait = sale.To, sale.From, true
	o.offer(sale)
	o.step()
	o.root = "afresh"
	o.restart()
	o.turn()
	o.offer(instruction.Instruction{Kind: instruction.Suspend, Ref: "X", By: 0, Subject: 2}, 3)
	o.settle()
	o.offer(instruction.Instruction{Kind: instruction.Issue, Ref: "I", By: 1, To: sale.From, ISIN: bond, Quantity: 500})
	o.settle()
	o.sendAndSettle("again", o.sale("S"))
	o.expect(`
		sese.024 CANS
		sese.024.again REFE`)
}

// pay is the member's own payment, sent without the gateway.
func pay(ref string) instruction.Instruction {
	account := instruction.Account{Member: 1, ID: "1"}
	return instruction.Instruction{Kind: instruction.Pay, Ref: ref, From: account, To: account, Currency: "USD", Amount: 1}
}

func TestATxIdThatTheLedgerSaysIsUsedStaysInUse(t *testing.T) {
	o := inMemory(t)
	o.send("a", o.sale("S"))
	o.turn()
	o.turn()
	o.offer(pay("S"))
	o.settle()
	o.sendAndSettle("b", o.sale("S"))
	o.expect(`
		sese.024.a REFE
		sese.024.b REFE`)
}

func TestATxIdThatAnotherMachineUsesWhileTheMessageIsOnItsWayIsNotSetFree(t *testing.T) {
	o := inMemory(t)
	o.turnAway = errNoArchive
	o.send("a", o.delivery("S"))
	o.turn()
	o.turn()
	same := o.gift("S", 5)
	same.From, same.To = same.To, same.From
	o.offer(same)
	o.settle()
	o.turnAway = nil
	o.sendAndSettle("again", o.delivery("S"))
	o.expect(`
		sese.024.a REFE
		sese.024 Mtchd
		sese.025 5
		sese.024.again REFE`)
}

// delivery settles without another side.
func (o *office) delivery(ref string) []byte {
	return o.sale(ref, "500.00", "1", "APMT", "FREE", "</SctiesTxTp>", "$0<SttlmTxCond><Cd>DLWM</Cd></SttlmTxCond>")
}

func (o *office) expectLast(want string) {
	o.Helper()
	if got := o.summary(); !strings.HasSuffix(got, want) {
		o.Fatalf("got\n%s\nwant it to end in\n%s", got, want)
	}
}

func TestATxIdIsUsedOnceForEverAndTakesNoMemoryOnceItHasEnded(t *testing.T) {
	o := inMemory(t)
	o.sendAndSettle("a", o.delivery("S"))
	o.now = o.now.Add(400 * 24 * time.Hour)
	o.loseState()
	for name, message := range map[string][]byte{"same": o.delivery("S"), "other": o.sale("S"), "spoilt": o.sale("S", "M002", "STRG")} {
		o.sendAndSettle(name, message)
		o.expectLast("sese.024." + name + " REFE")
		o.expectIn(len(o.received), "its status is 'settled'")
	}
	o.sendAndSettle("hold", o.request(hold, "S"))
	o.expectLast("sese.031.hold Dnd DSET")
	if len(o.gateway.Entries.rows) > 0 {
		t.Errorf("with nothing open, it holds %v", o.gateway.Entries.keys())
	}
}

func TestARepeatOfATradeThatIsOnItsWayOrOpenLeavesItAlone(t *testing.T) {
	o := inMemory(t)
	o.send("a", o.sale("S"))
	o.sendAndSettle("b", o.sale("S"))
	o.sendAndSettle("c", o.sale("S", "500.00", "7"))
	o.offer(o.purchase("P", 500))
	o.settle()
	o.expect("sese.024.b REFE\nsese.024.a CMIS\nsese.024.c REFE\nsese.024.a Mtchd\nsese.025.a 500")
}

func TestOnlyARejectionByTheGatewayLeavesTheTxIdFree(t *testing.T) {
	o := inMemory(t)
	o.sendAndSettle("a", o.sale("S", "M002", "STRG"))
	o.sendAndSettle("b", o.sale("S", unopened...))
	o.sendAndSettle("c", o.sale("S"))
	o.expect("sese.024.a ICAG\nsese.024.b SAFE\nsese.024.c REFE")
	o.expectIn(2, "needs a new TxId")
}

func TestWhatIsUndecidedIsSentAgainAndNeverRejected(t *testing.T) {
	o := inMemory(t)
	o.send("a", o.sale("S"))
	for _, o.turnAway = range []error{errNoArchive, &client.UndecidedError{Reason: instruction.KeyReplaced}, instruction.ErrCannotSign} {
		o.run(4)
		if o.expect(""); o.gateway.Health() == nil {
			t.Errorf("it is healthy after %v", o.turnAway)
		}
	}
	o.turnAway = nil
	o.settle()
	o.expect("sese.024.a CMIS")
	must.Do(o.gateway.Health())
}

func TestARejectionSaysSoIfTheTxIdMayHaveSettledBefore(t *testing.T) {
	o := inMemory(t)
	o.needArchive = []string{"S"}
	o.sendAndSettle("a", o.sale("S", "M002", "STRG"))
	o.expectIn(1, "ICAG", "can't say whether an earlier one")
}

func TestNoDuplicateOfAReleaseLiftsALaterHold(t *testing.T) {
	const first = "<BizMsgIdr>R</BizMsgIdr>"
	for _, headers := range [][2]string{
		{first, first},
		{"<MsgRef>R</MsgRef>", "<MsgRef>R</MsgRef>"},
		{"<MsgRef>R</MsgRef>", "<MsgRef>N</MsgRef><Dplct><Ref>R</Ref></Dplct>"},
		{first, "<BizMsgIdr>N</BizMsgIdr><CpyDplct>DUPL</CpyDplct><Rltd>" + first + "</Rltd>"},
		{first, "<BizMsgIdr>N</BizMsgIdr><PssblDplct>true</PssblDplct><Rltd>" + first + "</Rltd>"},
		{first + "<PssblDplct>true</PssblDplct>", "<BizMsgIdr>N</BizMsgIdr><PssblDplct>true</PssblDplct>"},
		{"<BizMsgIdr>N</BizMsgIdr><PssblDplct>true</PssblDplct><Rltd>" + first + "</Rltd>", first},
	} {
		for _, mishap := range []func(*office){(*office).restart, (*office).loseState} {
			o := inMemory(t)
			release := func(header string) []byte {
				return o.request(hold, "S", "true<", "false<", "<Document", "<AppHdr>"+header+"</AppHdr>$0")
			}
			o.send("a", o.sale("S", "<Ind>false", "<Ind>true"))
			o.sendAndSettle("b", release(headers[0]))
			o.expectLast("sese.031.b Cmpltd")
			o.sendAndSettle("c", o.request(hold, "S", withID("H")...))
			mishap(o)
			o.sendAndSettle("d", release(headers[1]))
			o.expectLast("sese.031.d REFE")
			o.offer(o.purchase("P", 500))
			o.settle()
			o.expectLast("Mtchd PREA")
		}
	}
}

func TestARequestThatContradictsItsTradeIsRefusedHoweverTheGatewayKnowsThat(t *testing.T) {
	for _, mishap := range []func(*office){(*office).restart, (*office).loseState, func(o *office) { o.unlisted = []string{"S"}; o.loseState() }} {
		o := inMemory(t)
		o.sendAndSettle("a", o.sale("S", "<Ind>false", "<Ind>true"))
		mishap(o)
		o.send("b", o.request(hold, "S", "true<", "false<", "<ReqDtls>", "<SfkpgAcct><Id>9</Id></SfkpgAcct>$0"))
		o.sendAndSettle("c", o.request(cancel, "S", "DELI", "RECE"))
		o.expectLast("sese.031.b SAFE\nsese.027.c OTHR")
	}
}

func TestAReplayWritesWhatWasMissedAndGivesEachConfirmationItsOldNumber(t *testing.T) {
	o := newOffice(t, sharedDisk{}, t.TempDir())
	o.sendAndSettle("a", o.delivery("D"))
	number := regexp.MustCompile("<AcctSvcrTxId>[0-9]+<").FindAllString(string(o.received[1].data), 1)[0]
	o.send("b", o.sale("S"))
	o.send("c", o.sale("T", "500.00", "3"))
	o.send("d", o.request(hold, "T", withID("H")...))
	o.sendAndSettle("e", o.request(hold, "T", "true<", "false<"))
	before := len(o.received) // The outbox is empty, so the last number that is left is that of the last status's receipt.
	o.settleAt(midnight, o.purchase("P", 500))
	must.Do(os.RemoveAll(o.root + "/state"))
	o.replayFrom = must.Get(instruction.ParseDate("2026-12-31"))
	o.restart()
	o.settle()
	o.restart()
	o.sendAndSettle("f", o.request(hold, "T", withID("H")...))
	o.expectIn(before+2, "sese.025", ">D<", number)
	o.expectLast("sese.025 500\nsemt.017 1000 999 1\nsemt.002 999\nsese.031.f REFE")
}
