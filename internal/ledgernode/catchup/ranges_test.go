package catchup

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledger/refs"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// newGap has an archive skip some blocks that one peer has. Each has a ref of its own, and as many more transfers as size says.
func newGap(t *testing.T, heights int, size func() int) (c *cluster, keeper, returning *node) {
	c = newCluster(t, 4, archive)
	keeper, returning = c.nodes[0], c.nodes[3]
	c.nodes[1].stop() // A crowd would not fetch a checkpoint.
	c.nodes[2].stop()
	for len(c.finals) < heights+6 {
		c.extend(append(transfers(size()), transfer(fmt.Sprint("height-", len(c.finals)))))
	}
	c.follow(len(c.finals), keeper)
	must.Succeed(t, c.catchUp(returning))
	if gaps := returning.Store.Gaps(); len(gaps) != 1 || gaps[0].Last < uint64(heights-1) {
		t.Fatalf("it lacks only %v", gaps)
	}
	return c, keeper, returning
}

// Whatever the sizes and the crowding, the time goes by the bytes, and by 20 heights a second, which no chain exceeds.
func TestARepairTakesNoLongerThanTheChainTookToGrow(t *testing.T) {
	testkit.Slow(t)
	const heights, heightsPerSecond, bytesPerSecond = 304, 20, 500 << 10
	for seed := range uint64(4) {
		random := rand.New(rand.NewPCG(seed, 0))
		slowdown, largest := []float64{1, 2, 16, 1}[seed], []int{1, 30, 5, 3000}[seed]
		c, _, returning := newGap(t, heights, func() int { return random.IntN(largest) * (random.IntN(40) / 39) })
		returning.SlowDown(slowdown)
		c.runUntil(time.Minute, func() bool { return len(returning.repairs.underWay) > 0 })
		began, bytes := c.now, len(slices.Concat(slices.Concat(c.batches...)...))
		returning.awaitWholeHistory()
		if took := c.now.Sub(began); took.Seconds() > float64(heights)/heightsPerSecond+float64(bytes)/bytesPerSecond {
			t.Errorf("seed %d: %d heights and %d bytes took %v", seed, heights, bytes, took)
		}
		returning.losePower()
		returning.awaitSignatures()
	}
}

func TestAPeerThatSendsNoRangesStillFillsAGap(t *testing.T) {
	_, keeper, returning := newGap(t, 64, func() int { return 1 })
	keeper.isReleased = true
	if returning.awaitSignatures(); returning.banned.Len() > 0 {
		t.Error("it was banned")
	}
}

func TestSignaturesComeInRangesToo(t *testing.T) {
	c := newCluster(t, 4, archive)
	returning := c.nodes[3]
	for len(c.finals) < 100 {
		c.extend(transfers(2))
	}
	c.follow(100, c.nodes[:3]...)
	refuse(unavailable, func(request message) bool { return request.kind == askManifest }, c.nodes[:3]...)
	must.Succeed(t, c.catchUp(returning))
	before := asked(askBlocks, c.nodes)
	if unsigned := returning.Store.Unsigned(); len(returning.Store.Gaps()) > 0 || len(unsigned) == 0 {
		t.Fatalf("it lacks the blocks %v, and the signatures of %v", returning.Store.Gaps(), unsigned)
	}
	returning.awaitSignatures()
	if requests := asked(askBlocks, c.nodes) - before + asked(askSignedBatches, c.nodes); requests > 50 {
		t.Errorf("100 heights took %d requests", requests)
	}
}

// The budget stops the repair at some height, with the rest of its pass still to do.
func TestAnArchiveFindsTheRefsOfWhatItHasRepairedBeforeThePassEnds(t *testing.T) {
	c, keeper, returning := newGap(t, 200, func() int { return 0 })
	c.run(scrubInterval)
	c.follow(len(c.finals)+8, keeper, returning)
	c.runUntil(time.Minute, func() bool { return returning.Store.FirstGap().First > 100 })
	returning.repairs.budget.charge(c.now, 600*gapRate)
	c.run(3 * scrubInterval)
	c.follow(len(c.finals)+8, keeper, returning)
	index := returning.Store.ArchivedRefs()
	if found := must.Get(index.Lookup(refs.NameOf(0, "height-50").Key, index.First(), index.Len())); len(found) == 0 || returning.Store.FirstGap() == (store.Gap{}) {
		t.Errorf("with the gaps %v, it finds %v", returning.Store.Gaps(), found)
	}
}

// The mender may ask for a piece that every peer has since removed.
func TestARequestThatNobodyCanAnswerSlowsNoRepair(t *testing.T) {
	c, keeper, returning := newGap(t, 64, func() int { return 1 })
	keeper.isReleased = true
	returning.mender.fetch(c.now, []chain.Hash{{1}})
	returning.mender.request = nil // So it is never given up.
	c.runUntil(time.Minute, func() bool { return len(returning.repairs.underWay) > 0 })
	began := c.now
	if returning.awaitWholeHistory(); c.now.Sub(began) > 15*time.Second {
		t.Errorf("64 heights took %v", c.now.Sub(began))
	}
}

// Heights that went unsealed have long proofs, and each honest peer may have had its own from another seal.
func TestPeersWhoseLongProofsDifferSlowNoRepair(t *testing.T) {
	c, keeper, returning := newGap(t, 64, func() int { return 1 })
	other := c.nodes[1]
	other.restart()
	returning.Health.LinkChanged(2, false, c.now)
	c.follow(len(c.finals), other)
	var headers []chain.Header
	for _, final := range c.finals {
		headers = append(headers, final.Header)
	}
	for i, peer := range []*node{keeper, other} {
		reach := len(headers) - i
		seal := c.network.Certify(headers[reach-1].Statement(chain.Seal), 0, 1, 2)
		peer.isReleased = true
		peer.conduct = func(request, reply message) *message {
			if request.kind == askBlocks && reply.kind == answered {
				block := must.Get(decodeBlocks(reply.body))[0]
				block.Final.Finality = &chain.Finality{Headers: headers[request.height-1 : reach], Validation: block.Final.Validation, Seal: seal}
				reply.body = block.Summary.Append(block.Final.Append(nil))
			}
			return &reply
		}
	}
	returning.SlowDown(maxRepairSlowdown)
	c.runUntil(time.Minute, func() bool { return len(returning.repairs.underWay) > 0 })
	began := c.now
	if c.runUntil(time.Hour, func() bool { return len(returning.Store.Gaps()) == 0 }); c.now.Sub(began) > 40*time.Second {
		t.Errorf("64 heights took %v", c.now.Sub(began))
	}
}
