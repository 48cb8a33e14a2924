package catchup

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/must"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/peer"
	"github.com/tidewater-clearing/tidewater/internal/validator/store"
	"github.com/tidewater-clearing/tidewater/internal/validator/store/disk"
)

var (
	archive = store.Options{}
	pruning = store.Options{KeepHeights: 1, SegmentSize: 8 << 10}
)

func TestFetchesBlocksOfAnySizeInOrder(t *testing.T) {
	c := newCluster(t, 4, archive)
	returning := c.nodes[3]
	c.follow(2, c.nodes...)
	c.extend(nil)
	c.extend(transfers(60_000))
	c.follow(7, c.nodes[:3]...)
	must.Succeed(t, c.catchUp(returning))
	if !slices.Equal(returning.applied, []uint64{3, 4, 5, 6, 7}) || returning.height() != 7 || returning.bestProof.Load() != 7 {
		t.Fatalf("applied %v, at height %d of %d", returning.applied, returning.height(), returning.bestProof.Load())
	}
	fetched, err := returning.Store.Batches(4)
	if size := len(slices.Concat(fetched...)); err != nil || size <= fullAnswer || size > len(slices.Concat(c.batches[3]...))/2 {
		t.Fatalf("the large block came as %d bytes, which is too few to need two answers, or has the signatures: %v", size, err)
	}
	must.Succeed(t, returning.Run(t.Context()))
}

func TestJumpsToACheckpointWhenTheBlocksAreGone(t *testing.T) {
	c := newCluster(t, 4, pruning)
	empty, old := c.nodes[2], c.nodes[3]
	c.follow(10, old)
	c.follow(70, c.nodes[:2]...)
	if oldest := c.nodes[0].Store.Oldest(); oldest <= 11 {
		t.Fatalf("heights from %d are kept", oldest)
	}
	must.Succeed(t, c.catchUp(empty))
	must.Succeed(t, c.catchUp(old))
	for _, n := range []*node{empty, old} {
		if staged, _ := n.disk.List("data/pieces"); !slices.Equal(n.applied, []uint64{64, 65, 66, 67, 68, 69, 70}) || len(staged) > 0 {
			t.Fatalf("applied %v, and left %v", n.applied, staged)
		}
	}
	c.follow(80, c.nodes...)
}

// Each checkpoint ends a piece of the ref log, so this has more than a manifest lists.
func TestJumpsOverALongRefLog(t *testing.T) {
	c := foundCluster(t, 4, pruning, 4, nil)
	c.follow(4*70+2, c.nodes[0])
	must.Succeed(t, c.catchUp(c.nodes[3]))
}

func TestJumpsWhenThatIsCheaperUnlessItIsAnArchive(t *testing.T) {
	c := newCluster(t, 4, archive)
	c.follow(44, c.nodes[:2]...)
	plain, keeper := c.nodes[2], c.nodes[3]
	keeper.Archive = true
	must.Succeed(t, errors.Join(c.catchUp(keeper), c.catchUp(plain)))
	if plain.Store.Oldest() != 41 || keeper.Store.Oldest() != 1 {
		t.Fatalf("history from %d, and in the archive from %d", plain.Store.Oldest(), keeper.Store.Oldest())
	}
}

func TestSaysWhyItIsUnfinished(t *testing.T) {
	c := newCluster(t, 4, pruning)
	c.follow(70, c.nodes[:3]...)
	keeper := c.nodes[3]
	keeper.Archive, keeper.timing.patience = true, 300*time.Millisecond
	if err := keeper.Run(t.Context()); !errors.Is(err, ErrUnfinished) || !strings.Contains(err.Error(), "archive") {
		t.Fatal(err)
	}
	for peer := range stake.Index(3) {
		c.links.Stop(peer)
	}
	if err := keeper.Run(t.Context()); !errors.Is(err, ErrUnfinished) || keeper.bestProof.Load() != 70 {
		t.Fatal(err, keeper.bestProof.Load())
	}
}

func TestFindsTheOnlyLivingPeer(t *testing.T) {
	c := newCluster(t, 60, archive)
	c.follow(6, c.nodes[41])
	for peer := range stake.Index(59) {
		switch {
		case peer == 41:
		case peer%2 == 0:
			c.links.Stop(peer)
		default:
			c.links.SetCut(peer, 59, true)
		}
	}
	must.Succeed(t, c.catchUp(c.nodes[59]))
}

