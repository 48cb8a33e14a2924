package mempool

import (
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

// selectsUnchecked has a relay, whose checks are stuck, propose while a new batch waits for them.
func (n *node) selectsUnchecked(first *node) bool {
	payload, digest := n.batchOf(n.relays[3], n.makeUp(1, sound))
	n.busyUntil = n.now.Add(second)
	n.pool.NextOpening(n.now, n.now, first.index)
	n.pool.Receive(n.now, 3, payload)
	selected := n.pool.Select(n.now, nil)
	return len(selected) > 0 && selected[len(selected)-1] == digest
}

func TestATicketNamesOnlyWhatItHasChecked(t *testing.T) {
	w := newStalledWorld(t, 4)
	n := w.relays[0]
	if n.selectsUnchecked(w.relays[1]) || !n.selectsUnchecked(n) || n.pool.AwaitsChecks(w.now) {
		t.Error("it is not the first proposer alone that names a batch in advance, and at once")
	}
	if w.run(n.pool.limits.timeout); len(n.pool.Select(w.now, nil)) > 0 {
		t.Error("it does so after its turn")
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
		if w.run(wariness - time.Minute); n.selectsUnchecked(n) {
			t.Errorf("%s, and the next may be spoilt too", how)
		}
		if w.run(2 * time.Minute); !n.selectsUnchecked(n) {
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
