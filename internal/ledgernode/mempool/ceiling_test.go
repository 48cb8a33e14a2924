package mempool

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

// Relays check 2,000 signatures a second, and ordinary members send 300 transfers.
func TestAFloodThatMakesBlocksLateIsHeldToWhatTheChainHasTimeFor(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	for _, isBare := range []bool{false, true} {
		w := newWorld(t, 5)
		for _, n := range w.relays {
			n.slowness = second/2000/checkCost - 1
		}
		w.load(300, 50*second, w.relays...)
		w.run(6 * second)
		for _, n := range w.relays {
			var next *transfer
			w.every(ms, 44*second, func() {
				if next == nil || !next.refused {
					next = w.makeUp(flooders[0], sound)
					next.isBare = isBare
				}
				n.submit(next)
			})
		}
		w.run(24 * second)
		before, old := w.countOrdered(flooders[0]), len(w.transfers)
		w.run(20 * second)
		if rate := (w.countOrdered(flooders[0]) - before) / 20; rate < 200 {
			t.Errorf("the flood gets only %d a second", rate)
		}
		w.run(20 * second)
		w.expectWithin(w.interval()+2*slack, slices.DeleteFunc(w.transfers[old:], func(t *transfer) bool { return t.member == flooders[0] }), inBlock)
	}
}

func TestOnlyAMemberThatLongHasMostOfCrowdedBlocksGetsACeiling(t *testing.T) {
	const megabyte = 1 << 20
	ordinary := func(largest int) map[uint64]int {
		loads := map[uint64]int{0: largest}
		for member := range uint64(40) {
			loads[member+1] = megabyte / 10
		}
		return loads
	}
	for name, c := range map[string]struct {
		loads map[uint64]int
		took  time.Duration
		pairs int
		want  bool
	}{
		"a flood":               {ordinary(8 * megabyte), 3 * second, crowdedPairs, true},
		"a short peak":          {ordinary(8 * megabyte), 3 * second, crowdedPairs - 1, false},
		"a peak that's carried": {ordinary(8 * megabyte), 1900 * ms, 100, false},
		"the busiest member":    {ordinary(3 * megabyte / 2), 3 * second, 100, false},
		"a file by itself":      {map[uint64]int{0: 8 * megabyte, 1: 1000}, 3 * second, 100, false},
		"backlogs everywhere":   {ordinary(megabyte / 10), 3 * second, 100, false},
	} {
		ceiling := ceiling{heavy: map[uint64]bool{}}
		for range c.pairs {
			ceiling.adjust(c.loads, c.took, 2*second)
		}
		if ceiling.heavy[0] != c.want || len(ceiling.heavy) > 1 {
			t.Errorf("%s: these have a ceiling: %v", name, ceiling.heavy)
		}
		if ceiling.adjust(ordinary(megabyte/10), second, 2*second); len(ceiling.heavy) > 0 {
			t.Errorf("%s: the ceiling outlasts it", name)
		}
	}
}

// The ceiling counts for the bulk lanes and the express lanes apart, and no envelope can be split. So twice the level and one envelope may pass.
func TestAMemberThatSendsLargeEnvelopesKeepsToItsCeiling(t *testing.T) {
	if openbug.Fails(t, 1261, "under a ceiling of") {
		return
	}
	const rows = 1000
	for _, used := range []int{1, 5} {
		w := newWorld(t, 5)
		w.every(ms, 12*second, func() {
			for _, n := range w.relays {
				n.pool.ceiling.heavy[flooders[0]], n.pool.ceiling.level = true, leastShare
			}
		})
		w.flood(flooders[:1], rows, 12*second, w.relays[:used]...)
		w.run(4 * second)
		most, pool := 0, w.relays[0].pool
		for range 4 {
			w.run(w.interval())
			loads, _, _ := pool.loadsIn(pool.ceiling.block)
			most = max(most, loads[flooders[0]])
		}
		envelope := ledgertest.Envelopes(w.enclose(w.makeUpMany(flooders[0], rows)...).encoded)[0].Load()
		if most > 2*leastShare+envelope {
			t.Errorf("through %d relays, a block had %d KiB under a ceiling of %d", used, most>>10, leastShare>>10)
		}
	}
}
