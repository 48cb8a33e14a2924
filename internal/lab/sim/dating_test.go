package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/p2p/peer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
)

// In all of these, the load fails the run if a transfer's block is dated over the tolerance before the transfer was sent.

func expectAllSoFar(t *testing.T, w *world, within time.Duration) {
	t.Helper()
	sent := slices.Clone(w.load.all)
	expect(t, w, within, "all are confirmed", func() bool { return allConfirmed(sent) && w.failure == nil })
}

// No height lasts long enough to count as a stall, so nothing but the signatures' times makes the next block's time jump.
func TestABlockAfterEmergencyBlocksIsNotDatedBeforeItsTransfersWereSent(t *testing.T) {
	w := unstarted(t, withRelays(15), slices.Repeat([]uint64{100}, 20)...)
	watch := w.spy()
	before := w.warmUp().judge.highest
	watch.lets = func(_, _ stake.Index, channel peer.Channel, payload []byte) bool {
		if channel != peer.Consensus {
			return true
		}
		_, isCandidate := must.Get(overlay.Decode(payload)).(*overlay.Candidate)
		return !isCandidate
	}
	expect(t, w, time.Minute, "two emergency blocks are final", func() bool {
		isOrdinary := func(b *chain.Block) bool { return chain.IsClosing(b.Height) || !w.network.IsEmergency(b.Iteration) }
		return len(slices.DeleteFunc(w.finalBlocks(before), isOrdinary)) == 2
	})
	if chainLag(w) < 8*time.Second {
		t.Fatalf("the chain's time is only %v behind", chainLag(w))
	}
	watch.lets = nil
	expectAllSoFar(t, w, 4*time.Second)
}

// 70% of stake has clocks that are a minute slow, and its poll outvotes the rest. Only the desks know the time.
func TestNothingIsBackdatedThoughSlowClocksOutvoteTheRightOnes(t *testing.T) {
	w := twenty(t)
	resetClocks(w, w.machines[:14], -time.Minute)
	w.run(2 * promisedWait)
	resume := w.drop(stake.SetOf(0, 1, 2, 3, 4, 5, 6), true)
	w.run(2 * promisedWait)
	resume()
	if w.run(3 * promisedWait); chainLag(w) < promisedWait || w.failure != nil {
		t.Fatalf("the chain's time is %v behind (%v)", chainLag(w), w.failure)
	}
	resetClocks(w, w.machines[:14], 0)
	expectAllSoFar(t, w, 2*promisedWait)
}

func TestADeskWithAFastClockDelaysOnlyItself(t *testing.T) {
	const fast = 30 * time.Second
	w := twenty(t)
	hasty := w.load.newTransfer()
	hasty.Signatures[0].SignedAt, hasty.encoded = dawn.Add(w.now+fast).UnixMilli(), nil
	w.desks.sign(&hasty.order)
	w.load.submit(hasty)
	for range 5 {
		expectTransfer(t, w, 4*time.Second)
	}
	expect(t, w, fast+promisedWait, "it is confirmed", func() bool { return hasty.confirmedAt != 0 })
	if hasty.IsAheadOf(int64(w.judge.final[hasty.height].Time), w.network.Parameters.ClockTolerance.Duration()) || chainLag(w) < 0 {
		t.Errorf("it waited %v, and the chain's time is %v behind", hasty.confirmedAt-hasty.submittedAt, chainLag(w))
	}
}

// needSlowClocks has three relays start two minutes slow just as 25% of stake goes, so that no poll can correct them.
func needSlowClocks(w *world) (endOutage func()) {
	resetClocks(w, w.machines[:3], -2*time.Minute)
	return w.drop(stake.SetOf(3, 4, 5, 6, 7), true)
}

func TestTransfersStayOnTimeWhileEveryQuorumNeedsASlowClock(t *testing.T) {
	w := twenty(t)
	needSlowClocks(w)
	for range 6 {
		w.run(promisedWait)
		expectAllSoFar(t, w, promisedWait)
	}
}

// lagging ends a stall of 20 s with a quorum that needs slow clocks, which let the chain's time make no jump.
func lagging(t *testing.T) (w *world, endOutage func()) {
	w = twenty(t)
	endStall := w.drop(stake.SetOf(8, 9, 10, 11, 12, 13, 14), true)
	w.run(2 * promisedWait)
	endOutage = needSlowClocks(w)
	endStall()
	return w, endOutage
}

func TestTransfersAreOnTimeAfterALongStallThoughEveryQuorumNeedsASlowClock(t *testing.T) {
	if openbug.Fails(t, 272, "not within 10s: a transfer is confirmed") {
		return
	}
	w, _ := lagging(t)
	w.run(promisedWait)
	expectTransfer(t, w, promisedWait)
}

func TestTransfersAreOnTimeAfterAStallThatTheSlowClocksHaveRunThrough(t *testing.T) {
	runSlowClocksThroughStalls(t, genesis.Version3)
}

// In three of these the first block after the stall makes no jump, so a later one must, in a height that slow clocks open late.
func TestTheSameHoldsWithOtherProposers(t *testing.T) {
	runSlowClocksThroughStalls(t, genesis.Version4)
}

func runSlowClocksThroughStalls(t *testing.T, version genesis.Version) {
	for _, stall := range []time.Duration{20 * time.Second, 21 * time.Second, 3 * time.Minute} {
		for _, before := range []time.Duration{0, 700 * time.Millisecond, 1400 * time.Millisecond} {
			t.Run(fmt.Sprint(stall, " after ", before), func(t *testing.T) {
				w := unstartedIn(t, version, withRelays(15), slices.Repeat([]uint64{100}, 20)...).warmUp()
				w.run(before)
				needSlowClocks(w)
				endStall := w.drop(stake.SetOf(8, 9, 10, 11, 12, 13, 14), true)
				w.run(stall)
				endStall()
				w.run(promisedWait)
				expectTransfer(t, w, promisedWait)
			})
		}
	}
}

// Fast clocks with 35% of stake go on proposing. To the others that looks as if their own were slow, but there is no stall.
func TestAChainsTimeThatRanAheadLosesItsLeadThoughSomeClocksStayFast(t *testing.T) {
	w := twenty(t)
	resetClocks(w, w.machines[:14], time.Minute)
	expect(t, w, time.Minute, "the chain's time runs ahead", func() bool { return chainLag(w) < -50*time.Second })
	resetClocks(w, w.machines[:7], 0)
	w.run(2 * time.Minute)
	expectLagBetween(t, w, -2*w.network.Parameters.ClockTolerance.Duration(), promisedWait)
}

func TestWhatALaggingChainSkippedSettlesOnceItHasCaughtUp(t *testing.T) {
	w, endOutage := lagging(t)
	before := w.judge.highest
	if w.run(3 * promisedWait); w.judge.highest < before+4 || chainLag(w) < promisedWait {
		t.Fatalf("after %d heights the chain's time is %v behind (%v)", w.judge.highest-before, chainLag(w), w.failure)
	}
	endOutage()
	expectAllSoFar(t, w, promisedWait)
}

// No instruction needs a later time, and every height takes longer than an interval.
func TestAnIdleChainKeepsTimeThoughEveryHeightNeedsEmergencyMode(t *testing.T) {
	parameters := withRelays(4)
	parameters.SequentialIterations, parameters.BlockInterval = 0, 100
	w := unstarted(t, parameters, 100, 100, 100, 100)
	w.beginStudy(time.Hour)
	w.run(2 * promisedWait)
	expectLagBetween(t, w, 0, 5*time.Second)
}
