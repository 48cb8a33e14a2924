package main

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

// Member 77 is the custodian, and 0 its successor. 3 has lent to it, and 1 has bought from it with 2 as their agent.
func TestACustodianDefaults(t *testing.T) {
	chain, expect := openSupervisedDesk(t, 2000)
	writeMemberKey(t, 77)
	settle := func(format string, args ...any) {
		t.Helper()
		expect(fmt.Sprintf(format, args...), "outcome settled", "")
	}
	const together = " --key 9.key" + operators
	for i, client := range []string{"CLIENT-A", "CLIENT-B"} {
		settle("open --key 77.key --ref O%d --account 77/%s", i, client)
		settle("transfer --key 77.key --ref T%d --from 77/0 --to 77/%s%s%d", i, client, bonds, 100*(i+1))
	}
	for i, account := range []string{"77/CLIENT-A", "3/0", "1/0"} {
		settle("fund --key 2.key --ref F%d --to %s --currency EUR --amount 90000000", i, account)
	}
	closes := time.Now().UTC().AddDate(0, 0, 9).Format(time.DateOnly)
	expect("transfer --key 77.key --key 3.key --ref LOAN --from 77/0 --to 3/0 --currency EUR --amount 50 --no-wait --closing-amount 51 --closing-date "+closes+bonds+"5000", "opened", "")
	settle("pledge --key 77.key --ref PLEDGE --from 77/0 --taker 3%s700", bonds)
	lock := fmt.Sprintf(" --ref LOCK --from 77/CLIENT-B --to 1/1 --currency USD --amount 5 --common-ref DEAL --agent 2 --no-wait --deliver-hash %v --return-hash %v%s50",
		ledgertest.Secrets[0].Hash(), ledgertest.Secrets[1].Hash(), bonds)
	expect("deliver --key 77.key"+lock, "unmatched", "")
	expect("receive --key 1.key"+lock, "locked", "")
	expect("start-payment --target LOCK --key 2.key --ref START --target-sender 77", "is being paid", "")
	expect("hold --target LOAN --key 3.key --target-sender 77", "on hold", "")
	settle("coupon --key 1.key --ref COUPON --from 1/0 --currency EUR --amount 0.01 --per 1 --isin " + apitest.Bond)
	expect("trades --key 77.key", "~claim-", "")

	chain.SetClockBudget(1)
	due := time.Now().Add(time.Second)
	for i := range 80 {
		sale := instruction.Instruction{Kind: instruction.FOP, Ref: fmt.Sprintf("SALE-%02d", i), Expiry: 1 << 50, ISIN: apitest.Bond, Quantity: 1,
			From: instruction.Account{Member: 77, ID: "CLIENT-A"}, To: instruction.Account{Member: 1, ID: "2"}, Schedule: instruction.Schedule{Due: due.UnixMilli()}}
		sale.Sign(chain.ID, ledgertest.Signer(77, 0))
		chain.Offer(sale.Encode())
	}
	time.Sleep(time.Until(due))

	expect("close-out --ref C0 --member 77"+together, "the member is not suspended", "refused")
	settle("suspend --ref S --member 77" + operators)
	expect("close-out --ref C1 --member 77"+operators, "", "a supervisor sends")
	expect("close-out --ref C1 --member 77 --key 9.key --key 0.key", "", "1 more of the operators")
	settle("close-out --ref C1 --member 77" + together)
	for ref, line := range map[string]string{"Z": "freeze --account 77/1", "Y": "thaw --isin " + apitest.Bond, "M": "move-accounts --accounts 77/CLIENT-* --successor 0"} {
		expect(line+" --key 9.key --draft d"+ref+" --ref "+ref, "", "")
		expect("cosign d"+ref+" --key 0.key --ref "+ref, "1 more of the operators", "")
		settle("cosign d%s --key 1.key --ref %[1]s --submit", ref)
	}
	chain.SetClockBudget(0)
	expect("status LOAN --key 77.key --wait", "closed out", "refused")
	expect("status SALE-79 --key 77.key --wait", "outcome settled", "")
	expect("unlock --target LOCK --key 2.key --ref PAID --target-sender 77 --secret "+ledgertest.Secrets[0].String(), "outcome done", "")
	settle("take --key 3.key --ref TAKE --from 77/0 --to 3/2%s700", bonds)
	list := expect("take-over-list --key 9.key --accounts 77/CLIENT-* --successor 0 --refs TO-", "TAKE_OVER", "")
	must.Succeed(t, os.WriteFile("clients.csv", []byte(list), 0o600))
	expect("submit clients.csv --key 0.key", "4 settled", "")

	if open := expect("trades --key 9.key --of 77 --json", "", ""); strings.Contains(open, `"ref"`) {
		t.Errorf("these are still open: %s", open)
	}
	expect("holders --key 9.key --proof holders.json"+theBond, "member,account,quantity 0,0,1000000000 0,77-CLIENT-A,20 0,77-CLIENT-B,150 1,0,1000000000 1,1,50 1,2,80 "+
		"2,0,1000000000 3,0,1000005000 3,2,700 77,0,999994000", "")
	expect("holders --key 9.key --proof cash.json --asset EUR", "0,77-CLIENT-A,90000001.00 0,77-CLIENT-B,2.00", "")
	expect("verify holders.json", "total 5000000000", "")
	expect("verify cash.json", "total 270000000.00", "")
	for _, member := range []int{0, 77} {
		expect(fmt.Sprint("statement --key 9.key --of ", member), "TAKE_OVER", "")
	}
}

