package main

import (
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/cli/clitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

// restartFromBackup does some work after a backup of every ledger, and then has a restart undo it.
func (d *disaster) restartFromBackup(work func()) {
	d.stop(d.homes...)
	d.shell("cp -a " + d.homes[0] + "/ledger backup")
	d.start(d.homes...)
	work()
	d.kill(d.homes...)
	d.shell("rm -r validators/*/ledger && mv backup " + d.homes[0] + "/ledger")
	files := d.halt(d.homes...)
	id := regexp.MustCompile(`Restart (\w{64})`).FindStringSubmatch(d.succeed("restart draft --declare-loss --wait 0s" + files))[1]
	d.succeed("restart sign restart.json --key members/1.key --declare-loss")
	for _, home := range d.homes {
		d.succeed("restart install restart.json --home " + home)
	}
	d.start(d.homes...)
	d.await("restart confirm "+id, "base_height")
}

func TestAfterARestartWhatWasRefusedOrCancelledStaysSo(t *testing.T) {
	d := foundDisaster(t, 250, 25, 25, 25, 25)
	d.start(d.homes...)
	const key, head = " --key members/3.key", "ref,kind,from_member,from_account,to_member,to_account,currency,amount\n"
	clitest.WriteText(t, d.dir, "monday.csv", head+"INVOICE-1,PAY,3,1,4,1,USD,10000001.00\n")
	clitest.WriteText(t, d.dir, "tuesday.csv", head+"INVOICE-2,PAY,3,1,4,1,USD,10000002.00\n")
	for _, ref := range []string{"HELD", "CANCELLED"} {
		d.succeed("pay --from 3/1 --to 4/1 --currency USD --amount 1 --no-wait --due " + time.Now().Add(72*time.Hour).UTC().Format(time.RFC3339) + " --ref " + ref + key)
	}
	d.restartFromBackup(func() {
		d.fail("submit monday.csv --receipts monday.jsonl"+key, "short of cash")
		d.fail("submit tuesday.csv --receipts receipts"+key, "short of cash")
		d.succeed("hold --target HELD --receipt receipts/hold.json" + key)
		d.succeed("cancel --target CANCELLED --receipt receipts/cancel.json" + key)
	})
	d.succeed("pay --ref COVER --from 2/1 --to 3/1 --currency USD --amount 100 --key members/2.key --timeout 3m")

	for range 2 { // This file has had no renewal.
		d.fail("submit monday.csv --receipts monday.jsonl"+key, "short of cash", "1 refused")
	}
	listed := d.succeed("restart lost receipts" + key)
	_, apart, _ := strings.Cut(listed, "were undone")
	_, advice, _ := strings.Cut(listed, "run: tidewater ")
	if !strings.Contains(apart, "INVOICE-2") || !strings.Contains(apart, "HOLD of HELD") || !strings.Contains(apart, "CANCEL of CANCELLED") {
		t.Fatal(listed)
	}
	d.Log(exitOf(t, d.dir, strings.Replace(advice, " --key FILE", key, 1)))
	d.fail("submit tuesday.csv"+key, "ref already used")
	d.await("status HELD"+key, "on hold")
	d.await("status CANCELLED"+key, "cancelled")
	if refs, report := d.lost(3, "receipts monday.jsonl"); len(refs) > 0 || report.RenewalFile != "" {
		t.Errorf("after the renewal, %v are lost: %+v", refs, report)
	}
}

func TestADeskHasTimeToRenewAHoldAfterARestart(t *testing.T) {
	testkit.Slow(t)
	if openbug.MayFail(t, 1496, "before its desk could hold it again") {
		return
	}
	d := foundDisaster(t, 250, 25, 25, 25, 25)
	d.start(d.homes...)
	const key = " --key members/3.key"
	d.succeed("pay --ref FIRST --from 3/1 --to 4/1 --currency USD --amount 1 --timeout 3m" + key)
	due := time.Now().Add(10 * time.Second)
	d.succeed("pay --ref HELD --from 3/1 --to 4/1 --currency USD --amount 1 --no-wait --due " + due.UTC().Format(time.RFC3339) + key)
	d.restartFromBackup(func() {
		d.succeed("hold --target HELD" + key)
		time.Sleep(time.Until(due))
	})
	if status, output := exitOf(t, d.dir, "hold --target HELD --timeout 3m"+key); status != 0 {
		t.Errorf("the trade has settled before its desk could hold it again:\n%s", output)
	}
}
