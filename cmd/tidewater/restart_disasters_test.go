//go:build cgo && unix

package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/internal/cli/clitest"
	"github.com/tidewater-clearing/tidewater/internal/devnet"
	"github.com/tidewater-clearing/tidewater/internal/format1/recording"
	"github.com/tidewater-clearing/tidewater/internal/node"
	"github.com/tidewater-clearing/tidewater/internal/node/config"
	"github.com/tidewater-clearing/tidewater/internal/p2p/peer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
)

// deafHome makes the test's program run the validator of that home, which hears of no seal while the file "deaf" exists.
const deafHome = "TIDEWATER_TEST_DEAF_HOME"

func init() {
	if home := os.Getenv(deafHome); home != "" {
		must.Do(node.Run(context.Background(), node.Options{
			Home: must.Get(config.Load(home)), FS: disk.OS{}, Now: time.Now, Log: os.Stderr, Rewire: func(w *node.Wiring) { w.Tap = deafToSeals{} },
		}))
	}
}

type deafToSeals struct{}

func (deafToSeals) Outgoing(_ stake.Index, _ peer.Channel, payload []byte) []byte { return payload }

func (deafToSeals) Incoming(_ stake.Index, channel peer.Channel, payload []byte) bool {
	if _, err := os.Stat("deaf"); err != nil || channel != peer.Consensus {
		return true
	}
	switch message, _ := overlay.Decode(payload); message := message.(type) {
	case *overlay.Certified:
		return message.Certificate.Kind != chain.Seal
	case *overlay.Votes:
		return message.Statement.Kind != chain.Seal
	}
	return true
}

// A disaster is a network of processes, in which member 3 pays member 4 all the time.
type disaster struct {
	forkedNetwork
	homes []string
	// files counts the load's files. All but the last have had their receipts.
	files int
}

func foundDisaster(t *testing.T, interval genesis.Milliseconds, stakes ...int) *disaster {
	testkit.Slow(t)
	t.Parallel()
	d := &disaster{forkedNetwork: forkedNetwork{t, t.TempDir(), map[string]*exec.Cmd{}}}
	table, parameters := "", genesis.DefaultParameters()
	for i, amount := range stakes {
		table, d.homes = table+fmt.Sprintln(amount), append(d.homes, fmt.Sprint("validators/", i))
	}
	clitest.WriteText(t, d.dir, "stakes", table)
	parameters.BlockInterval = interval
	cluster := must.Get(devnet.Found(devnet.Options{Dir: filepath.Join(d.dir, "net"), Parameters: parameters,
		Workload: must.Get(devnetWorkload("", cli.StakeFlags{Shape: filepath.Join(d.dir, "stakes")}))}))
	t.Cleanup(cluster.Close)
	d.dir = cluster.Dir
	must.Do(os.Mkdir(filepath.Join(d.dir, "receipts"), 0o755))
	return d
}

func (d *disaster) kill(homes ...string) {
	for _, home := range homes {
		d.running[home].Process.Kill()
	}
	for _, home := range homes {
		d.running[home].Wait()
	}
}

const loadLines = 200

func (d *disaster) loadCommand(file int) []string {
	return strings.Fields(fmt.Sprintf("submit load-%d.csv --key members/3.key --receipts receipts/%[1]d.jsonl --timeout 3m", file))
}

// load keeps a file of payments in flight, and returns once some have settled. The last is cut short by stop.
func (d *disaster) load() (stop func()) {
	ctx, cancel := context.WithCancel(d.Context())
	var paying sync.WaitGroup
	var settled atomic.Int32
	paying.Go(func() {
		for ; ctx.Err() == nil; d.files++ {
			text := "ref,kind,from_member,from_account,to_member,to_account,currency,amount\n"
			for line := range loadLines {
				text += fmt.Sprintf("load-%d-%d,PAY,3,1,4,1,USD,0.01\n", d.files, line)
			}
			clitest.WriteText(d.T, d.dir, fmt.Sprintf("load-%d.csv", d.files), text)
			command := exec.CommandContext(ctx, string(clitest.Self), d.loadCommand(d.files)...)
			command.Dir, command.Cancel = d.dir, func() error { return command.Process.Signal(os.Interrupt) }
			if command.Run() == nil {
				settled.Add(1)
			}
		}
	})
	waitFor(d.T, func() bool { return settled.Load() >= 5 }, func() string { return "no file settles" })
	return func() { cancel(); paying.Wait() }
}

