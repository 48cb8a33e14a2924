//go:build cgo && unix

package main

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestTheRegisterRefusesWhatItDoesNotKnow(t *testing.T) {
	_, expect := openDesk(t)
	const bond = " --isin XS2027000012"
	expect("transfer --key 1.key --ref T-1 --from 1/0 --to 2/0 --quantity 5"+bond, "unknown bond", "refused")
	expect("register --key 1.key --ref B-0 --currency EUR --minimum 150 --multiple 100"+bond, "", "150 is not a multiple of 100")
	expect("register --key 1.key --ref B-1 --currency EUR --maturity 2032-03-15 --minimum 1000 --multiple 100"+bond, "maturity 2032-03-15", "")
	expect("register --key 2.key --ref C-1 --currency CHF", "asset CHF", "")
	expect("issue --key 1.key --ref I-1 --to 1/0 --quantity 1050"+bond, "not a multiple", "refused")
	expect("assets XS2027000012", "EUR 2032-03-15 1000 100 active", "")
	expect("assets --json", `"asset": "CHF"`, "")
	expect("assets GBP", "", "not in the register")
	expect("admit --key 0.key --key 1.key --ref A-1 --member 9 --name Alder --public-key 1ba899910ee4d3388eda4ef5bbab37aba6652f5695c8c0295ae426fd0636aa71", "name Alder", "")
	expect("members", "9 Alder active", "")
}

func TestMendingABondsTermsKeepsItsUnitUnlessThatIsGiven(t *testing.T) {
	_, expect := openDesk(t)
	const register, assign = "register --key 1.key --currency EUR --isin XS2027000012 --ref ", "assign --key 0.key --key 1.key --member 1 --asset XS2027000012 --ref "
	expect(register+"B-1", "outcome settled", "")
	expect(assign+"A-1", "outcome settled", "")
	expect(register+"B-2 --face-decimals 2", "outcome settled", "")
	expect(assign+"A-2", "outcome settled", "")
	expect(register+"B-3 --maturity 2032-03-15", "", "--face-decimals: the register has 2")
	expect(register+"B-1", "outcome settled", "") // It is a repeat.
	expect("assets XS2027000012", "active 2", "")
	expect(register+"B-3 --face-decimals 0", "outcome settled", "")
}

func TestOpenTradesHaveTheirDatesInJSON(t *testing.T) {
	_, expect := openDesk(t)
	date := func(days int) string { return time.Now().UTC().AddDate(0, 0, days).Format(time.DateOnly) }
	opens, closes := date(2), date(9)
	expect("transfer --key 1.key --key 2.key --no-wait --closing-amount 991.00 --settlement-date "+opens+" --closing-date "+closes+" "+smallSale, "awaiting date", "")
	expect("trades --key 1.key --json", `"settlement_date": "`+opens, "")
	expect("trades --key 1.key --json", `"closing_date": "`+closes, "")
}

func TestALongAccountCannotPledgeBeforeVersion4(t *testing.T) {
	_, expect := openDesk(t, func(file *genesis.File) { file.Version = genesis.Version3 })
	expect("pledge --key 1.key --ref P --from 1/CLIENT-PENSIONFUND-NL-000123 --taker 2"+bonds+"5", "", "is too long to pledge from")
}

func TestAnyAccountCanPledge(t *testing.T) {
	_, expect := openDesk(t)
	const account = "1/CLIENT-PENSIONFUND-NL-000123"
	expect("open --key 1.key --ref O --account "+account, "outcome settled", "")
	expect("transfer --key 1.key --ref T --from 1/0 --to "+account+bonds+"5", "outcome settled", "")
	expect("pledge --key 1.key --ref P --taker 2 --from "+account+bonds+"5", "outcome settled", "")
	expect("positions --key 1.key", "CLIENT-PENSIONFUND-NL-000123~pledge~2", "")
	expect("positions --key 2.key --pledged", "CLIENT-PENSIONFUND-NL-000123", "")
	expect("unpledge --key 2.key --ref U --from "+account+bonds+"2", "outcome settled", "")
	expect("take --key 2.key --ref E --to 2/0 --from "+account+bonds+"3", "outcome settled", "")
}

func TestAClosingLegIsListedAsItSettles(t *testing.T) {
	_, expect := openDesk(t)
	closes := time.Now().UTC().AddDate(0, 0, 9).Format(time.DateOnly)
	expect(fundBuyer, "outcome settled", "")
	expect("transfer --key 1.key --key 2.key --no-wait --closing-amount 991.00 --closing-date "+closes+" "+smallSale, "opened", "")
	for _, field := range []string{`"leg": "closing"`, `"from_member": "2"`, `"to_member": "1"`, `"amount": "99100"`, `"settlement_date": "` + closes} {
		expect("trades --key 1.key --json", field, "")
	}
}

