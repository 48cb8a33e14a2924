package catchup

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledger/refs"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/storage/refindex"
	"github.com/tidewater-clearing/tidewater/internal/testkit/harm"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

const openingBooks = "data/books/0000000000000000"

// clusterWithoutBooks has a relay that has lost the opening books. Only the first has them.
func clusterWithoutBooks(t *testing.T) (c *cluster, lacking *node) {
	c = newCluster(t, 4, archive)
	c.follow(20, c.nodes...)
	for _, n := range c.nodes[1:] {
		must.Succeed(t, n.files.Remove(openingBooks))
		n.restart()
	}
	return c, c.nodes[3]
}

func (n *node) awaitFiles() {
	n.cluster.Helper()
	if !n.MayLackFiles() {
		n.cluster.Fatal("it takes itself to be whole")
	} else if !n.cluster.runUntil(time.Minute, func() bool { return !n.MayLackFiles() }) {
		n.cluster.Fatal("it never gets its files")
	}
	must.Succeed(n.cluster, n.Replica.ScrubFile(replica.File{Kind: replica.DaysBooks}))
}

func TestAnArchiveFetchesItsFilesFromOneThatHasRetired(t *testing.T) {
	c, successor := clusterWithoutBooks(t)
	c.nodes[1].stop()
	c.nodes[2].stop()
	c.nodes[0].fetcher.follow(nil) // The retired call nobody.
	c.run(time.Second)
	successor.fetcher.sources.all, successor.fetcher.byPeer = nil, nil // It has never heard of the first.
	successor.Follow(c.now, c.network.Network, []stake.Index{1, 2, 3})
	successor.Lacking = func(lacking bool) []stake.Index { return map[bool][]stake.Index{true: {0}}[lacking] }
	successor.awaitFiles()
}

func TestAnArchiveCountsAsACopyOnlyOnceABackupHasGivenItsFiles(t *testing.T) {
	c, restored := clusterWithoutBooks(t)
	c.nodes[0].disconnect()
	if c.run(5 * time.Minute); c.nodes[1].ArchivedStake() > 0 {
		t.Errorf("a stake of %d counts as having the history", c.nodes[1].ArchivedStake())
	}
	restored.Backup = c.nodes[0].Store
	restored.awaitFiles()
	if c.run(5 * time.Minute); c.nodes[1].ArchivedStake() < 2000 { // It has passed them on.
		t.Errorf("a stake of %d counts afterwards", c.nodes[1].ArchivedStake())
	}
}

func TestARestoredArchiveReadsItsFilesBeforeItIsWhole(t *testing.T) {
	c := newCluster(t, 4, archive)
	c.follow(20, c.nodes...)
	restored := c.nodes[3]
	must.Succeed(t, restored.files.Remove("data/identity")) // A Memory can't tell a copy by itself.
	restored.memory().Damage(openingBooks, 5)
	restored.restart()
	restored.losePower()
	restored.awaitFiles()
}

