//go:build !race

package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/storage/datadir"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
	"github.com/tidewater-clearing/tidewater/internal/validator/engine"
)

// runRegardless goes on after the judge has found a promise broken.
func (w *world) runRegardless(length time.Duration) {
	for end := w.now + length; w.step(end); {
	}
}

// forkBySnapshots cuts off 30% of stake. The rest go on, and then 40% are put back to snapshots of their whole
// machines, and reach only the first 30%. Nobody lies. It returns the 30% that are left alone with the first chain.
func forkBySnapshots(t *testing.T, apart time.Duration) (w *world, abandoned []*machine) {
	w = running(t, 10, slices.Repeat([]uint64{100}, 10)...)
	return w, w.forkBySnapshots(apart)
}

func (w *world) forkBySnapshots(apart time.Duration) (abandoned []*machine) {
	return w.forkAround(func() { w.run(8 * time.Second) }, func() { w.runRegardless(apart) })
}

// forkAround calls first and second to run each of the two chains.
func (w *world) forkAround(first, second func()) (abandoned []*machine) {
	behind, restored, abandoned := w.machines[:3], w.machines[3:7], w.machines[7:]
	for _, m := range w.machines {
		m.side, m.backup = 1, m.disk.Backup()
	}
	for _, m := range behind {
		m.side = 2
	}
	first()
	for _, m := range restored {
		release := m.holdDown()
		m.loseDisk(m.backup, false)
		m.side = 2
		release()
	}
	second()
	return abandoned
}

// journal/limit-snapshots-of-a-machine.md says why nothing can prevent this.
func TestSnapshotsOfWholeMachinesDoNotForkTheChain(t *testing.T) {
	if openbug.Fails(t, 8, "the chain has forked") {
		return
	}
	w, abandoned := forkBySnapshots(t, 30*time.Second)
	first := abandoned[0].ledgerNode.ledger.Status().Final
	if second, err := w.machines[0].ledgerNode.ledger.Replica().Outcomes(first.Height); err == nil && second.Final.Header != first.Header {
		t.Errorf("the chain has forked at height %d or before", first.Height)
	}
}

func TestThoseWhoSeeAFinalBlockThatConflictsWithTheirOwnRaiseTheAlarmAndStop(t *testing.T) {
	w, abandoned := forkBySnapshots(t, 30*time.Second)
	for _, m := range w.machines {
		m.side = 0
	}
	w.runRegardless(20 * time.Second)
	for _, m := range abandoned {
		for _, when := range []string{"at first", "after a restart"} {
			if status := m.process.engine.Status(); !errors.Is(status.Stopped, engine.ErrAlarm) || status.Voting || m.servesDesks() {
				t.Errorf("%v, %s: %q", m, when, m.reason())
			}
			m.holdDown()()
			w.runRegardless(5 * time.Second)
		}
		if reason, _, _ := datadir.ReadAlarm(m.disk, dataDirectory); reason == "" {
			t.Errorf("%v has saved no alarm", m)
		}
	}
}

// The other chain has gone so far that a checkpoint is the quickest way to it, and that would skip the conflict.
func TestALedgerNodeThatFetchesACheckpointOfAnotherChainRaisesTheAlarm(t *testing.T) {
	w, abandoned := forkBySnapshots(t, 150*time.Second)
	for _, m := range w.machines {
		m.side = 0
	}
	w.runRegardless(20 * time.Second)
	for _, m := range abandoned {
		if !errors.Is(m.process.engine.Status().Stopped, engine.ErrAlarm) {
			t.Errorf("%v: %q", m, m.reason())
		}
	}
}

// expectAllToHalt makes the network whole, and fails unless every validator and ledger node soon halts with a true proof.
func expectAllToHalt(t *testing.T, w *world) {
	t.Helper()
	for _, m := range w.machines {
		m.side = 0
	}
	w.runRegardless(10 * time.Second)
	for _, m := range w.machines {
		if m.process == nil {
			continue
		}
		status := m.process.engine.Status()
		if status.Fork == nil || status.Fork.Verify(m.process.history.First()) != nil || status.Voting || m.servesDesks() {
			t.Errorf("%v has not halted: %q", m, m.reason())
		} else if status.Relay && m.ledgerNode != nil && m.ledgerNode.ledger.Status().Fork == nil {
			t.Errorf("the ledger node of %v has no proof for observers", m)
		}
	}
}

// Either chain may be the longer one.
func TestEveryNodeOfBothChainsHaltsOnceTheNetworkIsWhole(t *testing.T) {
	for _, apart := range []time.Duration{9 * time.Second, 13 * time.Second, 30 * time.Second} {
		t.Run(apart.String(), func(t *testing.T) {
			w := running(t, 10, append(slices.Repeat([]uint64{100}, 10), 1, 1, 1, 1)...)
			w.forkBySnapshots(apart)
			expectAllToHalt(t, w)
		})
	}
}

func TestValidatorsThatWereAwayAreShownTheForkByOthersThatHaveRestarted(t *testing.T) {
	w := running(t, 10, append(slices.Repeat([]uint64{100}, 10), 1, 1)...)
	w.forkBySnapshots(30 * time.Second)
	relay, leaf := w.machines[0].holdDown(), w.machines[11].holdDown()
	expectAllToHalt(t, w)
	for _, m := range w.machines[1:11] {
		m.holdDown()()
	}
	w.runRegardless(time.Minute)
	relay()
	leaf()
	expectAllToHalt(t, w)
}

