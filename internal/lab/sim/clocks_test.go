package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// These pin what docs/promises.md assumes of clocks. journal/clocks.md says why it assumes that much.

// twenty returns validators with 5% of stake each. The first 15 are relays.
func twenty(t *testing.T) *world {
	t.Helper()
	return running(t, 15, slices.Repeat([]uint64{100}, 20)...)
}

// resetClocks restarts machines, since a simulated clock also drives the timers, and so can't be set while it runs.
func resetClocks(w *world, machines []*machine, skew time.Duration) {
	for _, m := range machines {
		restart := w.drop(stake.SetOf(m.index), true)
		m.skew = skew
		restart()
	}
}

// chainLag is how far the newest final block's time is behind the true time.
func chainLag(w *world) time.Duration {
	newest := w.judge.final[w.judge.highest]
	return dawn.Add(w.now).Sub(time.UnixMilli(int64(newest.Time)))
}

func expectLagBetween(t *testing.T, w *world, least, most time.Duration) {
	t.Helper()
	strays := func() bool { return chainLag(w) < least || chainLag(w) > most }
	if w.runUntil(time.Minute, strays) || w.failure != nil {
		t.Fatalf("the chain's time is %v behind (%v)", chainLag(w), w.failure)
	}
}

func TestTheChainsTimeKeepsUpWhileAQuorumHasRightClocks(t *testing.T) {
	w := twenty(t)
	resetClocks(w, w.machines[:3], -2*time.Minute)
	for _, m := range w.machines[3:6] {
		w.drop(stake.SetOf(m.index), true)
	}
	w.run(promisedWait)
	expectLagBetween(t, w, 0, 6*time.Second)
}

// A fast clock does what an attacker would: it proposes a time that is far ahead, and backs any other that is.
// Only 35% of stake refuses, and most of that is leaves.
func TestRightClocksWithAThirdOfStakeKeepTheChainsTimeFromRunningAhead(t *testing.T) {
	w := twenty(t)
	resetClocks(w, w.machines[:13], 2*time.Minute)
	w.run(promisedWait)
	expectLagBetween(t, w, -2*w.network.Parameters.ClockTolerance.Duration(), promisedWait)
}

func TestAChainsTimeThatRanAheadWaitsForClocksThatAreSetRight(t *testing.T) {
	w := twenty(t)
	resetClocks(w, w.machines[:14], time.Minute)
	expect(t, w, time.Minute, "the chain's time runs ahead", func() bool { return chainLag(w) < -50*time.Second })
	resetClocks(w, w.machines[:14], 0)
	w.run(time.Minute + promisedWait)
	expectLagBetween(t, w, 0, 6*time.Second)
}