// halt is step 2 of "A restart" in docs/recovery.md, for validators that are stopped.
func (d *disaster) halt(homes ...string) (files string) {
	for _, home := range homes {
		name := filepath.Base(home) + ".halt"
		d.Log(d.succeed("restart halt --home " + home + " --out " + name))
		files += " " + name
	}
	return files
}

// finish is steps 5 to 7. The survivors are running.
func (d *disaster) finish(drafted, signing string, survivors ...string) {
	d.Helper()
	d.Log(drafted)
	d.fail("restart install restart.json --home "+survivors[0], "in use")
	d.stop(survivors[0])
	d.fail("restart install restart.json --home "+survivors[0], "too few signatures")
	d.succeed("restart sign restart.json --key members/1.key" + signing)
	signed := time.Now()
	d.succeed("restart install restart.json --home " + survivors[0])
	d.start(survivors[0])
	d.await("restart confirm "+regexp.MustCompile(`Restart (\w{64})`).FindStringSubmatch(drafted)[1], "base_height")
	d.succeed("pay --ref after --from 2/1 --to 1/1 --currency USD --amount 1 --key members/2.key --timeout 3m")
	d.Logf("a transfer has settled %.1f s after the last signature", time.Since(signed).Seconds())
}

// expectEachPaidOnce sends every file of the load again.
func (d *disaster) expectEachPaidOnce() {
	d.Helper()
	for file := range d.files {
		if output := d.succeed(strings.Join(d.loadCommand(file), " ")); !strings.Contains(output, fmt.Sprint(loadLines, " settled")) {
			d.Errorf("file %d: %s", file, output)
		}
	}
	cents := d.files * loadLines
	if want, got := fmt.Sprintf("%d.%02d", 10_000_000+cents/100, cents%100), d.succeed("positions --key members/4.key"); !strings.Contains(got, want) {
		d.Errorf("member 4 should have USD %s:\n%s", want, got)
	}
}

func (d *disaster) expectNoReceiptLost() {
	d.Helper()
	if refs, _ := d.lost(3, "receipts"); len(refs) > 0 {
		d.Errorf("these are lost: %v", refs)
	}
	d.expectEachPaidOnce()
}

func (d *disaster) awaitLog(home, words string) {
	d.Helper()
	waitFor(d.T, func() bool { return strings.Contains(d.read(home+".log"), words) }, func() string { return home + " has not logged: " + words })
}

func (d *disaster) apiOf(home string) string {
	return must.Get(config.Load(filepath.Join(d.dir, home))).Listen.API
}

// sealUnseen has a transfer sealed while validators 0 and 1 hear of no seal, and then kills everyone. Validators 2 and 3 are
// put back to older disks, which hides their later votes as a liar would. It returns the receipt's height.
func (d *disaster) sealUnseen() (height int) {
	for _, home := range d.homes[:2] {
		d.running[home] = startProcess(d.T, d.dir, home+".log", "", deafHome+"="+home)
	}
	d.start(d.homes[2:]...)
	d.await("status --timeout 2s", "healthy")
	stopLoad := d.load()
	d.stop(d.homes[2:4]...)
	for _, liar := range d.homes[2:4] {
		d.shell("cp -a " + liar + " " + liar + ".old")
	}
	d.start(d.homes[2:4]...)
	witness := "pay --from 1/1 --to 2/1 --currency USD --amount 1 --key members/1.key --json --timeout 3m --node " + d.apiOf(d.homes[4])
	d.succeed(witness + " --ref before")
	clitest.WriteText(d.T, d.dir, "deaf", "")
	height = must.Get(strconv.Atoi(fieldsOfProof([]byte(d.succeed(witness + " --ref unseen --receipt unseen.json")))["height"]))
	d.kill(d.homes...)
	stopLoad()
	for _, liar := range d.homes[2:4] {
		d.shell("rm -r " + liar + " " + liar + ".log && mv " + liar + ".old " + liar)
		must.Do(node.OverrideRecord(must.Get(config.Load(filepath.Join(d.dir, liar)))))
		d.start(liar) // With a peer to answer it, it takes its old record for sound.
	}
	for _, liar := range d.homes[2:4] {
		d.awaitLog(liar, "stalled: no quorum")
	}
	d.stop(d.homes[2:4]...)
	return height
}

