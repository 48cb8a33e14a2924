package catchup

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/mempool"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

var (
	keeping = store.Options{}
	pruning = store.Options{KeepHeights: 1, SegmentSize: 8 << 10}
	archive = store.Options{Archive: true, SegmentSize: 8 << 10}
)

// never is a checkpoint interval that leaves no checkpoint to fetch.
const never = 1 << 20

func heights(first, last uint64) (all []uint64) {
	for height := first; height <= last; height++ {
		all = append(all, height)
	}
	return all
}

// refuse has nodes give an excuse, or none if it is 0, for the requests that fit.
func refuse(excuse kind, fits func(request message) bool, nodes ...*node) {
	for _, n := range nodes {
		n.conduct = func(request, reply message) *message {
			switch {
			case !fits(request):
				return &reply
			case excuse == 0:
				return nil
			}
			return &message{kind: excuse, id: request.id}
		}
	}
}

func TestFetchesBlocksOfAnySizeInOrder(t *testing.T) {
	c := newCluster(t, 4, keeping)
	returning := c.nodes[3]
	c.follow(2, c.nodes...)
	c.extend(nil)
	c.extend(transfers(60_000))
	c.follow(7, c.nodes[:3]...)
	must.Succeed(t, c.catchUp(returning))
	if !slices.Equal(returning.applied, heights(3, 7)) {
		t.Fatalf("applied %v", returning.applied)
	}
	fetched, err := returning.Store.Batches(4)
	if size := len(slices.Concat(fetched...)); err != nil || size <= fullAnswer || size > len(slices.Concat(c.batches[3]...))/2 {
		t.Fatalf("the large block came as %d bytes, which is too few to need two answers, or has the signatures: %v", size, err)
	}
}

func TestTheRestOfALargeBlockIsFetchedInPartsAtOnce(t *testing.T) {
	testkit.Slow(t)
	c := newCluster(t, 4, keeping)
	c.extend(transfers(60_000))
	c.follow(1, c.nodes[:3]...)
	returning := c.nodes[3]
	returning.arrived = map[chain.Hash]*mempool.Batch{c.finals[0].Batches[0]: must.Get(mempool.Decode(c.batches[0][0]))}
	c.reach(returning)
	if !c.runUntil(time.Second, func() bool { return len(returning.fetcher.requests) > 1 }) {
		t.Error("it made one request at a time")
	}
	must.Succeed(t, c.catchUp(returning))
}

func TestFetchesNoBatchThatHasArrivedAnyway(t *testing.T) {
	c := newCluster(t, 4, keeping)
	returning := c.nodes[3]
	c.follow(7, c.nodes[:3]...)
	returning.arrived = map[chain.Hash]*mempool.Batch{}
	for _, data := range slices.Concat(c.batches...) {
		batch := must.Get(mempool.Decode(data))
		returning.arrived[batch.Digest] = batch
	}
	must.Succeed(t, c.catchUp(returning))
	if requests := asked(askBatches, c.nodes); requests > 0 || len(returning.arrived) == 0 {
		t.Fatalf("it made %d requests for %d batches", requests, len(returning.arrived))
	}
}

// Every answer is late, through no fault of its sender's. Asking others as well would only make them later.
func TestARelayWithASlowLinkFetchesLittleTwice(t *testing.T) {
	const blocks = 24
	c := foundCluster(t, 12, keeping, never)
	for range blocks {
		c.extend(transfers(2000))
	}
	c.follow(blocks, c.nodes[:11]...)
	returning := c.nodes[11]
	returning.receiveTime = 3 * time.Microsecond
	must.Succeed(t, c.catchUp(returning))
	if requests := asked(askBatches, c.nodes); requests > blocks*5/4 {
		t.Errorf("it made %d requests for %d blocks", requests, blocks)
	}
}

func TestFetchesOnlyTheBatchesThatItLacks(t *testing.T) {
	c := newCluster(t, 4, keeping)
	c.extend(transfers(60_000))
	c.follow(1, c.nodes[:3]...)
	returning, lacking := c.nodes[3], 0
	returning.arrived = map[chain.Hash]*mempool.Batch{}
	for i, data := range c.batches[0] {
		if i%9 == 0 {
			lacking += len(mempool.Unsigned(data))
		} else {
			returning.arrived[c.finals[0].Batches[i]] = must.Get(mempool.Decode(data))
		}
	}
	must.Succeed(t, c.catchUp(returning))
	if returning.received > lacking*11/10 {
		t.Errorf("it lacked %d bytes, and got %d", lacking, returning.received)
	}
}

