package main

import (
	"encoding/json"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/cli/clitest"
	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

const attackPackage = "github.com/tidewater-clearing/tidewater/internal/lab/adversary"

func succeed(t *testing.T, program string, arguments ...string) string {
	t.Helper()
	output, err := exec.Command(program, arguments...).CombinedOutput()
	if err != nil {
		t.Fatalf("%s %v: %v\n%s", program, arguments, err, output)
	}
	return string(output)
}

func TestOnlyTidelabCanMisbehave(t *testing.T) {
	for name, faulty := range map[string]bool{"tidewater": false, "tidelab": true} {
		symbols := succeed(t, "go", "tool", "nm", string(clitest.Build(t, name)))
		if linked := strings.Contains(symbols, attackPackage); linked != faulty {
			t.Errorf("%s: misbehaviour linked in: %t", name, linked)
		}
	}
}

func schedule(faults ...workload.Fault) string {
	text, _ := json.Marshal(faults)
	return string(text)
}

func stalls(r *result) { r.require(len(r.Stalls) > 0, "there was no stall") }

// equivocateOften has the first of 10 validators lie, and parts the rest again and
// again. Each partition gives the liars about one try, since it soon strands a side.
func equivocateOften(liars int) trial {
	const tries, gap, length workload.Millis = 20, 2000, 1000
	everyone := []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}
	faults := []workload.Fault{{At: gap, Action: workload.Byzantine, Validators: everyone[:liars], Behaviour: workload.Equivocate}}
	for try := range tries {
		at := gap + try*gap
		faults = append(faults,
			workload.Fault{At: at, Action: workload.Partition, Sides: [][]int{everyone[liars:7], everyone[7:]}},
			workload.Fault{At: at + length, Action: workload.Heal})
	}
	return trial{
		name: "equivocate-often", flags: "--duration 42s", faults: schedule(faults...),
		demands: []demand{leavesEvidence, plays("proposed two blocks", "hid a block")},
	}
}

// ambush has the first of 10 validators lie, and parts the rest for as long as dozens
// of heights take. The liars need only wait for their turn to propose. The transfers
// come first, since a committee that is slow to see a block may find it censors them.
func ambush(liars int) trial {
	everyone := []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}
	return trial{
		name: "ambush", flags: "--duration 1s --fault-at 0s --fault-for 1s", environment: []string{"TIDEWATER_AMBUSH=1"},
		faults: schedule(
			workload.Fault{At: 3000, Action: workload.Partition, Sides: [][]int{everyone[liars:7], everyone[7:]}},
			workload.Fault{At: 3000, Action: workload.Byzantine, Validators: everyone[:liars], Behaviour: workload.Equivocate},
			workload.Fault{At: 25_000, Action: workload.Heal},
			// A run ends at its last fault. This one changes nothing, and leaves the stranded side its time to catch up.
			workload.Fault{At: 25_000 + maxTrail, Action: workload.Heal},
		),
		demands: []demand{leavesEvidence, plays("sprang an ambush", "proposed two blocks", "hid a block")},
	}
}

const smallBench = "--block-interval 400ms --seed 1 --parameter checkpoint_interval=8"

const withLeaves = "--parameter minimum_relays=8"

// smallLaboratory runs trials without their time limits. Of its 10 equal validators 3 can be spared.
// By default all are relays, and withLeaves leaves two out.
func smallLaboratory(t *testing.T, program string) laboratory {
	return laboratory{
		program: program, out: keptOnFailure(t), untimed: true,
		size: "--validators 10 --stake equal --members 5 --accounts 50 --bonds 10 --rate 40 --duration 12s --fault-at 2s --fault-for 5s",
	}
}

func keptOnFailure(t *testing.T) string {
	dir := must.Get(os.MkdirTemp("", "trial-"))
	t.Cleanup(func() {
		if t.Failed() {
			t.Log("the trial's logs are in", dir)
		} else {
			must.Succeed(t, os.RemoveAll(dir))
		}
	})
	return dir
}

