package catchup

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/mempool"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func (n *node) awaitWholeHistory() {
	c := n.cluster
	c.Helper()
	if !c.runUntil(2*time.Minute, func() bool { return len(n.Store.Gaps()) == 0 }) || n.Store.Oldest() != 1 {
		c.Fatalf("the history is from %d, with gaps %v", n.Store.Oldest(), n.Store.Gaps())
	}
	must.Succeed(c, n.compareWithAuthor())
}

func (n *node) awaitSignatures() {
	c := n.cluster
	c.Helper()
	n.awaitWholeHistory()
	c.runUntil(2*time.Minute, func() bool { return len(n.Store.Unsigned()) == 0 })
	for at, want := range c.batches {
		if got, err := n.Replica.SignedBatches(uint64(at + 1)); err != nil || !slices.EqualFunc(got, want, bytes.Equal) {
			c.Fatalf("height %d lacks its signatures: %v", at+1, err)
		}
	}
}

func TestCorruptHistoryIsFetchedAgain(t *testing.T) {
	c := newCluster(t, 4, store.Options{SegmentSize: 8 << 10})
	c.extend(transfers(50))
	c.follow(22, c.nodes...)
	damaged := c.nodes[3]
	for _, liar := range c.nodes[:2] {
		liar.conduct = func(request, reply message) *message {
			if request.kind == askOutcomes {
				reply.body[int(liar.index)*len(reply.body)/2] ^= 1
			}
			return &reply
		}
	}
	refuse(busy, func(request message) bool { return request.kind == askOutcomes && damaged.banned.Len() < 2 }, c.nodes[2])
	const path = "data/chain/0000000000000001"
	damaged.memory().Damage(path, int64(bytes.Index(must.Get(disk.ReadFile(damaged.files, path)), []byte("bulk-30"))))
	if _, err := damaged.Replica.Outcomes(1); !errors.Is(err, store.ErrCorrupt) {
		t.Fatal(err)
	}
	damaged.awaitWholeHistory()
	damaged.losePower()
	if outcomes, err := damaged.Replica.Outcomes(1); err != nil || outcomes.Len() != 50 {
		t.Fatal(err)
	}
}

// If every snapshot sync gave up the blocks before it, two outages in a row could leave a receipt with nobody.
func TestAfterSnapshotSyncARelayKeepsItsHistoryAndFillsTheGap(t *testing.T) {
	c := newCluster(t, 4, store.Options{KeepHeights: 1000})
	returning := c.nodes[3]
	c.follow(5, returning)
	c.follow(70, c.nodes[0])
	must.Succeed(t, c.catchUp(returning))
	if returning.applied[0] != 64 {
		t.Fatalf("applied %v", returning.applied)
	}
	returning.awaitWholeHistory()
}

func TestAnArchiveCatchesUpFirstAndThenFetchesEverySignature(t *testing.T) {
	c := newCluster(t, 4, archive)
	empty, old := c.nodes[2], c.nodes[3]
	c.nodes[1].stop() // A crowd would not fetch a checkpoint.
	c.follow(60, old)
	c.follow(66)
	c.extend(transfers(20_000))
	c.follow(70, c.nodes[0])
	must.Succeed(t, c.catchUp(empty))
	if count := asked(askSignedBatches, c.nodes); empty.applied[0] != 64 || count > maxRepairs {
		t.Fatalf("applied %v, after %d requests for signatures", empty.applied, count)
	}
	must.Succeed(t, c.catchUp(old))
	old.losePower()
	old.awaitSignatures()
	c.nodes[0].stop()
	empty.awaitSignatures()
}

func TestAnArchiveCopesWhileNobodyHasSignatures(t *testing.T) {
	c := newCluster(t, 4, archive)
	keeper, forger, returning := c.nodes[0], c.nodes[1], c.nodes[3]
	c.extend(transfers(50))
	c.follow(70, keeper, forger)
	refuse(unavailable, func(request message) bool { return request.kind == askSignedBatches }, keeper)
	forger.conduct = func(request, reply message) *message {
		if request.kind == askSignedBatches && request.height == 1 {
			reply.body[len(reply.body)-1] ^= 1
		}
		return &reply
	}
	must.Succeed(t, c.catchUp(returning))
	if !c.runUntil(2*time.Minute, func() bool { return returning.banned.Has(forger.index) }) {
		t.Fatal("another signature was taken for the desk's")
	}
	returning.awaitWholeHistory()
	if _, err := returning.Replica.SignedBatches(1); !errors.Is(err, replica.ErrUnsigned) {
		t.Fatal(err)
	}
	returning.losePower()
	keeper.conduct = nil
	returning.awaitSignatures()
}

