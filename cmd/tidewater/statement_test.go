package main

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

const fiveOfTheBond = "--key 1.key --from 1/0 --to 2/7 --quantity 5 --isin " + apitest.Bond

func TestAProvenStatementIsVerifiedOffline(t *testing.T) {
	_, expect := openDesk(t, func(file *genesis.File) { file.Parameters.CheckpointInterval = 4 })
	expect("transfer --ref A "+fiveOfTheBond, "outcome settled", "")
	expect("positions --key 2.key --proof held.json", "7 "+apitest.Bond+" 5", "")
	expect("verify held.json", "positions 2, and no others", "")
	genuine := must.Get(os.ReadFile("held.json"))
	must.Do(os.WriteFile("forged.json", bytes.Replace(genuine, []byte(`"quantity": "5"`), []byte(`"quantity": "6"`), 1), 0o600))
	expect("verify forged.json", "NOT VERIFIED", "1 of 1")
}

func TestAStatementOfMovementsGoesByDateAndHasWhatFailedOrWaits(t *testing.T) {
	_, expect := openDesk(t)
	yesterday, tomorrow := time.Now().UTC().AddDate(0, 0, -1).Format(time.DateOnly), time.Now().UTC().AddDate(0, 0, 2).Format(time.DateOnly)
	expect("transfer --ref A "+fiveOfTheBond, "outcome settled", "")
	expect("transfer --ref B --key 1.key --from 1/3 --to 2/7 --quantity 9 --isin "+apitest.Bond, "short of securities", "refused")
	expect("deliver --ref C --free --no-wait "+fiveOfTheBond, "unmatched", "")
	whole := expect(fmt.Sprint("statement --key 2.key --from ", yesterday, " --to ", tomorrow), "", "")
	for _, line := range []string{",7," + apitest.Bond + ",5,FOP,A,1,", ",7," + apitest.Bond + ",9,FOP,B,1,", ",1,short of securities,,,counterparty,receive,", ",5,DELIVER_FREE,C,1,"} {
		if !strings.Contains(whole, line) {
			t.Errorf("want %q in\n%s", line, whole)
		}
	}
	if later := expect("statement --key 2.key --from "+tomorrow, "waiting,", ""); strings.Contains(later, "movement,") || strings.Contains(later, "failed,") {
		t.Errorf("a day that has not come has\n%s", later)
	}
	expect("statement --key 2.key --to 2020-01-01", "", "no block before")
}

// Blocks are dated an hour back, so yesterday has ended by the clock and not on the chain.
func TestNoStatementIsGivenForADayThatHasEndedButMayStillGetMovements(t *testing.T) {
	chain := apitest.Start(t, 2, func(file *genesis.File) {
		file.Time, file.Settlement.DayLength = uint64(time.Now().Add(-150*time.Minute).UnixMilli()), 2*3600_000
	})
	chain.Lag = time.Hour
	expect := openDeskOn(t, chain)
	for chain.Nodes[0].Ledger().Final().Height == 0 || chain.Nodes[1].Ledger().Final().Height == 0 {
		time.Sleep(10 * time.Millisecond)
	}
	expect("statement --key 2.key --stale --to today", "closing,", "")
	if printed, err := runLine(t.Context(), "statement --key 2.key --stale --to yesterday --timeout 3s"); err == nil {
		t.Errorf("it printed\n%s", printed)
	}
	if printed, err := runLine(t.Context(), "statement --key 2.key --stale --from today --timeout 1s"); err == nil {
		t.Errorf("today's opening is yesterday's closing, but it printed\n%s", printed)
	}
}

// rowsOf returns some columns of the rows of one entry, joined by spaces.
func rowsOf(table, entry string, columns ...string) (rows []string) {
	all := must.Get(csv.NewReader(strings.NewReader(table)).ReadAll())
	for _, row := range all[1:] {
		var chosen []string
		for _, column := range columns {
			chosen = append(chosen, row[slices.Index(all[0], column)])
		}
		if row[0] == entry {
			rows = append(rows, strings.Join(chosen, " "))
		}
	}
	return rows
}

