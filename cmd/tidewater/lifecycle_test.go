package main

import (
	"os"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/cli/clitest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestATradeIsHeldWaitsAndSettlesInParts(t *testing.T) {
	_, expect := openDesk(t, func(file *genesis.File) {
		file.Settlement = genesis.Settlement{ClosedAtWeekends: true, Tolerances: []genesis.Tolerance{genesis.EuroTolerance}}
	})
	const terms = " --from 1/1 --to 2/0 --isin " + apitest.Bond + " --quantity 10 --currency EUR --partial --trade-date 2021-01-08 --settlement-date "
	const supply = "transfer --key 1.key --from 1/0 --to 1/1 --isin " + apitest.Bond
	expect("calendar", "T+1_begins", "")
	expect("deliver --key 1.key --ref A --amount 100"+terms+"2021-01-09", "", "not a business day; the next is 2021-01-11")
	expect("deliver --key 1.key --ref A --amount 100 --hold --no-wait --receipt A.json"+terms+"T+1", "due 2021-01-11T00:00:00.000Z wait true hold true", "")
	expect("verify A.json", "verified status open step unmatched", "")
	expect("receive --key 2.key --ref B --amount 101.50 --no-wait"+terms+"2021-01-11", "step on hold", "")
	expect("trades --key 2.key", "member 1 to release B", "")
	expect("release --key 1.key --ref A1 --target A", "outcome done: A has been released", "")
	expect("status B --key 2.key", "status open step awaiting securities", "")
	expect(supply+" --ref S1 --quantity 4", "outcome settled", "")
	expect("trades --key 2.key", "cash from you B", "")
	expect("fund --key 2.key --ref F --to 2/0 --currency EUR --amount 100", "outcome settled", "")
	expect("status B --key 2.key", "moved_quantity 4 moved_amount 40.00", "")
	expect("cancel --key 2.key --ref B1 --target B --no-wait", "step cancellation requested", "")
	expect("trades --key 1.key", "6 securities from you, or you to cancel too A", "")
	var buyer sync.WaitGroup
	buyer.Go(func() {
		expect("receive --key 2.key --ref B --amount 101.50"+terms+"T+1", "moved_quantity 6 moved_amount 60.00 total_quantity 10 total_amount 100.00", "")
	})
	expect(supply+" --ref S2 --quantity 6", "outcome settled", "")
	buyer.Wait()
	expect("cancel --key 2.key --ref B1 --target B", "outcome nothing to cancel", "refused")
	expect("hold --key 1.key --ref A2 --target A", "outcome not open", "refused")
}

func TestATradeThatIsFirstSentAfterItsGiveUpDoesNotSettle(t *testing.T) {
	_, expect := openDesk(t)
	past := time.Now().Add(-time.Minute).UTC().Format(time.RFC3339)
	expect("transfer --ref A --give-up "+past+" "+fiveOfTheBond, "outcome expired", "refused")
	clitest.WriteText(t, ".", "late.csv", "ref,kind,from_member,from_account,to_member,to_account,isin,quantity,give_up\nB,FOP,1,0,2,7,"+apitest.Bond+",5,"+past+"\n")
	expect("submit late.csv --key 1.key", "0 settled, 0 open, 1 refused", "1 of 1")
}

func TestTheCommandsGiveTheOptionalMatchingTerms(t *testing.T) {
	_, expect := openDesk(t)
	const free = " --free --no-wait --from 1/0 --to 2/0 --isin " + apitest.Bond + " --quantity 5"
	expect("deliver --key 1.key --ref A --common-ref DEAL --from-client X --to-client Y"+free, "common_ref DEAL from_client X to_client Y", "")
	expect("receive --key 2.key --ref B --to-client X"+free, "step unmatched", "")
	expect("receive --key 2.key --ref C --common-ref DEAL --to-client Y"+free, "outcome settled", "")
}

func TestAFileOfDatedTrades(t *testing.T) {
	_, expect := openDesk(t)
	const free = " --free --from 1/0 --to 2/0 --isin " + apitest.Bond + " --quantity 5 --trade-date 2999-01-01 --settlement-date T+2"
	must.Succeed(t, os.WriteFile("day.csv", []byte("kind,ref,from_member,from_account,to_member,to_account,isin,quantity,trade_date,settlement_date,hold,priority\n"+
		"DELIVER_FREE,A,1,0,2,0,"+apitest.Bond+",5,2999-01-01,2999-01-03,false,high\nFOP,B,1,0,2,0,"+apitest.Bond+",5,,,,normal\n"), 0o600))
	expect("submit day.csv --key 1.key", "line 2 (A): unmatched 1 settled, 1 open, 0 refused", "")
	expect("receive --key 2.key --ref C --no-wait"+free, "step awaiting date", "")
	expect("submit day.csv --key 1.key --json", `"outcome": "open", "step": "awaiting date"`, "")
	expect("cancel --key 1.key --ref A1 --target A --no-wait", "step cancellation requested", "")
	expect("cancel --key 2.key --ref C1 --target C", "outcome done: C is cancelled", "")
	expect("submit day.csv --key 1.key", "line 2 (A): cancelled", "did not settle")
}
