package main

import (
	"bytes"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/cli/clitest"
	"github.com/tidewater-clearing/tidewater/internal/desk/statement"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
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
	d.shell("rm refusals-*.log") // The desk goes on from another machine, with only its receipts.

	for range 2 { // This file has had no renewal.
		d.fail("submit monday.csv --receipts monday.jsonl"+key, "short of cash", "1 refused")
	}
	listed := d.succeed("restart lost receipts" + key)
	_, apart, _ := strings.Cut(listed, "were undone")
	_, advice, _ := strings.Cut(listed, "run: tidewater ")
	if !strings.Contains(apart, "INVOICE-2") || !strings.Contains(apart, "HOLD of HELD") || !strings.Contains(apart, "CANCEL of CANCELLED") ||
		!strings.Contains(listed, "before what funded it has settled") {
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

// Bugs 1488 and 1837.
func TestADeskThatKeepsNoReceiptsPaysNothingTwiceIfItSendsAllAgain(t *testing.T) {
	d := foundDisaster(t, 250, 25, 25, 25, 25)
	d.start(d.homes...)
	const key, terms = " --key members/3.key", " --from 3/1 --to 4/1 --currency USD --amount 10000001"
	const served = `[{"ref":"SERVED","kind":"PAY","from_member":3,"from_account":"1","to_member":4,"to_account":"1","currency":"USD","amount":1000000100}]`
	clitest.WriteText(t, d.dir, "monday.csv", "ref,kind,from_member,from_account,to_member,to_account,currency,amount\nFILED,PAY,3,1,4,1,USD,10000001.00\n")
	sendAll := func() {
		service := startService(t, d.dir, key+" --timeout 3m")
		service.expect("/v1/instructions", served, http.StatusOK, `"outcome":"short of cash"`)
		d.fail("submit monday.csv"+key, "short of cash", "1 refused")
		d.fail("pay --ref TYPED"+terms+key, "refused: short of cash")
		d.fail("pay --ref VOIDED"+terms+key, "refused")
		d.fail("pay --ref KEPT"+terms+key, "refused: short of cash")
	}
	const waits = terms + " --wait-if-short --no-wait --timeout 3m" + key
	stopOldTrades := func() {
		d.succeed("hold --target OLD-HELD --timeout 3m" + key)
		d.succeed("cancel --target OLD-CANCELLED" + key)
	}
	// Each of these fails with CANCELLED, and the desk learns of it in another way.
	followers := []string{"BY-STATUS", "BY-SERVED-STATUS", "BY-EVENTS"}
	clitest.WriteText(t, d.dir, "open.csv", "ref,kind,from_member,from_account,to_member,to_account,currency,amount,wait\nFILED-CANCELLED,PAY,3,1,4,1,USD,10000001.00,true\n")
	d.fail("pay --ref KEPT --timeout 3m"+terms+key, "short of cash")
	d.succeed("pay --ref OLD-HELD" + waits)
	d.succeed("pay --ref OLD-CANCELLED" + waits)
	clitest.WriteText(t, d.dir, "old.csv", "ref,kind,from_member,from_account,to_member,to_account,currency,amount,hold,wait\nREOPENED,PAY,3,1,4,1,USD,1.00,true,true\n")
	d.succeed("submit old.csv" + key)
	d.restartFromBackup(func() {
		d.succeed("cancel --target REOPENED --timeout 3m" + key)
		d.succeed("void --ref VOIDED --timeout 3m" + key)
		sendAll()
		stopOldTrades()
		service := startService(t, d.dir, key+" --timeout 3m")
		d.succeed("pay --ref CANCELLED" + waits)
		for _, ref := range followers {
			d.succeed("pay --after CANCELLED --ref " + ref + waits)
		}
		d.succeed("cancel --target CANCELLED" + key)
		isNoted := func(ref string) {
			t.Helper()
			if notes := must.Get(filepath.Glob(filepath.Join(d.dir, "refusals-*.log"))); !bytes.Contains(must.Get(os.ReadFile(notes[0])), []byte(`"`+ref+`"`)) {
				t.Errorf("the desk was told that %s has ended, and has not noted it", ref)
			}
		}
		isNoted("CANCELLED")
		d.await("status BY-STATUS"+key, "a linked instruction failed")
		isNoted("BY-STATUS")
		service.expect("/v1/status?ref=BY-SERVED-STATUS", "", http.StatusOK, "a linked instruction failed")
		isNoted("BY-SERVED-STATUS")
		service.expect("/v1/events", "", http.StatusOK, "BY-EVENTS")
		isNoted("BY-EVENTS")
		d.succeed("submit open.csv --receipts open.jsonl" + key) // That keeps only its first step.
		d.succeed("cancel --target FILED-CANCELLED" + key)
	})
	stopOldTrades()
	d.succeed("pay --ref COVER --from 2/1 --to 3/1 --currency USD --amount 100 --key members/2.key --timeout 3m")
	sendAll()
	d.fail("pay --ref CANCELLED"+waits, "refused: cancelled")
	for _, ref := range followers {
		d.fail("pay --after CANCELLED --ref "+ref+waits, "a void was sent in its place")
	}
	d.fail("submit open.csv --receipts open.jsonl"+key, "cancelled", "1 refused")
	d.fail("pay --ref OLD-CANCELLED"+waits, "refused: cancelled")
	d.fail("submit old.csv"+key, "1 open, 0 refused", "cancel it again") // Bug 1965.
	d.await("status OLD-HELD"+key, "on hold")
	d.succeed("pay --ref RETRY" + terms + key) // There is cash for only one.

	// Bug 1838. No user can read a directory, so that stands for another user's file.
	d.shell("for notes in refusals-*.log; do rm $notes && mkdir $notes; done")
	d.succeed("hold --target OLD-HELD" + key)
	d.succeed("cancel --ref STOP --target OLD-HELD" + key)
	if status, output := exitOf(t, d.dir, "pay --ref TYPED"+terms+key); status != 3 || !strings.Contains(output, "Don't delete it") {
		t.Errorf("without its notes, a payment has status %d:\n%s", status, output)
	}
}

// Bug 1496.
func TestADeskHasTimeToRenewAHoldAfterARestart(t *testing.T) {
	testkit.Slow(t)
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

// Bugs 1555 and 1557.
func TestANetworkIsRestartedAtItsOriginAndLaterFromBeforeAHandoverAndARestart(t *testing.T) {
	d := foundDisaster(t, 250, 25, 25, 25, 25)
	const pay = "pay --from 3/1 --to 4/1 --currency USD --amount 1 --timeout 3m --key members/3.key --ref "
	restart := func() {
		id := regexp.MustCompile(`Restart (\w{64})`).FindStringSubmatch(d.succeed("restart draft --wait 0s" + d.halt(d.homes...)))[1]
		d.succeed("restart sign restart.json --key members/1.key")
		d.succeed("restart install restart.json --home " + d.homes[0])
		d.shell("rm restart.json")
		d.start(d.homes...)
		d.await("restart confirm "+id, "base_height")
	}
	d.shell("rm -r validators/*/data/signing")
	d.start(d.homes...)
	for _, home := range d.homes {
		d.awaitLog(home, "opened the ledger")
	}
	d.stop(d.homes...)
	restart()
	d.succeed(pay + "KEPT --receipt kept.json")
	d.restartFromBackup(func() {
		d.succeed("set-stake --key members/1.key --ref STAKE --timeout 3m 0=30")
		d.succeed("governance --wait --timeout 3m")
		d.succeed(pay + "UNDONE --receipt undone.json")
		d.stop(d.homes...)
		restart()
		d.succeed(pay + "LATER")
	})
	d.succeed(pay + "UNDONE")
	d.fail("verify undone.json", "given up")
	d.succeed("set-stake --key members/1.key --ref STAKE-2 --timeout 3m 1=30")
	d.succeed("governance --wait --timeout 3m")
	d.succeed("status KEPT --key members/3.key --receipt kept.json")
	d.succeed("verify kept.json")
	if exported := d.succeed("export --key members/3.key"); strings.Count(exported, "UNDONE") != 1 || strings.Contains(exported, "LATER") {
		t.Error(exported)
	}
}

// Bug 1867.
func TestAfterARestartTheVoidOfAUsedRefIsRenewed(t *testing.T) {
	testkit.Slow(t)
	d := foundDisaster(t, 250, 25, 25, 25, 25)
	d.start(d.homes...)
	const key = " --key members/3.key"
	for _, ref := range []string{"TYPED", "FILED"} {
		d.succeed("pay --from 3/1 --to 4/1 --currency USD --amount 10000001 --wait-if-short --no-wait --timeout 3m --ref " + ref + key)
		d.succeed("cancel --target " + ref + key)
	}
	clitest.WriteText(t, d.dir, "voids.csv", "ref,kind\nFILED,VOID\n")
	d.restartFromBackup(func() {
		d.succeed("void --ref TYPED --receipt void.json --timeout 3m" + key)
		d.succeed("submit voids.csv" + key)
	})
	d.succeed("pay --ref FIRST --from 3/1 --to 4/1 --currency USD --amount 1 --timeout 3m" + key)
	_, report := d.lost(3, "void.json")
	if !slices.Equal(report.Renewal.Lines, []statement.RenewalLine{{Kind: "VOID", Ref: "FILED"}, {Kind: "VOID", Ref: "TYPED"}}) {
		t.Fatalf("the renewal is %+v", report.Renewal)
	}
	d.succeed("submit " + report.RenewalFile + " --exact-refs" + key)
	if _, report := d.lost(3, "void.json"); report.RenewalFile != "" {
		t.Errorf("the second renewal is %+v", report.Renewal)
	}
}

// Bugs 1488 and 1930.
func TestAfterARestartNothingIsSentWithoutItsHoldOrBeforeItsFunds(t *testing.T) {
	testkit.Slow(t)
	d := foundDisaster(t, 250, 25, 25, 25, 25)
	d.start(d.homes...)
	const key, head = " --key members/3.key --timeout 3m", "ref,kind,from_member,from_account,to_member,to_account,currency,amount,wait,hold\n"
	const pay, waits = "pay --from 3/1 --to 4/1 --currency USD --ref ", " --amount 90000000 --wait-if-short --no-wait"
	const served = `[{"ref":"SERVED","kind":"PAY","from_member":3,"from_account":"1","to_member":4,"to_account":"1","currency":"USD","amount":1000000100}]`
	const joint = "transfer --ref JOINT --from 2/1 --to 3/1 --isin XS0000000017 --quantity 1 --currency USD --amount 90000000 --wait-if-short --no-wait --key members/2.key" + key
	isHeldBack := func(command, reason string) {
		t.Helper()
		if status, output := exitOf(t, d.dir, command); status != 3 || !strings.Contains(output, "nothing was sent") || !strings.Contains(output, reason) {
			t.Errorf("%s has status %d:\n%s", command, status, output)
		}
	}
	clitest.WriteText(t, d.dir, "held.csv", head+"HELD,PAY,3,1,4,1,USD,90000000.00,true,\n")
	clitest.WriteText(t, d.dir, "onward.csv", head+"ONWARD,PAY,3,1,4,1,USD,10000001.00,,\n")
	d.succeed(pay + "KEPT" + waits + key)
	d.succeed("pay --ref INCOME --from 2/1 --to 3/1 --currency USD --amount 10000001 --wait-if-short --no-wait --key members/2.key")
	d.restartFromBackup(func() {
		d.succeed("submit held.csv" + key)
		d.succeed(pay + "RELEASED" + waits + key)
		d.succeed(joint)
		d.succeed("hold --target JOINT --target-sender 2" + key)
		d.succeed("hold --target JOINT --key members/2.key")
		d.succeed("release --ref R --target JOINT --key members/2.key")
		d.succeed(pay + "DRAFTED --draft held.draft" + waits + key)
		d.succeed("cosign held.draft --submit --no-wait")
		d.succeed("hold --target DRAFTED" + key)
		for _, request := range []string{"hold --target KEPT", "hold --target HELD", "hold --target RELEASED", "release --ref R --target RELEASED"} {
			d.succeed(request + key)
		}
	})
	d.succeed(pay + "COVERED --amount 1" + key)
	d.succeed(pay + "KEYLESS --draft keyless.draft" + waits + key)
	for range 2 { // Bug 1984.
		d.succeed("cosign keyless.draft --submit --no-wait --timeout 3m")
	}

	isHeldBack(joint, `"JOINT" was on hold`)
	isHeldBack("cosign held.draft --submit --no-wait", `"DRAFTED" was on hold`)
	isHeldBack("submit held.csv"+key, `"HELD" was on hold`)
	isHeldBack(pay+"HELD"+waits+key, `"HELD" was on hold`)
	d.succeed(pay + "HELD --hold" + waits + key)
	d.succeed(pay + "RELEASED" + waits + key)
	d.succeed(pay + "KEPT" + waits + key)

	isHeldBack("submit onward.csv"+key, `put off "INCOME"`)
	isHeldBack(pay+"TYPED --amount 10000001"+key, `put off "INCOME"`)
	startService(t, d.dir, key).expect("/v1/instructions", served, http.StatusServiceUnavailable, "INCOME")
	d.fail("pay --ref UNFUNDED --from 2/1 --to 3/1 --currency USD --amount 90000000 --key members/2.key --timeout 3m", "refused: short of cash")
	d.succeed("pay --ref COVER --from 4/1 --to 3/1 --currency USD --amount 100 --key members/4.key")
	for range 2 {
		d.succeed("submit onward.csv" + key)
	}
}

// Bug 1555.
func TestANetworkIsRestartedFromBeforeNewOperatorsAndParametersAndARestart(t *testing.T) {
	d := foundDisaster(t, 250, 25, 25, 25, 25)
	const pay, successor = "pay --from 3/1 --to 4/1 --currency USD --amount 1 --timeout 3m --key members/3.key --ref ", " --key members/2.key"
	restart := func(flags string) {
		id := regexp.MustCompile(`Restart (\w{64})`).FindStringSubmatch(d.succeed("restart draft --wait 0s" + flags + d.halt(d.homes...)))[1]
		d.succeed("restart sign restart.json" + flags + successor)
		for _, home := range d.homes {
			d.succeed("restart install restart.json --home " + home)
		}
		d.shell("rm restart.json")
		d.start(d.homes...)
		d.await("restart confirm "+id, "base_height")
	}
	amend := func(command string) {
		d.succeed(command + " --timeout 3m")
		d.succeed("governance --wait --timeout 3m")
	}
	d.start(d.homes...)
	d.succeed(pay + "KEPT")
	d.stop(d.homes...)
	d.shell("cp -a " + d.homes[0] + "/ledger backup")
	d.start(d.homes...)
	amend("upgrade --key members/1.key --ref RULES --parameter checkpoint_interval=8 --parameter block_interval_ms=300")
	amend("set-operators --key members/1.key --ref OFFICE --threshold 1" + operatorIn(d.dir, 2))
	d.stop(d.homes...)
	restart("")
	d.succeed(pay + "UNDONE --receipt undone.json")
	d.kill(d.homes...)
	d.shell("rm -r validators/*/ledger && mv backup " + d.homes[0] + "/ledger")
	restart(" --declare-loss")
	d.succeed(pay + "UNDONE")
	d.fail("verify undone.json", "given up")
	d.fail("set-stake --key members/1.key --ref FORMER 1=20", "operator")
	amend("set-stake --ref STAKE 1=30" + successor)
	d.succeed(pay + "LATER --receipt later.json")
	d.succeed("verify later.json")
}
