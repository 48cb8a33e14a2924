package main

import (
	"encoding/csv"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/internal/cli/clitest"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// Each page takes a round trip.
func TestAPageOfPledgesHasManyAccounts(t *testing.T) {
	const accounts = 200
	chain, expect := openDesk(t)
	for _, line := range []string{"O-%d,OPEN,,,1,C-%[1]d,,,\n", "T-%d,FOP,1,0,1,C-%[1]d," + apitest.Bond + ",1,\n", "P-%d,PLEDGE,1,C-%[1]d,1,C-%[1]d~pledge~2," + apitest.Bond + ",1,2\n"} {
		file := "ref,kind,from_member,from_account,to_member,to_account,isin,quantity,subject\n"
		for i := range accounts {
			file += fmt.Sprintf(line, i)
		}
		clitest.WriteText(t, ".", "lines.csv", file)
		expect("submit lines.csv --key 1.key", fmt.Sprint(accounts, " settled"), "")
	}
	if page := must.Get(chain.Nodes[0].Ledger().ListPledged(ledger.Listing{Member: 2, Limit: 10_000})); len(page.Items) < accounts {
		t.Errorf("a page has %d of %d pledges", len(page.Items), accounts)
	}
}

func TestATakeOverListHasEveryPositionInLinesThatSubmitTakes(t *testing.T) {
	l := takeOverList{accounts: instruction.Account{Member: 11, ID: "*"}, successor: 12, refs: "TO-", prefix: "11-"}
	var list strings.Builder
	if err := l.write(&list, []client.Position{{Account: strings.Repeat("N", 35), Asset: apitest.Bond, Quantity: 1}}); err != nil {
		t.Errorf("a long name stops the list: %v", err)
	}
	must.Succeed(t, l.write(&list, []client.Position{{Account: "N", Asset: apitest.Bond, Quantity: 2e18}}))
	if strings.Contains(list.String(), "2000000000000000000") {
		t.Error("a line has the quantity 2e18, and an instruction must have under 1e18")
	}
	if strings.Count(list.String(), ",999999999999999999,") != 2 || !strings.Contains(list.String(), apitest.Bond+",2,") {
		t.Errorf("the lines don't add up to the position:\n%s", &list)
	}
	if long := strings.Repeat("N", 35); shortened(long+"1") == shortened(long+"2") {
		t.Error("two accounts become one")
	}
}

func TestTheForecastHasAWithdrawalThatAwaitsApprovalAsPending(t *testing.T) {
	_, expect := openDesk(t)
	expect("fund --key 2.key --ref F --to 2/0 --currency USD --amount 900", "outcome settled", "")
	expect("user add --ref U --key 2.key --name anna --role instruct --public-key "+expect("keygen user --plain --member 2 --out anna.key", "", ""), "settled", "")
	expect("withdraw --key anna.key --ref W --from 2/0 --currency USD --amount 500 --no-wait", "awaiting approval", "")
	expect("forecast --key 2.key", "500.00", "")
	expect("fund --key anna.key --ref F-2 --to 2/0 --currency USD --amount 77 --no-wait", "awaiting approval", "")
	expect("forecast --key 2.key", "77.00", "")
}

func TestAQuietMembersExportNeedsNoArchive(t *testing.T) {
	testkit.Slow(t)
	chain := apitest.StartPruning(t, 2, 0, func(file *genesis.File) { file.Parameters.CheckpointInterval = 8 })
	expect := openDeskOn(t, chain)
	expect("transfer --key 1.key --ref T-1 --from 1/0 --to 2/0"+bonds+"1", "outcome settled", "")
	rows := must.Get(csv.NewReader(strings.NewReader(expect("export --key 2.key", "T-1", ""))).ReadAll())
	for _, node := range chain.Nodes {
		awaitPruning(t, node)
	}
	expect("transfer --key 1.key --ref T-2 --from 1/0 --to 2/0"+bonds+"1", "outcome settled", "")
	expect("export --key 2.key --since "+rows[len(rows)-1][slices.Index(rows[0], "cursor")], "T-2", "")
}

func TestPositionsAreWrittenAsJSONOneAtATimeJustAsAtOnce(t *testing.T) {
	for count := range 3 {
		held := client.AccountStatement{Height: 7, Validator: `a "b"`, Positions: slices.Repeat([]client.Position{{Account: "<1>", Asset: "USD", Quantity: 5}}, count)}
		var got, want strings.Builder
		must.Succeed(t, printPositionsJSON(&got, held))
		if must.Succeed(t, cli.PrintJSON(&want, held)); got.String() != want.String() {
			t.Errorf("got %s, want %s", &got, &want)
		}
	}
}

func TestAStatementIsPrintedAlikeWhetherOrNotItsOpenTradesStayPacked(t *testing.T) {
	_, expect := openDesk(t)
	expect("transfer --key 1.key --ref NOW --from 1/0 --to 2/0"+bonds+"5", "outcome settled", "")
	expect("deliver --key 1.key --ref OPEN --no-wait"+trade, "unmatched", "")
	var drawn struct {
		ToHeight uint64 `json:"to_height"`
	}
	must.Succeed(t, json.Unmarshal([]byte(expect("statement --key 1.key --json", `"ref": "OPEN"`, "")), &drawn))
	for _, form := range []string{"", " --json"} {
		line := fmt.Sprint("statement --key 1.key --to-height ", drawn.ToHeight, form)
		if lean, whole := expect(line, "OPEN", ""), expect(line+" --proof day.json", "OPEN", ""); lean != whole {
			t.Errorf("with a proof it prints\n%s\nand without\n%s", whole, lean)
		}
	}
}

func TestApproveNamesTheSenderOfACosignersRef(t *testing.T) {
	_, expect := openDesk(t)
	expect("transfer --key 1.key --key 2.key --ref T --cosigner-ref B --hold --no-wait"+trade, "on hold", "")
	expect("approve B --key 2.key", "", `instruction "T": approve that ref, with --sender 1`)
}