func runSmall(t *testing.T, program string, trial trial) *result {
	trial.bench = smallBench + " " + trial.bench
	return smallLaboratory(t, program).run(t.Context(), trial)
}

// Three equivocators' failure shows nothing unless four would succeed, and be noticed.
func TestFourEquivocatorsOfTenReplaceABlockAndAreFoundOut(t *testing.T) {
	r := runSmall(t, string(clitest.Build(t, "tidelab")), ambush(4))
	if r.Violations == 0 || !slices.Contains(r.broken, "iteration-zero") {
		t.Errorf("the bench found %q, and the audit %q: %s", r.Findings, r.broken, r.row())
	}
}

// The matrix in small. TestBenchSettlesThroughFaults has the plain outages.
func TestSmallTrials(t *testing.T) {
	program := string(clitest.Build(t, "tidelab"))
	liars := []int{0, 1, 2}
	trials := []trial{
		{name: "third", flags: "--scenario third --stake zipf", demands: []demand{stalls}},
		{name: "split", flags: "--scenario split", demands: []demand{stalls}},
		{name: "power-cut", flags: "--scenario power-cut --fault-for 1s", demands: []demand{stalls}},
		// A busy machine makes a block every 2 s, and no attacker's turn to propose comes before the twelfth.
		{name: "equivocate", flags: "--scenario equivocate --duration 24s", demands: []demand{leavesEvidence, plays("proposed two blocks", "hid a block")}},
		equivocateOften(len(liars)),
		ambush(len(liars)),
		{name: "censor", flags: "--scenario censor --duration 16s", demands: []demand{plays("left transfers out", "dropped a submission")}},
		{name: "silent", flags: "--scenario silent --duration 16s", demands: []demand{plays("withheld a proposal")}},
		{name: "drop-votes", flags: "--scenario drop-votes", demands: []demand{plays("dropped votes")}},
		{name: "false-roll", flags: "--scenario false-roll --victims largest", demands: []demand{plays("called a false roll")}},
		{name: "clocks", flags: "--scenario clocks --share 1"},
		{name: "clocks-at-start", flags: "--scenario clocks-at-start --share 1"},
		{name: "stampede-among-liars", demands: []demand{bansLiars, plays("flooded", "forged a vote", "forged history")}, faults: schedule(
			workload.Fault{At: 1000, Action: workload.Kill, Validators: []int{3, 4}},
			workload.Fault{At: 7000, Action: workload.Byzantine, Validators: liars[:1], Behaviour: workload.LieAndFlood},
			workload.Fault{At: 7000, Action: workload.RestartEmptyDisk, Validators: []int{3}},
			workload.Fault{At: 7000, Action: workload.RestartOldDisk, Validators: []int{4}, DiskFrom: new(workload.Millis(500))},
		)},
		{name: "bad-upgrade", demands: []demand{haltsTheFlawed}, faults: schedule(
			workload.Fault{At: 1000, Action: workload.Miscompute, Validators: liars},
			workload.Fault{At: 8000, Action: workload.Downgrade, Validators: liars, AfterAlarm: true},
		)},
		{name: "random", flags: "--scenario random --duration 34s"},
	}
	for _, plain := range trials {
		t.Run(plain.name, func(t *testing.T) {
			t.Parallel()
			leafy := plain
			leafy.name, leafy.bench = plain.name+"-with-leaves", plain.bench+" "+withLeaves
			// They take turns. With twice as many networks at once, attackers get too few heights to play their tricks in.
			for _, each := range []trial{plain, leafy} {
				if r := runSmall(t, program, each); len(r.misses) > 0 {
					t.Error(r.row())
				}
			}
		})
	}
}

func TestTheBansOfLedgerNodesAreReadAsWellAsTheValidators(t *testing.T) {
	for _, line := range []string{`level=WARN msg="peer banned" peer=47 for=30s`, `level=WARN msg="peer banned" process=ledger peer=47 for=30s`} {
		if match := banLine.FindStringSubmatch(line); match == nil || match[2] != "47" {
			t.Errorf("%s: found %q", line, match)
		}
	}
}
