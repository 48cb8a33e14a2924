package gateway

import (
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/iso20022/messagetest"
	"github.com/tidewater-clearing/tidewater/receipt"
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

func TestAHoldThatWasRejectedCanBeSentAgain(t *testing.T) {
	o := inMemory(t)
	request := o.request(hold, "S", withID("H")...)
	o.sendAndSettle("a", o.sale("S"))
	o.turnAway = &client.RejectedError{Field: "stamp"}
	o.sendAndSettle("rejected", request)
	o.turnAway = nil
	o.restart()
	o.sendAndSettle("again", request)
	o.sendAndSettle("repeat", request)
	o.offer(o.purchase("P", 500))
	o.settle()
	o.expect(`
		sese.024.a CMIS
		sese.031.rejected OTHR
		sese.024.a CMIS PREA
		sese.031.again Cmpltd
		sese.031.repeat REFE
		sese.024.a Mtchd PREA`)
}

// A node that has rejected a request may pass it on after all.
func TestARejectedReleaseThatTookEffectIsNotSentAgain(t *testing.T) {
	o := inMemory(t)
	release := o.request(hold, "S", append(withID("R"), "true<", "false<")...)
	o.sendAndSettle("a", o.sale("S", "<Ind>false", "<Ind>true"))
	o.turnAway = &client.RejectedError{Field: "stamp"}
	o.send("release", release)
	o.turn()
	o.turn()
	kept := submission{*o.gateway.unanswered[0].instruction(), func(*receipt.Receipt, error) {}}
	o.settle()
	o.turnAway, o.pool = nil, append(o.pool, kept)
	o.settle()
	o.sendAndSettle("again", release)
	o.expect(`
		sese.024.a CMIS PREA
		sese.031.release OTHR
		sese.024.a CMIS
		sese.031.release Cmpltd
		sese.031.again REFE`)
}

func TestATxIdThatTheLedgerRejectedIsFreeForTheCorrectedMessage(t *testing.T) {
	o := inMemory(t)
	const id = "A-TXID-OF-THE-FULL-35-CHARACTERS-00"
	o.sendAndSettle("typo", o.sale(id, unopened...))
	o.sendAndSettle("typo2", o.sale(id, unopened...))
	o.turnAway = client.ErrTooOld
	o.sendAndSettle("late", o.sale(id))
	o.turnAway = nil
	o.send("right", o.sale(id))
	o.send("stop", o.request(hold, id))
	o.send("twice", o.sale(id))
	o.settle()
	o.restart()
	o.offer(o.purchase("P", 500))
	o.settle()
	o.sendAndSettle("go", o.request(hold, id, "true<", "false<"))
	o.sendAndSettle("undo", o.request(cancel, id))
	o.sendAndSettle("thrice", o.sale(id))
	o.sendAndSettle("query", messagetest.Example(t, "query.semt.021.xml", ">semt.002.001.12", ">semt.017.001.14"))
	o.expect(`
		sese.024.typo SAFE
		sese.024.typo2 SAFE
		sese.024.late LATE
		sese.024.twice REFE
		sese.024.right CMIS
		sese.024.right CMIS PREA
		sese.031.stop Cmpltd
		sese.024.right Mtchd PREA
		sese.025.right 500
		sese.031.go Cmpltd
		sese.027.undo Dnd DSET
		sese.024.thrice REFE
		semt.017.query 1000 500 500`)
	for _, reply := range o.received {
		if !strings.Contains(string(reply.data), ">"+id+"<") {
			t.Errorf("%s does not give the TxId:\n%s", reply.name, reply.data)
		}
	}
}

func TestATxIdThatWasUsedSomeOtherWayStaysInUse(t *testing.T) {
	o := vouchedFor(t)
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
		"PART": "sese.025.a 1000\nsese.024.a Mtchd PART LACK",
		"NPAR": "sese.024.a Mtchd LACK",
	} {
		o := inMemory(t)
		o.offer(o.purchase("P", 1500))
		o.sendAndSettle("a", o.sale("S", "500.00", "1500", "NPAR", partial))
		o.offer(instruction.Instruction{Kind: instruction.Suspend, Ref: "X", By: 0, Subject: 2}, 3)
		o.settle()
		o.offer(instruction.Instruction{Kind: instruction.Issue, Ref: "I", By: 1, To: instruction.Account{Member: 1, ID: "1"}, ISIN: bond, Quantity: 500})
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
	o.forgetful = true
	o.settle()
	o.sendAndSettle("b", o.sale("S"))
	o.expect(`
		sese.024.a REFE
		sese.024.b REFE`)
}

// vouchedFor is a gateway that relies on its entries for all but the newest blocks.
func vouchedFor(t *testing.T) *office {
	o := inMemory(t)
	o.gateway.NewSince = time.UnixMilli(o.gateway.Progress.Began)
	return o
}

func TestARefOfAnotherKindOfInstructionIsNoNewTxIdOnceTheNodesHaveForgottenIt(t *testing.T) {
	o := vouchedFor(t)
	o.offer(pay("S"))
	o.settle()
	o.horizon = o.now
	o.sendAndSettle("a", o.delivery("S"))
	o.expect(`sese.024.a REFE`)
	if len(o.terms["S"]) > 0 {
		t.Error("it was sent, and a ledger that had forgotten the ref would have settled it")
	}
}

func TestATxIdThatAnotherMachineUsesWhileTheMessageIsOnItsWayIsNotSetFree(t *testing.T) {
	o := vouchedFor(t)
	o.turnAway = client.ErrTooOld
	o.send("a", o.delivery("S"))
	o.turn()
	o.turn()
	same := o.gift("S", 5)
	same.From, same.To = same.To, same.From
	o.offer(same)
	o.settle()
	o.turnAway, o.horizon = nil, o.now
	o.sendAndSettle("again", o.delivery("S"))
	o.expect(`
		sese.024.a REFE
		sese.024 Mtchd
		sese.025 5
		sese.024.again REFE`)
}

// Whoever sent it may have corrected it since, under another ref.
func TestATxIdThatTheLedgerRejectedIsNotFreeIfTheGatewayDidNotSendIt(t *testing.T) {
	o := inMemory(t)
	mistake := o.gift("S", 5)
	mistake.From, mistake.To = mistake.To, instruction.Account{Member: 2, ID: "NOPE"}
	o.offer(mistake)
	o.settle()
	o.sendAndSettle("again", o.delivery("S"))
	if got := o.summary(); !strings.HasSuffix(got, "sese.024.again REFE") {
		t.Error(got)
	}
}
