package mempool

import (
	"testing"
	"time"
)

func TestASlowRelaysWindowFollowsTheChain(t *testing.T) {
	const load = 20 << 20
	pool, at := newStalledWorld(t, 4).relays[0].pool, uint64(1)
	pool.executing.add(1<<20, 2*second)
	own := pool.window()
	windowAfter := func(pair time.Duration, blocks int) int {
		for range blocks {
			at += uint64(pair.Milliseconds())
			pool.throughput.add(load, at, 2*second)
		}
		return pool.window()
	}
	if got := windowAfter(2*second, 1); got != own {
		t.Errorf("a block whose time is not known has made it %d", got)
	}
	if got := windowAfter(2*second, 4); got != load*5/2 {
		t.Errorf("with %d in 2 s it is %d", load, got)
	}
	if got := windowAfter(4*second, 1); got/2 >= load {
		t.Errorf("a block that took too long has not made the next smaller: %d", got/2)
	}
	if got := windowAfter(ms, 20); got > 5*load {
		t.Errorf("false times have made it %d", got)
	}
}
