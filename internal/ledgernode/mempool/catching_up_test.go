package mempool

import (
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

func TestARelayAsksForNoBatchWhileItCatchesUp(t *testing.T) {
	w := newStalledWorld(t, 4)
	n := w.relays[0]
	n.catchingUp = true
	block := w.blockOf(1, w.plantMany(8, 1, w.relays[1], w.relays[2:]...)...)
	w.submit(w.relays[1])
	w.lose = func(_, to stake.Index, payload []byte) bool { return to == n.index && hasBatches(payload) }
	w.run(second) // That batch is lost, and its batcher goes on listing it.
	w.lose = nil
	n.do(func() { n.pool.Ratified(w.now, []*chain.Block{block}) })
	w.run(5 * second)
	if received := n.pool.Stats().ReceivedBytes; received > 0 {
		t.Fatalf("it fetched %d bytes", received)
	}
	n.catchingUp = false
	w.until(second, "it fetches them all", func() bool { return n.has(block.Batches...) && n.pool.Stats().PendingBatches == 9 })
}

func TestOnlyWhatIsNotFinalIsCheckedAfterCatchingUp(t *testing.T) {
	w := newStalledWorld(t, 4)
	n := w.relays[0]
	n.catchingUp = true
	old, tip := w.blockOf(1, w.plantMany(8, 10, w.relays[1], n)...), w.blockOf(2, w.plantMany(3, 10, w.relays[1], n)...)
	w.run(second)
	for _, digest := range old.Batches {
		if n.pool.Arrived(digest) == nil || n.pool.Get(digest) != nil || n.pool.Holds(old) != chain.Missing {
			t.Fatal("an unchecked batch is for catching up to borrow, and for nothing else")
		}
	}
	n.do(func() { n.pool.Final(w.now, old) })
	n.catchingUp = false
	w.until(second, "it holds the tip", func() bool { return n.pool.Holds(tip) == chain.Held })
	if n.checked != 30 || n.pool.checker.waitingLoad != 0 || slices.ContainsFunc(old.Batches, func(digest chain.Hash) bool { return n.pool.Arrived(digest) != nil }) {
		t.Fatalf("it checked %d instructions, or kept final batches", n.checked)
	}
}

func TestAJumpDropsTheUncheckedBatches(t *testing.T) {
	w := newStalledWorld(t, 4)
	n := w.relays[0]
	n.catchingUp = true
	w.plantMany(8, 1, w.relays[1], n)
	w.run(second)
	n.do(func() { n.pool.Final(w.now, w.blockOf(8)) })
	n.catchingUp = false
	w.run(second)
	if offered := n.pool.Select(w.now, nil); len(offered) > 0 || n.pool.lanes.load != 0 {
		t.Fatalf("it would propose %d batches that may be final", len(offered))
	}
}

// As when it thaws, and reads what its sockets hold before it hears of any block.
func TestARelayChecksNothingThatIsFarAheadOfItUntilItGetsThere(t *testing.T) {
	w := newStalledWorld(t, 4)
	n, slot := w.relays[0], NewSlot(3, 1, false, 0)
	genuine := w.signedBatch(slot, w.makeUp(1, sound).encoded)
	forged := WithSignature(Encode(1, (slot+1).Serial(), [][]byte{w.makeUp(1, sound).encoded}), w.network.ID, w.relays[2].Sign)
	w.relays[2].sendTo(PushOf(nil, genuine, forged), n)
	if w.run(second); n.checked > 0 || n.pool.Arrived(digestOf(genuine)) == nil {
		t.Fatal("it has checked them, or not kept them")
	}
	for height := range uint64(6) {
		n.do(func() { n.finalize(w.blockOf(height + 1)) })
	}
	if w.run(second); !slices.Equal(n.pool.Select(w.now, nil), []chain.Hash{digestOf(genuine)}) {
		t.Errorf("it would propose %d", len(n.pool.Select(w.now, nil)))
	}
}

func TestARelayThatWasBehindIsSentNothingTwiceAndBlamesNobody(t *testing.T) {
	w := newWorld(t, 30)
	n := w.relays[7]
	n.absent = true
	w.load(300, 14*second, w.relays[10:]...)
	w.run(3 * second)
	n.isBehind, n.catchingUp = true, true
	w.run(8 * second)
	n.catchUp()
	n.catchingUp = false
	w.until(second, "it holds what waits", func() bool { return n.has(w.relays[8].pool.Select(w.now, w.branch)...) })
	w.run(6 * second)
	if stats := n.pool.Stats(); stats.DuplicateBytes > 0 || len(n.unread) > 0 || n.checked > len(w.transfers)*2/3 {
		t.Errorf("it has %+v, left %d unread, and checked %d of %d", stats, len(n.unread), n.checked, len(w.transfers))
	}
}
