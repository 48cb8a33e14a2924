package gateway

import (
	"context"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/iso20022/messagetest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/receipt"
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

// A manyAccounts is a network on which the member has bonds in further accounts.
type manyAccounts struct {
	*network
	count int
}

func (n manyAccounts) Statement(ctx context.Context, signer instruction.Signer, atLeast uint64) (*receipt.Statement, error) {
	proven, err := n.network.Statement(ctx, signer, atLeast)
	for i := range n.count {
		proven.Positions = append(proven.Positions, receipt.Position{Account: fmt.Sprintf("C%05d", i), Asset: bond, Quantity: uint64(1 + i)})
	}
	return proven, err
}

func TestAHoldDoesNotWaitForADaysStatementsAndARestartRepeatsNone(t *testing.T) {
	const accounts = 2*maxStated/entriesPerFile + 9
	o := inMemory(t)
	o.sendAndSettle("a", o.sale("S"))
	o.gateway.Network, o.now = manyAccounts{o.network, accounts}, midnight
	o.run(1)
	o.send("b", o.request(hold, "S"))
	if o.run(2); len(o.pool) != 1 || len(o.received) < 9 || len(o.received) >= accounts {
		t.Fatalf("after %d replies, %d holds have been sent", len(o.received), len(o.pool))
	}
	o.restart()
	o.gateway.Network = manyAccounts{o.network, accounts}
	o.offerAndSettle(o.gift("next day", 7))
	want, got := []string{"semt.002 1000"}, strings.Split(o.summary(), "\n")
	for i := range accounts {
		want = append(want, fmt.Sprint("semt.002 ", 1+i))
	}
	if got = slices.DeleteFunc(got, func(line string) bool { return !strings.HasPrefix(line, "semt.002") }); !slices.Equal(got, want) {
		t.Errorf("%d statements are not the %d that were due", len(got), len(want))
	}
	o.restart()
	o.now = midnight.Add(24 * time.Hour)
	o.settle()
	o.expectLast("semt.017 1000 1007 7\nsemt.002 1007")
	o.expectCash("camt.053 10000.00C 10000.00C\ncamt.053 10000.00C 10000.00C")
}

func TestEachRecordOfTheJournalHasAllOfTheProgress(t *testing.T) {
	var saved map[string]any
	must.Do(json.Unmarshal(must.Get(json.Marshal(progress{ReplayedFrom: 1})), &saved))
	if want := reflect.TypeFor[progress]().NumField(); len(saved) != want {
		t.Errorf("of %d fields only %v are saved at zero, so a restart would bring back the others' earlier values", want, saved)
	}
}
