package gateway

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/iso20022/messagetest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func funding(ref string, amount uint64) instruction.Instruction {
	return instruction.Instruction{Kind: instruction.Fund, Ref: ref, By: 2, To: instruction.Account{Member: 1, ID: "1"}, Currency: "USD", Amount: amount}
}

func (o *office) replayToday() {
	o.replayFrom = o.network.file.Calendar().DateAt(o.now.UnixMilli())
	o.loseState()
}

// migrate has the gateway's next start take all blocks so far for those of an older chain.
func (o *office) migrate() {
	next := *o.network.file
	next.Predecessor = &genesis.Predecessor{ChainID: o.network.file.ChainID(), Height: uint64(len(o.blocks)), Time: uint64(o.now.UnixMilli())}
	o.network.file = &next
}

func TestAReplayKnowsTheLinksOfOlderTrades(t *testing.T) {
	o := inMemory(t)
	o.sendAndSettle("b", messagetest.Change(t, o.delivery("B"), linked("WITH", "A")...))
	o.now = midnight
	o.settle()
	o.now = midnight.Add(24 * time.Hour)
	o.replayToday()
	o.send("c", o.requests("1", "B", toHurry, "B", toHold))
	o.sendAndSettle("d", o.delivery("A"))
	o.expectOnLedger("B", instruction.OnHold)
}

func TestAReplayReportsAnOpenTradeAndAnAllegementOnce(t *testing.T) {
	o := inMemory(t)
	o.offer(o.purchase("P", 7))
	o.sendAndSettle("a", o.sale("S"))
	first := o.received[0].data
	o.replayToday()
	o.settle()
	o.expect("sese.028\nsese.024 DQUA")
	if o.expectIn(2, "AckdAccptd"); string(first) != string(o.received[0].data) {
		t.Errorf("the allegement was\n%s\nand is\n%s", first, o.received[0].data)
	}
}

func TestAReplayBeginsWithTheClosedDaysBeforeItsDate(t *testing.T) {
	o := inMemory(t)
	closed := o.network.file.Calendar().DateAt(midnight.UnixMilli())
	o.network.file.Settlement.Holidays = []instruction.Date{closed, closed + 1}
	o.settleAt(midnight, funding("F", 777_00))
	o.now = midnight.Add(48 * time.Hour)
	o.replayToday()
	o.now = midnight.Add(72 * time.Hour)
	o.settle()
	o.expectCash("camt.054 777.00C FICT\ncamt.053 10000.00C 10777.00C 777.00C FICT")
}

func TestTheDayOfAMigrationHasAllItsCashInOneStatement(t *testing.T) {
	o := inMemory(t)
	o.offerAndSettle(funding("SEEN", 1_00))
	for _, serial := range o.gateway.Postings.keys() { // Format 1 kept no cash.
		o.gateway.Postings.set(serial, nil)
	}
	o.turn()
	o.offer(funding("UNSEEN", 2_00))
	o.step()
	o.migrate()
	o.restart()
	o.offerAndSettle(funding("NEW", 4_00))
	o.now = midnight
	o.settle()
	o.expectCash(`
		camt.054 1.00C FICT
		camt.054 2.00C FICT
		camt.054 4.00C FICT
		camt.053 10000.00C 10007.00C 1.00C FICT 2.00C FICT 4.00C FICT`)
}

func TestACashStatementClaimsNoTimeWhoseHistoryWasGivenUp(t *testing.T) {
	o := inMemory(t)
	o.offerAndSettle(funding("GIVEN UP", 1_00))
	o.offerAndSettle(funding("KEPT", 2_00))
	for _, serial := range o.gateway.Postings.keys() { // Format 1 kept no cash.
		o.gateway.Postings.set(serial, nil)
	}
	o.turn()
	o.migrate()
	kept := o.histories[1][1]
	o.histories[1], o.network.file.Predecessor.RefsSince = o.histories[1][1:], kept.Height
	o.restart()
	o.now = midnight
	o.settle()
	o.expectCash("camt.054 1.00C FICT\ncamt.054 2.00C FICT\ncamt.053 10001.00C 10003.00C 2.00C FICT")
	if from := "<FrDtTm>" + time.UnixMilli(int64(kept.Time)).UTC().Format("2006-01-02T15:04:05"); !strings.Contains(string(o.cash[2].data), from) {
		t.Errorf("it lacks %s:\n%s", from, o.cash[2].data)
	}
}