func TestAPeerThatLeavesOutSignaturesIsBanned(t *testing.T) {
	c := newCluster(t, 4, archive)
	liar, returning := c.nodes[0], c.nodes[3]
	c.extend(transfers(50))
	c.follow(2, liar)
	liar.conduct = func(request, reply message) *message {
		if request.kind == askSignedBatches {
			request.kind = askBatches
			reply = liar.server.reply(request)
		}
		return &reply
	}
	must.Succeed(t, c.catchUp(returning))
	c.run(5 * time.Second)
	if !returning.banned.Has(liar.index) || len(returning.Store.Unsigned()) == 0 {
		t.Fatal("it was believed")
	}
}

func TestAnArchiveThatHasBecomeALeafStillGivesTheBlocksThatOnlyItHas(t *testing.T) {
	c := newCluster(t, 4, store.Options{KeepHeights: 1000})
	relay, leaf := c.nodes[3], c.nodes[0]
	c.follow(5, relay)
	c.follow(70, leaf)
	refuse(busy, func(request message) bool { return request.patient }, leaf)
	must.Succeed(t, c.catchUp(relay))
	relay.restart()
	relay.fetcher.byPeer, relay.fetcher.all = nil, nil // It starts after the change, and has never known the leaf as a relay.
	relay.Follow(c.now, c.network.Network, []stake.Index{1, 2, 3})
	leaf.conduct, c.leaves = nil, stake.SetOf(leaf.index)
	if len(relay.Store.Gaps()) == 0 {
		t.Fatal("it has no gap to fill")
	}
	relay.awaitWholeHistory()
}

func TestARecordJustOverOneAnswerGetsNobodyBanned(t *testing.T) {
	c := newCluster(t, 4, archive)
	height, returning := c.dueTogether(13_270, 0), c.nodes[3]
	want := must.Get(c.author.Replica.StoredOutcomes(height))
	if over := len(want) - fullAnswer; over <= 0 || over > 13_270 {
		t.Fatalf("the record is %d bytes over", over)
	}
	c.follow(70, c.nodes[0])
	must.Succeed(t, c.catchUp(returning))
	returning.awaitWholeHistory()
	if returning.banned.Len() > 0 || returning.applied[0] < height || !bytes.Equal(must.Get(returning.Replica.StoredOutcomes(height)), want) {
		t.Fatalf("it banned %d, and applied %v", returning.banned.Len(), returning.applied)
	}
}

// The only archive is away for nearly all of the time for which relays keep blocks. Every block that it missed is
// still there when it is back. The chain goes on at one height a second.
func TestAnArchiveFetchesBlocksBeforeTheOthersPruneThem(t *testing.T) {
	testkit.Slow(t)
	const kept, away, before = 1000, 990, 16
	c := newCluster(t, 4, store.Options{KeepHeights: kept, SegmentSize: 8 << 10})
	relays, returning := c.nodes[:3], c.nodes[3]
	returning.options = store.Options{Archive: true}
	returning.restart()
	c.follow(before, returning)
	for len(c.finals) < before+away {
		c.extend([][]byte{transfer(fmt.Sprint("height-", len(c.finals)))})
	}
	c.follow(len(c.finals), relays...)
	if oldest := relays[0].Store.Oldest(); oldest > before {
		t.Fatalf("the relays' history already begins at %d", oldest)
	}
	must.Succeed(t, c.catchUp(returning))
	for range 300 {
		c.run(time.Second)
		c.extend(nil)
		c.follow(len(c.finals), c.nodes...)
	}
	if gaps := returning.Store.Gaps(); len(gaps) > 0 {
		t.Fatalf("the archive lacks heights %v, and the others' history now begins at %d", gaps, relays[0].Store.Oldest())
	}
}

// TestCorruptHistoryIsFetchedAgain shows the same for a flipped bit.
func TestAnUnreadableBlockIsFetchedAgain(t *testing.T) {
	const path = "data/chain/0000000000000001"
	c := newCluster(t, 4, store.Options{Archive: true, SegmentSize: 8 << 10})
	c.extend(transfers(50))
	c.follow(22, c.nodes...)
	damaged := c.nodes[3]
	damaged.memory().MakeUnreadable(path, int64(bytes.Index(must.Get(disk.ReadFile(damaged.files, path)), []byte("bulk-30"))))
	damaged.restart()
	c.run(2*scrubRest + time.Minute)
	if _, err := damaged.Replica.Outcomes(1); err != nil {
		t.Fatalf("after three scrubs the archive has the gaps %v, and can't give a receipt: %v", damaged.Store.Gaps(), err)
	}
}

