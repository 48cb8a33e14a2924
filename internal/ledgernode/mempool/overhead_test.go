package mempool

import (
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

func TestTheWindowStretchesForSlowVotesAndNotForSlowWork(t *testing.T) {
	for name, c := range map[string]struct {
		votes, closing, executing time.Duration
		pairs                     int
		least, most               float64
	}{
		"a calm day":             {1600 * ms, 400 * ms, 200 * ms, 4, 1, 1},
		"one outage":             {30 * second, 400 * ms, 200 * ms, 1, 1, 1},
		"slow votes":             {4 * second, 2 * second, second, 2, 2, 3},
		"a slow seal":            {second, 20 * second, second, 2, mostStretch, mostStretch},
		"slower relays' ledgers": {second, 8 * second, 2 * second, 6, 1, 1},
	} {
		w := newStalledWorld(t, 4)
		pool, digests := w.relays[0].pool, w.plantMany(10, 1000, w.relays[1], w.relays[0])
		pool.executing = newSpeedometer(int(float64(pool.shelf.knownLoad(w.blockOf(1, digests...))) / c.executing.Seconds()))
		var branch []*chain.Block
		for range c.pairs {
			w.run(c.votes)
			branch = append(branch, w.blockOf(uint64(len(branch)+1), digests...))
			pool.Ratified(w.now, branch)
			w.run(c.closing)
			branch = append(branch, w.blockOf(uint64(len(branch)+1)))
			pool.Ratified(w.now, branch)
		}
		if got := float64(pool.stretchedWindow(pool.overhead.lasting())) / float64(pool.window()); got < c.least || got > c.most {
			t.Errorf("%s: it is %.2f times as large", name, got)
		}
		w.run(time.Minute)
		if pool.Tick(w.now); pool.intakeWindow() != min(mostStretch*pool.window(), 3*pool.limits.block) {
			t.Errorf("%s: in a stall it takes %d, with a window of %d", name, pool.intakeWindow(), pool.window())
		}
		if pool.SpareMemory = func() int { return 0 }; pool.intakeWindow() > MaxSize {
			t.Errorf("%s: with no spare memory it is %d", name, pool.intakeWindow())
		}
	}
}

func TestSlowVotesPutNoCeilingOnTheBusiestMember(t *testing.T) {
	w := newStalledWorld(t, 4)
	pool := w.relays[0].pool
	payload, digest := w.batchOf(w.relays[1], w.enclose(w.makeUpMany(1, 1000)...), w.enclose(w.makeUpMany(2, 100)...))
	w.give(payload, w.relays[0])
	var branch []*chain.Block
	for range 2 * crowdedPairs {
		branch = append(branch, w.blockOf(uint64(len(branch)+1), digest))
		pool.Ratified(w.now, branch)
		w.run(3 * second)
		branch = append(branch, w.blockOf(uint64(len(branch)+1)))
		pool.Ratified(w.now, branch)
	}
	if len(pool.ceiling.heavy) > 0 {
		t.Errorf("it has one of %d", pool.ceiling.level)
	}
}

// A desk has given this relay a copy of what is in another's batch.
func TestACopyIsBatchedAgainOnlyIfABlockCouldHaveHadIt(t *testing.T) {
	for shownAfter, want := range map[time.Duration]bool{0: false, 2 * second: true} {
		w := newStalledWorld(t, 4)
		n, row := w.relays[0], w.makeUp(1, sound)
		payload, _ := w.batchOf(w.relays[1], row)
		w.give(payload, n)
		w.run(200 * ms)
		n.submit(row)
		w.run(shownAfter)
		block := w.blockOf(1)
		n.fetch(block, w.relays[2])
		w.run(1500 * ms)
		if n.pool.Ratified(w.now, []*chain.Block{block}); len(n.pool.submissions.queue) > 0 != want {
			t.Errorf("a block that was shown %v later has it batched again: %t", shownAfter, !want)
		}
	}
}
