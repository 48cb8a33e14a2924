package mempool

import (
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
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
	if openbug.Fails(t, 1796, "the window would take") {
		return
	}
	const load, took = 8 * MaxSize, 8 * second
	pool := newStalledWorld(t, 2).relays[0].pool
	for range 5 {
		pool.Executed([]*Batch{{Load: load}}, took)
	}
	if needed := took * time.Duration(pool.window()) / load; needed > windowTime {
		t.Errorf("after five blocks of %v each, the window would take %v to execute", took, needed)
	}
}
