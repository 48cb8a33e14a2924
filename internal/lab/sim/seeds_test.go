//go:build !race

// A world runs on one goroutine, so the race detector would only make these ten
// times slower. `make test` runs them without it.

package sim

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/link/condition"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestManySeedsOfWholeValidatorsBreakNoPromise(t *testing.T) {
	const seeds = 300
	results, err := Each(0, seeds, Options{}.Run)
	must.Succeed(t, err)
	// A run that does nothing breaks no promise either.
	for what, happened := range map[string]func(Result) bool{
		"gave a thousand receipts":       func(r Result) bool { return r.Receipts > 1000 },
		"went 20 heights without a seal": func(r Result) bool { return r.Unsealed > 20 },
		"measured an outage":             func(r Result) bool { return r.OutageWait > 0 },
	} {
		if !slices.ContainsFunc(results, happened) {
			t.Errorf("no run %s", what)
		}
	}
}

func TestTheProductionClientAnswersEveryRowInTimeThroughFaultsThatSeedsDraw(t *testing.T) {
	results, err := Each(0, 12, DeskSeeds{}.Run)
	must.Succeed(t, err)
	if !slices.ContainsFunc(results, func(r *Prediction) bool { return r.Worst > promisedWait }) {
		t.Error("no run had a stall")
	}
}

func TestChangesOfTheTableAmongTheFaultsBreakNoPromise(t *testing.T) {
	const seeds = 50
	results, err := Each(0, seeds, Options{Changes: true}.Run)
	must.Succeed(t, err)
	for what, happened := range map[string]func(Result) bool{
		"changed roles five times":            func(r Result) bool { return r.RoleChanges >= 5 },
		"had one sleep through three changes": func(r Result) bool { return r.SleptThrough >= 3 },
		"moved to the next version":           func(r Result) bool { return r.Version > chain.FirstVersion },
	} {
		if !slices.ContainsFunc(results, happened) {
			t.Errorf("no run %s", what)
		}
	}
}

func TestTradesThatWaitThroughTheFaultsBreakNoPromise(t *testing.T) {
	_, err := Each(0, 20, Options{Schedules: true}.Run)
	must.Succeed(t, err)
}

func TestLinksReposAndPledgesAmongTheFaultsBreakNoPromise(t *testing.T) {
	_, err := Each(0, 20, Options{Schedules: true, Collateral: true}.Run)
	must.Succeed(t, err)
}

func TestForgettingRefsAmongTheFaultsBreaksNoPromise(t *testing.T) {
	results, err := Each(0, 30, Options{Forgetful: true, Schedules: true}.Run)
	must.Succeed(t, err)
	if !slices.ContainsFunc(results, func(r Result) bool { return r.SignedAgain > 20 && r.Reused > 0 }) {
		t.Error("no run had many instructions that needed the history, and one whose ref had been used")
	}
}

func TestCosignersRefsAmongTheFaultsBreakNoPromise(t *testing.T) {
	results, err := Each(0, 20, Options{Forgetful: true, CosignerRefs: true, Schedules: true, Collateral: true}.Run)
	must.Succeed(t, err)
	if !slices.ContainsFunc(results, func(r Result) bool { return r.Withdrawn > 0 }) {
		t.Error("no cosigner had voided or used its ref")
	}
}

func TestValidatorsThatAreUnwellAmongTheFaultsBreakNoPromise(t *testing.T) {
	_, err := Each(0, 30, Options{Grey: true}.Run)
	must.Succeed(t, err)
}

// About one seed in eight ends on a closing block that can't be attested, with a bare quorum.
func TestRivalClosingBlocksBeforeAnOutageBreakNoPromise(t *testing.T) {
	_, err := Each(0, 30, Options{Rivals: true}.Run)
	must.Succeed(t, err)
}

func TestTheSameSeedGivesTheSameTrace(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		var traces [2]bytes.Buffer
		for run := range traces {
			_, err := Options{Liars: seed%4 == 3, Trace: &traces[run], Messages: true}.Run(seed)
			must.Succeed(t, err)
		}
		first, second := bytes.Split(traces[0].Bytes(), []byte("\n")), bytes.Split(traces[1].Bytes(), []byte("\n"))
		for line := range min(len(first), len(second)) {
			if !slices.Equal(first[line], second[line]) {
				t.Fatalf("seed %d, line %d:\n%s\n%s", seed, line+1, first[line], second[line])
			}
		}
	}
}

// Random faults seldom line up like this, and it once stopped the chain for good.
func TestASealThatFindsEveryoneExecutingALongBranchAgainMakesItFinal(t *testing.T) {
	for seed := range uint64(5) {
		w := must.Get(newWorld(Options{}, seed))
		w.begin()
		w.run(10 * time.Second)
		deliverSeals := withholdSeals(w)
		w.run(time.Minute)
		restorePower, speedUp := cutPowerToAll(w), w.onAll(func(m *machine) func() { return m.slowDown(3000) })
		restorePower()
		w.run(2 * time.Second)
		deliverSeals()
		w.run(5 * time.Second)
		speedUp()
		w.recover()
		w.audit()
		must.Succeed(t, w.failure)
		if w.judge.longestUnsealed < 20 {
			t.Errorf("seed %d had only %d unsealed heights in a row", seed, w.judge.longestUnsealed)
		}
	}
}

