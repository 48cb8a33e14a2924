package node_test

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/next"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/node"
	"github.com/tidewater-clearing/tidewater/internal/node/replay"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/release"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

const newBuild = "0.3.1+bbbbbbb"

func (v *validator) install(build string, program func(*validator)) {
	v.stop()
	v.build = build
	program(v)
}

func (v *validator) awaitClearance(want v1.Clearance) *v1.GetNetworkResponse {
	v.Helper()
	return v.await(want.String(), func(status *v1.GetNetworkResponse) bool { return status.Builds.GetClearance() == want && status.Voting })
}

// The change would give the canary half of the stake, so the chain would stop as it started.
func TestAChangeOfStakesWaitsForACanaryThatItWouldOust(t *testing.T) {
	n := startNetwork(t, 4)
	canary := n.validators[3]
	n.amend(&epoch.SetBuilds{Approve: []string{must.Get(release.Build())}, Canaries: []stake.Index{3}, TrialSeconds: 60})
	canary.awaitEpoch(1)
	canary.install(newBuild, (*validator).start)
	canary.awaitClearance(v1.Clearance_CLEARANCE_ON_TRIAL)
	n.validators[0].stop() // Now each block needs the canary's word.
	n.amend(&epoch.SetStakes{Stakes: []epoch.Stake{{Validator: 3, Amount: 3}}})
	n.validators[0].start()
	agreed := canary.await("not ready", func(status *v1.GetNetworkResponse) bool {
		return strings.Contains(status.Reason, "not ready for the proposed change") && status.Proposal.GetStakeReady() == 3 && status.Builds.AgreedMs > 0
	}).Builds.AgreedMs
	canary.install(newBuild, (*validator).start)
	if status := canary.awaitClearance(v1.Clearance_CLEARANCE_ON_TRIAL); status.Builds.AgreedMs < agreed || status.Epoch != 1 {
		t.Fatalf("it had agreed for %d ms in epoch 1, and after a restart says %v", agreed, status)
	}
	n.transfer("meanwhile")
	canary.install("", (*validator).start)
	canary.awaitEpoch(2)
	n.transfer("afterwards")
}

// The validator is the whole network, so every receipt needs that ledger node.
func TestItIsTheBuildOnALedgerNodesOwnMachineThatMustBeApproved(t *testing.T) {
	n := startNetwork(t, 1)
	v, serve := n.validators[0], func(machine *validator) { machine.run(node.ServeLedgerNodes) }
	v.stop()
	machine := v.moveLedgerNode()
	v.build = newBuild
	v.start()
	n.transfer("with another build on the validator")
	machine.install(newBuild, serve)
	status := v.awaitStalled()
	if status.Builds.Clearance != v1.Clearance_CLEARANCE_BARRED || !strings.Contains(status.Reason, newBuild+" is not approved") {
		t.Errorf("the status is %v", status)
	}
	machine.install("", serve)
	n.transfer("with the first build back")
}

// Otherwise a bad build could go onto every leaf, and come in by a change of stakes.
func TestALeafRemembersItsFirstBuildForWhenItBecomesARelay(t *testing.T) {
	n := startNetworkOf(t, []uint64{10, 10, 10, 10, 1}, fourRelays)
	leaf := n.validators[4]
	leaf.install(newBuild, (*validator).start)
	n.amend(&epoch.SetStakes{Stakes: []epoch.Stake{{Validator: 4, Amount: 30}}})
	leaf.awaitCondition(v1.Condition_CONDITION_UNAPPROVED_BUILD)
}

func TestAReplayGoesBackToAKeptCheckpointAndLeavesTheLedgerAsItWas(t *testing.T) {
	n := startNetwork(t, 1)
	v, ledger := n.validators[0], n.validators[0].home.Ledger.Data
	v.awaitVoting(12)
	const day = 24 * time.Hour
	for hours := range 31 {
		n.check(replay.KeepStart(ledger, 0, day, time.Unix(int64(3600*hours), 0)))
	}
	if kept := must.Get(filepath.Glob(ledger + "/replay-starts/*")); len(kept) != 4 || filepath.Base(kept[2]) != fmt.Sprint(18*3600) {
		t.Errorf("of 30 hours it has kept %v", kept)
	}
	transfer := n.transfer("to be replayed")
	v.awaitVoting(transfer.Height + 12)
	settings := replay.Config{Ledger: ledger, Network: n.client.Verifier().History().First(), Reached: func(uint64, uint64) error { return nil }}
	if span := must.Get(replay.Run(settings)); span.Busy == 0 { // The node is running.
		t.Errorf("it replays %+v", span)
	}

	v.stop()
	for _, old := range must.Get(filepath.Glob(ledger + "/checkpoints/*")) { // So the node itself does within minutes.
		n.check(os.Remove(old))
	}
	before := filesIn(ledger)
	if span := must.Get(replay.Run(settings)); span.First.Height > transfer.Height || span.Last.Height < transfer.Height+12 || span.Busy == 0 {
		t.Errorf("the transfer is at height %d, and it replays %+v", transfer.Height, span)
	}
	settings.Mistakes = next.Flawed(func() workload.Flaw { return workload.Flaw{From: time.Unix(1, 0)} })
	if _, err := replay.Run(settings); !errors.Is(err, replica.ErrDiverged) {
		t.Errorf("a bad build gets %v", err)
	}
	if !maps.Equal(before, filesIn(ledger)) {
		t.Error("the node's files have changed")
	}
}

func filesIn(directory string) map[string]string {
	files := map[string]string{}
	must.Do(filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files[path] = string(must.Get(os.ReadFile(path)))
		}
		return err
	}))
	return files
}

// Bug 1218.
func TestAStandbyIsNotReadyWithABuildThatMayNotVouch(t *testing.T) {
	n := startNetwork(t, 1)
	v := n.validators[0]
	v.stop()
	standby := v.addStandby(v.moveLedgerNode())
	v.start()
	old := must.Get(release.Build())
	n.amend(&epoch.SetBuilds{Approve: []string{old, newBuild}})
	v.awaitEpoch(1)
	standby.install(newBuild, func(machine *validator) { machine.run(node.ServeLedgerNodes) })
	n.transfer("with two approved builds")
	v.awaitStandby()
	n.amend(&epoch.SetBuilds{Withdraw: []string{newBuild}})
	v.awaitEpoch(2)
	n.transfer("with one")
	if v.metric("standby_ready") != "0" {
		t.Error("it counts as ready")
	}
}
