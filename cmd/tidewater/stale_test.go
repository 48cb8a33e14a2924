package main

import (
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/cli/clitest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
)

func TestReadsOfAnOldLedgerFailUnlessTheyMayBeStale(t *testing.T) {
	testkit.Slow(t)
	chain := apitest.Start(t, 2, func(file *genesis.File) { file.Time = uint64(time.Now().Add(-2 * time.Hour).UnixMilli()) })
	chain.SetLag(time.Hour)
	openDeskOn(t, chain)
	var reads sync.WaitGroup
	for _, read := range []string{"positions", "positions --pledged", "trades", "export", "statement", "user list", "status A", "members", "assets", "governance", "calendar"} {
		if !slices.Contains([]string{"members", "assets", "governance", "calendar"}, read) {
			read += " --key 1.key"
		}
		reads.Go(func() {
			clitest.Self.Fail(t, ".", read, "With --stale you get the old answer")
			if output := clitest.Self.Succeed(t, ".", read+" --stale"); !regexp.MustCompile(`stale: this is as of block \d+ or later, which is dated \S+, 1h0m\d+s ago`).MatchString(output) {
				t.Errorf("%s --stale prints:\n%s", read, output)
			}
		})
	}
	reads.Wait()
	if output := clitest.Self.Succeed(t, ".", "status"); !strings.Contains(output, "stopped") || strings.Contains(output, "up to date") {
		t.Errorf("status prints:\n%s", output)
	}
}

func TestReceiptsAndClosedStatementsWaitForNoBlock(t *testing.T) {
	testkit.Slow(t)
	chain := apitest.Start(t, 2)
	stop := chain.Run(20 * time.Millisecond)
	expect := deskFor(t, chain)
	send := "transfer --ref A --trade-date " + recentMonday + " --settlement-date T+1 " + fiveOfTheBond
	expect(send, "outcome settled", "")
	stop()
	time.Sleep(chain.Parameters.BlockInterval.Duration())
	for _, line := range []string{send, "status A --key 1.key", "status A --key 1.key --wait --timeout 1m"} {
		expect(line, "outcome settled", "")
	}
	expect("void --ref A --key 1.key", "outcome settled", "settled")
	expect("statement --key 1.key --to-height 1", "closing,1,", "")
}

func TestTheCalendarNeedsANode(t *testing.T) {
	testkit.Slow(t)
	chain, expect := openDesk(t)
	for _, node := range chain.Nodes {
		node.Fail(apitest.Killed)
	}
	expect("calendar", "", "only nodes can say")
	expect("calendar --stale", "holidays_within_a_year none", "")
}
