package mempool

import (
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

func TestASlowRelaysWindowFollowsTheChain(t *testing.T) {
	w := newStalledWorld(t, 4)
	pool, digests := w.relays[0].pool, w.plantMany(10, 1000, w.relays[1], w.relays[0])
	pool.executing.add(1<<10, 2*second)
	var branch []*chain.Block
	windowAfter := func(pair time.Duration, blocks int) int {
		for range blocks {
			branch = append(branch, w.blockOf(uint64(len(branch)+1), digests...))
			pool.Ratified(w.now, branch)
			w.run(pair)
			branch = append(branch, w.blockOf(uint64(len(branch)+1)))
			pool.Ratified(w.now, branch)
			w.run(second)
		}
		return pool.window()
	}
	load := pool.shelf.knownLoad(w.blockOf(1, digests...))
	if got := windowAfter(2*second, 4); got != load*5/2 {
		t.Errorf("with %d in 2 s it is %d", load, got)
	}
	if got := windowAfter(4*second, 1); got/2 >= load {
		t.Errorf("a block that took too long has not made the next smaller: %d", got/2)
	}
	if got := windowAfter(ms, 20); got > 5*load {
		t.Errorf("blocks that came together have made it %d", got)
	}
}

// One long job may be a pause of the process. Several in a row are the relay's speed.
func TestBlocksThatTakeLongToExecuteShrinkTheWindow(t *testing.T) {
	const load, took = 8 * MaxSize, 8 * second
	pool := newStalledWorld(t, 2).relays[0].pool
	for range 5 {
		pool.Executed([]*Batch{{Load: load}}, took)
	}
	if needed := took * time.Duration(pool.window()) / load; needed > windowTime {
		t.Errorf("after five blocks of %v each, the window would take %v to execute", took, needed)
	}
}

func TestAPauseDuringASmallJobCountsForTwoSeconds(t *testing.T) {
	paused, slow := newSpeedometer(1<<20), newSpeedometer(1<<20)
	paused.add(1<<10, time.Hour)
	if slow.add(1<<10, maxMeasured); paused != slow {
		t.Errorf("it is left with %+v", paused)
	}
}

// The relays have timed no block, and so have only a guess of their speed.
func TestOneMembersFloodInAStallFillsNoMoreThanRelaysCanForesee(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	w := newStalledWorld(t, 4)
	w.run(2 * w.interval())
	w.flood(flooders[:1], 2000, 8*second, w.relays...)
	w.run(9 * second)
	pool := w.relays[0].pool
	if got := pool.lanes.byPayer[flooders[0]]; got < untimedLoad/2 || got > 3*untimedLoad/2 {
		t.Errorf("it has %d KiB in the bulk lanes", got>>10)
	}
	if !pool.Room(flooders[1], MaxSize/2) {
		t.Error("another member finds no room")
	}
}

func TestTheFirstBlockAfterAStallIsNoLargerThanRelaysCanForesee(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	if openbug.Fails(t, 1796, "the first block has") {
		return
	}
	w := newStalledWorld(t, 4)
	w.run(2 * w.interval())
	w.flood(flooders[:3], 2000, 4*second, w.relays...)
	w.run(5 * second)
	pool := w.relays[0].pool
	if got := pool.shelf.knownLoad(w.blockOf(1, pool.Select(w.now, nil)...)); got > 2*untimedLoad {
		t.Errorf("the first block has %d KiB", got>>10)
	}
}
