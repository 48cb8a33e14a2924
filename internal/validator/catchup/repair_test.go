package catchup

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/must"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/replica"
	"github.com/tidewater-clearing/tidewater/internal/validator/store"
	"github.com/tidewater-clearing/tidewater/internal/validator/store/disk"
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
	height, returning := c.dueTogether(14_600, 0), c.nodes[3]
	want := must.Get(c.author.Replica.StoredOutcomes(height))
	if over := len(want) - fullAnswer; over <= 0 || over > 14_600 {
		t.Fatalf("the record is %d bytes over", over)
	}
	c.follow(70, c.nodes[0])
	must.Succeed(t, c.catchUp(returning))
	returning.awaitWholeHistory()
	if returning.banned.Len() > 0 || returning.applied[0] < height || !bytes.Equal(must.Get(returning.Replica.StoredOutcomes(height)), want) {
		t.Fatalf("it banned %d, and applied %v", returning.banned.Len(), returning.applied)
	}
}