func TestAConfirmationFromBeforeAMigrationGetsNoNumberThatLooksNew(t *testing.T) {
	o := inMemory(t)
	o.offerAndSettle(o.gift("OLD", 1))
	o.migrate()
	o.replayToday()
	o.offerAndSettle(o.gift("NEW", 2))
	o.expect("sese.025 1\nsese.025 2")
	if o.expectIn(2, "<AcctSvcrTxId>1<"); strings.Contains(string(o.received[0].data), "AcctSvcrTxId") {
		t.Errorf("%s", o.received[0].data)
	}
}

func TestACopyOfAGatewayStartsOnlyIfItIsSaidToBeTheNewest(t *testing.T) {
	o := newOffice(t, sharedDisk{}, t.TempDir()+"/gateway")
	o.sendAndSettle("a", o.sale("S"))
	for range 2 {
		must.Do(o.gateway.Close())
		must.Do(os.CopyFS(o.root+"-copy", os.DirFS(o.root)))
		o.root += "-copy"
		for range 2 {
			if err := o.start(); err == nil || !strings.Contains(err.Error(), "is a copy") {
				t.Fatalf("a copy started with %v", err)
			}
		}
		must.Do(os.WriteFile(o.root+"/state/moved", nil, 0o600))
		must.Do(o.start())
		o.restart()
	}
	o.offerAndSettle(o.purchase("P", 500))
	o.expect("sese.024.a CMIS\nsese.024.a Mtchd\nsese.025.a 500")
}

func TestANewGatewayGivesNoticeOfWhatIsAlleged(t *testing.T) {
	o := inMemory(t)
	o.offerAndSettle(o.purchase("P", 7))
	o.loseState()
	o.sendAndSettle("a", o.sale("S"))
	o.expect("sese.028\nsese.024.a DQUA")
	o.validate()
}

func TestAGatewayReportsNothingOfHistoryThatWasGivenUp(t *testing.T) {
	o := inMemory(t)
	o.sendAndSettle("a", o.sale("S"))
	must.Do(o.gateway.Close())
	o.migrate()
	o.network.file.Predecessor.RefsSince = o.gateway.Progress.Cursor.Height + 1
	for _, what := range []string{"going on", "a replay"} {
		if tried := *o; !strings.Contains(fmt.Sprint(tried.start()), "given up") {
			t.Errorf("%s is not refused", what)
		}
		o.root, o.replayFrom = "afresh", o.network.file.Calendar().DateAt(o.now.UnixMilli())
	}
}

func TestAJournalThatIsSetBackInPlaceIsRefused(t *testing.T) {
	o := newOffice(t, sharedDisk{}, t.TempDir())
	backup := must.Get(os.ReadFile(o.root + "/state/journal"))
	o.offerAndSettle(o.gift("G", 1))
	must.Do(o.gateway.Close())
	must.Do(os.RemoveAll(o.root + "/receipts"))
	must.Do(os.WriteFile(o.root+"/state/journal", backup, 0o600))
	if err := o.start(); err == nil || !strings.Contains(err.Error(), "set back") {
		t.Fatalf("it started with %v", err)
	}
}

func TestAReplayKnowsThatBothSidesOfAnOlderTradeWereCancelledAsAsked(t *testing.T) {
	o := inMemory(t)
	deliver, receive := o.ownTrade("true")
	o.instructOwnSides([]string{"D", "R"}, deliver, receive)
	o.now = midnight
	o.settle()
	o.now = midnight.Add(24 * time.Hour)
	o.sendAndSettle("c", o.request(cancel, "D", "APMT", "FREE"))
	o.replayToday()
	o.settle()
	o.expect("sese.024 CANI\nsese.024 CANI")
}
