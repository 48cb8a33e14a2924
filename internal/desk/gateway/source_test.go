package gateway

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/iso20022/messagetest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestTheLedgerSaysInWhichAccountTheCashMoves(t *testing.T) {
	o := inMemory(t)
	own, house := instruction.Account{Member: 1, ID: "1"}, instruction.Account{Member: 1, ID: "HOUSE"}
	sale := func(id, cash string) []byte {
		return o.sale(id, "</QtyAndAcctDtls>", "<CshAcct><Prtry>"+cash+"</Prtry></CshAcct>$0")
	}
	o.offerAndSettle(instruction.Instruction{Kind: instruction.Open, Ref: "O", To: house})
	o.sendAndSettle("before", sale("A", "1"))
	o.offerAndSettle(instruction.Instruction{Kind: instruction.ShareCash, Ref: "SHARE", From: own, To: house})
	o.offerAndSettle(o.purchase("P", 500))
	o.expectIn(3, "<CshAcct><Prtry>HOUSE<")
	if lacking := messagetest.Lacks(o.cash[0].data, "<Acct><Id><Othr><Id>HOUSE<", "<SfkpgAcct><Id>1</Id>"); lacking != "" {
		t.Errorf("the camt.054 lacks %s", lacking)
	}
	o.validate()
	o.loseState()
	o.send("wrong", sale("B", "1"))
	o.sendAndSettle("right", sale("C", "HOUSE"))
	o.expect("sese.024.wrong CASH\nsese.024.right CMIS")
}

func TestAnEmptiedPledgeAccountGetsItsStatement(t *testing.T) {
	o := inMemory(t)
	own := instruction.Account{Member: 1, ID: "1"}
	o.sendAndSettle("a", messagetest.Example(t, "pledge.semt.013.xml"))
	o.offerAndSettle(instruction.Instruction{Kind: instruction.EndPledge, Ref: "E", By: 2, From: own.PledgedTo(2), To: own, ISIN: bond, Quantity: 300})
	o.loseState()
	o.sendAndSettle("q", messagetest.Example(t, "query.semt.021.xml", "<Id>1<", "<Id>"+own.PledgedTo(2).ID+"<"))
	o.expect("semt.002.q")
}

func TestALongPledgeAccountFitsInAStatement(t *testing.T) {
	o := inMemory(t)
	long := instruction.Account{Member: 1, ID: strings.Repeat("L", 35)}
	o.offerAndSettle(instruction.Instruction{Kind: instruction.Open, Ref: "O", To: long})
	o.offerAndSettle(instruction.Instruction{Kind: instruction.FOP, Ref: "T", From: instruction.Account{Member: 1, ID: "1"}, To: long, ISIN: bond, Quantity: 300})
	o.sendAndSettle("a", messagetest.Example(t, "pledge.semt.013.xml", "<Id>1<", "<Id>"+long.ID+"<"))
	o.settleAt(midnight, instruction.Instruction{Kind: instruction.Open, Ref: "LATER", To: instruction.Account{Member: 1, ID: "L"}})
	o.settle()
	named := "<Nm>" + long.PledgedTo(2).ID + "</Nm>"
	if !slices.ContainsFunc(o.received, func(r file) bool { return strings.Contains(string(r.data), named) }) {
		t.Errorf("no statement has %s:\n%s", named, o.summary())
	}
}

func TestAHolidayThatWasAddedTodayIsNoSettlementDate(t *testing.T) {
	o := inMemory(t)
	o.sendAndSettle("a", o.sale("A", "2026-12-31", "2027-01-05"))
	holiday := instruction.Instruction{Kind: instruction.AddHoliday, Ref: "H"}
	holiday.Date = must.Get(instruction.ParseDate("2027-01-05"))
	o.offer(holiday, 3)
	o.sendAndSettle("b", o.sale("B", "2026-12-31", "2027-01-05"))
	o.sendAndSettle("c", messagetest.Example(t, "repo.sese.033.xml", "2027-01-01", "2027-01-05"))
	o.expectLast("sese.024.b DDAT\nsese.034.c TERM")
}

func TestASideWhoseDayHasBecomeAHolidayCanStillBeMatched(t *testing.T) {
	o := inMemory(t)
	deliver, receive := o.ownTrade("false")
	onHoliday := []string{"2026-12-31", "2027-01-05"}
	o.sendAndSettle("a", messagetest.Change(t, deliver, onHoliday...))
	theirs, holiday := o.purchase("P", 500), instruction.Instruction{Kind: instruction.AddHoliday, Ref: "H"}
	holiday.Date = must.Get(instruction.ParseDate("2027-01-05"))
	theirs.Schedule.Due, o.feedIsDown = o.network.file.Calendar().Start(holiday.Date), true
	o.offer(theirs)
	o.step()
	o.offer(holiday, 3)
	o.send("b", o.sale("S", onHoliday...))
	o.send("c", messagetest.Change(t, receive, onHoliday...))
	o.run(4)
	o.feedIsDown = false
	o.settle()
	o.expectOnLedger("S", instruction.AwaitingDate)
	o.expectOnLedger("R", instruction.AwaitingDate)
	o.sendAndSettle("d", o.sale("ANOTHER", onHoliday...))
	o.expectLast("sese.024.d DDAT")
}

// A slowBlocks is a network whose operators have raised the block interval to a minute.
type slowBlocks struct{ *network }

func (n slowBlocks) Parameters() genesis.Parameters {
	raised := n.file.Parameters
	raised.BlockInterval = 60_000
	return raised
}

func TestHealthGoesByThePresentBlockInterval(t *testing.T) {
	o := inMemory(t)
	o.gateway.Network = slowBlocks{o.network}
	for _, isHealthy := range []bool{true, false} {
		o.now = o.now.Add(time.Minute)
		if o.turn(); (o.gateway.Health() == nil) != isHealthy {
			t.Errorf("at %v its trouble is %v", o.now, o.gateway.Health())
		}
	}
}
