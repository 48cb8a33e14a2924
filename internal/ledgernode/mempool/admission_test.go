package mempool

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
)

// offer has desks send so many a second, in submissions of 50. Each desk has one relay, and tries again when it is refused.
func (w *world) offer(perSecond int, duration time.Duration) {
	waiting, turn := make([][][]byte, len(w.relays)), 0
	w.every(50*second/time.Duration(perSecond), duration, func() {
		turn = (turn + 1) % len(w.relays)
		for range 50 {
			waiting[turn] = append(waiting[turn], w.makeUp(uint64(len(w.transfers)%members), sound).encoded)
		}
	})
	w.every(100*ms, 10*duration, func() {
		for index, n := range w.relays {
			n.do(func() {
				for len(waiting[index]) > 0 && n.pool.Submit(w.now, ledgertest.Envelopes(waiting[index][:50]...), nil) == nil {
					waiting[index] = waiting[index][50:]
				}
			})
		}
	})
}

func countInBlocks(transfers []*transfer) int {
	return len(slices.DeleteFunc(slices.Clone(transfers), func(t *transfer) bool { return t.ordered.IsZero() }))
}

// Each relay can check 1,000 a second, and a block holds 14,000. Without a window, the relays take in all that is
// offered. Each then proposes its own share of it, which the others have yet to check, and blocks take ever longer.
func TestAtThreeTimesTheirCapacityRelaysKeepBlocksShortAndServeTheOldest(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	w := newWorld(t, 10, func(f *genesis.File) { f.Parameters.MaxBlockBytes = 8 << 20 })
	for _, n := range w.relays {
		n.slowness = second/1000/checkCost - 1
	}
	w.offer(3000, 20*second)
	w.run(10 * second)
	before := countInBlocks(w.transfers)
	w.slowest = 0
	w.run(30 * second)
	settled := countInBlocks(w.transfers)
	t.Logf("%d a second, and the slowest block was held after %v", (settled-before)/30, w.slowest)
	if (settled-before)/30 < 900 || w.slowest > windowTime {
		t.Error("that is a collapse")
	}
	if oldest := w.transfers[:settled/2]; countInBlocks(oldest) < len(oldest) {
		t.Errorf("%d have settled, but not all of the oldest %d", settled, len(oldest))
	}
	w.run(30 * second)
	w.waits(w.transfers, inBlock)
}

func TestTheWindowFollowsTheSpeedOfWorkAndNotAStall(t *testing.T) {
	w := newStalledWorld(t, 2)
	n := w.relays[0]
	digests := w.plantMany(20, 1000, w.relays[1], n)
	w.run(20 * second)
	quick := n.pool.window()
	if quick < n.pool.limits.block {
		t.Fatalf("it is %d bytes after a stall", quick)
	}
	n.pool.Executed([]*Batch{n.pool.Get(digests[0]), n.pool.Get(digests[1])}, second)
	if slow := n.pool.window(); slow > quick/4 {
		t.Errorf("it is %d bytes after a slow block, and was %d", slow, quick)
	}
}

func TestAFullRelayStillTakesCopiesAndMembersWithinTheirShares(t *testing.T) {
	w := newStalledWorld(t, 4, smallBlocks)
	n := w.relays[0]
	known := w.makeUp(flooders[0], sound)
	w.relays[1].submit(known)
	w.flood(flooders, 100, 3*second, false)
	w.run(4 * second)
	fresh := w.makeUp(flooders[0], sound)
	n.submit(fresh)
	n.submit(known)
	other := w.makeUp(1, sound)
	n.submit(other)
	if !fresh.refused || known.refused || other.refused {
		t.Errorf("refused: a flooder's new one %t, its copy %t, another member's %t", fresh.refused, known.refused, other.refused)
	}
}

// A relay that is short of processor time reads a block before the batches that came just ahead of it.
func TestABusyRelayWaitsForWhatIsOnItsWayBeforeItFetches(t *testing.T) {
	w := newStalledWorld(t, 4)
	n, batcher := w.relays[0], w.relays[1]
	n.slowness = 150 * ms / writeCost
	for range 20 {
		w.plant(batcher, 1, sound, n)
		w.run(400 * ms)
	}
	payload, digest := w.batchOf(batcher, w.makeUp(1, sound))
	batcher.sendTo(payload, w.relays[2:]...)
	w.run(second)
	n.fetch(w.blockOf(1, digest), w.relays[2])
	w.run(150 * ms)
	batcher.sendTo(payload, n)
	w.run(5 * second)
	if stats := n.pool.Stats(); !n.has(digest) || stats.DuplicateBytes > 0 {
		t.Errorf("%+v", stats)
	}
}