func TestARestartKeepsAReceiptThatOnlyOneDeskHas(t *testing.T) {
	d := foundDisaster(t, 1000, 20, 15, 15, 10, 20, 20)
	height := d.sealUnseen()
	survivors, lost := d.homes[:4], d.homes[4:]
	files := d.halt(survivors...)
	d.start(survivors...)
	d.fail("restart draft"+files, "60.0% of its stake", "--retire-absent")
	drafted := d.succeed("restart draft --retire-absent" + files) // The desk shows nobody its receipt.
	d.fail("restart sign restart.json --key members/1.key", "desks may show receipts until")
	if base := must.Get(strconv.Atoi(regexp.MustCompile(`of height (\d+)`).FindStringSubmatch(drafted)[1])); base <= height || !strings.Contains(drafted, "60.0% of stake has signed Halt") {
		t.Errorf("the receipt is of height %d, and the draft says:\n%s", height, drafted)
	}
	d.finish(d.succeed("restart draft --retire-absent --wait 0s"+files), "", survivors...)
	d.await("verify unseen.json", "unseen.json: verified") // With a warning, since most of its signers have retired.
	d.await("status unseen --key members/1.key --receipt fresh.json", "settled")
	d.succeed("verify fresh.json")
	d.expectNoReceiptLost()

	d.start(lost...)
	for _, home := range lost {
		d.awaitLog(home, "has retired")
	}
	d.stop(survivors[:2]...)
	d.fail("pay --ref never --from 2/1 --to 1/1 --currency USD --amount 1 --key members/2.key --timeout 8s")
}

func TestARestartIsRefusedUntilTheLossOfABlockIsDeclared(t *testing.T) {
	d := foundDisaster(t, 1000, 20, 15, 15, 10, 20, 20)
	d.sealUnseen()
	survivors := d.homes[:4]
	d.shell("rm -r validators/0/ledger validators/1/ledger")
	files := " --retire-absent --wait 0s" + d.halt(survivors...)
	d.start(survivors...)
	d.fail("restart draft"+files, "0.halt shows", "--declare-loss")
	drafted := d.succeed("restart draft --declare-loss --receipt unseen.json --receipt receipts" + files)
	if !strings.Contains(drafted, "unseen.json shows") || !strings.Contains(drafted, "operators alone") {
		t.Errorf("the draft says:\n%s", drafted)
	}
	d.fail("restart sign restart.json --key members/1.key", "--declare-loss")
	d.finish(drafted, " --declare-loss", survivors...)
	d.fail("verify unseen.json", "given up")
	d.expectEachPaidOnce()

	d.succeed("restart draft --declare-loss --out second.json" + files)
	d.fail("restart sign second.json --key members/1.key --declare-loss", "you have signed another restart")
}

func TestARestartKeepsEveryReceiptThoughEveryRecordIsLost(t *testing.T) {
	d := foundDisaster(t, 500, 1, 1, 1, 1)
	d.start(d.homes...)
	stopLoad := d.load()
	d.kill(d.homes...)
	stopLoad()
	d.shell("rm -r validators/*/data/signing")
	files := d.halt(d.homes...)
	d.start(d.homes...)
	drafted := d.succeed("restart draft --wait 0s --receipt receipts" + files)
	if !strings.Contains(drafted, "operators alone") {
		t.Errorf("the draft says:\n%s", drafted)
	}
	d.finish(drafted, "", d.homes...)
	d.expectNoReceiptLost()
	d.succeed("rotate-keys --timeout 3m --home validators/2")
}