func TestABlockThatNobodyHasKeepsNoLaterRefOutOfTheIndex(t *testing.T) {
	c := newCluster(t, 4, archive)
	keeper, returning, lost := c.nodes[0], c.nodes[3], uint64(5)
	c.nodes[1].stop() // A crowd would not fetch a checkpoint.
	c.nodes[2].stop()
	c.follow(70, keeper)
	refuse(unavailable, func(request message) bool {
		return request.patient && request.kind == askBlocks && request.height <= lost
	}, keeper)
	must.Succeed(t, c.catchUp(returning))
	wait := 3 * stuckAfter // Less than a pass takes.
	indexes := func(height int) bool {
		c.run(wait)
		c.follow(len(c.finals)+8, keeper, returning)
		index := returning.Store.ArchivedRefs()
		return len(must.Get(index.Lookup(refs.NameOf(0, fmt.Sprint("height-", height-1)).Key, index.First(), index.Len()))) > 0
	}
	if !indexes(68) {
		t.Fatal("new refs wait for the end of the pass")
	}
	if wait = 3 * time.Minute; !indexes(40) || indexes(3) {
		t.Fatalf("with the gaps %v it lacks a later ref, or has a lost one", returning.Store.Gaps())
	}
	returning.stop()
	sound := returning.memory().Backup()
	for how, spoil := range harm.ToFiles {
		returning.files = sound.Backup()
		spoil(returning.memory(), "data/archived-refs-skipped/from")
		if returning.restart(); !returning.Replica.IsIndexing() {
			t.Errorf("with its note %s, it takes the index to have no hole", how)
		}
		returning.stop()
	}
	lost, returning.files = 0, sound
	if returning.restart(); !returning.Replica.IsIndexing() {
		t.Error("a restart has hidden the hole")
	}
	if !indexes(3) || !indexes(40) || returning.Replica.IsIndexing() {
		t.Error("it doesn't go back for the blocks that have come")
	}
}

func TestTheIndexDoesNotWaitForBlocksThatNoRelayClaims(t *testing.T) {
	c := newCluster(t, 4, archive)
	keeper, returning := c.nodes[0], c.nodes[3]
	c.nodes[1].stop() // A crowd would not fetch a checkpoint.
	c.nodes[2].stop()
	c.follow(70, keeper)
	must.Succeed(t, c.catchUp(returning))
	keeper.stop()
	returning.restart()
	c.run(stuckAfter) // No repair has failed yet.
	if c.follow(78, returning); len(returning.Store.Gaps()) == 0 || returning.Store.ArchivedRefs().Len() == 0 {
		t.Errorf("with the gaps %v, its index is empty", returning.Store.Gaps())
	}
}

func TestTheIndexDoesNotWaitForARepairThatIsOnlySlow(t *testing.T) {
	c := newCluster(t, 4, archive)
	keeper, returning := c.nodes[0], c.nodes[3]
	c.nodes[1].stop() // A crowd would not fetch a checkpoint.
	c.nodes[2].stop()
	indexes := func(height int) bool {
		index := returning.Store.ArchivedRefs()
		return slices.ContainsFunc(must.Get(index.Read(0, int(index.Len()))), func(e refindex.Entry) bool { return e.Height == uint64(height) })
	}
	returning.repairs.budget.charge(c.now, 600*gapRate)
	for _, height := range []int{70, 150} { // The second gap opens while the first is being repaired.
		c.follow(height, keeper)
		must.Succeed(t, c.catchUp(returning))
		c.run(3 * scrubInterval)
		if c.follow(height+10, keeper, returning); len(returning.Store.Gaps()) == 0 || !indexes(height+2) {
			t.Fatalf("with the gaps %v, it lacks the refs of height %d", returning.Store.Gaps(), height+2)
		}
	}
	c.run(15 * time.Minute)
	if c.follow(170, keeper, returning); !indexes(4) || !indexes(72) || !indexes(100) || !indexes(152) || returning.Replica.IsIndexing() {
		t.Errorf("with the gaps %v, it doesn't go back for the blocks that have come", returning.Store.Gaps())
	}
}

// A standby has a session for every block, and those may keep step with the looks.
func TestAStandbyMakesUpForALookThatFellInASession(t *testing.T) {
	c := newCluster(t, 4, archive)
	c.follow(8, c.nodes...)
	c.run(time.Minute)
	standby := c.nodes[3]
	standby.StandsBy = true
	c.follow(10, c.nodes[:3]...)
	standby.post(c.now, func(now time.Time) {
		standby.repairs.wakeAt = now
		standby.Reach(now, 10)
	})
	if !c.runUntil(scrubInterval*9/10, func() bool { return len(standby.repairs.lacking) > 0 }) {
		t.Errorf("at height %d it has not looked for what it lacks", standby.height())
	}
}
