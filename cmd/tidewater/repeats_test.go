package main

import (
	"bytes"
	"fmt"
	"os"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/cli/clitest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestACommandThatWorkedWorksAgainThoughTheLedgerHasChanged(t *testing.T) {
	chain, expect := openDesk(t)
	const operators = " --key 3.key --key 0.key"
	traded := chain.Genesis.Calendar().DateAt(time.Now().UnixMilli()) + 1
	expect("user add --ref UA-11 --key 1.key --name anna --role instruct --public-key "+expect("keygen user --plain --member 1 --out anna.key", "", ""), "settled", "")
	expect("transfer --key anna.key --ref A --from 1/0 --to 2/0 --no-wait"+bonds+"1", "awaiting approval", "")
	expect("transfer --key 1.key --ref C --from 1/0 --to 2/0 --hold --no-wait"+bonds+"1", "on hold", "")
	expect("transfer --key 1.key --ref R --from 1/0 --to 2/0 --hold --no-wait"+bonds+"1", "on hold", "")
	expect("fund --key 2.key --ref F --to 1/0 --currency USD --amount 9.00", "settled", "")
	clitest.WriteText(t, ".", "sale.csv", fmt.Sprintf("ref,kind,from_member,from_account,to_member,to_account,isin,quantity,trade_date,settlement_date\nL,FOP,1,0,2,0,%s,1,%v,T+2\n", apitest.Bond, traded))
	sale := fmt.Sprint("deliver --key 1.key --ref S --no-wait --trade-date ", traded, trade, " --settlement-date ")
	runAll := func() {
		expect("approve A --key 1.key", "kind APPROVE", "")
		expect("cancel --key 1.key --target C", "cancelled", "")
		expect("release --ref RL-12 --key 1.key --target R", "status final", "")
		expect("ask-withdrawal --key 1.key --ref W --from 1/0 --currency USD --amount 2.00", "outcome settled", "")
	}
	runAll()
	expect(sale+"T+2", fmt.Sprint("due ", traded+2), "")
	expect("submit sale.csv --key 1.key", "1 open", "")
	expect(fmt.Sprint("add-holiday --ref H --date ", traded+1, operators), "settled", "")
	expect("appoint --ref I --member 3 --role cash-agent"+operators, "settled", "")
	expect("assign --ref J --member 3 --asset USD"+operators, "settled", "")
	runAll()
	expect(sale+"T+3", "ref already used", "refused")
	expect("cancel --key 1.key --target R", "", "nothing to cancel")
}

func TestEqualSidesMatchThoughTheirDayBecomesAHolidayBetweenThem(t *testing.T) {
	chain, expect := openDesk(t)
	traded := chain.Genesis.Calendar().DateAt(time.Now().UnixMilli()) + 1
	terms := fmt.Sprint(" --ref T --no-wait --settlement-date T+1 --trade-date ", traded, trade)
	expect("deliver --key 1.key"+terms, "unmatched", "")
	expect(fmt.Sprint("add-holiday --key 3.key --key 0.key --ref H --date ", traded+1), "settled", "")
	for range 2 {
		expect("receive --key 2.key"+terms, "awaiting date", "")
	}
}

func TestReceiptsAreNotDoubledAfterAChangeOfTheTable(t *testing.T) {
	chain, expect := openDesk(t)
	clitest.WriteText(t, ".", "sale.csv", "ref,kind,from_member,from_account,to_member,to_account,isin,quantity\nL,FOP,1,0,2,0,"+apitest.Bond+",1\n")
	submit := func() {
		expect("submit sale.csv --key 1.key --receipts all.jsonl", "1 settled", "")
		expect("submit sale.csv --key 1.key --receipts each", "1 settled", "")
	}
	submit()
	chain.StartChange(chain.Ordered(&epoch.SetStakes{Stakes: []epoch.Stake{{Validator: 1, Amount: 2}}}))
	for !t.Failed() && !strings.Contains(expect("handovers", "", ""), "reaches epoch 1") {
	}
	submit()
	if lines, files := bytes.Count(must.Get(os.ReadFile("all.jsonl")), []byte("\n")), must.Get(os.ReadDir("each")); lines != 1 || len(files) != 1 {
		t.Errorf("one transfer has %d lines and %d files", lines, len(files))
	}
}

func TestAKeysReplacementNeedsNoLaterBlockAndIsFoundAgainAfterAChangeOfTheTable(t *testing.T) {
	chain := apitest.Start(t, 2)
	t.Chdir(t.TempDir())
	writeDeskFiles(t, chain, ".")
	must.Get(runLine(t.Context(), "keygen member --plain --member 2 --version 1 --out new.key"))
	const replace = "replace-key --keep-waiting --key 2.key --new-key new.key --ref K"
	var stepping sync.WaitGroup
	stepping.Go(func() {
		for ticks := time.Tick(50 * time.Millisecond); t.Context().Err() == nil; <-ticks {
			if member, _ := chain.Nodes[0].Ledger().Member(2); member.KeyVersion == 1 {
				return
			}
			chain.Step()
		}
	})
	t.Cleanup(stepping.Wait)
	_, err := runLine(t.Context(), replace)
	must.Succeed(t, err)

	stepping.Wait()
	chain.StartChange(chain.Ordered(&epoch.SetStakes{Stakes: []epoch.Stake{{Validator: 1, Amount: 2}}}))
	chain.Run(50 * time.Millisecond)
	for !strings.Contains(must.Get(runLine(t.Context(), "handovers")), "reaches epoch 1") {
	}
	if printed, err := runLine(t.Context(), replace); err != nil || !strings.Contains(printed, "settled") {
		t.Errorf("run again, it gives %v: %s", err, printed)
	}
}

func TestTPlus2IsARepeatThoughAHolidayHasBeenAdded(t *testing.T) {
	chain, expect := openDesk(t)
	traded := chain.Genesis.Calendar().DateAt(time.Now().UnixMilli()) + 1
	sale := fmt.Sprint("deliver --key 1.key --ref S --no-wait --trade-date ", traded, trade, " --settlement-date T+2")
	expect(sale, "unmatched", "")
	expect(fmt.Sprint("add-holiday --ref H --key 3.key --key 0.key --date ", traded+1), "settled", "")
	expect(sale, "unmatched", "")
}

func TestALaterDateIsNoRepeatAfterAHoliday(t *testing.T) {
	chain, expect := openDesk(t)
	traded := chain.Genesis.Calendar().DateAt(time.Now().UnixMilli()) + 1
	sale := fmt.Sprint("deliver --key 1.key --ref S --no-wait --trade-date ", traded, trade, " --settlement-date ")
	expect(fmt.Sprint("add-holiday --ref H --key 3.key --key 0.key --date ", traded+1), "settled", "")
	expect(sale+"T+1", "unmatched", "")
	expect(sale+"T+2", "ref already used", "refused")
}

func TestOnlyATradesEndingAnswersARepeatedRequest(t *testing.T) {
	_, expect := openDesk(t)
	expect("void --ref V --key 1.key", "kind VOID", "")
	expect("cancel --key 1.key --target V", "", "nothing to cancel")
	expect("deliver --key 1.key --ref S --no-wait"+trade, "unmatched", "")
	expect("hold --key 1.key --ref H --target S", "on hold", "")
	expect("release --ref RL-11 --key 1.key --target H", "", "not open")
}

func TestOnlyTheWordsThatGaveADateRepeatItWheneverHolidaysWereAdded(t *testing.T) {
	chain, expect := openDesk(t)
	traded := chain.Genesis.Calendar().DateAt(time.Now().UnixMilli()) + 1
	sale := func(ref, days int) string {
		return fmt.Sprintf("deliver --key 1.key --ref S%d --no-wait --trade-date %v --settlement-date T+%d%s", ref, traded, days, trade)
	}
	for added, holiday := range []instruction.Date{traded + 1, traded + 2} {
		expect(sale(added, 3), fmt.Sprint("due ", holiday+2), "")
		expect(fmt.Sprint("add-holiday --key 3.key --key 0.key --ref H", added, " --date ", holiday), "settled", "")
	}
	for _, hasLaterStep := range []bool{false, true} {
		for ref, due := range []instruction.Date{traded + 3, traded + 4} {
			if hasLaterStep {
				expect(fmt.Sprint("hold --key 1.key --target S", ref), "on hold", "")
			}
			for days := 1; days <= 4; days++ {
				if isThatDayNow := traded+2+instruction.Date(days) == due; days == 3 || isThatDayNow {
					expect(sale(ref, days), fmt.Sprint("due ", due), "")
				} else {
					expect(sale(ref, days), "ref already used", "refused")
				}
			}
		}
	}
}

func TestAFileThatIsRunAgainAfterAHolidayMatchesAllEqualSides(t *testing.T) {
	chain, expect := openDesk(t)
	traded := chain.Genesis.Calendar().DateAt(time.Now().UnixMilli()) + 1
	submit := func(key, kind string, count int) string {
		text := "ref,kind,from_member,from_account,to_member,to_account,isin,quantity,trade_date,settlement_date\n"
		for i := range count {
			text += fmt.Sprintf("R%d,%s,1,0,2,0,%s,5,%v,T+2\n", i, kind, apitest.Bond, traded)
		}
		clitest.WriteText(t, ".", "sides.csv", text)
		before := chain.Nodes[0].Calls.Load()
		printed, _ := runLine(t.Context(), "submit sides.csv --key "+key)
		if calls := chain.Nodes[0].Calls.Load() - before; calls > 30 {
			t.Errorf("%d lines took %d calls", count, calls)
		}
		return printed
	}
	submit("1.key", "DELIVER_FREE", 40)
	expect(fmt.Sprint("add-holiday --key 3.key --key 0.key --ref H --date ", traded+2), "settled", "")
	submit("2.key", "RECEIVE_FREE", 2)
	defer submit("1.key", "DELIVER_FREE", 40)
	expect("cancel --key 2.key --target R0 --no-wait", "cancellation requested", "")
	expect("cancel --key 1.key --target R0 --target-sender 2", "is cancelled", "")
	for range 2 {
		if printed := submit("2.key", "RECEIVE_FREE", 40); strings.Count(printed, "awaiting date") != 39 || !strings.Contains(printed, "(R0): cancelled") {
			t.Error(printed)
		}
	}
}

func TestAnUpgradeThatIsRunAgainAfterAVoidIsToldWhatHappened(t *testing.T) {
	_, expect := openDesk(t)
	const upgrade = "upgrade --parameter observers=true --key 0.key --ref "
	refOf := func(line string) string { return regexp.MustCompile(`AMEND-\S+`).FindString(expect(line, "", "")) }
	expect("void --key 0.key --ref "+refOf(upgrade+"A --key 1.key --draft first"), "outcome cancelled", "")
	expect("cosign first --submit", "", "has voided this draft")
	expect(upgrade+"A --key 1.key", "", "has voided this draft")
	ref := refOf(upgrade + "B --key 1.key")
	expect("void --key 0.key --ref "+ref, "", "has been accepted")
	expect("void --key 1.key --ref "+ref, "", "has been accepted")
	expect("void --key 0.key --ref "+refOf("set-stake --ref G-11 1=90 --key 0.key --draft later"), "outcome cancelled", "")
	expect(upgrade+"B --key 1.key", "outcome settled", "")
	expect("upgrade --parameter observers=true --after 0 --key 1.key --key 0.key", "outcome settled", "")
	expect("upgrade --parameter observers=true --after 0 --key 1.key --key 0.key --draft copy", "", "")
	expect("cosign copy --key 0.key --submit", "", "accepted already") // The key of its first sender is not at hand.
}

func TestARevokedUserGetsTheReceiptOfASideThatAHolidayHadPostponed(t *testing.T) {
	chain, expect := openDesk(t)
	traded := chain.Genesis.Calendar().DateAt(time.Now().UnixMilli()) + 1
	expect("user add --ref UA-11 --key 1.key --name anna --role instruct --unlimited --public-key "+expect("keygen user --plain --member 1 --out anna.key", "", ""), "settled", "")
	expect(fmt.Sprint("add-holiday --key 3.key --key 0.key --ref H --date ", traded+2), "settled", "")
	side := fmt.Sprint("deliver --free --key anna.key --ref D --from 1/0 --to 2/0", bonds, "5 --no-wait --settlement-date T+2 --trade-date ", traded)
	expect(side, "unmatched", "")
	expect("user revoke --name anna --key 1.key", "settled", "")
	expect(side, "outcome cancelled", "refused: cancelled")
}
