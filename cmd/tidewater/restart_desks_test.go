package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/internal/cli/clitest"
	"github.com/tidewater-clearing/tidewater/internal/devnet"
	"github.com/tidewater-clearing/tidewater/internal/node"
	"github.com/tidewater-clearing/tidewater/internal/node/config"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// A forkedNetwork is four validators and two observers, each a process.
type forkedNetwork struct {
	*testing.T
	dir     string
	running map[string]*exec.Cmd
}

var fourValidators = []string{"validators/0", "validators/1", "validators/2", "validators/3"}

// haltedObserver sees both chains of the fork.
const theObserver, haltedObserver = "observers/0", "observers/1"

func (n forkedNetwork) succeed(line string) string {
	n.Helper()
	output := clitest.Self.Succeed(n.T, n.dir, line)
	if n.Failed() {
		n.FailNow()
	}
	return output
}

func (n forkedNetwork) fail(line string, complaints ...string) {
	n.Helper()
	status, output := exitOf(n.T, n.dir, line)
	if status == 0 || slices.ContainsFunc(complaints, func(c string) bool { return !strings.Contains(output, c) }) {
		n.Errorf("%s: status %d, want a complaint about %q:\n%s", line, status, complaints, output)
	}
}

func (n forkedNetwork) read(name string) string {
	text, _ := os.ReadFile(filepath.Join(n.dir, name))
	return string(text)
}

func (n forkedNetwork) start(homes ...string) {
	for _, home := range homes {
		n.running[home] = startProcess(n.T, n.dir, home+".log", "node --home "+home)
	}
}

func (n forkedNetwork) stop(names ...string) {
	for _, name := range names {
		n.running[name].Process.Signal(syscall.SIGTERM)
	}
	for _, name := range names {
		n.running[name].Wait()
	}
}

func (n forkedNetwork) shell(script string) {
	command := exec.Command("sh", "-ec", script)
	command.Dir = n.dir
	if output, err := command.CombinedOutput(); err != nil {
		n.Fatalf("%s: %v\n%s", script, err, output)
	}
}

func (n forkedNetwork) await(line, words string) {
	n.Helper()
	var output string
	waitFor(n.T, func() bool { _, output = exitOf(n.T, n.dir, line); return strings.Contains(output, words) }, func() string { return line + ": " + output })
}

// submit sends transfers from member 1 to member 2, each of as many bonds as its ref says.
func (n forkedNetwork) submit(name string, quantities ...int) string {
	lines := "ref,kind,from_member,from_account,to_member,to_account,isin,quantity\n"
	for _, quantity := range quantities {
		lines += fmt.Sprintf("T-%d,FOP,1,1,2,1,XS0000000017,%[1]d\n", quantity)
	}
	clitest.WriteText(n.T, n.dir, name+".csv", lines)
	return n.succeed(fmt.Sprintf("submit %s.csv --key members/1.key --receipts %[1]s.jsonl", name))
}

func (n forkedNetwork) startGateway(name, flags string) {
	n.running[name] = startProcess(n.T, n.dir, name+".log", "iso20022 gateway "+name+" --key members/2.key "+flags)
}

func (n forkedNetwork) awaitConfirmations(gateway string, count int) {
	n.Helper()
	pattern := filepath.Join(n.dir, gateway, "outbox", "*sese.025*")
	waitFor(n.T, func() bool { return len(must.Get(filepath.Glob(pattern))) == count }, func() string { return n.read(gateway + ".log") })
}

func (n forkedNetwork) lost(member int, records string) (refs []string, report lossReport) {
	must.Succeed(n.T, json.Unmarshal([]byte(n.succeed(fmt.Sprintf("restart lost --json --key members/%d.key %s", member, records))), &report))
	for _, loss := range report.Lost {
		refs = append(refs, loss.Ref)
	}
	slices.Sort(refs)
	return refs, report
}

