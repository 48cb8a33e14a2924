package catchup

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/mempool"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/machine/job"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// chase has a relay start four heights behind, while two more become final in each gap. It has their batches, and takes so
// long to replay each two. Its peers are up to 160 ms away. It must be level within 20 s.
func chase(t *testing.T, gap, replay time.Duration, hearsSeals bool) {
	const instructions = 60
	c := newCluster(t, 4, keeping)
	servers, returning := c.nodes[1:3], c.nodes[3]
	c.nodes[0].stop()
	c.run(time.Second)
	returning.arrived = map[chain.Hash]*mempool.Batch{}
	returning.price = func(j job.Job) time.Duration {
		if j.Lane == job.Ledger {
			return j.Cost / instructionCost * replay / instructions
		}
		return min(j.Cost, 2*proofCost) // A listing is priced for sixteen blocks, and brings two.
	}
	if hearsSeals {
		returning.Proven = c.provenFrom(3)
	}
	extend := func() {
		c.extend(transfers(instructions))
		for _, data := range c.batches[len(c.batches)-1] {
			batch := must.Get(mempool.Decode(data))
			returning.arrived[batch.Digest] = batch
		}
		c.extend(nil)
		c.follow(len(c.finals), servers...)
	}
	extend()
	for began := c.now; c.now.Sub(began) < 20*time.Second; {
		extend()
		c.reach(returning)
		if c.runUntil(gap, func() bool { return returning.height() == uint64(len(c.finals)) && !returning.Active() }) {
			return
		}
	}
	must.Succeed(t, returning.failure)
	t.Errorf("it is still chasing the chain, and has worked for %v of 20s", returning.busy)
}

func TestARelayCatchesUpWithBlocksThatComeFasterThanItsInquiries(t *testing.T) {
	chase(t, 400*time.Millisecond, 200*time.Millisecond, false)
}

func TestARelayCatchesUpThoughARoundTripAndAReplayTakeLongerThanABlock(t *testing.T) {
	chase(t, 400*time.Millisecond, 300*time.Millisecond, true)
}

// provenFrom stands for a validator that has been hearing the blocks and seals since a height.
func (c *cluster) provenFrom(first uint64) func(uint64) (chain.FinalBlock, bool) {
	return func(height uint64) (chain.FinalBlock, bool) { return c.finals[height-1], height >= first }
}

// Listings that were asked for earlier cover the new blocks too, and come while those blocks' batches are on their way.
func TestBlocksThatConsensusBringsHaveTheirBatchesFetched(t *testing.T) {
	for gap := 20 * time.Millisecond; gap < 400*time.Millisecond; gap += 70 * time.Millisecond {
		c := newCluster(t, 4, keeping)
		servers, returning := c.nodes[:3], c.nodes[3]
		returning.Proven = c.provenFrom(3)
		for range 6 {
			c.extend(transfers(10))
			c.extend(nil)
			c.follow(len(c.finals), servers...)
			c.reach(returning)
			c.run(gap)
		}
		must.Succeed(t, c.catchUp(returning))
		if left := len(returning.fetcher.requests); left > 0 {
			t.Errorf("with %v between blocks, %d requests outlive the catching up", gap, left)
		}
	}
}

// A request that its slot has forgotten would never be withdrawn, and its answer could come after the slot has gone.
func TestALateListingLeavesTheRequestsOfABlockThatConsensusHasBrought(t *testing.T) {
	c := newCluster(t, 4, keeping)
	returning := c.nodes[3]
	returning.Proven = c.provenFrom(1)
	c.extend(transfers(10))
	c.extend(nil)
	c.reach(returning)
	c.run(time.Second)
	first := returning.session.blocks.at(1)
	returning.session.acceptListing([]replica.PastBlock{{Final: first.block.Final, Contents: slices.Clone(first.block.Contents)}})
	if !first.isAsked() {
		t.Error("the block has lost its request for batches")
	}
}

// Bug 1346. Consensus brings it every block, so it has nothing to ask its peers for.
func TestANewRelayHearsOfTheFirstCheckpointThoughConsensusBringsItEveryBlock(t *testing.T) {
	c := newCluster(t, 4, keeping)
	newcomer := c.nodes[3]
	newcomer.forgetOpening()
	newcomer.Proven, newcomer.skipsCheckpoints = c.provenFrom(1), true
	for height := 1; newcomer.height() == 0; height++ {
		if height > 40 {
			t.Fatal("it still has no ledger")
		}
		c.extend(nil)
		c.follow(height, c.nodes[:3]...)
		c.reach(newcomer)
		c.run(time.Second)
	}
}

// Bug 1396. With short blocks only peers can say where the checkpoints are, and consensus leaves it nothing else to ask them.
func TestARelayThatFallsBehindShortBlocksAsksForACheckpoint(t *testing.T) {
	c := newCluster(t, 4, keeping)
	servers, slow := c.nodes[:3], c.nodes[3]
	slow.Proven, slow.skipsCheckpoints = c.provenFrom(1), true
	slow.price = func(j job.Job) time.Duration {
		if j.Lane == job.Ledger {
			return 3 * time.Second
		}
		return j.Cost
	}
	for asked(askManifest, servers) == 0 {
		if len(c.finals) > 40 {
			t.Fatalf("at height %d of %d it has asked for no checkpoint", slow.height(), len(c.finals))
		}
		c.extend(nil)
		c.follow(len(c.finals), servers...)
		c.reach(slow)
		c.run(200 * time.Millisecond)
	}
}

func TestAProofFromConsensusThatIsLongOrThatRetiredKeysCouldForgeIsAskedOfPeers(t *testing.T) {
	for name, spoil := range map[string]func(*cluster, *chain.FinalBlock){
		"sound":   func(*cluster, *chain.FinalBlock) {},
		"retired": func(c *cluster, _ *chain.FinalBlock) { c.network.RetireKeys(1000) },
		"long": func(c *cluster, final *chain.FinalBlock) {
			proof := *final.Finality
			for proof.Headers = nil; !proof.IsLong(); {
				proof.Headers = append(proof.Headers, c.finals[len(proof.Headers)].Header)
			}
			final.Finality = &proof
		},
	} {
		c := newCluster(t, 4, keeping)
		for range 20 {
			c.extend(nil)
		}
		returning, final := c.nodes[3], c.finals[0]
		spoil(c, &final)
		returning.Proven = func(uint64) (chain.FinalBlock, bool) { return final, true }
		returning.post(c.now, func(now time.Time) { returning.Reach(now, 1) })
		c.run(time.Second)
		if isTaken := returning.height() == 1; isTaken != (name == "sound") {
			t.Errorf("a proof that is %s is taken: %v", name, isTaken)
		}
	}
}