func TestPeersThatAreBehindAreAskedOnlyIfNoOtherWillDo(t *testing.T) {
	c := foundCluster(t, 12, keeping, never)
	caughtUp, behind, returning := c.nodes[:4], c.nodes[4:11], c.nodes[11]
	c.follow(12, c.nodes[:11]...)
	for _, n := range behind {
		n.Reach(c.now, 100)
	}
	c.run(time.Second)
	must.Succeed(t, c.catchUp(returning))
	if requests := asked(askBlocks, behind) + asked(askBatches, behind); requests > 0 {
		t.Errorf("those that are behind got %d requests", requests)
	}
	for _, n := range caughtUp {
		n.stop()
	}
	returning.files = disk.NewMemory()
	returning.restart()
	must.Succeed(t, c.catchUp(returning))
}

func TestFollowsAChainThatMovesMeanwhile(t *testing.T) {
	c := foundCluster(t, 4, keeping, never)
	returning := c.nodes[3]
	c.follow(2*maxHeightsAhead, c.nodes[:3]...)
	for c.reach(returning); returning.height() < uint64(len(c.finals)); c.run(time.Second) {
		c.follow(len(c.finals)+1, c.nodes[:3]...)
		c.reach(returning)
		if len(c.finals) > 2*maxHeightsAhead+8 {
			t.Fatalf("still at height %d", returning.height())
		}
	}
	if returning.Active() || !slices.Equal(returning.applied, heights(1, uint64(len(c.finals)))) {
		t.Fatalf("applied %v", returning.applied)
	}
}

// After a power cut, a seal can be known of a block that nobody has made final yet.
func TestEndsWhenConsensusGetsThereFirst(t *testing.T) {
	c := newCluster(t, 4, keeping)
	c.follow(30)
	c.reach(c.nodes...)
	c.run(3 * stuckAfter)
	c.follow(30, c.nodes[0])
	c.run(inquiryInterval)
	if c.nodes[0].Active() || len(c.nodes[0].applied) > 0 || len(c.nodes[0].fetcher.requests) > 0 {
		t.Fatal("it is still catching up")
	}
	must.Succeed(t, c.catchUp(c.nodes...))
}

func TestUsesSnapshotSyncWhenTheBlocksAreGone(t *testing.T) {
	c := newCluster(t, 4, pruning)
	empty, old := c.nodes[2], c.nodes[3]
	c.follow(10, old)
	c.follow(70, c.nodes[:2]...)
	if oldest := c.nodes[0].Store.Oldest(); oldest <= 11 {
		t.Fatalf("heights from %d are kept", oldest)
	}
	must.Succeed(t, c.catchUp(empty, old))
	c.run(time.Second)
	for _, n := range []*node{empty, old} {
		if unlisted := n.unlistedPieces(); !slices.Equal(n.applied, heights(64, 70)) || len(unlisted) > 0 {
			t.Fatalf("applied %v, and left %v", n.applied, unlisted)
		}
	}
	c.follow(80, c.nodes...)
}

// unlistedPieces returns the names of the pieces on a node's disk that none of its checkpoints lists.
func (n *node) unlistedPieces() []string {
	names := must.Get(n.files.List("data/pieces"))
	for _, height := range n.Store.Checkpoints() {
		c := must.Get(n.Store.ReadCheckpoint(height))
		for _, hash := range slices.Concat(c.Needs, c.Spares) {
			names = slices.DeleteFunc(names, func(name string) bool { return name == hex.EncodeToString(hash[:]) })
		}
	}
	return names
}

func (n *node) lackingPieces() []chain.Hash {
	return slices.DeleteFunc(slices.Clone(n.Store.Needs(slices.Max(n.Store.Checkpoints()))), n.Store.HasPiece)
}

func TestAReturnFetchesOnlyWhatHasChangedAndTheRestLater(t *testing.T) {
	c := newClusterOfPieces(t, 4, pruning, 3)
	server, returning := c.nodes[0], c.nodes[3]
	c.follow(17, returning)
	c.follow(70, server)
	must.Succeed(t, c.catchUp(returning))
	if !slices.Equal(returning.applied, heights(64, 70)) || returning.received > fullAnswer/8 || len(returning.lackingPieces()) == 0 {
		t.Fatalf("it applied %v, for %d bytes, and lacks %d pieces", returning.applied, returning.received, len(returning.lackingPieces()))
	}
	if !c.runUntil(2*mendPatience, func() bool { return len(returning.lackingPieces()) == 0 }) {
		t.Error("its checkpoint never became whole")
	}
}

