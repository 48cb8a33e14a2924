package catchup

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// farBehind gives a node so many blocks of another chain. Its only peer is far ahead, and is too busy to list blocks for a while.
func farBehind(t *testing.T, forked int, busyFor time.Duration) (c *cluster, behind *node) {
	c = newCluster(t, 4, archive)
	keeper, behind := c.nodes[0], c.nodes[3]
	c.nodes[1].stop() // A crowd would not fetch a checkpoint.
	c.nodes[2].stop()
	behind.forkAfter(3, forked)
	c.follow(70, keeper)
	next, until := behind.height()+1, c.now.Add(busyFor)
	refuse(busy, func(request message) bool {
		return request.kind == askBlocks && request.height == next && c.now.Before(until)
	}, keeper)
	return c, behind
}

func TestALedgerHaltsOnItsOwnChainThoughTheOthersCheckpointComesFirst(t *testing.T) {
	c, forked := farBehind(t, 4, 9*time.Second)
	own := forked.Replica.Final()
	if err := c.catchUp(forked); !errors.Is(err, chain.ErrFork) || forked.Replica.Final().Header != own.Header || c.nodes[0].asked[askState] == 0 {
		t.Errorf("it has gone from height %d to %d: %v", own.Height, forked.height(), err)
	}
}

func TestAPeerThatOnlyClaimsToHaveTheNextBlockDoesNotStopASnapshotSync(t *testing.T) {
	c, behind := farBehind(t, 0, time.Hour)
	must.Succeed(t, c.catchUp(behind))
}

func TestALedgerFromBeforeAForkThatWasResolvedTheOldWayIsKeptOnlyIfABlockFollowsIt(t *testing.T) {
	for _, each := range []struct {
		forked  int
		busyFor time.Duration
	}{{0, time.Second}, {4, time.Second}, {0, time.Hour}, {4, time.Hour}} {
		c, restored := farBehind(t, each.forked, each.busyFor)
		c.network.History.ResolveForks(17)
		restored.restart()
		opened, isProven := restored.height(), each.forked == 0 && each.busyFor < time.Hour
		if err := c.catchUp(restored); isProven && err != nil || !isProven && (restored.height() != opened || !errors.Is(err, errMayBeGivenUp)) {
			t.Errorf("%+v: it has gone from height %d to %d: %v", each, opened, restored.height(), err)
		} else if restored.Store.IsDisowned() == isProven {
			t.Errorf("%+v: its next start does the wrong thing", each)
		}
	}
}

// restartedAfterAPeak gives a node more blocks after its checkpoint than it replays as it opens. Its peer is far ahead.
func restartedAfterAPeak(t *testing.T, forked int) (c *cluster, behind *node) {
	c = newCluster(t, 4, archive)
	keeper, behind := c.nodes[0], c.nodes[3]
	c.nodes[1].stop()
	c.nodes[2].stop()
	c.follow(10)
	c.extend(transfers(17_000))
	behind.forkAfter(12, forked)
	left := time.UnixMilli(int64(behind.Replica.Final().Time))
	behind.returnsAt = left.Add(5 * time.Second)
	if behind.restart(); behind.height() != uint64(12+forked) {
		t.Fatalf("after a short absence it has opened at height %d", behind.height())
	}
	behind.stop()
	c.follow(70, keeper)
	behind.returnsAt = left.Add(time.Minute)
	behind.open()
	if behind.connect(); behind.height() != 10 || behind.Replica.PutOff() != uint64(12+forked) {
		t.Fatalf("it has opened at height %d, and put off those up to %d", behind.height(), behind.Replica.PutOff())
	}
	return c, behind
}

func TestARelayThatReturnsAfterAPeakSkipsItsOwnBlocksToo(t *testing.T) {
	c, behind := restartedAfterAPeak(t, 0)
	if must.Succeed(t, c.catchUp(behind)); slices.Contains(behind.applied, 11) {
		t.Errorf("it applied %v", behind.applied)
	}
}

func TestALedgerHaltsThoughOnlyBlocksThatItHasPutOffAreOfAnotherChain(t *testing.T) {
	c, forked := restartedAfterAPeak(t, 2)
	if err := c.catchUp(forked); !errors.Is(err, chain.ErrFork) || forked.height() > 14 {
		t.Errorf("it has gone to height %d: %v", forked.height(), err)
	}
}