// Each lie is told while the honest peer claims to be busy, so that it is sure to be heard.
func TestLiarsAreBannedAndChangeNothing(t *testing.T) {
	flip := func(body []byte) []byte {
		body[len(body)/2] ^= 1
		return body
	}
	lies := map[string]struct {
		about kind
		tell  func(c *cluster, body []byte) []byte
	}{
		"unproved height": {askStanding, func(*cluster, []byte) []byte { return standing{height: 1000}.encode() }},
		"proof short of a quorum": {askStanding, func(c *cluster, _ []byte) []byte {
			block := c.network.Child(&chain.Block{Header: chain.Header{Height: 999}}, chain.Results{})
			proof := c.network.Finalize(block, c.network.Child(block, chain.Results{})).Finality
			proof.Seal = c.network.Certify(proof.Seal.Statement, 0, 1)
			return standing{height: 1000, proof: proof}.encode()
		}},
		"altered block":      {askFinals, func(_ *cluster, body []byte) []byte { return flip(body) }},
		"other height":       {askFinals, func(c *cluster, _ []byte) []byte { return c.finals[0].Append(nil) }},
		"no blocks":          {askFinals, func(*cluster, []byte) []byte { return nil }},
		"altered batch":      {askBatches, func(_ *cluster, body []byte) []byte { return flip(body) }},
		"extra batches":      {askBatches, func(_ *cluster, body []byte) []byte { return slices.Repeat(body, 2) }},
		"altered leg":        {askLeg, func(_ *cluster, body []byte) []byte { return flip(body) }},
		"altered difference": {askDifference, func(_ *cluster, body []byte) []byte { return flip(body) }},
		"altered manifest":   {askManifest, func(_ *cluster, body []byte) []byte { return flip(body) }},
		"altered piece":      {askPiece, func(_ *cluster, body []byte) []byte { return flip(body) }},
	}
	for name, lie := range lies {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 4, archive)
			honest, liar, returning := c.nodes[0], c.nodes[1], c.nodes[3]
			c.links.Stop(2)
			height := 44 // a checkpoint, and then blocks
			if lie.about == askLeg || lie.about == askDifference {
				height, returning.Archive = 47, true
			}
			c.follow(height, honest, liar)
			liar.behave(func(request, reply message) *message {
				if request.kind == lie.about {
					reply.body = lie.tell(c, reply.body)
				}
				return &reply
			})
			var banned atomic.Bool
			honest.behave(func(request, reply message) *message {
				// Sending to a banned peer is refused.
				if !returning.Transport.Send(1, peer.CatchUp, message{kind: busy}.encode()) {
					banned.Store(true)
				} else if request.kind == lie.about {
					return &message{kind: busy, id: request.id}
				}
				return &reply
			})
			must.Succeed(t, c.catchUp(returning))
			if !banned.Load() || returning.bestProof.Load() != uint64(height) {
				t.Fatalf("banned: %v, proved: %d", banned.Load(), returning.bestProof.Load())
			}
		})
	}
}

func TestPeersThatPromiseButDontDeliverArePassedOver(t *testing.T) {
	c := newCluster(t, 8, archive)
	c.follow(30, c.nodes[0], c.nodes[4], c.nodes[5], c.nodes[6])
	for i, excuse := range []kind{0, busy, unavailable} {
		c.nodes[4+i].behave(func(request, reply message) *message {
			switch {
			case request.kind == askStanding:
				return &reply
			case excuse == 0:
				return nil
			}
			return &message{kind: excuse, id: request.id}
		})
	}
	c.nodes[7].Archive = true
	must.Succeed(t, c.catchUp(c.nodes[7]))
	if asked := served(askDifference, c.nodes[4:5]); asked > 8 {
		t.Fatalf("the silent peer was asked %d times", asked)
	}
}

func TestJumpsWhenBlocksAreClaimedButNeverSent(t *testing.T) {
	c := newCluster(t, 4, pruning)
	returning := c.nodes[3]
	c.follow(62, returning)
	c.follow(70, c.nodes[:2]...)
	// With so small a gap, blocks look cheaper than the checkpoint.
	for _, n := range c.nodes[:2] {
		n.behave(func(request, reply message) *message {
			if (request.kind == askFinals || request.kind == askLeg) && request.height <= 64 {
				return &message{kind: unavailable, id: request.id}
			}
			return &reply
		})
	}
	returning.timing.patience = time.Second
	must.Succeed(t, c.catchUp(returning))
}

func TestResumesWhereverTheDiskFails(t *testing.T) {
	c := newCluster(t, 4, archive)
	c.follow(46, c.nodes[:3]...)
	returning := c.nodes[3]
	crashes := 0
	for steps := 0; returning.height() < 46; steps += 3 {
		before := returning.height()
		returning.disk.FailAfter(steps, syscall.ENOSPC)
		if err := c.catchUp(returning); err != nil {
			if crashes++; !errors.Is(err, syscall.ENOSPC) {
				t.Fatal(err)
			}
			before = returning.height()
		}
		if c.crash(3); returning.height() < before {
			t.Fatalf("height %d after the crash, %d before", returning.height(), before)
		}
	}
	must.Succeed(t, c.catchUp(returning))
	if crashes < 5 {
		t.Fatalf("only %d crashes", crashes)
	}
}

