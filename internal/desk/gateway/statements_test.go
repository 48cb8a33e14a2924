package gateway

import (
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/iso20022/messagetest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// midnight ends the tests' first day, a Thursday.
var midnight = morning.Add(15 * time.Hour)

// settleAt has the network settle an instruction in a block of that time, while the gateway takes no turn.
func (o *office) settleAt(at time.Time, in instruction.Instruction) {
	o.now = at.Add(-time.Second)
	o.offer(in)
	o.step()
}

func (o *office) expectIn(number int, patterns ...string) {
	o.Helper()
	if reply := o.received[number-1]; messagetest.Lacks(reply.data, patterns...) != "" {
		o.Errorf("%s lacks %s:\n%s", reply.name, messagetest.Lacks(reply.data, patterns...), reply.data)
	}
}

func TestADaysStatementIsAsOfItsEnd(t *testing.T) {
	o := inMemory(t)
	o.settleAt(midnight.Add(-time.Millisecond), o.gift("last", 10))
	o.settleAt(midnight, o.gift("first", 200))
	o.settle()
	o.restart()
	o.now = midnight.Add(24 * time.Hour)
	o.settle()
	o.expect(`
		sese.025 10
		sese.025 200
		semt.017 1000 1010 10
		semt.002 1010
		semt.017 1010 1210 200
		semt.002 1210`)
	o.expectIn(4, "<StmtId>2026-12-31<", "<DtTm>2026-12-31T23:59:59.999Z<")
	o.expectIn(5, "<StmtId>2027-01-01<", "<FrDtTm>2027-01-01T00:00:00.000Z<", "<ToDtTm>2027-01-01T23:59:59.999Z<")
}

func TestAGatewayThatWasDownForDaysStatesEachOfThem(t *testing.T) {
	o := inMemory(t)
	for day, quantity := range []uint64{1, 20, 300} {
		o.settleAt(morning.Add(time.Duration(day)*24*time.Hour+time.Hour), o.gift(string(rune('A'+day)), quantity))
	}
	o.sendAndSettle("query", messagetest.Example(t, "query.semt.021.xml", ">semt.002.001.12", ">semt.017.001.14"))
	o.expect(`
		sese.025 1
		sese.025 20
		sese.025 300
		semt.017 1000 1001 1
		semt.002 1001
		semt.017 1001 1021 20
		semt.002 1021
		semt.017.query 1021 1321 300`)
}

// The proof is of a later height, so whoever checks the statement needs the receipt of each posting in between.
func TestABondThatIsIssuedAfterMidnightIsInNoStatementOfTheDayBeforeAndItsReceiptIsKept(t *testing.T) {
	const newBond = "XS0000000025"
	o := inMemory(t)
	o.settleAt(midnight, instruction.Instruction{Kind: instruction.Issue, Ref: "I", By: 1, To: instruction.Account{Member: 1, ID: "1"}, ISIN: newBond, Quantity: 5})
	o.settle()
	o.expect(`
		semt.017
		semt.002 1000`)
	if kept := strings.Join(must.Get(o.fs.List("gateway/receipts")), " "); kept != "000000000001.semt.017.json 000000000002.posting.1.json 000000000002.semt.002.json 000000000003.camt.053.json" {
		t.Errorf("it has kept %s", kept)
	}
}

func TestAnEmptyAccountGetsAStatementAndOneThatDoesNotExistGetsNone(t *testing.T) {
	o := inMemory(t)
	o.offer(instruction.Instruction{Kind: instruction.Open, Ref: "O", To: instruction.Account{Member: 1, ID: "EMPTY"}})
	for _, account := range []string{"0001", "EMPTY"} {
		o.sendAndSettle(account, messagetest.Example(t, "query.semt.021.xml", "<Id>1<", "<Id>"+account+"<"))
	}
	o.expect("sese.024.0001 SAFE\nsemt.002.EMPTY")
}

func TestTheStatementOfAMemberWithoutBondsNamesAnAccount(t *testing.T) {
	o := inMemory(t)
	o.sendAndSettle("all", messagetest.Change(t, o.delivery("D"), "<FaceAmt>1<", "<FaceAmt>1000<"))
	o.now = midnight
	o.settle()
	o.sendAndSettle("query", messagetest.Example(t, "query.semt.021.xml", "<SfkpgAcct>.*</SfkpgAcct>", ""))
	o.expectIn(len(o.received), "ADHO", "<SfkpgAcct><Id>1<")
}