// A new archive takes a snapshot sync, so its whole history is one gap.
func TestANewArchiveDoesNotKeepAFileForEachBlock(t *testing.T) {
	const heights = 300
	c := newCluster(t, 4, store.Options{Archive: true})
	for len(c.finals) < heights {
		c.extend(nil)
	}
	c.follow(heights, c.nodes[:3]...)
	fresh := c.nodes[3]
	must.Succeed(t, c.catchUp(fresh))
	fresh.awaitWholeHistory()
	if files := len(fresh.memory().Paths()); files > heights/4 {
		t.Fatalf("%d blocks take %d files, where its peers have %d", heights, files, len(c.nodes[0].memory().Paths()))
	}
}

// An archive that has caught up keeps desks' signatures for those blocks in repaired/, and nowhere else.
func TestLostSignaturesAreFetchedAgain(t *testing.T) {
	const path = "data/repaired/0000000000000001"
	for name, harm := range map[string]func(*disk.Memory, int64){
		"a flipped bit":  func(files *disk.Memory, offset int64) { files.Damage(path, offset) },
		"a bad sector":   func(files *disk.Memory, offset int64) { files.MakeUnreadable(path, offset) },
		"a removed file": func(files *disk.Memory, _ int64) { must.Do(files.Remove(path)) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 4, archive)
			returning := c.nodes[3]
			c.extend(transfers(50))
			c.follow(4, c.nodes[:3]...)
			must.Succeed(t, c.catchUp(returning))
			returning.awaitSignatures()
			c.run(time.Minute)
			harm(returning.memory(), int64(bytes.Index(must.Get(disk.ReadFile(returning.files, path)), []byte("bulk-30"))))
			if _, err := returning.Replica.SignedBatches(1); err == nil {
				t.Fatal("the damage has done no harm, so this shows nothing")
			}
			returning.restart()
			c.run(time.Minute)
			returning.awaitSignatures()
		})
	}
}

// Nobody has some of the blocks of the archive's gap. A peer has the others, and claims to have them all.
func TestEveryBlockThatAPeerHasIsFetched(t *testing.T) {
	testkit.Slow(t)
	const checkpoint = 400
	for _, available := range []store.Gap{{First: 1, Last: 300}, {First: 101, Last: 400}, {First: 200, Last: 205}} {
		t.Run(fmt.Sprint(available), func(t *testing.T) {
			c := newCluster(t, 4, archive)
			keeper, returning := c.nodes[0], c.nodes[3]
			c.nodes[1].stop() // A crowd would not fetch a checkpoint.
			c.nodes[2].stop()
			for len(c.finals) < checkpoint+6 {
				c.extend(nil)
			}
			c.follow(len(c.finals), keeper)
			refuse(unavailable, func(request message) bool {
				return request.patient && request.kind != askHoldings && (request.height < available.First || request.height > available.Last)
			}, keeper)
			must.Succeed(t, c.catchUp(returning))
			if returning.applied[0] != checkpoint {
				t.Fatalf("applied %v", returning.applied)
			}
			overlaps := func(gap store.Gap) bool { return gap.First <= available.Last && available.First <= gap.Last }
			if !c.runUntil(time.Hour, func() bool { return !slices.ContainsFunc(returning.Store.Gaps(), overlaps) }) {
				t.Fatalf("after an hour it lacks %v, though its peer has %v", returning.Store.Gaps(), available)
			}
			if _, err := returning.Replica.Outcomes(returning.Store.Gaps()[0].First); !errors.Is(err, store.ErrMissing) || errors.Is(err, store.ErrCorrupt) {
				t.Fatalf("of a block that it never had, it says: %v", err)
			}
		})
	}
}