func TestPiecesAlreadyHeldAreNotFetchedAgain(t *testing.T) {
	c := newCluster(t, 4, pruning)
	server, returning := c.nodes[0], c.nodes[3]
	c.follow(17, returning)
	c.follow(70, server)
	var mutex sync.Mutex
	var given []uint32
	var restarted atomic.Bool
	server.behave(func(request, reply message) *message {
		mutex.Lock()
		defer mutex.Unlock()
		if request.kind == askPiece {
			if request.index == 8 && !restarted.Load() {
				return &message{kind: busy, id: request.id}
			}
			given = append(given, request.index)
		}
		return &reply
	})
	returning.timing.patience = 2 * time.Second
	if err := returning.Run(t.Context()); !errors.Is(err, ErrUnfinished) {
		t.Fatal(err)
	}
	returning.Replica.Close()
	returning.Store.Close()
	restarted.Store(true)
	c.links.Restart(3)
	must.Succeed(t, c.catchUp(returning))
	// Piece 0 is the state; 1 and 2 are the refs up to heights 8 and 16.
	if slices.Sort(given); !slices.Equal(given, []uint32{0, 3, 4, 5, 6, 7, 8}) {
		t.Fatalf("pieces %v were sent", given)
	}
}

func TestACrowdIsServedByLeavesAndByItself(t *testing.T) {
	c := newCluster(t, 40, archive)
	relays, leaves, crowd := c.nodes[:4], c.nodes[4:24], c.nodes[24:]
	for _, n := range crowd {
		n.Archive = true // or a jump to the checkpoint leaves no differences to count
	}
	c.follow(3, crowd[4:]...)
	c.follow(22, c.nodes[:24]...)
	c.links.SetDelay(10 * time.Millisecond)
	together := func(nodes []*node) {
		var group sync.WaitGroup
		for _, n := range nodes {
			group.Go(func() {
				if err := c.catchUp(n); err != nil {
					t.Error(err)
				}
			})
		}
		group.Wait()
	}
	together(crowd[2:])
	if byRelays, byLeaves := served(askDifference, relays), served(askDifference, leaves); byLeaves == 0 || byRelays > byLeaves/4 {
		t.Fatalf("relays got %d requests and leaves %d", byRelays, byLeaves)
	}
	for peer := range stake.Index(24) {
		c.links.Stop(peer)
	}
	together(crowd[:2])
}

func TestCorruptHistoryIsFetchedAgain(t *testing.T) {
	c := newCluster(t, 4, store.Options{SegmentSize: 8 << 10})
	c.extend(transfers(50))
	c.follow(22, c.nodes...)
	damaged := c.nodes[3]
	for _, liar := range c.nodes[:2] {
		liar.behave(func(request, reply message) *message {
			if request.kind == askOutcomes {
				reply.body[0] ^= 1
			}
			return &reply
		})
	}
	const path = "data/chain/0000000000000001"
	contents, err := disk.ReadFile(damaged.disk, path)
	must.Succeed(t, err)
	damaged.disk.Damage(path, int64(bytes.Index(contents, []byte("bulk-30"))))
	if _, err := damaged.Replica.Outcomes(1); !errors.Is(err, store.ErrCorrupt) {
		t.Fatal(err)
	}
	go damaged.Mend(t.Context())
	eventually(func() bool {
		_, err := damaged.Store.Batches(1)
		return err == nil
	})
	c.crash(3)
	if outcomes, err := damaged.Replica.Outcomes(1); err != nil || outcomes.Len() != 50 {
		t.Fatal(err)
	}
}

func FuzzMessages(f *testing.F) {
	certificate := &chain.Certificate{Statement: chain.Statement{Kind: chain.Seal}}
	proof := &chain.Finality{Headers: make([]chain.Header, 2), Warrant: certificate, Seal: certificate}
	f.Add(message{kind: askPiece, id: 1, height: 8, index: 2}.encode())
	f.Add(message{kind: answered, body: []byte("\x03one\x03two")}.encode())
	f.Add(standing{1, 2, 3, proof}.encode())
	f.Add(chain.FinalBlock{Block: &chain.Block{}, Finality: proof}.Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if m, err := decodeMessage(data); err == nil && !bytes.Equal(m.encode(), data) {
			t.Error("a message has two encodings")
		}
		if s, err := decodeStanding(data); err == nil && !bytes.Equal(s.encode(), data) {
			t.Error("a standing has two encodings")
		}
		if finals, err := decodeFinals(data); err == nil && !bytes.HasPrefix(data, finals[0].Append(nil)) {
			t.Error("a block has two encodings")
		}
		if _, err := checkBatches(data, make([]chain.Hash, 2)); err == nil {
			t.Error("batches that match no digest were taken")
		}
	})
}

func TestBatchesThatAreHereAlreadyAreNotFetched(t *testing.T) {
	c := newCluster(t, 4, archive)
	lagging := c.nodes[3]
	c.extend(transfers(10))
	c.follow(3, c.nodes[:3]...)
	for at, final := range c.finals {
		for i, digest := range final.Batches {
			must.Succeed(t, lagging.Store.PutBatch(digest, c.batches[at][i]))
		}
	}
	must.Succeed(t, c.catchUp(lagging))
	if count := served(askBatches, c.nodes); lagging.height() != 3 || count > 0 {
		t.Errorf("it is at height %d after %d requests for batches", lagging.height(), count)
	}
}
