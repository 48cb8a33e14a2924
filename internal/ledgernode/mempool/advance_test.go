package mempool

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// Bug 750. Every proposer of these blocks takes a second over a round of cuts.
func TestASlowProposerLeavesOutNothingThatCameInTime(t *testing.T) {
	w := newWorld(t, 20)
	for turn := 0; turn < len(w.relays); turn += 5 {
		w.relays[turn].slowness = 200
	}
	w.load(300, 8*second, w.relays[1:5]...)
	w.run(14 * second)
	w.expectWithin(w.interval()+slack, w.transfers, inBlock)
}

// selectsUnchecked has a relay, whose checks are stuck, propose so long after an opening, while a new batch waits for them.
func (n *node) selectsUnchecked(first *node, after time.Duration) bool {
	payload, digest := n.batchOf(n.relays[3], n.makeUp(1, sound))
	n.busyUntil = n.now.Add(second)
	n.pool.NextOpening(n.now, n.now.Add(-after), first.index)
	n.pool.Receive(n.now, 3, payload)
	return slices.Contains(n.pool.Select(n.now, nil), digest)
}

func TestOnlyWhoeverHasAHeightsFirstTurnNamesABatchInAdvance(t *testing.T) {
	w := newStalledWorld(t, 4)
	n, other, timeout := w.relays[0], w.relays[1], w.relays[0].pool.limits.timeout
	if !n.selectsUnchecked(n, timeout-ms) || !n.selectsUnchecked(other, 0) || n.pool.AwaitsChecks(w.now) {
		t.Error("the first proposer leaves it out or waits, or a ticket that stands in for one that is absent")
	}
	if n.selectsUnchecked(n, timeout) || n.selectsUnchecked(other, timeout/2) {
		t.Error("it names it when the first proposer has had its turn")
	}
}

func TestTheLastCutsReachTheProposerThoughEveryForwarderIsSlow(t *testing.T) {
	w := newStalledWorld(t, 60)
	batcher, proposer := w.relays[59], w.relays[31]
	w.lose = withholding(w.relays[:59])
	batcher.pool.NextOpening(w.now, w.now.Add(250*ms), proposer.index)
	sent := w.submit(batcher)
	if w.run(250 * ms); !proposer.holds(sent) {
		t.Error("it has missed the block")
	}
}

// The Go client's envelopes leave so long before the opening. The way to a far relay and through its door takes 90 ms.
func TestEachDepartureMeetsACutWhereverTheProposerIs(t *testing.T) {
	for _, aim := range []time.Duration{70 * ms, 150 * ms} {
		leads := leadsFor(2*second, aim, false)
		for _, departure := range []time.Duration{1360 * ms, 660 * ms, 320 * ms} {
			if arrival := departure - 90*ms; !slices.ContainsFunc(leads[1:], func(lead time.Duration) bool { return lead+aim <= arrival && lead+aim > arrival-100*ms }) {
				t.Errorf("with the last cut at %v, that at %v meets none of %v", aim, departure, leads)
			}
		}
	}
}

func TestOnceAFirstCandidateHasFailedForItsContentsNoRelayNamesABatchInAdvanceForLong(t *testing.T) {
	for how, spoil := range map[string]func(w *world, n *node){
		"it is bad": func(w *world, n *node) { w.plant(w.relays[1], 1, forged, n) },
		"its proposer has dropped a batch that it named": func(w *world, n *node) {
			n.fetch(w.blockOf(1, chain.Hash{1}), w.relays[1])
			n.finalize(w.blockOf(1))
		},
		"its proposer has dropped a batch that it listed": func(w *world, n *node) {
			w.plant(w.relays[1], 1, sound, n)
			w.run(second)
			n.pool.Censors(w.blockOf(1), nil, w.now)
		},
	} {
		w := newStalledWorld(t, 4)
		n := w.relays[0]
		spoil(w, n)
		if w.run(wariness - 5*second); n.selectsUnchecked(n, 0) {
			t.Errorf("%s, and the next may be spoilt too", how)
		}
		if w.run(10 * second); !n.selectsUnchecked(n, 0) {
			t.Errorf("%s, and the relay is wary for good", how)
		}
	}
}

func TestABlockIsDatedForWhatItsProposerHasYetToCheck(t *testing.T) {
	w := newStalledWorld(t, 4)
	n, batch := w.relays[0], w.signedBatch(NewSlot(0, 1, false, 0), w.dispatched(w.makeUp(1, sound), 1))
	n.pool.Receive(w.now, 1, PushOf(nil, batch))
	block := w.blockOf(1, digestOf(batch))
	unchecked := n.pool.NeededTime(block)
	if w.run(second); unchecked == 0 || unchecked != n.pool.NeededTime(block) {
		t.Errorf("it needs the time %d, and %d once it is checked", unchecked, n.pool.NeededTime(block))
	}
}
