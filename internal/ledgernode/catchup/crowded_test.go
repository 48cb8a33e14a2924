package catchup

import (
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/machine/job"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestACrowdedArchiveMayRepairAsFastAsABusyChainGrows(t *testing.T) {
	const seconds, growthPerSecond = 60, 500 << 10
	c := newCluster(t, 4, archive)
	c.extend(nil)
	crowded := c.nodes[0]
	crowded.SlowDown(maxRepairSlowdown)
	for range seconds {
		crowded.repairs.charge(c.now, &repair{final: c.finals[0], batches: [][]byte{make([]byte, growthPerSecond)}})
	}
	if took := crowded.repairs.budget.freeAt.Sub(c.now); took.Seconds() > seconds {
		t.Errorf("it allows itself %v to repair a minute of the chain", took)
	}
}

// A chain of short blocks grows by 7 to 20 heights a second. These blocks are tiny, so no budget of bytes holds the repair back.
func TestACrowdedArchiveRepairsSmallBlocksAsFastAsAChainOfShortOnesGrows(t *testing.T) {
	const growthPerSecond = 7
	c := newCluster(t, 4, archive)
	returning := c.nodes[3]
	c.nodes[1].stop() // A crowd would not fetch a checkpoint.
	c.nodes[2].stop()
	c.follow(70, c.nodes[0])
	returning.SlowDown(10)
	must.Succeed(t, c.catchUp(returning))
	c.runUntil(time.Minute, func() bool { return len(returning.repairs.underWay) > 0 })
	gap, began := returning.Store.Gaps()[0], c.now
	returning.awaitWholeHistory()
	if rate := float64(gap.Last-gap.First+1) / c.now.Sub(began).Seconds(); rate < growthPerSecond {
		t.Errorf("it repairs %.1f heights a second", rate)
	}
}

// Its peer answers at once, and every answer is sound.
func TestAStarvedRelayKeepsToTheCheckpointThatItIsFetching(t *testing.T) {
	c := newCluster(t, 4, keeping)
	returning := c.nodes[3]
	c.follow(21, returning)
	c.follow(70, c.nodes[0])
	c.reach(returning)
	isFetching := func() bool {
		s := returning.session
		return s != nil && s.snapshot != nil && s.snapshot.listed && !s.snapshot.errand.Whole
	}
	if !c.runUntil(time.Minute, isFetching) {
		t.Fatal("it fetches no checkpoint")
	}
	returning.SlowDown(maxRepairSlowdown)
	returning.price = func(job.Job) time.Duration { return 4 * time.Second }
	if c.runUntil(time.Minute, func() bool { return !isFetching() }); returning.session != nil && returning.session.whole {
		t.Error("it gives its checkpoint up, and turns to a whole one")
	}
}