func TestAPieceThatRotsIsFoundAndFetchedAgain(t *testing.T) {
	c := newCluster(t, 4, pruning)
	rotting := c.nodes[3]
	c.follow(14, c.nodes[0], rotting)
	needs := rotting.Store.Needs(8)
	for _, hash := range needs[:2] {
		rotting.memory().Damage("data/pieces/"+hex.EncodeToString(hash[:]), 0)
	}
	c.run(time.Duration(len(needs))*pieceScrubInterval + mendPatience)
	for _, hash := range needs {
		if _, err := rotting.Store.Piece(hash); err != nil {
			t.Error(err)
		}
	}
}

func TestWithoutTheOpeningPositionsItWaitsForACheckpoint(t *testing.T) {
	c := newCluster(t, 4, keeping)
	newcomer := c.nodes[3]
	newcomer.forgetOpening()
	c.follow(7, c.nodes[:3]...)
	c.reach(newcomer)
	c.run(2 * stuckAfter)
	c.follow(14, c.nodes[:3]...)
	must.Succeed(t, c.catchUp(newcomer))
	if !slices.Equal(newcomer.applied, heights(8, 14)) {
		t.Fatalf("applied %v", newcomer.applied)
	}
}

func TestSnapshotSyncFetchesMorePiecesThanItAsksForAtOnce(t *testing.T) {
	testkit.Slow(t)
	c := newClusterOfPieces(t, 4, pruning, maxPiecesAhead+2)
	c.nodes[3].forgetOpening()
	c.follow(14, c.nodes[0])
	must.Succeed(t, c.catchUp(c.nodes[3]))
	if asked(askState, c.nodes) <= maxPiecesAhead {
		t.Fatalf("it took only %d pieces", asked(askState, c.nodes))
	}
}

func TestUsesSnapshotSyncOnlyWhenThatIsQuicker(t *testing.T) {
	c := newCluster(t, 4, keeping)
	far, near := c.nodes[2], c.nodes[3]
	c.follow(60, near)
	c.follow(76, c.nodes[:2]...)
	must.Succeed(t, c.catchUp(far, near))
	if !slices.Equal(far.applied, heights(72, 76)) || !slices.Equal(near.applied, heights(61, 76)) {
		t.Fatalf("applied %v and %v", far.applied, near.applied)
	}
}

// They have been away for too long to fetch only the changes.
func TestACrowdWithFewToServeItPrefersBlocksToAWholeCheckpoint(t *testing.T) {
	c := newCluster(t, 12, keeping)
	c.follow(1, c.nodes...)
	c.follow(172, c.nodes[0])
	for _, n := range c.nodes {
		n.ExtraPieces = 4
	}
	alone, crowd := c.nodes[1], c.nodes[2:]
	for _, n := range crowd {
		n.stop()
	}
	if must.Succeed(t, c.catchUp(alone)); alone.applied[0] != 168 {
		t.Fatalf("by itself a relay went on from height %d", alone.applied[0])
	}
	alone.stop()
	for _, n := range crowd {
		n.restart()
		n.ExtraPieces = 4
	}
	must.Succeed(t, c.catchUp(crowd...))
	if jumped := slices.DeleteFunc(slices.Clone(crowd), func(n *node) bool { return n.applied[0] == 2 }); len(jumped) > len(c.nodes)/3 {
		t.Fatalf("%d of them fetched a checkpoint", len(jumped))
	}
}

func TestFetchesNoBlockThatSnapshotSyncSkips(t *testing.T) {
	c := newCluster(t, 4, keeping)
	c.follow(76, c.nodes[:3]...)
	refuse(busy, func(request message) bool {
		if (request.kind == askBlocks || request.kind == askBatches) && request.height <= 72 {
			t.Errorf("it asked for height %d", request.height)
		}
		return false
	}, c.nodes[:3]...)
	must.Succeed(t, c.catchUp(c.nodes[3]))
}