// A pass over a long gap that nobody fills takes minutes.
func TestAnArchiveAsksFurtherPeersAsSoonAsItGivesUpOnABlock(t *testing.T) {
	c := newCluster(t, 4, archive)
	keeper, returning := c.nodes[0], c.nodes[3]
	c.nodes[1].stop() // A crowd would not fetch a checkpoint.
	c.nodes[2].stop()
	for len(c.finals) < 206 {
		c.extend(nil)
	}
	c.follow(len(c.finals), keeper)
	refuse(unavailable, func(request message) bool { return request.patient && request.kind != askHoldings }, keeper)
	widened := false
	returning.Lacking = func(lacking bool) []stake.Index {
		widened = widened || lacking
		return nil
	}
	must.Succeed(t, c.catchUp(returning))
	if !c.runUntil(repairRest+2*stuckAfter, func() bool { return widened }) {
		t.Errorf("it lacks %v, and has asked nobody else", returning.Store.Gaps())
	}
}

// By the next pass, the peer may have pruned them.
func TestOnePassFetchesTheBlocksThatItPassedOver(t *testing.T) {
	const checkpoint, lost = 200, 6
	c := newCluster(t, 4, store.Options{KeepHeights: 1000})
	keeper, returning := c.nodes[0], c.nodes[3]
	c.nodes[1].stop() // A crowd would not fetch a checkpoint.
	c.nodes[2].stop()
	for len(c.finals) < checkpoint+6 {
		c.extend(nil)
	}
	c.follow(1, returning)
	c.follow(len(c.finals), keeper)
	refuse(unavailable, func(request message) bool { return request.patient && request.height <= lost }, keeper)
	must.Succeed(t, c.catchUp(returning))
	c.runUntil(time.Hour, func() bool { return returning.repairs.failed })
	c.runUntil(time.Hour, func() bool { return len(returning.repairs.stretches) == 0 })
	if gaps := returning.Store.Gaps(); !slices.Equal(gaps, []store.Gap{{First: 2, Last: lost}}) {
		t.Fatalf("after a pass it lacks %v", gaps)
	}
}

// The old blocks trickle in from an archive that is no longer a relay. The new blocks' signatures are only on a relay that
// will soon prune them.
func TestSignaturesThatRelaysWillPruneDoNotWaitForTheOldHistory(t *testing.T) {
	c := newCluster(t, 4, store.Options{KeepHeights: 10, SegmentSize: 2 << 10})
	former, relay, fresh := c.nodes[0], c.nodes[1], c.nodes[3]
	c.nodes[2].stop()
	for _, n := range []*node{former, fresh} {
		n.options = archive
		n.restart()
	}
	for len(c.finals) < 300 {
		c.extend(nil)
	}
	c.follow(300, former, relay)
	former.isReleased = true
	former.conduct = func(_, reply message) *message {
		former.post(c.now.Add(2*time.Second), func(time.Time) { former.Send(fresh.index, reply.encode()) })
		return nil
	}
	follow := func() { fresh.Follow(c.now, c.network.Network, []stake.Index{1, 2, 3}) }
	follow()
	for _, restarts := range []bool{false, false, true} {
		c.extend(transfers(5))
		c.follow(len(c.finals), relay)
		must.Succeed(t, c.catchUp(fresh))
		if restarts {
			fresh.restart()
			follow()
		}
		c.run(30 * time.Second)
		if _, err := fresh.Replica.SignedBatches(uint64(len(c.finals))); err != nil || len(fresh.Store.Gaps()) == 0 {
			t.Fatalf("with the gaps %v: %v", fresh.Store.Gaps(), err)
		}
	}
}

// The relays prune faster than the archive can fetch, as in a network that keeps only a few checkpoints' worth of blocks.
func TestRelaysSpareWhatAnArchiveIsFetchingAndOnlyThat(t *testing.T) {
	c := newCluster(t, 4, store.Options{KeepHeights: 80, SegmentSize: 2 << 10})
	relays, returning := c.nodes[:3], c.nodes[3]
	grow := func(count int, nodes ...*node) {
		for range count {
			c.extend(nil)
		}
		c.follow(len(c.finals), nodes...)
	}
	returning.options = archive
	returning.restart()
	grow(70, relays...)
	refuse(busy, func(request message) bool { return request.patient && request.kind != askHoldings }, relays...)
	for _, relay := range relays { // Conduct answers for the service, which must still hear who asks.
		conduct := relay.conduct
		relay.conduct = func(request, reply message) *message {
			relay.archives.hear(c.now, returning.index, request)
			return conduct(request, reply)
		}
	}
	must.Succeed(t, c.catchUp(returning))
	if len(returning.Store.Gaps()) == 0 {
		t.Fatal("it has no gap to fill")
	}
	grow(100, c.nodes...)
	for _, relay := range relays {
		relay.conduct = nil
	}
	returning.awaitSignatures()
	c.run(claimLifetime + time.Minute)
	grow(8, c.nodes...)
	if oldest := relays[0].Store.Oldest(); oldest < 64 {
		t.Fatalf("a relay's history still begins at %d", oldest)
	}
}