// The leaf knows none of the others' new keys, so the only peer that answers it is a relay that knows no more than it does.
func TestALeafThatWakesWithAStaleRelayVotesInTime(t *testing.T) {
	tried := 0
	for seed := uint64(0); tried < 40; seed++ {
		w := must.Get(newWorld(Options{Changes: true}, seed))
		leaf, relay := smallest(w, false), smallest(w, true)
		if leaf == nil || 3*(w.weightOf(leaf)+w.weightOf(relay)) >= w.network.Table.Total() {
			continue
		}
		tried++
		w.begin()
		w.operators.open = false
		w.run(10 * time.Second)
		wakeLeaf, wakeRelay := leaf.holdDown(), relay.holdDown()
		w.operators.rotateAll()
		w.run(sleepTime)
		wakeLeaf()
		wakeRelay()
		w.runUntil(time.Second, func() bool { return leaf.process != nil })
		reached := w.judge.highest
		if !w.runUntil(10*time.Second, func() bool { return !leaf.isAway(reached) }) || w.judge.handovers == 0 {
			t.Errorf("seed %d: it doesn't vote 10 s after its start, having slept through %d changes", seed, w.judge.handovers)
		}
		must.Succeed(t, w.failure)
	}
}

// smallest returns the relay or the leaf with the least stake, if there is one.
func smallest(w *world, relay bool) (least *machine) {
	for _, m := range w.machines {
		if m.relay == relay && (least == nil || w.weightOf(m) < w.weightOf(least)) {
			least = m
		}
	}
	return least
}

// In this seed a validator sleeps through changes, so no answer to its greetings counts until its nonce is in a block.
func TestALeafWhoseNonceGetsInFirstStillAsksForAnAnswer(t *testing.T) {
	_, err := Each(849, 1, Options{Changes: true, Schedules: true}.Run)
	must.Succeed(t, err)
}

// The others have pruned the early blocks, and one of them becomes an archive only once the keeper has gone.
func TestAnArchiveGetsTheHistoryThatOnlyARetiredOneHas(t *testing.T) {
	for seed, tried := uint64(0), 0; tried < 4; seed++ {
		w := must.Get(newWorld(Options{Changes: true}, seed))
		keeper := smallest(w, true)
		if len(w.relays) < 4 || 4*w.weightOf(keeper) > w.network.Table.Total() {
			continue
		}
		tried++
		w.begin()
		w.operators.open = false
		heir := w.relays[slices.IndexFunc(w.relays, func(m *machine) bool { return m != keeper })]
		for _, m := range w.machines {
			m.storeOptions.Archive, m.storeOptions.KeepHeights, m.storeOptions.SegmentSize = false, 1, 4<<10
			m.storeOptions.KeepCheckpoints = 2 // Blocks are kept since the oldest.
		}
		keeper.storeOptions.Archive, keeper.storeOptions.KeepHeights = true, 0
		w.run(2 * time.Minute)
		wake, restart := keeper.holdDown(), heir.holdDown()
		heir.storeOptions = keeper.storeOptions
		restart()
		w.operators.amend(w.operators.approve(&epoch.SetStakes{Stakes: []epoch.Stake{{Validator: keeper.index}}}))
		w.run(sleepTime + 20*time.Second)
		if w.weightOf(keeper) > 0 || heir.ledgerNode.ledger.Status().Condition != condition.Repairing {
			t.Fatalf("seed %d: the keeper has stake %d, and the heir says %q", seed, w.weightOf(keeper), heir.reason())
		}
		wake()
		w.recover()
		w.audit()
		must.Succeed(t, w.failure)
	}
}

func TestAHundredValidatorsComeThroughAnOutage(t *testing.T) {
	stakes := make([]uint64, 100)
	for index := range stakes {
		stakes[index] = 100_000 / uint64(index+4)
	}
	w := must.Get(newWorld(Options{Stakes: stakes}, 1))
	w.begin()
	wait := w.outage()
	must.Succeed(t, w.failure)
	if wait == 0 {
		t.Error("no desk waited for anything")
	}
}

func TestEveryRelayGivesTheReceiptOfAnAnnouncedKey(t *testing.T) {
	_, err := Options{Liars: true, Changes: true, Schedules: true}.Run(2014046)
	must.Succeed(t, err)
}

// In this seed a change of stakes makes a relay of a validator that is kept away.
func TestOperatorsRetractAChangeWhoseNewRelayStaysAway(t *testing.T) {
	_, err := Options{Liars: true, Changes: true, Schedules: true, Rivals: true, Grey: true, Forgetful: true, CosignerRefs: true}.Run(270121367)
	must.Succeed(t, err)
}