func TestAFrozenAccountIsListedOnlyToItsOwnerAndASupervisor(t *testing.T) {
	chain, expect := openSupervisedDesk(t, 2000)
	for i, order := range []string{"freeze --account 2/7", "freeze --account 3/1", "freeze --account 2/1", "thaw --account 2/1", "freeze --isin " + apitest.Bond} {
		expect(fmt.Sprint(order, " --key 9.key --ref F", i, operators), "outcome settled", "")
	}
	public := expect("keygen user --plain --member 2 --out user.key", "", "")
	expect("user add --key 2.key --ref U --name clerk --role read --accounts 0 --public-key "+public, "outcome settled", "")
	for key, accounts := range map[string]string{"9.key": "2,7,\n3,1,\n", "2.key": "2,7,\n", "0.key": "", "user.key": ""} {
		if got, want := expect("frozen --key "+key, "", ""), "member,account,isin\n"+accounts+",,"+apitest.Bond; strings.TrimSpace(got) != want {
			t.Errorf("%s gets\n%s\nand not\n%s", key, got, want)
		}
	}
	var pages []string
	for listing := (ledger.Listing{Limit: 1}); len(pages) == 0 || listing.Token != nil; {
		page := must.Get(chain.Nodes[0].Ledger().ListFrozen(listing, func(a instruction.Account) bool { return a.Member == 3 }))
		pages, listing.Token = append(pages, page.Items[0].Account.ID+page.Items[0].Asset), page.Next
	}
	if got := strings.Join(pages, " "); got != "1 "+apitest.Bond {
		t.Errorf("the pages of one row are %q", got)
	}
}

func TestARefusalTellsAStrangerNothingOfAFreeze(t *testing.T) {
	_, expect := openSupervisedDesk(t, 2000)
	expect("open --key 3.key --ref O --account 3/EMPTY", "outcome settled", "")
	expect("freeze --account 2/7 --ref F --key 9.key"+operators, "outcome settled", "")
	refusal := func(account string) string {
		_, err := runLine(t.Context(), "transfer --key 3.key --from 3/EMPTY --to 2/"+account+bonds+"1 --ref T-"+account)
		return fmt.Sprint(err)
	}
	if free, frozen := refusal("0"), refusal("7"); free != frozen {
		t.Errorf("a member that holds nothing is told %q of one account, and %q of another", free, frozen)
	}
}

func TestARefusalTellsAStrangerNothingOfWhichAccountsAreOpen(t *testing.T) {
	if openbug.Fails(t, 1511, "unknown account") {
		return
	}
	_, expect := openDesk(t)
	expect("open --key 3.key --ref O --account 3/EMPTY", "outcome settled", "")
	refusal := func(account string) string {
		_, err := runLine(t.Context(), "transfer --key 3.key --from 3/EMPTY --to 2/"+account+bonds+"1 --ref T-"+account)
		return fmt.Sprint(err)
	}
	if open, absent := refusal("0"), refusal("ABSENT"); open != absent {
		t.Errorf("a member that holds nothing is told %q of one account, and %q of another", open, absent)
	}
}
