package mempool

import (
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/testkit"
)

// The link carries 1,000 transfers a second to all the relays, and desks offer six times that. Later it is mended.
func TestRelaysThatShareAFullLinkKeepSettlingAndSpeedUpWhenItHasRoom(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	const relays, carried, transferSize, seconds = 10, 1000, 110, 20
	w := newWorld(t, relays)
	w.shared = carried * (relays - 1) * transferSize
	w.offer(6*carried, seconds*second)
	w.run(seconds * second)
	if rate := countInBlocks(w.transfers) / seconds; rate < carried/2 || w.wasted() > 0.1 || w.slowest > windowTime {
		t.Errorf("%d a second got into blocks, %.0f%% of batches were copies, and a block took %v", rate, 100*w.wasted(), w.slowest)
	}
	w.shared = 0
	w.until(paceLifetime+5*w.interval(), "the backlog is in blocks", func() bool { return countInBlocks(w.transfers) == len(w.transfers) })
}

// Four relays of ten answer nothing, so that many batches are slow to find their witnesses.
func TestFaultyRelaysCannotSlowABatcherByFeigningCongestion(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 10)
	w.needed = 6
	for _, liar := range w.relays[6:] {
		liar.paused = true
		w.feigning.Add(liar.index)
	}
	w.load(500, 5*second, w.relays[:6]...)
	w.run(10 * second)
	for _, n := range w.relays[:6] {
		if n.pool.pace.isSlowed(w.now) {
			t.Errorf("relay %d has slowed down", n.index)
		}
	}
}

func TestASlowedBatcherRefusesAFloodAndStillTakesAnotherMembersTransfer(t *testing.T) {
	w := newStalledWorld(t, 4)
	n := w.relays[0]
	n.pool.pace = pace{slowedTo: 64 << 10, slowedAt: w.now}
	for refused := false; !refused; {
		flood := w.makeUp(1, sound)
		n.submit(flood)
		refused = flood.refused
	}
	other := w.makeUp(2, sound)
	if n.submit(other); other.refused || n.pool.submissions.queued.total > (queuedCuts+1)*64<<10 {
		t.Errorf("%d bytes are queued, and the other member was refused: %v", n.pool.submissions.queued.total, other.refused)
	}
}