// Bug 518.
func TestTheStatusSaysHowToEndTheStallForALostDiskAndThatEndsIt(t *testing.T) {
	d := foundDisaster(t, 500, 28, 33, 33, 6)
	survivors := d.homes[1:]
	d.start(survivors...)
	stopLoad := d.load()
	d.kill(d.homes[3])
	d.shell("rm -r validators/3/data validators/3/ledger")
	d.start(d.homes[3])
	d.await("status --timeout 2s --node "+d.apiOf(d.homes[1]), "tidewater restart")
	stopLoad()
	d.stop(survivors...)
	files := d.halt(survivors...)
	d.start(survivors...)
	drafted := d.succeed("restart draft --wait 0s" + files)
	if !strings.Contains(drafted, "66.0% of stake has signed Halt") {
		t.Errorf("the draft says:\n%s", drafted)
	}
	d.finish(drafted, "", survivors...)
	d.expectNoReceiptLost()

	d.start(d.homes[0]) // It has slept through it all.
	d.await("status --timeout 2s --node "+d.apiOf(d.homes[0]), "healthy")
}

// Unpacked, the recorded network's signing records count as copies, so it has stalled. Its first relay's ledger is on another machine.
func TestTheRecordedNetworkOfVersion3RestartsAndThenUpgrades(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	m := migrated{t, recording.UnpackVersion3(t)}
	m.moveIn()
	d := &disaster{forkedNetwork: forkedNetwork{t, filepath.Join(m.dir, "devnet"), map[string]*exec.Cmd{}}}
	for _, home := range must.Get(filepath.Glob(d.dir + "/validators/*")) {
		d.homes = append(d.homes, "validators/"+filepath.Base(home))
	}
	startProcess(t, d.dir, "first.log", "ledger-node --home machines/first")
	startProcess(t, d.dir, "standby.log", "ledger-node --home machines/standby")
	files := d.halt(d.homes...)
	d.start(d.homes...)
	slices.Reverse(d.homes)
	d.finish(d.succeed("restart draft --wait 0s --receipt ../proofs"+files), "", d.homes...)
	m.expect("2", "transfer --ref last --from 2/1 --to 3/1 --isin XS0000000017 --quantity 11", m.oldAnswer("last"))
	d.succeed("upgrade --ref G-4 --version 5 --timeout 3m --key members/1.key")
	d.succeed("governance --wait --timeout 3m")
	m.checkWhatWasOpenInVersion3()
}

func TestARestartEndsAStallAfterAHaltByMistakeWasTakenBack(t *testing.T) {
	d := foundDisaster(t, 500, 1, 1, 1, 1)
	d.start(d.homes...)
	stopLoad := d.load()
	d.stop(d.homes[3])
	// This draft and the Halt are left lying about. With one report it has a loss, if that ledger was behind its validator.
	d.succeed("restart draft --retire-absent --declare-loss --wait 0s" + d.halt(d.homes[3]))
	d.shell("rm -r validators/3/data/signing")
	d.start(d.homes[3])
	d.succeed("rotate-keys --timeout 3m --home validators/3")
	d.kill(d.homes...)
	stopLoad()

	survivors := d.homes[:3]
	files := d.halt(survivors...)
	d.start(survivors...)
	if drafted := d.succeed("restart draft 3.halt 0.halt 1.halt"); !strings.Contains(drafted, "50.0% of stake has signed Halt") {
		t.Errorf("the draft says:\n%s", drafted)
	}
	d.fail("restart sign restart.json --key members/1.key", "desks may show receipts until") // Bug 929.
	d.finish(d.succeed("restart draft --wait 0s"+files), "", survivors...)
	d.expectNoReceiptLost()
}