// Its checkpoints are damaged, and no peer is there to give it one.
func TestANodeThatStartsFarBelowItsOwnBlocksReplaysThem(t *testing.T) {
	c := newCluster(t, 4, archive)
	alone := c.nodes[3]
	for _, other := range c.nodes[:3] {
		other.stop()
	}
	for len(c.finals) < 200 {
		c.extend(nil)
	}
	c.follow(200, alone)
	for _, height := range alone.Store.Checkpoints() {
		alone.memory().Damage(fmt.Sprintf("data/checkpoints/%016d", height), 0)
	}
	if alone.restart(); alone.height() != 0 {
		t.Fatalf("it replayed %d blocks before it was up", alone.height())
	}
	if offered := alone.server.holdings(); !holdsBlock(200)(offered) {
		t.Errorf("meanwhile it offers its peers only %+v", offered)
	}
	must.Succeed(t, c.catchUp(alone))
}

func TestACrowdedMachineFillsItsGapsMoreSlowlyButNeverStops(t *testing.T) {
	took := func(slowdown float64) time.Duration {
		c := newCluster(t, 4, store.Options{KeepHeights: 1000})
		returning := c.nodes[3]
		c.follow(5, returning)
		for range 24 {
			c.extend(transfers(500))
		}
		c.follow(70, c.nodes[0])
		returning.SlowDown(slowdown)
		must.Succeed(t, c.catchUp(returning))
		began := c.now
		if several := c.runUntil(repairRest+scrubInterval, func() bool { return len(returning.repairs.underWay) > 1 }); several != (slowdown == 1) {
			t.Errorf("with a slowdown of %v, several heights at once: %v", slowdown, several)
		}
		returning.awaitWholeHistory()
		return c.now.Sub(began)
	}
	roomy, crowded, starved := took(1), took(maxRepairSlowdown), took(1000)
	if crowded < roomy+time.Second || starved != crowded {
		t.Errorf("the gap took %v, and %v on a crowded machine, and %v on a starved one", roomy, crowded, starved)
	}
}

// Its scrub would find that out too, but it may take hours to get there.
func TestARelayThatBecomesAnArchiveKnowsAtOnceThatItMayLackSignatures(t *testing.T) {
	c := newCluster(t, 4, archive)
	relay := c.nodes[3]
	c.run(time.Minute)
	relay.options = store.Options{KeepHeights: 1000}
	relay.restart()
	c.extend(transfers(50))
	c.follow(4, c.nodes[:3]...)
	must.Succeed(t, c.catchUp(relay))
	relay.options = archive
	relay.losePower()
	if unsigned := relay.Store.Unsigned(); !slices.Equal(unsigned, []store.Gap{{First: 1, Last: 4}}) {
		t.Fatalf("it takes only %v to lack signatures", unsigned)
	}
	relay.awaitSignatures()
}

// The bit flips after the scrub has passed, and no peer has the block at first.
func TestARestoredArchiveIsNeverWholeWhileABlockOfItsBackupIsDamaged(t *testing.T) {
	const path = "data/chain/0000000000000001"
	c := newCluster(t, 4, store.Options{Archive: true, SegmentSize: 8 << 10})
	c.extend(transfers(50))
	c.follow(22, c.nodes...)
	c.run(time.Minute)
	restored, away := c.nodes[3], true
	refuse(unavailable, func(request message) bool { return away && request.kind != askHoldings }, c.nodes[:3]...)
	must.Succeed(t, restored.files.Remove("data/identity")) // A Memory can't tell a copy by itself.
	restored.memory().Damage(path, int64(bytes.Index(must.Get(disk.ReadFile(restored.files, path)), []byte("bulk-30"))))
	isWhole := func() bool { return len(restored.Store.Gaps())+len(restored.Store.Unsigned()) == 0 }
	for _, restart := range []func(){restored.restart, restored.losePower} {
		if restart(); isWhole() || c.runUntil(time.Minute, isWhole) {
			t.Fatal("it takes itself to be whole")
		}
	}
	if left := restored.Store.Unsigned(); !slices.Equal(left, []store.Gap{{First: 1, Last: 1}}) {
		t.Errorf("it still doubts %v", left)
	}
	away = false
	if restored.awaitSignatures(); !isWhole() {
		t.Error("it is not whole with every block")
	}
}

