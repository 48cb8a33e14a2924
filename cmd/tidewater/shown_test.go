package main

import (
	"encoding/csv"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/cli/clitest"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// toldBy runs a command that must succeed, and returns what it has told the person at the terminal.
func toldBy(t *testing.T, line string) string {
	t.Helper()
	var output strings.Builder
	root := newRootCommand()
	root.SetArgs(strings.Fields(line))
	root.SetOut(&output)
	root.SetErr(&output)
	if err := root.ExecuteContext(t.Context()); err != nil {
		t.Fatalf("%s: %v", line, err)
	}
	return strings.Join(strings.Fields(output.String()), " ")
}

func TestAnApproverIsShownTheTradeThatAnUnpaidUnlockGivesAway(t *testing.T) {
	_, expect := openDesk(t)
	expect("user add --key 1.key --ref U --name anna --role instruct --public-key "+expect("keygen user --plain --member 1 --out anna.key", "", ""), "outcome settled", "")
	lock := fmt.Sprintf(" --ref LOCK --from 1/0 --to 3/0 --currency EUR --amount 9000.00 --common-ref DEAL --agent 2 --no-wait --deliver-hash %v --return-hash %v%s800",
		ledgertest.Secrets[0].Hash(), ledgertest.Secrets[1].Hash(), bonds)
	expect("deliver --key 1.key"+lock, "outside_amount 9000.00", "")
	expect("receive --key 3.key"+lock, "locked", "")
	expect("unlock --key anna.key --ref A-1 --target LOCK --unpaid --no-wait", "awaiting approval", "")
	told := toldBy(t, "approve A-1 --key 1.key")
	for _, wanted := range []string{"delivers the bonds unpaid", "to_member 3", "quantity 800", "outside_amount 9000.00"} {
		if !strings.Contains(told, wanted) {
			t.Errorf("%q is not in: %s", wanted, told)
		}
	}
}

func TestEveryFlagForAQuantitySaysThatItIsInTheBondsUnits(t *testing.T) {
	var visit func(*cobra.Command)
	visit = func(command *cobra.Command) {
		for _, name := range []string{"quantity", "per", "minimum", "multiple"} {
			if flag := command.Flag(name); flag != nil && !strings.Contains(flag.Usage, "bond's units") {
				t.Errorf("%s --%s: %s", command.Name(), name, flag.Usage)
			}
		}
		for _, below := range command.Commands() {
			visit(below)
		}
	}
	visit(newRootCommand())
}

func TestAPayoutsRateIsShownByFaceAmount(t *testing.T) {
	_, expect := openDesk(t)
	const terms, rate = " --key 1.key --from 1/0 --isin XS2027000012 --currency EUR --amount 21.25 --per 100000", "EUR 21.25 for each 1000.00 of face amount"
	expect("register --key 1.key --ref B --currency EUR --isin XS2027000012 --face-decimals 2", "outcome settled", "")
	for _, line := range []string{"coupon --ref C" + terms, "repay --ref R --operator 0 --operator 3 --draft R.draft" + terms, "cosign R.draft --key 0.key --ref R"} {
		if told := toldBy(t, line); !strings.Contains(told, rate) {
			t.Errorf("%s: %s", line, told)
		}
	}
}

func TestMendingOneOfABondsTermsWipesNoOther(t *testing.T) {
	_, expect := openDesk(t)
	const register = "register --key 1.key --currency EUR --isin XS2027000012 --ref "
	terms := []string{" --maturity 2032-03-15", " --minimum 10000000", " --multiple 100000", " --face-decimals 2"}
	all := strings.Join(terms, "")
	expect(register+"B-1"+all, "outcome settled", "")
	expect("assign --key 0.key --key 1.key --member 1 --asset XS2027000012 --ref A", "outcome settled", "")
	for _, term := range terms {
		flag, value, _ := strings.Cut(term[1:], " ")
		for _, how := range []string{"", " --sign-only", " --draft B.draft"} {
			expect(register+"B-2"+strings.Replace(all, term, "", 1)+how, "", flag+": the register has "+value)
		}
	}
	expect(register+"B-2 --sign-only --addresses absent.csv", "", "without --maturity and --minimum and --multiple and --face-decimals")
	expect(register+"B-2 --sign-only --addresses absent.csv"+all, "instructions", "")
	expect(register+"B-2 --maturity never --minimum 1 --multiple 1 --face-decimals 2", "outcome settled", "")
}

func TestARefInItsOtherUnicodeFormIsNotPaidAgain(t *testing.T) {
	_, expect := openDesk(t)
	const composed, decomposed = "Caf\u00e9-1", "Cafe\u0301-1"
	transfer := "transfer --key 1.key --from 1/0 --to 2/0" + bonds + "5 --ref "
	expect(transfer+composed, "outcome settled", "")
	expect(transfer+decomposed, "", "is also spelt")
	expect("transfer --key 1.key --key 2.key --ref D --cosigner-ref "+decomposed+trade, "", "is also spelt")
	c := startService(t, ".", "--key 1.key")
	for ref, flag := range map[string]string{decomposed: "--uncomposed-refs", "0042": "--exact-refs"} {
		c.expect("/v1/instructions", "["+jsonTransfer(ref, `,"quantity":5`)+"]", 400, flag)
	}
	expect("positions --key 2.key", "1000000005", "")
	expect(transfer+decomposed+" --uncomposed-refs", "outcome settled", "")
}

func TestNoListOfADefaultHandsASpreadsheetAFormula(t *testing.T) {
	_, expect := openSupervisedDesk(t, 2000)
	for i, account := range []string{"=1+2", `"Q"`} {
		expect(fmt.Sprint("open --key 2.key --unsolicited --account 2/", account, " --ref O", i), "outcome settled", "")
		expect(fmt.Sprint("transfer --key 1.key --from 1/0 --to 2/", account, bonds, "5 --ref T", i), "outcome settled", "")
	}
	const together = " --key 9.key" + operators
	expect("freeze --account 2/=1+2 --ref F"+together, "outcome settled", "")
	frozen := expect("frozen --key 9.key", "1+2", "")
	expect("thaw --account 2/=1+2 --ref T"+together, "outcome settled", "")
	expect("suspend --ref S --member 2"+operators, "outcome settled", "")
	expect("move-accounts --accounts 2/* --successor 0 --ref M"+together, "outcome settled", "")
	list := expect("take-over-list --key 9.key --accounts 2/* --successor 0 --refs TO- --prefix @", "1+2", "")
	for _, file := range []string{frozen, list} {
		for _, row := range must.Get(csv.NewReader(strings.NewReader(file)).ReadAll()) {
			if regexp.MustCompile(`\n[=+@-]`).MatchString("\n" + strings.Join(row, "\n")) {
				t.Errorf("a cell of %q is a formula", row)
			}
		}
	}
	clitest.WriteText(t, ".", "list.csv", list+"\n")
	expect("submit list.csv --key 0.key", "3 settled", "")
	expect("positions --key 0.key", `@=1+2`, "")
}

// It runs the commands of the manual's steps 2 and 3, on two evenings.
func TestTheCashAgentsRoutineTakesOffEachDaysSweep(t *testing.T) {
	testkit.Slow(t)
	manual := string(must.Get(os.ReadFile("../../docs/routines.md")))
	_, expect := openDesk(t, func(file *genesis.File) {
		file.Time, file.Settlement.DayLength, file.Settlement.DvPCutOff = uint64(time.Now().Add(-time.Minute).UnixMilli()), 2000, 12*60
	})
	steps := regexp.MustCompile("(?s)(tidewater export --key agent.key.*?)```.*?```sh\n(.*?)```").FindStringSubmatch(manual)
	routine := strings.NewReplacer("agent.key", "2.key", "1/WITHDRAWALS", "2/WITHDRAWALS").Replace("cd " + must.Get(os.Getwd()) + "\n" + steps[1] + steps[2])
	expect("sweep --key 1.key --ref W-1 --from 1/0 --currency USD --keep 0 --no-wait", "standing", "")
	for evening := 1; evening <= 2; evening++ {
		expect(fmt.Sprint("fund --key 2.key --to 1/0 --currency USD --amount 2000.00 --ref IN-", evening), "outcome settled", "")
		swept := func() string { return expect("export --key 1.key", "", "") }
		waitFor(t, func() bool { return strings.Count(swept(), ",SWEEP,") == evening }, swept)
		runScript(t, routine, nil)
	}
	if total := expect("total --key 2.key --asset USD", "outcome settled", ""); strings.Contains(total, "total_amount") {
		t.Errorf("all has been paid out, and yet:\n%s", total)
	}
}

func TestAnAgentsApproverIsShownTheTradeThatItIsToPayFor(t *testing.T) {
	_, expect := openDesk(t)
	expect("user add --key 2.key --ref U --name anna --role instruct --public-key "+expect("keygen user --plain --member 2 --out anna.key", "", ""), "outcome settled", "")
	lock := fmt.Sprintf(" --ref LOCK --from 1/0 --to 3/0 --currency EUR --amount 9000.00 --common-ref DEAL --agent 2 --no-wait --deliver-hash %v --return-hash %v%s800",
		ledgertest.Secrets[0].Hash(), ledgertest.Secrets[1].Hash(), bonds)
	expect("deliver --key 1.key"+lock, "unmatched", "")
	expect("receive --key 3.key"+lock, "locked", "")
	expect("start-payment --key anna.key --ref A-1 --target LOCK --target-sender 1 --no-wait", "awaiting approval", "")
	if told := toldBy(t, "approve A-1 --key 2.key"); !strings.Contains(told, "outside_amount 9000.00") {
		t.Error(told)
	}
}