// The chain moves on while the first is fetched. By 126 the changes will do, and by 222 they won't.
func TestASlowSnapshotSyncIsFinishedAndOnlyTheChangesFollow(t *testing.T) {
	for tip, want := range map[int][]uint64{126: append([]uint64{64}, heights(120, 126)...), 222: heights(64, 222)} {
		c := newCluster(t, 4, store.Options{KeepHeights: 1, KeepCheckpoints: 32, SegmentSize: 8 << 10})
		returning := c.nodes[3]
		c.nodes[1].stop() // A crowd would not fetch another checkpoint in any case.
		c.nodes[2].stop()
		c.follow(70, c.nodes[0])
		refuse(busy, func(request message) bool { return request.kind == askState }, c.nodes[0])
		c.reach(returning)
		c.run(stuckAfter / 2)
		c.follow(tip, c.nodes[0])
		c.nodes[0].conduct = nil
		must.Succeed(t, c.catchUp(returning))
		if applied := returning.applied; !slices.Equal(applied, want) {
			t.Fatalf("with the chain at %d, it applied %v", tip, applied)
		}
	}
}

func TestUsesSnapshotSyncWhenBlocksAreClaimedButNeverSent(t *testing.T) {
	c := newCluster(t, 4, pruning)
	c.follow(62, c.nodes[3])
	c.follow(70, c.nodes[:2]...)
	// With so small a gap, blocks look quicker than the checkpoint.
	refuse(unavailable, func(request message) bool { return request.kind == askBlocks && request.height <= 64 }, c.nodes[:2]...)
	must.Succeed(t, c.catchUp(c.nodes[3]))
}

func TestTurnsToANewerCheckpointWhenItsOwnIsPruned(t *testing.T) {
	c := newCluster(t, 4, pruning)
	returning := c.nodes[3]
	c.follow(70, c.nodes[0])
	refuse(busy, func(request message) bool { return request.kind == askState && request.height == 64 }, c.nodes[0])
	c.reach(returning)
	c.run(2 * time.Second)
	c.follow(100, c.nodes[0])
	must.Succeed(t, c.catchUp(returning))
}

func TestFindsTheOnlyLivingPeer(t *testing.T) {
	c := newCluster(t, 60, keeping)
	c.follow(6, c.nodes[41])
	for _, n := range c.nodes[:59] {
		switch {
		case n.index == 41:
		case n.index%2 == 0:
			n.stop()
		default:
			refuse(0, func(message) bool { return true }, n)
		}
	}
	must.Succeed(t, c.catchUp(c.nodes[59]))
}

func flipABit(_ *cluster, body []byte) []byte {
	body[len(body)/2] ^= 1
	return body
}

var lies = map[string]struct {
	about kind
	tell  func(c *cluster, body []byte) []byte
}{
	"proof short of a quorum": {askBlocks, func(c *cluster, body []byte) []byte {
		block := must.Get(decodeBlocks(body))[0]
		block.Final.Finality.Seal = c.network.Certify(block.Final.Finality.Seal.Statement, 0, 1)
		return block.Summary.Append(block.Final.Append(nil))
	}},
	"altered summary": {askBlocks, func(_ *cluster, body []byte) []byte {
		body[len(body)-1] ^= 1
		return body
	}},
	"other height": {askBlocks, func(c *cluster, _ []byte) []byte {
		return must.Get(c.author.Replica.Listing(70)).Summary.Append(c.finals[69].Append(nil))
	}},
	"altered block":    {askBlocks, flipABit},
	"no blocks":        {askBlocks, func(*cluster, []byte) []byte { return nil }},
	"altered batch":    {askBatches, flipABit},
	"extra batches":    {askBatches, func(_ *cluster, body []byte) []byte { return slices.Repeat(body, 2) }},
	"altered manifest": {askManifest, flipABit},
	"altered state":    {askState, flipABit},
}

// Each lie is told while the honest peer claims to be busy, so that it is sure to be heard.
func TestLiarsAreBannedAndChangeNothing(t *testing.T) {
	for name, lie := range lies {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 4, keeping)
			honest, liar, returning := c.nodes[0], c.nodes[1], c.nodes[3]
			c.follow(70, honest, liar)
			liar.conduct = func(request, reply message) *message {
				if request.kind == lie.about {
					reply.body = lie.tell(c, reply.body)
				}
				return &reply
			}
			refuse(busy, func(request message) bool { return request.kind == lie.about && !returning.banned.Has(1) }, honest)
			must.Succeed(t, c.catchUp(returning))
			if !returning.banned.Has(1) || returning.banned.Len() != 1 {
				t.Fatalf("banned: %v", returning.banned)
			}
		})
	}
}