// Its checkpoints are damaged, so its ledger starts far below its blocks.
func TestCatchingUpLeavesTheStoredBlocksAboveItsGoalInDoubt(t *testing.T) {
	c := newCluster(t, 4, archive)
	restored := c.nodes[3]
	for _, other := range c.nodes[:3] {
		other.stop()
	}
	for len(c.finals) < 200 {
		c.extend(nil)
	}
	c.follow(200, restored)
	for _, height := range restored.Store.Checkpoints() {
		restored.memory().Damage(fmt.Sprintf("data/checkpoints/%016d", height), 0)
	}
	must.Succeed(t, restored.files.Remove("data/identity"))
	restored.restart()
	restored.Reach(c.now, 1)
	c.run(repairRest / 2) // before any height is checked
	if doubted := restored.Store.Unsigned(); restored.Active() || !slices.Equal(doubted, []store.Gap{{First: 1, Last: 200}}) {
		t.Errorf("at height %d it doubts %v", restored.height(), doubted)
	}
}

// The only archive has lost its disk, and no peer has the old blocks.
func TestAnArchiveFillsItsGapFromABackupButBelievesNothingFalseInIt(t *testing.T) {
	const forged = 9
	c := newCluster(t, 4, archive)
	keeper, returning := c.nodes[0], c.nodes[3]
	c.nodes[1].stop() // A crowd would not fetch a checkpoint.
	c.nodes[2].stop()
	c.extend(transfers(50))
	c.follow(70, keeper)
	backup := must.Get(store.Open(disk.NewMemory(), "backup", archive))
	for height := uint64(1); height <= 64; height++ {
		block := store.WholeBlock{Final: must.Get(keeper.Store.Block(height)), Batches: c.batches[height-1], Outcomes: must.Get(keeper.Store.Outcomes(height))}
		if height == forged {
			block.Final.Finality = c.finals[height].Finality
		}
		must.Succeed(t, backup.Append(block))
	}
	refuse(unavailable, func(request message) bool {
		return request.patient && request.kind != askHoldings && request.height <= 64
	}, keeper)
	returning.Backup = backup
	must.Succeed(t, c.catchUp(returning))
	c.run(2 * time.Minute)
	if gaps, want := returning.Store.Gaps(), []store.Gap{{First: forged, Last: forged}}; !slices.Equal(gaps, want) || !slices.Equal(returning.Store.Unsigned(), want) {
		t.Fatalf("it lacks the blocks %v, and the signatures of %v", gaps, returning.Store.Unsigned())
	}
	keeper.conduct = nil
	returning.awaitSignatures()
}

func TestAnArchiveTakesABackupsBlocksAtOnceThoughTheyLackSignatures(t *testing.T) {
	c := newCluster(t, 4, archive)
	keeper, returning := c.nodes[0], c.nodes[3]
	c.nodes[1].stop() // A crowd would not fetch a checkpoint.
	c.nodes[2].stop()
	c.extend(transfers(50))
	c.follow(70, keeper)
	returning.Backup = must.Get(store.Open(disk.NewMemory(), "backup", archive))
	for height := uint64(1); height <= 64; height++ {
		block := store.WholeBlock{Final: must.Get(keeper.Store.Block(height)), Outcomes: must.Get(keeper.Store.Outcomes(height))}
		for _, batch := range c.batches[height-1] {
			if height%4 != 0 { // The others stand for empty blocks, which lack nothing.
				batch = mempool.Unsigned(batch)
			}
			block.Batches = append(block.Batches, batch)
		}
		must.Succeed(t, returning.Backup.Append(block))
	}
	refuse(unavailable, func(request message) bool {
		return request.patient && request.kind != askHoldings && request.height <= 64
	}, keeper)
	must.Succeed(t, c.catchUp(returning))
	keeper.stop() // Now no peer even claims the old blocks.
	c.run(30 * time.Second)
	if gaps := returning.Store.Gaps(); len(gaps) > 0 || len(returning.Store.Unsigned()) == 0 {
		t.Fatalf("it lacks the blocks %v, and the signatures of %v", gaps, returning.Store.Unsigned())
	}
}

