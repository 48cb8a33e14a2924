package catchup

import (
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

// restoredBelowAResolvedFork gives a node so many blocks of another chain. Its only peer withholds the block after its last.
func restoredBelowAResolvedFork(t *testing.T, abandoned int) (c *cluster, keeper, restored *node) {
	c = newCluster(t, 4, archive)
	keeper, restored = c.nodes[0], c.nodes[3]
	c.nodes[1].stop() // A crowd would not fetch a checkpoint.
	c.nodes[2].stop()
	restored.forkAfter(3, abandoned)
	c.follow(70, keeper)
	c.network.History.ResolveForks(17)
	restored.restart()
	opened := restored.height()
	refuse(unavailable, func(request message) bool { return request.kind == askBlocks && request.height == opened+1 }, keeper)
	return c, keeper, restored
}

func TestALedgerFromBeforeAResolvedForkSkipsNothingUntilABlockHasFollowedIt(t *testing.T) {
	for _, abandoned := range []int{0, 4} {
		c, keeper, restored := restoredBelowAResolvedFork(t, abandoned)
		opened := restored.height()
		if _ = c.catchUp(restored); restored.height() != opened {
			t.Fatalf("it has skipped from height %d to %d", opened, restored.height())
		}
		keeper.conduct = nil
		if err := c.catchUp(restored); abandoned == 0 && err != nil || abandoned > 0 && restored.height() != opened {
			t.Errorf("with %d blocks of another chain, it gets to height %d: %v", abandoned, restored.height(), err)
		}
	}
}

func TestALedgerFromBeforeAResolvedForkTakesItsNextBlockFromItsOwnCopy(t *testing.T) {
	if openbug.Fails(t, 725, "is at height 3") {
		return
	}
	c, keeper, restored := restoredBelowAResolvedFork(t, 0)
	restored.Backup = keeper.Store
	must.Succeed(t, c.catchUp(restored))
}