func TestOpenTradesNameTheirCashAccountInJSON(t *testing.T) {
	_, expect := openDesk(t)
	expect("open --key 2.key --ref O --account 2/POOL", "outcome settled", "")
	expect("share-cash --key 2.key --ref S --account 2/0 --cash-account 2/POOL", "outcome settled", "")
	expect("transfer --key 1.key --key 2.key --no-wait --hold "+smallSale, "on hold", "")
	expect("trades --key 2.key --json", `"to_cash_account": "POOL"`, "")
	expect("share-cash --key 2.key --ref S-2 --account 2/0 --cash-account 2/0", "outcome settled", "")
	expect("trades --key 2.key --json", `"to_cash_account": "POOL"`, "")
	if others := expect("trades --key 1.key --json", "on hold", ""); strings.Contains(others, "POOL") {
		t.Errorf("the counterparty is shown the account: %s", others)
	}
}

func TestADayOfCollateralAndCashAddsUp(t *testing.T) {
	const dayLength = 4 * time.Hour
	chain, expect := openDesk(t, func(file *genesis.File) {
		file.Time, file.Settlement.DayLength = uint64(time.Now().Add(-time.Minute).UnixMilli()), genesis.Milliseconds(dayLength.Milliseconds())
		file.Settlement.DvPCutOff = 12 * 60
	})
	day, bond := chain.Genesis.Calendar().DateAt(time.Now().UnixMilli()), " --isin "+apitest.Bond
	expect("fund --key 2.key --ref F-1 --to 1/0 --currency EUR --amount 30000", "", "")
	expect("fund --key 2.key --ref F-2 --to 3/0 --currency EUR --amount 1000", "", "")
	expect("fund --key 2.key --ref F-3 --to 0/0 --currency EUR --amount 1000", "", "")
	expect("share-cash --key 3.key --ref S-1 --account 3/1 --cash-account 3/0", "", "")
	expect(fmt.Sprint("add-holiday --key 0.key --key 1.key --ref H-1 --date ", day+2), "", "")
	expect(fmt.Sprint("set-cutoffs --key 0.key --key 1.key --ref H-3 --zone UTC --dvp-cutoff 09:30 --fop-cutoff 17:00 --date ", day+9), "dvp_cutoff 09:30", "")
	expect("calendar", fmt.Sprint("cutoffs_from_", day+9, " dvp 09:30, fop 17:00"), "")
	expect("calendar", fmt.Sprint("T+2 ", day+3), "")

	repo := fmt.Sprint(" --from 0/0 --to 3/1 --quantity 500000 --currency EUR --amount 500 --no-wait --closing-amount 500.05 --closing-date T+1 --trade-date ", day, bond)
	expect("deliver --key 0.key --ref R-1"+repo, "unmatched", "")
	expect("receive --key 3.key --ref R-1"+repo, "to_cash_account 0", "")
	expect("trades --key 3.key", fmt.Sprint(day+1, " (to close the repo) R-1 3/1 0/0 ", apitest.Bond, " 500000 EUR 500.05"), "")
	expect("transfer --key 0.key --key 3.key --ref FAIL --from 0/5 --to 3/0 --quantity 100000 --currency EUR --amount 1 --wait-if-short --no-wait"+bond, "awaiting securities", "")
	expect("modify --ref M-11 --key 3.key --target FAIL --target-sender 0 --priority top", "priority top", "")
	expect(fmt.Sprint("coupon --key 1.key --ref C-1 --from 1/0 --currency EUR --amount 0.01 --per 10000 --no-wait --record-date ", day, bond), "awaiting date", "")

	expect("pledge --key 0.key --ref P-1 --from 0/0 --taker 3 --quantity 70 --with P-2 --no-wait"+bond, "awaiting a linked trade", "")
	expect("transfer --key 0.key --ref P-2 --from 0/0 --to 2/0 --quantity 1"+bond, "outcome settled", "")
	expect("transfer --key 0.key --ref P-3 --from 0/0~pledge~3 --to 2/0 --quantity 1"+bond, "", "only a PLEDGE or an END_PLEDGE")
	expect("unpledge --key 3.key --ref U-1 --from 0/0 --quantity 20"+bond, "", "")
	expect("take --key 3.key --ref U-2 --from 0/0 --to 3/2 --quantity 10"+bond, "", "")
	expect("positions --key 3.key --pledged", apitest.Bond+" 40", "")
	expect("ask-withdrawal --key 3.key --ref W-1 --from 3/0 --currency EUR --amount 100", "to_account WITHDRAWALS", "")
	expect("sweep --key 3.key --ref W-2 --from 3/0 --currency EUR --keep 150", "standing", "")
	expect("trades --key 3.key", "EUR all but 150.00 never", "")
	if waiting := rowsOf(expect("statement --key 3.key", "", ""), "waiting", "ref", "quantity"); !slices.Contains(waiting, "W-2 0.00") {
		t.Errorf("what a sweep keeps is not owed, but these wait: %q", waiting)
	}
	must.Do(os.WriteFile("repos.csv", fmt.Appendf(nil, `ref;kind;from_member;from_account;to_member;to_account;isin;quantity;currency;amount;closing_date;closing_amount;no_claims
R-2;DELIVER;0;0;3;1;%[1]s;100;EUR;1,50;%[2]v;1.200,75;TRUE
R-3;DELIVER;0;0;3;1;%[1]s;100;EUR;2,50;;;FALSE
`, apitest.Bond, day+1), 0o600))
	expect("submit repos.csv --key 0.key --dry-run", "close for: EUR 1200.75", "")

	chain.SetLag(-dayLength)
	const nextDay = " --expires-in 5h"
	expect("transfer --key 0.key --ref LATER --from 0/0 --to 2/0 --quantity 1 --due "+formatTime(chain.Genesis.Calendar().Start(day+1))+nextDay+bond, fmt.Sprint("business_date ", day+1), "")
	expect("total --key 2.key --asset EUR"+nextDay, "total_amount 32000.00", "")
	expect("positions --key 2.key --account WITHDRAWALS", "EUR 350.00", "")
	open := expect("trades --key 3.key --json", `"kind": "CLAIM"`, "")
	claim, _, _ := strings.Cut(open[strings.Index(open, "~claim-"):], `"`)
	expect("status --key 0.key "+claim, "target FAIL", "")
	expect("release --ref RL-12 --key 3.key --target "+claim+nextDay, "outcome not open", "name it with --target-sender")
	expect("release --ref RL-13 --key 3.key --target-sender 0 --target "+claim+nextDay, "has been released", "")
	expect("pay --key 0.key --ref COVER --from 0/0 --to 0/5 --currency EUR --amount 0.10"+nextDay, "", "")
	expect("status --key 0.key --wait "+claim, "outcome settled", "")
	expect("status --key 3.key "+claim, "outcome settled", "")
	expect("status --key 2.key "+claim, "", "no such market claim")
	if row := regexp.MustCompile(claim + ".*").FindString(expect("export --key 3.key", claim, "")); !strings.Contains(row, ",FAIL,") {
		t.Errorf("the claim's row doesn't name its trade: %s", row)
	}
	expect("statement --key 3.key --proof day.json --from "+fmt.Sprint(day), claim, "")
	proven, newTerms := string(must.Get(os.ReadFile("day.json"))), regexp.MustCompile(`,\s*"(claim_for|securities_account)": "[^"]*"`)
	must.Do(os.WriteFile("earlier.json", []byte(newTerms.ReplaceAllString(proven, "")), 0o600))
	must.Do(os.WriteFile("false.json", []byte(strings.ReplaceAll(proven, `"claim_for": "FAIL"`, `"claim_for": "OTHER"`)), 0o600))
	expect("verify day.json earlier.json", "earlier.json: verified", "")
	expect("verify false.json", "NOT VERIFIED", "did not verify")
	for _, member := range []string{"0", "2", "3"} { // A statement's closing positions follow from its movements alone.
		statement := expect(fmt.Sprint("statement --key ", member, ".key --from ", day), "", "")
		held := strings.Join(strings.Fields(expect("positions --key "+member+".key", "", "")), " ")
		rows := rowsOf(statement, "closing", "account", "asset", "quantity")
		for _, row := range rows {
			if !strings.Contains(held, row) {
				t.Errorf("member %s's statement closes with %s, but it holds %s", member, row, held)
			}
		}
		if len(rows) < 2 {
			t.Errorf("member %s's statement is\n%s", member, statement)
		}
	}
}

func TestACancelledSweepIsNotSaidToHaveMovedNothing(t *testing.T) {
	_, expect := openDesk(t, func(file *genesis.File) { file.Settlement.DvPCutOff = 12 * 60 })
	expect("fund --key 2.key --ref F-1 --to 3/0 --currency EUR --amount 1000", "", "")
	must.Do(os.WriteFile("sweep.csv", []byte("ref,kind,from_member,from_account,to_member,to_account,currency,amount\nW-1,SWEEP,3,0,2,WITHDRAWALS,EUR,100\n"), 0o600))
	expect("submit sweep.csv --key 3.key", "1 open", "")
	for range 2 {
		expect("cancel --key 3.key --target W-1", "", "")
	}
	const warning = "may have moved cash at earlier cut-offs"
	expect("void --key 3.key --ref W-1", "outcome cancelled", warning)
	expect("status --key 3.key --wait W-1", "outcome cancelled", warning)
	expect("submit sweep.csv --key 3.key", "0 refused", warning)
}