func TestAnArchiveFindsABackupsBlocksInTheMiddleOfItsGap(t *testing.T) {
	c := newCluster(t, 4, archive)
	keeper, returning := c.nodes[0], c.nodes[3]
	c.nodes[1].stop() // A crowd would not fetch a checkpoint.
	c.nodes[2].stop()
	c.extend(transfers(50))
	c.follow(70, keeper)
	returning.Backup = must.Get(store.Open(disk.NewMemory(), "backup", archive))
	for _, height := range []uint64{25, 35, 45, 55} {
		must.Succeed(t, returning.Backup.LeaveGapTo(height-1))
		block := store.WholeBlock{Final: must.Get(keeper.Store.Block(height)), Batches: c.batches[height-1], Outcomes: must.Get(keeper.Store.Outcomes(height))}
		must.Succeed(t, returning.Backup.Append(block))
	}
	refuse(unavailable, func(request message) bool {
		return request.patient && request.kind != askHoldings && request.height <= 64
	}, keeper)
	must.Succeed(t, c.catchUp(returning))
	keeper.stop() // Now no peer even claims the old blocks.
	c.run(30 * time.Second)
	if gaps, want := returning.Store.Gaps(), []store.Gap{{First: 1, Last: 24}, {First: 26, Last: 34}, {First: 36, Last: 44}, {First: 46, Last: 54}, {First: 56, Last: 64}}; !slices.Equal(gaps, want) {
		t.Fatalf("it lacks the blocks %v", gaps)
	}
}

// forkAfter has a node that is at some height make a few final blocks of its own.
func (n *node) forkAfter(height, count int) {
	c := n.cluster
	c.follow(height, n)
	block := c.network.Child(n.Replica.Final().Block, n.Replica.Results())
	for range count {
		child := c.network.Child(block, n.execute(block, nil))
		n.finalize(c.network.Finalize(block, child))
		block = child
	}
}

// The forger is the only peer that gives old blocks at first.
func TestRetiredKeysCannotLeaveFalseBlocksInAnArchive(t *testing.T) {
	c := newCluster(t, 5, archive)
	keeper, returning, forger := c.nodes[0], c.nodes[3], c.nodes[4]
	c.nodes[1].stop() // A crowd would not fetch a checkpoint.
	c.nodes[2].stop()
	forger.forkAfter(3, 20)
	forger.stop()
	c.follow(70, keeper)
	refuse(unavailable, func(request message) bool { return request.patient && request.kind != askHoldings }, keeper)
	must.Succeed(t, c.catchUp(returning))
	c.network.RetireKeys(1000)
	forger.restart()
	c.run(2 * time.Minute)
	keeper.conduct = nil
	returning.losePower()
	returning.awaitSignatures()
	if returning.banned.Has(keeper.index) {
		t.Error("it has banned the honest peer")
	}
}

// After a fork, the operator has put the ledger of the chain that was given up to use as a backup.
func TestABackupOfAnotherChainLeavesNoBlockInAnArchive(t *testing.T) {
	for _, reached := range []int{20, 67} { // within the gap, and beyond it, where only signatures are wanted
		c := newCluster(t, 4, archive)
		keeper, forked, returning := c.nodes[0], c.nodes[1], c.nodes[3]
		forked.forkAfter(3, reached)
		forked.disconnect()
		c.nodes[2].stop() // A crowd would not fetch a checkpoint.
		c.follow(70, keeper)
		returning.Backup = forked.Store
		must.Succeed(t, c.catchUp(returning))
		returning.awaitSignatures()
	}
}

// The archive has taken another chain's blocks without their signatures, and the honest peer's batches don't match them.
func TestAnArchiveBansNoPeerOverABlockThatMayYetBeReplaced(t *testing.T) {
	for name, lacking := range map[string]uint64{"the gap above can be filled": 0, "it can't be yet": 40} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 4, archive)
			keeper, forked, returning := c.nodes[0], c.nodes[1], c.nodes[3]
			forked.forkWithBatches(3, 20)
			forked.disconnect()
			c.nodes[2].stop() // A crowd would not fetch a checkpoint.
			c.follow(70, keeper)
			refuse(unavailable, func(request message) bool { return request.patient && request.kind != askHoldings }, keeper)
			returning.Backup = forked.Store
			must.Succeed(t, c.catchUp(returning))
			c.run(time.Minute)
			returning.Backup = nil
			if lacking > 0 {
				refuse(unavailable, func(request message) bool { return request.patient && request.height == lacking }, keeper)
				c.run(2 * time.Minute)
			}
			// A pass that has already given up on the gap above goes on to the signatures, as it should.
			c.runUntil(10*time.Minute, func() bool { return len(returning.repairs.stretches)+len(returning.repairs.underWay) == 0 })
			asked := 0
			keeper.conduct = func(request, reply message) *message {
				if request.kind == askSignedBatches && request.height == 4 {
					asked++
				}
				return &reply
			}
			if returning.awaitSignatures(); returning.banned.Has(keeper.index) {
				t.Error("it has banned the honest peer")
			}
			if lacking == 0 && asked > 1 {
				t.Errorf("it asked %d times for a block's signatures, and so put off replacing it", asked)
			}
		})
	}
}