func TestPeersThatPromiseButDontDeliverCostLittle(t *testing.T) {
	for _, excuse := range []kind{0, busy, unavailable} {
		c := foundCluster(t, 12, keeping, never)
		c.follow(60, c.nodes[:11]...)
		refuse(excuse, func(request message) bool { return request.kind != askHoldings }, c.nodes[3:11]...)
		began := c.now
		must.Succeed(t, c.catchUp(c.nodes[11]))
		if took := c.now.Sub(began); took > 10*time.Second || excuse == 0 && asked(askBatches, c.nodes[3:11]) > 8*maxPerSource {
			t.Errorf("excuse %d: it took %v, and they were asked %d times", excuse, took, asked(askBatches, c.nodes[3:11]))
		}
	}
}

// Under a third of the stake can be most of the relays.
func TestAMajorityOfSilentRelaysDelaysAReturnOnlyBriefly(t *testing.T) {
	c := foundCluster(t, 100, keeping, never)
	honest, silent, returning := c.nodes[:10], c.nodes[10:99], c.nodes[99]
	c.follow(120, c.nodes[0])
	for _, n := range slices.Concat(honest[1:], silent) {
		n.serve(c.nodes[0].Store, c.nodes[0].Replica)
	}
	refuse(0, func(request message) bool { return request.kind != askHoldings }, silent...)
	for range 4 {
		returning.files = disk.NewMemory()
		returning.restart()
		c.run(time.Second)
		began := c.now
		must.Succeed(t, c.catchUp(returning))
		if took := c.now.Sub(began); took > 10*time.Second {
			t.Errorf("it took %v", took)
		}
	}
}

func TestResumesWhereverTheDiskFails(t *testing.T) {
	c := newCluster(t, 4, keeping)
	c.follow(70, c.nodes[:3]...)
	returning := c.nodes[3]
	crashes := 0
	for steps := 0; returning.height() < 70; steps += 3 {
		returning.memory().FailAfter(steps, syscall.ENOSPC)
		if err := c.catchUp(returning); err != nil {
			crashes++
			if !errors.Is(err, syscall.ENOSPC) {
				t.Fatal(err)
			}
		}
		before := returning.height()
		returning.losePower()
		if returning.height() < before {
			t.Fatalf("height %d after the crash, %d before", returning.height(), before)
		}
	}
	must.Succeed(t, c.catchUp(returning))
	if crashes < 5 {
		t.Fatalf("only %d crashes", crashes)
	}
}

func TestPiecesAlreadyHeldAreNotFetchedAgain(t *testing.T) {
	c := newClusterOfPieces(t, 4, pruning, 3)
	server, returning := c.nodes[0], c.nodes[3]
	returning.forgetOpening()
	c.follow(70, server)
	needs, given := server.Store.Needs(64), map[chain.Hash]int{}
	// A process numbers its requests from a random start. One of the first's may still be on its way when it has ended.
	firstID := returning.fetcher.nextID
	refuse(busy, func(request message) bool {
		if slices.Contains(request.pieces, needs[len(needs)-1]) && request.id-firstID < 1<<20 {
			return true
		}
		for _, hash := range request.pieces {
			given[hash]++
		}
		return false
	}, server)
	c.reach(returning)
	c.run(3 * stuckAfter)
	if len(given) == 0 || returning.height() > 0 {
		t.Fatalf("it was given %d pieces, and is at height %d", len(given), returning.height())
	}
	returning.restart()
	returning.forgetOpening()
	must.Succeed(t, c.catchUp(returning))
	if len(given) != len(needs) || slices.Max(slices.Collect(maps.Values(given))) > 1 {
		t.Fatalf("of %d pieces, these were sent so often: %v", len(needs), given)
	}
}

// The only relay that stayed sends the first to return every answer but one, and the second none.
func TestRelaysInSnapshotSyncPassPiecesOn(t *testing.T) {
	c := newClusterOfPieces(t, 4, pruning, 3)
	server, first, second := c.nodes[0], c.nodes[2], c.nodes[3]
	first.forgetOpening()
	second.forgetOpening()
	c.follow(70, server)
	refuse(busy, func(request message) bool { return slices.Contains(request.pieces, server.Store.Needs(64)[0]) }, server)
	c.reach(first)
	c.run(stuckAfter / 2)
	refuse(busy, func(request message) bool { return request.kind == askState }, server)
	c.reach(second)
	c.run(stuckAfter / 3)
	if staged := second.unlistedPieces(); len(staged) < 2 || !slices.Equal(staged, first.unlistedPieces()) || first.height() > 0 {
		t.Fatalf("it has %d of the first's %d pieces, with that at height %d", len(staged), len(first.unlistedPieces()), first.height())
	}
	refuse(busy, func(message) bool { return false }, server)
	must.Succeed(t, c.catchUp(first, second))
}