// Both chains settle T-1 before they part, and T-2 after. Only the lost one has T-40 and T-500, and only the kept one T-6000.
func TestAfterARealForkEachDeskStopsListsWhatItLostAndSettlesItOnce(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	n := forkedNetwork{t, t.TempDir(), map[string]*exec.Cmd{}}
	parameters := genesis.DefaultParameters()
	parameters.BlockInterval, parameters.CheckpointInterval = 250, 8
	clitest.WriteText(t, n.dir, "stakes", "100\n100\n100\n100\n")
	workload := must.Get(devnetWorkload("", cli.StakeFlags{Shape: filepath.Join(n.dir, "stakes")}))
	cluster := must.Get(devnet.Found(devnet.Options{Dir: filepath.Join(n.dir, "net"), Parameters: parameters, Workload: workload, Observers: 2}))
	t.Cleanup(cluster.Close) // Until then it keeps other tests off its ports.
	n.dir = cluster.Dir
	observer, halted := " --own-node "+cluster.ObserverNodes()[0].Address, " --own-node "+cluster.ObserverNodes()[1].Address
	n.start(fourValidators...)
	n.submit("common", 1)
	n.stop(fourValidators...)
	n.shell("cp -a validators kept")

	n.start(append(fourValidators, theObserver, haltedObserver)...)
	n.startGateway("gateway", "--replay-from "+recentMonday)
	n.submit("lost", 2, 40, 500)
	n.succeed("authorisation T-40 --key members/1.key --out signed.json")
	n.succeed("set-stake 0=77 --ref S-1 --key members/1.key")
	n.succeed("governance --wait")
	n.awaitConfirmations("gateway", 4)
	n.succeed("positions --key members/1.key --proof positions.json")
	n.succeed("statement --key members/1.key --proof statement.json")
	n.succeed("authorisation T-40 --key members/1.key --out signed-again.json") // That is by history too, since the table has changed.
	n.succeed("status T-500 --key members/1.key --receipt again.json" + observer)
	exported := n.succeed("export --key members/2.key")
	clitest.WriteText(t, n.dir, "exported.csv", exported+"\n")
	n.stop(append(fourValidators, theObserver, haltedObserver, "gateway")...)

	n.shell("mv validators lost; mv kept validators; mv handovers.json lost.handovers")
	for _, home := range fourValidators {
		must.Succeed(t, node.OverrideRecord(must.Get(config.Load(filepath.Join(n.dir, home))))) // So all of them sign both chains.
	}
	n.start(fourValidators...)
	n.submit("kept", 2, 6000)
	n.start(haltedObserver)
	waitFor(t, func() bool { return strings.Contains(n.read(haltedObserver+".log"), "ALARM") }, func() string { return n.read(haltedObserver + ".log") })
	n.stop(haltedObserver)
	n.stop(fourValidators...)
	n.shell("mv lost.handovers handovers.json; rm -r validators/0; mv lost/0 validators/0")

	for number, home := range fourValidators {
		n.succeed(fmt.Sprintf("restart halt --home %s --out %d.halt", home, number))
	}
	n.succeed("restart draft 0.halt 1.halt 2.halt 3.halt --keep 1.halt --declare-loss --wait 0s")
	id := regexp.MustCompile(`\b[0-9a-f]{64}\b`).FindString(n.succeed("restart sign restart.json --key members/1.key --declare-loss"))
	n.succeed("restart install restart.json --home validators/1")
	n.start(append(fourValidators, theObserver)...)

	n.await("positions --key members/1.key", "restart confirm "+id)
	n.fail("transfer --key members/1.key --ref NEW --from 1/1 --to 2/1 --isin XS0000000017 --quantity 70000", "restart confirm "+id)
	n.fail("iso20022 gateway gateway --key members/2.key", "restart confirm "+id)
	n.fail("members --handovers new.json", "restart confirm "+id+" --genesis genesis.json --handovers new.json")
	n.fail("restart confirm "+strings.Repeat("0", 64), id)
	n.running[theObserver].Wait()
	n.fail("node --home "+theObserver, "restart confirm "+id)
	n.fail("verify lost.jsonl positions.json statement.json signed.json again.json", "NOT VERIFIED: unproven", "restart confirm "+id, "7 of 7 did not verify")
	_, advice, _ := strings.Cut(n.read(theObserver+".log"), "run: tidewater ") // It shares the desks' files.
	n.succeed(advice)
	// again.json is of T-500, which is lost. But it is a receipt by history, so it names no block of its own, and a kept transfer's
	// can look just the same (bug 1492). Only the member's history tells, so "restart lost" must list it by that file alone.
	for proof, verdict := range map[string]string{"lost.jsonl": "given up", "positions.json": "given up", "statement.json": "given up", "signed.json": "given up", "again.json": "unproven", "signed-again.json": "unproven"} {
		if status, output := exitOf(t, n.dir, "verify "+proof); status != cli.Failed || !strings.Contains(output, "NOT VERIFIED: "+verdict) || strings.Contains(output, ": verified") {
			t.Errorf("%s has status %d:\n%s", proof, status, output)
		}
	}
	n.succeed("verify common.jsonl kept.jsonl")

	rows := strings.Split(exported, "\n")
	cursorOf := func(row string) string { return row[strings.LastIndex(row, ",")+1:] }
	n.fail("export --key members/2.key --since "+cursorOf(rows[len(rows)-1]), "given up", "restart lost")
	n.fail("iso20022 gateway gateway --key members/2.key", "given up", "--replay-from")
	n.shell("ln -s gateway/receipts link")
	want, report := []string{"T-40", "T-500"}, lossReport{}
	for records, member := range map[string]int{"common.jsonl kept.jsonl lost.jsonl signed.json signed-again.json again.json positions.json": 1, "exported.csv": 2, "gateway/receipts": 2, "link": 2} {
		var refs []string
		if refs, report = n.lost(member, records); !slices.Equal(refs, want) {
			t.Errorf("by %s, member %d has lost %v", records, member, refs)
		}
	}

	if refs, _ := n.lost(1, "again.json"); !slices.Equal(refs, []string{"T-500"}) {
		t.Errorf("by its receipt by history, member 1 has lost %v", refs)
	}

	n.startGateway("afresh", fmt.Sprint("--replay-from ", report.Since))
	for range 2 {
		n.submit("lost", 2, 40, 500)
	}
	if refs, _ := n.lost(1, "lost.jsonl"); len(refs) > 0 {
		t.Errorf("once they are sent again, %v are lost", refs)
	}
	n.awaitConfirmations("afresh", 5)
	if since := rowsOf(n.succeed("export --key members/2.key --since "+cursorOf(rows[1])), "movement", "ref"); len(since) != 4 {
		t.Errorf("since the common block come %v", since)
	}
	n.start(theObserver, haltedObserver)
	for _, node := range []string{observer, halted} {
		n.await("positions --key members/2.key --timeout 5s"+node, " 1006543")
	}
}