// forkWithBatches is like forkAfter, but each block has a batch, which lacks its signatures.
func (n *node) forkWithBatches(height, count int) {
	c := n.cluster
	c.follow(height, n)
	batch := func(i int) []byte { return mempool.Unsigned(mempool.Encode(0, uint64(i), transfers(2))) }
	digest := func(i int) chain.Hash { return must.Get(mempool.Decode(batch(i))).Digest }
	block := c.network.Child(n.Replica.Final().Block, n.Replica.Results(), digest(0))
	for i := range count {
		child := c.network.Child(block, n.execute(block, [][]byte{batch(i)}), digest(i+1))
		n.finalize(c.network.Finalize(block, child))
		block = child
	}
}

// The forger gives headers, and leaves the rest to the honest peer.
func TestAForgedHeaderGetsNoHonestPeerBanned(t *testing.T) {
	c := newCluster(t, 5, archive)
	keeper, returning, forger := c.nodes[0], c.nodes[3], c.nodes[4]
	c.nodes[1].stop() // A crowd would not fetch a checkpoint.
	c.nodes[2].stop()
	forger.forkWithBatches(3, 20)
	forger.stop()
	c.follow(70, keeper)
	refuse(unavailable, func(request message) bool { return request.patient && request.kind == askBlocks }, keeper)
	must.Succeed(t, c.catchUp(returning))
	c.network.RetireKeys(1000)
	forger.restart()
	refuse(unavailable, func(request message) bool { return request.kind != askHoldings && request.kind != askBlocks }, forger)
	c.run(2 * time.Minute)
	keeper.conduct = nil
	forger.stop()
	if returning.awaitSignatures(); returning.banned.Has(keeper.index) {
		t.Error("it has banned the honest peer")
	}
}

func TestARelayThatRestartsPrunesNothingUntilArchivesHaveHadTimeToSpeak(t *testing.T) {
	c := newCluster(t, 4, store.Options{KeepHeights: 80, SegmentSize: 2 << 10})
	grow := func(count int) {
		for range count {
			c.extend(nil)
		}
		c.follow(len(c.finals), c.nodes...)
	}
	relay := c.nodes[2]
	grow(70)
	relay.restart()
	if grow(100); relay.Store.Oldest() > 1 {
		t.Fatalf("it has pruned up to %d at once", relay.Store.Oldest())
	}
	c.run(claimLifetime + time.Minute)
	if grow(8); relay.Store.Oldest() < 64 {
		t.Fatalf("its history still begins at %d", relay.Store.Oldest())
	}
}

func TestARelayThatRestartsWaitsForAnyRelayThatMayBeAnArchive(t *testing.T) {
	for away := range stake.Index(4) {
		c := newCluster(t, 4, store.Options{KeepHeights: 80, SegmentSize: 2 << 10})
		relay := c.nodes[(away+3)%4]
		for len(c.finals) < 170 {
			c.extend(nil)
		}
		c.follow(70, relay)
		c.nodes[away].stop() // The smallest's stake doesn't make it an archive.
		relay.restart()
		relay.Health.LinkChanged(away, false, c.now)
		c.run(claimLifetime + time.Minute)
		if c.follow(170, relay); relay.Store.Oldest() > 1 {
			t.Errorf("with %d away, it has pruned up to %d", away, relay.Store.Oldest())
		}
	}
}

func TestAnArchivesFirstClaimAfterARestartCoversItsOldGaps(t *testing.T) {
	returning := newCluster(t, 4, archive).nodes[3]
	returning.cluster.follow(20, returning)
	must.Succeed(t, returning.Store.MarkUnsigned(store.Gap{First: 3, Last: 5}))
	returning.restart()
	returning.Reach(returning.cluster.now, 30)
	if from := returning.inquiry(holdings{oldest: 1}).height; from != 3 {
		t.Errorf("it has relays spare the blocks from %d on", from)
	}
}