// The leaves skip from one chain to the other, and have no blocks by which to see that.
func TestAForkIsFoundWhenOnlyLeavesAreLeftOfTheFirstChain(t *testing.T) {
	w := running(t, 10, append(slices.Repeat([]uint64{100}, 10), 1, 1)...)
	for _, relay := range w.forkBySnapshots(30 * time.Second)[:3] {
		relay.holdDown()
	}
	expectAllToHalt(t, w)
}

func TestAForkHaltsEveryNodeThoughTheChainsHaveHandedOver(t *testing.T) {
	for name, stakes := range map[string][2]uint64{"the first": {101, 0}, "the second": {0, 101}, "both alike": {101, 101}, "each in its own way": {101, 102}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := must.Get(Study{Stakes: append(slices.Repeat([]uint64{100}, 10), 1, 1), Parameters: withRelays(10), Changes: true}.world(0))
			w.operators.anchor = w.machines[0]
			w.warmUp()
			amendments := map[uint64]*epoch.Amendment{}
			for _, amount := range stakes { // Before the fork, so that neither names the other as the one before it.
				amendments[amount] = w.operators.approve(&epoch.SetStakes{Stakes: []epoch.Stake{{Validator: 5, Amount: amount}}})
			}
			run := func(amount uint64, length time.Duration) {
				if w.runRegardless(20 * time.Second); amount > 0 {
					relays := w.relays
					w.relays = w.machines[5:6] // It is on both chains in turn, and a relay of the other chain would reject this.
					w.operators.amend(amendments[amount])
					w.relays = relays
				}
				w.runRegardless(length)
				if held := w.machines[5].process.history.Latest().Validators[5].Stake; held != cmp.Or(amount, 100) {
					t.Fatalf("the stake is %d, and not %d", held, amount)
				}
			}
			w.forkAround(func() { run(stakes[0], time.Minute) }, func() { run(stakes[1], 90*time.Second) })
			expectAllToHalt(t, w)
		})
	}
}

// journal/limit-lost-records.md says why it would not be safe to go on.
func TestTheChainResumesByItselfAfterOverAThirdLoseTheirDisks(t *testing.T) {
	if openbug.Fails(t, 93, "not within 1m0s: a transfer is confirmed") {
		return
	}
	w := running(t, 10, slices.Repeat([]uint64{100}, 10)...)
	for _, m := range w.machines[:4] {
		release := m.holdDown()
		m.loseDisk(w.newDrive().Memory, false)
		release()
	}
	expectTransfer(t, w, time.Minute)
}

// loseDiskInAnOutage leaves 72% connected, of which the last validator's 6% has no record.
func loseDiskInAnOutage(t *testing.T, stakes ...uint64) (w *world, bringBack func()) {
	w = running(t, 4, slices.Concat([]uint64{28}, stakes, []uint64{6})...)
	bringBack = w.machines[0].holdDown()
	expectTransfer(t, w, promisedWait)
	last := w.machines[len(stakes)+1]
	release := last.holdDown()
	last.loseDisk(w.newDrive().Memory, false)
	release()
	w.run(30 * time.Second)
	return w, bringBack
}

// journal/limit-lost-records.md says why it would not be safe to go on.
func TestTransfersGoOnThoughANeededValidatorLosesItsDiskInAnOutage(t *testing.T) {
	if !openbug.Fails(t, 518, "not within 10s: a transfer is confirmed") {
		w, _ := loseDiskInAnOutage(t, 33, 33)
		expectTransfer(t, w, promisedWait)
	}
}

func TestAStallForWantOfASigningRecordIsBlamedOnItAndEndsWhenStakeReturns(t *testing.T) {
	for role, stakes := range map[string][]uint64{"relay": {33, 33}, "leaf": {22, 22, 22}} {
		t.Run(role, func(t *testing.T) {
			w, bringBack := loseDiskInAnOutage(t, stakes...)
			for range 60 {
				w.run(time.Second)
				for _, m := range w.machines[1 : 1+len(stakes)] {
					if reason := m.ledgerNode.ledger.Status().Reason(); !strings.Contains(reason, fmt.Sprintf("validator %d is connected, but", len(stakes)+1)) {
						t.Fatalf("%v says: %s", m, reason)
					}
				}
			}
			bringBack()
			expectTransfer(t, w, promisedWait)
		})
	}
}

// forkWithAHandover has the first chain change its table after a while, and the second run for as long as given.
func forkWithAHandover(t *testing.T, beforeChange, second time.Duration) (*world, []*machine) {
	w := must.Get(Study{Stakes: slices.Repeat([]uint64{100}, 10), Parameters: withRelays(10), Changes: true}.world(0))
	w.operators.anchor = w.machines[0]
	w.warmUp()
	amendment := w.operators.approve(&epoch.SetStakes{Stakes: []epoch.Stake{{Validator: 5, Amount: 101}}})
	abandoned := w.forkAround(func() {
		w.runRegardless(beforeChange)
		for range 8 { // A relay of the other chain rejects its copy.
			w.operators.amend(amendment)
		}
		w.runRegardless(time.Minute)
	}, func() { w.runRegardless(second) })
	if abandoned[0].process.history.Latest().Number == 0 {
		t.Fatal("the first chain has not handed over")
	}
	return w, abandoned
}

func TestAForkHaltsEveryNodeThoughItsLongerChainHasHandedOver(t *testing.T) {
	w, _ := forkWithAHandover(t, time.Minute, 20*time.Second)
	expectAllToHalt(t, w)
}
