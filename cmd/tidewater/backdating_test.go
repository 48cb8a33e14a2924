package main

import (
	"bufio"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/cli/clitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// startDevnet returns what gives the network a command, such as "kill 2 3", and waits until that is done.
func startDevnet(t *testing.T, dir, flags string) (tell func(command string)) {
	devnet := clitest.Self.Command(t, dir, strings.Fields("devnet --data . "+flags)...)
	input, output := must.Get(devnet.StdinPipe()), bufio.NewScanner(must.Get(devnet.StdoutPipe()))
	if err := devnet.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { devnet.Wait() })
	await := func(text string) {
		for !strings.Contains(output.Text(), text) {
			if !output.Scan() {
				t.Fatalf("the devnet ended before it said %q", text)
			}
		}
	}
	await("Commands")
	return func(command string) {
		fmt.Fprintln(input, command)
		output.Scan()
		await("is running here")
	}
}

// Member 3 sells bonds to member 4 after the record date has ended, in a stall that began before.
// Each founder has 1,000,000 of the bond, and member 1 is its issuer.
func TestASaleInAStallAfterTheRecordDateLeavesTheCouponWithTheSeller(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	tell := startDevnet(t, dir, "--validators 4 --day 5s --block-interval 500ms")
	file := must.Get(genesis.Load(filepath.Join(dir, "genesis.json")))
	calendar, tolerance := file.Calendar(), file.Parameters.ClockTolerance.Duration()
	const coupon = "coupon --key members/1.key --from 1/1 --isin XS0000000017 --currency USD --amount 0.01 --per 1000 --no-wait"

	var ref string
	var record time.Time
	for days := 1; record.IsZero(); days++ { // On a slow machine, the first dates may pass before the coupon is in.
		date := calendar.AddBusinessDays(calendar.DateAt(time.Now().UnixMilli()), days)
		ref = fmt.Sprint("C-", days)
		said, _ := clitest.Self.Command(t, dir, strings.Fields(fmt.Sprintf("%s --ref %s --record-date %v", coupon, ref, date))...).CombinedOutput()
		if strings.Contains(string(said), "awaiting date") {
			record = time.UnixMilli(calendar.Start(date + 1))
		} else if !strings.Contains(string(said), "the record time has passed") {
			t.Fatalf("%s", said)
		}
	}
	tell("kill 2 3")
	time.Sleep(time.Until(record.Add(tolerance)))
	clitest.Self.Fail(t, dir, "transfer --key members/3.key --ref S --from 3/1 --to 4/1 --isin XS0000000017 --quantity 500000 --timeout 2s", "")
	tell("restart")
	clitest.Self.Succeed(t, dir, "transfer --key members/3.key --ref S --from 3/1 --to 4/1 --isin XS0000000017 --quantity 500000 --timeout 2m")
	clitest.Self.Succeed(t, dir, "status "+ref+" --key members/1.key --wait")
	for _, member := range []string{"3", "4"} {
		if said := clitest.Self.Succeed(t, dir, "statement --key members/"+member+".key"); !strings.Contains(said, ",USD,10.00,INTEREST,") {
			t.Errorf("member %s is not paid for the 1,000,000 that it held at the record time:\n%s", member, said)
		}
	}
}