// Bug 256.
func TestAPastDaysStatementIsOfThatDayAlone(t *testing.T) {
	chain, expect := openDesk(t, func(file *genesis.File) {
		file.Time, file.Settlement.DayLength = uint64(time.Now().Add(-time.Minute).UnixMilli()), 2*3600_000
	})
	day := chain.Genesis.Calendar().DateAt(time.Now().UnixMilli())
	pair := func(ref string, quantity int, date instruction.Date) {
		terms := fmt.Sprint(ref, " --from 2/0 --to 3/0 --currency USD --no-wait --isin ", apitest.Bond, " --quantity ", quantity, " --amount ", quantity, " --settlement-date ", date)
		expect("deliver --key 2.key --hold --ref "+terms, "unmatched", "")
		expect("receive --key 3.key --ref THEIR-"+terms, "on hold", "")
	}
	pair("FAILING", 700, day)
	pair("CANCELLED", 400, day)
	expect("cancel --key 2.key --ref X --target CANCELLED --no-wait", "cancellation requested", "")
	expect("cancel --key 3.key --ref X --target THEIR-CANCELLED", "outcome done: THEIR-CANCELLED is cancelled", "")
	expect("fund --key 3.key --ref RTGS-IN --to 1/0 --currency CHF --amount 5000", "outcome settled", "")
	expect("coupon --key 1.key --ref C-1 --from 1/0 --currency CHF --amount 1 --per 1000000000 --isin "+apitest.Bond, "outcome settled", "")
	chain.SetLag(-2 * time.Hour)
	expect("release --key 2.key --ref R --target FAILING", "outcome done: FAILING has been released", "")
	pair("NEXT-DAY", 900, day+1)

	dates := fmt.Sprint(" --from ", day, " --to ", day)
	holder, agent := expect("statement --key 2.key --proof day.json"+dates, "", ""), expect("statement --key 3.key"+dates, "", "")
	for want, got := range map[string][]string{
		fmt.Sprint("FAILING on hold us deliver 700 700.00 ", day): rowsOf(holder, "waiting", "ref", "reason", "at_fault", "direction", "quantity", "amount", "settlement_date"),
		"CANCELLED cancelled":           rowsOf(holder, "failed", "ref", "reason"),
		"INTEREST 1.00 " + apitest.Bond: rowsOf(holder, "movement", "kind", "quantity", "isin"),
		"RTGS-IN 5000.00 1 0":           rowsOf(agent, "supply", "ref", "quantity", "counterparty", "counterparty_account"),
	} {
		if !slices.Equal(got, []string{want}) {
			t.Errorf("want only %q, got %q", want, got)
		}
	}
	expect("verify day.json", "movements 1 closing_positions 2 supply 0 failed 1 waiting 1", "")
	must.Do(os.WriteFile("forged.json", bytes.Replace(must.Get(os.ReadFile("day.json")), []byte("on hold"), []byte("unmatched"), 1), 0o600))
	expect("verify forged.json", "NOT VERIFIED", "1 of 1")

	id := rowsOf(holder, "movement", "id")[0]
	expect("export --key 2.key --json", `"id":"`+id+`"`, "")
	expect("transfer --ref LATER "+fiveOfTheBond, "outcome settled", "")
	expect("export --key 2.key --cursors --since "+id, "", "store the cursor")
	cursors := rowsOf(expect("export --key 2.key", "", ""), "movement", "cursor")
	if got := rowsOf(expect("export --key 2.key --since "+cursors[len(cursors)-2], "", ""), "movement", "ref"); !slices.Equal(got, []string{"LATER"}) {
		t.Errorf("after a cursor: %v", got)
	}
	expect("export --key 2.key --since "+id+"_"+strings.Repeat("a", 32), "", "given up")
	expect("export --key 2.key --since tuesday", "", "nor a date")
}