// Bug 1375. The payment is made on the chain that the restart gives up, and the kept one has only the lock.
func TestAnAgentGoesOnAfterARestartAndPaysOnce(t *testing.T) {
	d := foundDisaster(t, 250, 1)
	clitest.WriteText(t, d.dir, "banks.csv", "member,bic\n2,ALDRGB2L\n4,BRCHUS33\n")
	startAgent := func(log string) {
		d.running["agent"] = startProcess(t, d.dir, log+".log", "agent agent --key members/3.key --accounts banks.csv --folders bank --listen 127.0.0.1:0")
		d.awaitLog(log, "msg=working")
	}
	payments := func() []string { return must.Get(filepath.Glob(d.dir + "/bank/outbox/*.xml")) }
	d.start(d.homes...)
	startAgent("first")
	terms := " --ref T-1 --common-ref T-1 --from 2/1 --to 4/1 --isin XS0000000017 --quantity 7 --currency USD --amount 1 --no-wait --agent 3 --agent-url " +
		regexp.MustCompile(`http://[0-9.:]+`).FindString(d.read("first.log"))
	step := d.succeed("deliver --key members/2.key" + terms)
	hashes := regexp.MustCompile(`(deliver|return)_hash +(\w+)`).FindAllStringSubmatch(step, 2)
	d.stop("agent")
	d.succeed("receive --key members/4.key" + strings.Split(terms, " --agent-url")[0] + " --deliver-hash " + hashes[0][2] + " --return-hash " + hashes[1][2])
	d.stop(d.homes...)
	d.shell("cp -a validators/0/ledger kept")
	d.start(d.homes...)
	startAgent("second")
	waitFor(t, func() bool { return len(payments()) == 1 }, func() string { return d.read("second.log") })
	d.stop("agent", d.homes[0])
	d.shell("mv bank/outbox/*.xml payment.xml; cd validators/0; rm -r data ledger ../0.log; mv ../../kept ledger")

	files := d.halt(d.homes...)
	d.start(d.homes...)
	d.awaitLog(d.homes[0], "msg=started")
	d.finish(d.succeed("restart draft --wait 0s"+files), "", d.homes...)
	d.await("status T-1 --key members/4.key", "locked")
	startAgent("third")
	clitest.WriteText(t, d.dir, "bank/inbox/answer.xml", "<FIToFIPmtStsRpt><TxInfAndSts><OrgnlUETR>"+inCreditTransfer.FindStringSubmatch(d.read("payment.xml"))[2]+
		"</OrgnlUETR><TxSts>ACSC</TxSts></TxInfAndSts></FIToFIPmtStsRpt>")
	d.await("status T-1 --key members/4.key", "settled")
	if len(payments()) > 0 {
		t.Error("it has been paid twice")
	}
}

// Bug 1485.
func TestASuspendedOperatorSignsNoRestartAndNoRelayInstallsOneThatItHasSigned(t *testing.T) {
	d := foundDisaster(t, 250, 25, 25, 25, 25)
	d.start(d.homes...)
	d.succeed("set-operators --key members/1.key --ref G-1 --threshold 1 1=" + d.succeed("public-key members/1.key") + " 2=" + d.succeed("public-key members/2.key"))
	d.succeed("governance --wait")
	d.succeed("suspend --key members/1.key --ref G-2 --member 2")
	d.succeed("positions --key members/1.key")
	d.kill(d.homes...)
	drafted := d.succeed("restart draft --wait 0s" + d.halt(d.homes...))
	d.fail("restart sign restart.json --key members/2.key", "suspended")
	d.shell(`grep -v '"barred"' restart.json | sed '/"ancestry"/s/,$//' > edited.json && mkdir apart && cp genesis.json apart`)
	d.succeed("restart sign edited.json --key members/2.key --genesis apart/genesis.json")
	d.fail("restart install edited.json --home validators/0", "nothing was installed", "member 2")
	if !strings.Contains(drafted, "the operators [1] must") {
		t.Errorf("the draft says:\n%s", drafted)
	}
	d.succeed("restart sign restart.json --key members/1.key")
	d.succeed("restart install restart.json --home validators/0")
}

// Bug 1564.
func TestAnOperatorThatIsReplacingItsKeySignsARestartWithBoth(t *testing.T) {
	d := foundDisaster(t, 250, 25, 25, 25, 25)
	d.start(d.homes...)
	d.succeed("keygen member --plain --member 1 --version 1 --out new.key")
	d.succeed("replace-key --key members/1.key --new-key new.key --ref K-1 --cancel-waiting --draft replace.json")
	d.succeed("cosign replace.json --submit")
	d.succeed("positions --key new.key")
	d.stop(d.homes...)
	d.succeed("restart draft --wait 0s" + d.halt(d.homes...))
	d.succeed("restart sign restart.json --key members/1.key")
	d.fail("restart install restart.json --home validators/0", "nothing was installed", "the new one too")
	d.succeed("restart sign restart.json --key new.key")
	d.succeed("restart install restart.json --home validators/0")
}
