package mempool

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
)

// settled returns enough of one member's settled transfers to fill a batch.
func (w *world) settled(member uint64) (transfers []*transfer) {
	for range 1000 {
		one := w.makeUp(member, sound)
		one.final, transfers = true, append(transfers, one)
	}
	return transfers
}

// litter has the last relay send each victim ten batches of replays a second, which no other relay gets. They name
// another relay as their batcher. A victim forgets them within seconds, but its disk keeps them.
func (w *world) litter(named *node, length time.Duration, victims ...*node) {
	liar, junk := w.relays[len(w.relays)-1], w.settled(members-1)
	liar.absent = true
	for end := w.now.Add(length); w.now.Before(end); w.run(100 * ms) {
		for _, victim := range victims {
			payload, _ := w.batchOf(named, junk...)
			liar.sendTo(payload, victim)
		}
	}
}

func TestARestartLoadsOnlyTheNewestBatchesThatThereIsRoomFor(t *testing.T) {
	w := newWorld(t, 4, smallBlocks)
	victim := w.relays[0]
	victim.absent = true // It is one of 200, and its turn to propose is minutes away.
	w.litter(w.relays[1], 60*second, victim)
	victim.boot()
	if held := victim.pool.held.totalWaiting; held > victim.pool.limits.intake || !victim.has(victim.written[len(victim.written)-1]) {
		t.Errorf("it holds %d MB with room for %d, or lacks the newest batch", held>>20, victim.pool.limits.intake>>20)
	}
	if line := victim.pool.held.lines.total; line > 0 {
		t.Errorf("%d bytes of replays count against their member", line)
	}
}

func TestARestartChargesNoRelayForTheBatchesThatNameIt(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	w := newWorld(t, 5, smallBlocks)
	framed := w.relays[1]
	framed.absent = true
	w.litter(framed, 30*second, w.relays[:4]...)
	w.until(40*second, "the junk is forgotten", func() bool { return framed.pool.held.totalWaiting == 0 })
	for _, n := range w.relays {
		n.boot()
		if charged := n.pool.held.waitingBytes[quota{source: framed.index}]; charged > 0 {
			t.Errorf("relay %d charges it for %d bytes", n.index, charged)
		}
	}
	w.relays[4].paused = true
	sent := []*transfer{w.makeUp(1, sound)}
	framed.insist(sent, func(*transfer) {})
	w.until(60*second, "it is in a block", func() bool { return !sent[0].ordered.IsZero() })
	w.expectWithin(8*second, sent, inBlock)
}

func TestTheOnlyHolderOfARatifiedBlocksBatchFindsItBehindAnyJunk(t *testing.T) {
	w := newStalledWorld(t, 3, smallBlocks)
	holder, liar, other := w.relays[0], w.relays[1], w.relays[2]
	block := w.blockOf(1, w.plant(liar, 1, sound, holder))
	w.run(second)
	for junk := w.settled(1); len(holder.written) < 150; {
		payload, digest := w.batchOf(liar, junk...)
		_ = holder.PutBatch(digest, payload[1:])
	}
	liar.paused = true
	if holder.boot(); slices.ContainsFunc(block.Batches, holder.pool.has) {
		t.Fatal("there is too little junk to show anything")
	}
	other.paused = true
	holder.do(func() { holder.pool.Ratified(w.now, []*chain.Block{block}) })
	w.until(100*ms, "it holds the block, and says so", func() bool { return holder.pool.Holds(block) == chain.Held && holder.changes > 0 })
}

// Damage has set its ledger back, to before the block that brought a member's new key.
func TestAStoredBatchIsReadAgainOnceItsKeyIsKnown(t *testing.T) {
	w := newStalledWorld(t, 2)
	holder, gone := w.relays[0], w.relays[1]
	gone.paused = true
	payload, digest := w.batchOf(gone, w.makeUp(1, newKey))
	_ = holder.PutBatch(digest, payload[1:])
	parent, block := w.blockOf(1), w.blockOf(2, digest)
	holder.do(func() { holder.pool.Ratified(w.now, []*chain.Block{parent, block}) })
	w.run(second)
	holder.knowsNewKey = true
	holder.do(func() { holder.finalize(parent) })
	w.until(maxFetchWait+second, "it holds the block", func() bool { return holder.pool.Holds(block) == chain.Held })
}

// The key comes while the stored batch is being checked, and just then the store is searched for the block's other batch.
func TestAStoredBatchIsReadAgainIfItsKeyCameDuringItsCheck(t *testing.T) {
	w := newStalledWorld(t, 2)
	holder, gone := w.relays[0], w.relays[1]
	gone.paused, holder.slowness = true, 300
	var transfers []*transfer
	for range 1000 {
		transfers = append(transfers, w.makeUp(1, newKey))
	}
	stored, digest := w.batchOf(gone, transfers...)
	late, other := w.batchOf(gone, w.makeUp(2, sound))
	_ = holder.PutBatch(digest, stored[1:])
	parent, block := w.blockOf(1), w.blockOf(2, digest, other)
	holder.do(func() { holder.pool.Ratified(w.now, []*chain.Block{parent, block}) })
	w.until(second, "the check begins", func() bool { return holder.pool.intake.verifications > 0 })
	holder.do(func() { holder.finalize(parent) })
	w.until(time.Minute, "the check fails", func() bool { return !holder.pool.has(digest) })
	holder.knowsNewKey, holder.slowness = true, 1
	gone.sendTo(late, holder)
	w.until(maxFetchWait+second, "it holds the block", func() bool { return holder.pool.Holds(block) == chain.Held })
}