func TestAStagedPieceThatIsDamagedIsFetchedAgain(t *testing.T) {
	c := newCluster(t, 4, pruning)
	returning := c.nodes[3]
	c.follow(70, c.nodes[0])
	c.reach(returning)
	var staged []string
	c.runUntil(time.Minute, func() bool {
		staged = must.Get(returning.files.List("data/pieces"))
		return len(staged) > 0
	})
	returning.memory().Damage("data/pieces/"+staged[0], 0)
	must.Succeed(t, c.catchUp(returning))
}

func TestThoseWhoHaveCaughtUpServeTheRest(t *testing.T) {
	c := newCluster(t, 20, pruning)
	stayed, first, rest := c.nodes[:2], c.nodes[2:10], c.nodes[10:]
	c.follow(58, first[4:]...)
	c.follow(58, rest[4:]...)
	c.follow(70, stayed...)
	must.Succeed(t, c.catchUp(first...))
	for _, n := range stayed {
		n.stop()
	}
	must.Succeed(t, c.catchUp(rest...))
}

func TestTheSameSeedsGiveTheSameRun(t *testing.T) {
	play := func() (trace string) {
		c := newCluster(t, 12, archive)
		c.follow(58, c.nodes[6:]...)
		c.follow(70, c.nodes[:2]...)
		must.Succeed(t, c.catchUp(c.nodes...))
		c.run(5 * time.Second)
		for _, n := range c.nodes {
			trace += fmt.Sprintln(c.now, n.asked, n.sent, n.received, n.busy)
		}
		return trace
	}
	if first, second := play(), play(); first != second {
		t.Fatalf("%s\n%s", first, second)
	}
}

func TestBatchesThatAreHereAlreadyAreNotFetched(t *testing.T) {
	c := newCluster(t, 4, keeping)
	lagging := c.nodes[3]
	c.extend(transfers(10))
	c.follow(3, c.nodes[:3]...)
	for at, final := range c.finals {
		for i, digest := range final.Batches {
			must.Succeed(t, lagging.Store.PutBatch(digest, c.batches[at][i]))
		}
	}
	must.Succeed(t, c.catchUp(lagging))
	if count := asked(askBatches, c.nodes); count > 0 {
		t.Errorf("%d requests for batches", count)
	}
}

func FuzzMessages(f *testing.F) {
	certificate := &chain.Certificate{Statement: chain.Statement{Kind: chain.Seal}}
	proof := &chain.Finality{Headers: make([]chain.Header, 2), Validation: certificate, Seal: certificate}
	f.Add(message{kind: askState, id: 1, height: 8, pieces: make([]chain.Hash, 2)}.encode())
	f.Add(message{kind: answered, holdings: holdings{oldest: 1, newest: 300}, body: []byte("\x03one\x03two")}.encode())
	f.Add(replica.Summary{}.Append(chain.FinalBlock{Block: &chain.Block{}, Finality: proof}.Append(nil)))
	f.Fuzz(func(t *testing.T, data []byte) {
		if m, err := decodeMessage(data); err == nil && !bytes.Equal(m.encode(), data) {
			t.Error("a message has two encodings")
		}
		if blocks, err := decodeBlocks(data); err == nil && !bytes.HasPrefix(data, blocks[0].Final.Append(nil)) {
			t.Error("a block has two encodings")
		}
		if _, _, err := checkBatches(data, make([]chain.Hash, 2)); err == nil {
			t.Error("batches that match no digest were taken")
		}
	})
}

func TestCatchingUpOnBlocksLeavesACheckpointThatIsBeingSaved(t *testing.T) {
	c := foundCluster(t, 4, keeping, never)
	standby, piece := c.nodes[3], []byte("a piece that no checkpoint lists yet")
	c.follow(2, c.nodes[:3]...)
	must.Succeed(t, c.catchUp(standby))
	c.runUntil(time.Second, func() bool { return false })
	must.Succeed(t, standby.Store.PutPiece(sha256.Sum256(piece), piece))
	c.follow(4, c.nodes[:3]...)
	must.Succeed(t, c.catchUp(standby))
	if c.runUntil(time.Second, func() bool { return !standby.Store.HasPiece(sha256.Sum256(piece)) }) {
		t.Error("the piece has gone")
	}
}
