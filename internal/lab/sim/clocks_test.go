package sim

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/p2p/peer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

// These pin what docs/specification/promises.md assumes of clocks. journal/clocks.md says why it assumes that much.

// twenty returns validators with 5% of stake each. The first 15 are relays.
func twenty(t *testing.T) *world {
	t.Helper()
	return running(t, 15, slices.Repeat([]uint64{100}, 20)...)
}

// resetClocks restarts machines, since a simulated clock also drives the timers, and so can't be set while it runs.
func resetClocks(w *world, machines []*machine, skew time.Duration) {
	for _, m := range machines {
		restart := w.drop(stake.SetOf(m.index), true)
		m.skew, w.judge.worstSkew = skew, max(w.judge.worstSkew, m.skew.Abs(), skew.Abs())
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

func TestTheChainsTimeKeepsUpThoughAnOutageNeedsClocksThatWereSlowBeforeIt(t *testing.T) {
	w := twenty(t)
	resetClocks(w, w.machines[:3], -2*time.Minute)
	w.run(promisedWait)
	w.drop(stake.SetOf(3, 4, 5, 6, 7), true)
	w.run(promisedWait)
	expectLagBetween(t, w, 0, 6*time.Second)
}

func TestAnInstructionThatIsFirstSentAfterItsExpiryGetsThatOutcomeThoughTheChainsTimeLags(t *testing.T) {
	w := twenty(t)
	sendAfterItsExpiry(t, w, w.machines[8:15], nil)
}

func TestAnInstructionThatIsFirstSentAfterItsExpiryGetsThatOutcomeFromARelayWithASlowClock(t *testing.T) {
	w := twenty(t)
	sendAfterItsExpiry(t, w, w.machines[:3], func(late *transfer) { late.Signatures[0].SignedAt = dawn.Add(w.now).UnixMilli() })
}

// sendAfterItsExpiry has every quorum need the first three relays, whose clocks are slow, so that the chain's time lags.
// The desk then sends to some relays what expired 20 s ago. If date doesn't have it say when, only the relay's clock can.
func sendAfterItsExpiry(t *testing.T, w *world, relays []*machine, date func(*transfer)) {
	w.desks.clockless = true
	resetClocks(w, w.machines[:3], -2*time.Minute)
	comeBack := w.drop(stake.SetOf(3, 4, 5, 6, 7), true) // At once, so that no poll can correct those clocks.
	expect(t, w, 5*time.Minute, "the chain's time lags", func() bool { return chainLag(w) > 35*time.Second })
	copy(w.load.entries[:], slices.Concat(relays, relays))
	late := w.load.newTransfer()
	late.Expiry, late.encoded = dawn.Add(w.now-20*time.Second).UnixMilli(), nil
	if date != nil {
		date(late)
	}
	w.desks.sign(&late.order)
	w.load.submit(late)
	expectTransfer(t, w, promisedWait)
	w.run(promisedWait)
	comeBack()
	expect(t, w, 2*promisedWait, "it is answered", func() bool { return late.confirmedAt != 0 })
	ledger := w.machines[10].ledgerNode.ledger.Replica()
	place, _ := ledger.Recall(&late.Instruction)
	if _, outcome := must.Get(ledger.Outcomes(place.Height)).Leaf(place.Index); outcome != instruction.Expired {
		t.Errorf("its outcome is %q", outcome)
	}
}

// withCorrectedRelays has the desks send only to three relays, whose wrong clocks a poll has corrected.
func withCorrectedRelays(t *testing.T, skew time.Duration) (*world, *spy) {
	w := unstarted(t, withRelays(15), slices.Repeat([]uint64{100}, 20)...)
	watch := w.spy()
	resetClocks(w.warmUp(), w.machines[:3], skew)
	w.run(2 * promisedWait)
	copy(w.load.entries[:], slices.Repeat(w.machines[:3], entryRelays))
	return w, watch
}

func TestARelayWhoseFastClockAPollHasCorrectedHoldsBackNothingThatIsInTime(t *testing.T) {
	w, _ := withCorrectedRelays(t, 48*time.Hour)
	w.drop(stake.SetOf(3, 4, 5, 6, 7, 8), true)
	timely := sendExpiringIn(w, time.Minute)
	expect(t, w, promisedWait, "it is answered", func() bool { return timely.confirmedAt != 0 })
}

// The chain's time lags because it has stalled.
func TestARelayWhoseClockAPollHasCorrectedHoldsBackWhatHasExpired(t *testing.T) {
	for _, skew := range []time.Duration{-2 * time.Minute, 48 * time.Hour} {
		t.Run(skew.String(), func(t *testing.T) {
			w, watch := withCorrectedRelays(t, skew)
			w.drop(stake.SetOf(3, 4, 5, 6, 7, 8, 9), true)
			w.run(2 * promisedWait)
			late, timely := sendExpiringIn(w, -5*time.Second), sendExpiringIn(w, time.Minute)
			batched := map[*transfer]bool{}
			watch.lets = func(_, _ stake.Index, _ peer.Channel, payload []byte) bool {
				for _, sent := range []*transfer{late, timely} {
					batched[sent] = batched[sent] || bytes.Contains(payload, []byte(sent.Ref))
				}
				return true
			}
			if w.run(5 * time.Second); batched[late] || !batched[timely] {
				t.Errorf("what is late is batched: %t, and what is in time: %t", batched[late], batched[timely])
			}
		})
	}
}

func sendExpiringIn(w *world, life time.Duration) *transfer {
	sent := w.load.newTransfer()
	sent.Expiry, sent.encoded = dawn.Add(w.now+life).UnixMilli(), nil
	w.desks.sign(&sent.order)
	w.load.submit(sent)
	return sent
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

// The simulator has no package steady, which changes nothing here: each node goes by the clock that it started with.
func TestAQuorumThatStartsWithFastClocksDoesNotRunTheChainsTimeAhead(t *testing.T) {
	if openbug.Fails(t, 9, "the chain's time is -4[78]h.* behind") {
		return
	}
	w := twenty(t)
	resetClocks(w, w.machines[:14], 48*time.Hour)
	w.run(promisedWait)
	resetClocks(w, w.machines[:14], 0)
	expectLagBetween(t, w, -promisedWait, time.Minute)
}

// withOneWrongDate has a leaf with 5% of stake start with a clock that shows tomorrow. Later 30% drops out, so that
// every quorum needs that leaf.
func withOneWrongDate(t *testing.T, beforeTheOutage time.Duration) (w *world, wrong *machine) {
	w = twenty(t)
	resetClocks(w, w.machines[19:], 24*time.Hour)
	w.run(beforeTheOutage)
	w.drop(stake.SetOf(0, 1, 2, 3, 4, 5), true)
	w.run(5 * time.Second)
	return w, w.machines[19]
}

func TestOneValidatorThatStartedWithAnotherDateDoesNotStopTransfersInAnOutage(t *testing.T) {
	w, _ := withOneWrongDate(t, 20*time.Second)
	expectTransfer(t, w, promisedWait)
}

func TestOneValidatorThatStartsWithAnotherDateInAnOutageDoesNotStopTransfers(t *testing.T) {
	if openbug.Fails(t, 73, "not within 10s: a transfer is confirmed") {
		return
	}
	w, _ := withOneWrongDate(t, 0)
	expectTransfer(t, w, promisedWait)
}

func TestAValidatorThatRefusesBlocksForTheirDateSaysSo(t *testing.T) {
	w, wrong := withOneWrongDate(t, 0)
	says := func(m *machine) bool { return strings.Contains(m.reason(), "refusing blocks for their date") }
	expect(t, w, promisedWait, "it says so", func() bool { return says(wrong) })
	if w.runUntil(promisedWait, func() bool { return slices.ContainsFunc(w.machines[6:19], says) }) {
		t.Error("a validator with a right clock says so too")
	}
	resetClocks(w, w.machines[19:], 0)
	expectTransfer(t, w, 2*promisedWait)
	if says(wrong) {
		t.Error("it still says so")
	}
}
