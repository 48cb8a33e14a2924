package mempool

import (
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
)

// Two relays of seven send as fast as others take it. A machine that just carries a block in each interval can't bear more.
func TestReplaysCostOtherRelaysAtMostABlockInEachInterval(t *testing.T) {
	const intervals = 10
	w := newWorld(t, 7, smallBlocks)
	honest, junk := w.relays[:5], w.settled(1)
	w.every(100*ms, intervals*w.interval(), func() {
		for _, liar := range w.relays[5:] {
			payload, _ := w.batchOf(liar, junk...)
			liar.absent = true
			liar.sendTo(payload, honest...)
		}
	})
	w.run(intervals * w.interval())
	limits := honest[0].pool.limits
	if blocks := honest[0].checked * len(junk[0].encoded) / limits.block; blocks > intervals+limits.intake/limits.block {
		t.Errorf("in %d intervals a relay checked %d blocks' worth of replays, and the chain made %d blocks", intervals, blocks, len(w.blocks))
	}
}

// A busy member has a second's worth waiting, at 1,000 a second. The censor gives it a tenth, and fills the block with
// the transfers of a member whose key it has.
func TestAFullBlockMayNotHoldABusyMemberToItsShareForTheSakeOfAFlood(t *testing.T) {
	w := newStalledWorld(t, 3)
	judge, liar, honest := w.relays[0], w.relays[1], w.relays[2]
	var waiting []chain.Hash
	for range 10 {
		var some []*transfer
		for range 100 {
			some = append(some, w.makeUp(1, sound))
		}
		payload, digest := w.batchOf(honest, some...)
		honest.sendTo(payload, judge)
		waiting = append(waiting, digest)
	}
	flood := w.plantMany(35, 1000, liar, judge)
	w.run(3 * second)
	block := w.blockOf(1, append(flood, waiting[0])...)
	if judge.pool.Holds(block) != chain.Held {
		t.Fatal("the censor's batches have not arrived")
	}
	if !judge.pool.Censors(block, nil, w.now) {
		t.Error("a block may give a member 100 of its 1,000 waiting transfers, and another 35,000")
	}
}

// This is the simulator's attack outlast-canvass, for one height. Each refusal costs the height an iteration.
func TestMorePrivateBatchesThanAnOfferListsGetNoHonestProposerRefused(t *testing.T) {
	testkit.Slow(t)
	for name, number := range map[string]func(judge, batch int) int{
		"no claims":                      func(int, int) int { return MaxClaims },
		"a claim on each":                func(_, batch int) int { return batch % MaxClaims },
		"all the numbers for each relay": func(_, batch int) int { return batch },
		"other numbers for each relay":   func(judge, batch int) int { return judge + 8*batch },
		"claims behind those with none":  func(_, batch int) int { return 2*genesis.MinBlockBatches - 1 - batch },
	} {
		t.Run(name, func(t *testing.T) { outlastCanvass(t, number) })
	}
}

func outlastCanvass(t *testing.T, number func(judge, batch int) int) {
	w := newStalledWorld(t, 13, func(f *genesis.File) { f.Parameters.MaxBlockBatches = genesis.MinBlockBatches })
	proposer, judges, liars := w.relays[0], w.relays[1:9], w.relays[9:]
	for index, judge := range judges {
		for batch := range 2 * genesis.MinBlockBatches * len(liars) {
			liar := liars[batch%len(liars)]
			payload, _ := w.numberedBatchOf(liar, number(index, batch/len(liars)), w.makeUp(members-1, sound))
			liar.sendTo(payload, judge)
		}
	}
	w.run(2 * second)
	proposer.do(func() { proposer.pool.Canvass(w.now) })
	w.run(500 * ms)
	opening, block := w.now, w.blockOf(1, proposer.pool.Select(w.now, nil)...)
	for _, judge := range judges {
		judge.fetch(block, proposer)
	}
	w.run(2 * second)
	refusing := slices.DeleteFunc(slices.Clone(judges), func(n *node) bool {
		return n.pool.Holds(block) == chain.Held && !n.pool.Censors(block, nil, opening.Add(-600*ms))
	})
	if len(refusing) > 0 {
		t.Errorf("%d of %d relays refuse the honest candidate", len(refusing), len(judges))
	}
}

// Each relay's line can carry its part of 1,000 transfers a second to all the others, and desks offer three times that.
func TestRelaysThatAreShortOfBandwidthSettleHalfOfWhatTheirLinesCarry(t *testing.T) {
	const relays, carried, transferSize, seconds = 10, 1000, 110, 30
	w := newWorld(t, relays)
	for _, n := range w.relays {
		n.egress = carried / relays * (relays - 1) * transferSize
	}
	w.offer(3*carried, seconds*second)
	w.run(seconds * second)
	if rate := countInBlocks(w.transfers) / seconds; rate < carried/2 {
		t.Errorf("%d a second got into blocks, and %.0f%% of the batches that arrived were copies", rate, 100*w.wasted())
	}
}

// A member's transfers reach the judge just before a final block replaces their key, and the proposer after it. A
// liar's replays fill the proposer's block.
func TestWhatAFinalBlockHasMadeVoidIsNotHeldAgainstAProposer(t *testing.T) {
	w := newStalledWorld(t, 3, smallBlocks)
	proposer, judge, liar := w.relays[0], w.relays[1], w.relays[2]
	void, junk := w.makeUpForAll(1), w.settled(1)
	payload, _ := w.batchOf(liar, void...)
	liar.sendTo(payload, judge)
	w.run(second)
	for _, one := range void {
		one.final = true
	}
	w.everywhere(func(n *node) { n.finalize(w.blockOf(1)) })
	for range 20 {
		payload, _ := w.batchOf(judge, junk...)
		liar.sendTo(payload, proposer, judge)
	}
	w.run(2 * second)
	proposer.do(func() { proposer.pool.Canvass(w.now) })
	w.run(500 * ms)
	block := w.blockOf(2, proposer.pool.Select(w.now, nil)...)
	if judge.pool.Holds(block) != chain.Held {
		t.Fatal("the candidate's batches have not arrived")
	}
	if judge.pool.Censors(block, nil, w.now.Add(-600*ms)) {
		t.Error("the judge refuses the honest candidate")
	}
}

// The other way round: the proposer has a block's worth that it takes for fresh, and the judge knows to be void.
func TestAProposerDoesNotFillItsBlockWithWhatAFinalBlockHasMadeVoid(t *testing.T) {
	w := newStalledWorld(t, 3, smallBlocks)
	proposer, judge, liar := w.relays[0], w.relays[1], w.relays[2]
	for range 12 {
		payload, _ := w.batchOf(liar, w.makeUpForAll(5)...)
		liar.sendTo(payload, proposer)
	}
	w.run(second)
	for _, one := range w.transfers {
		one.final = true
	}
	w.everywhere(func(n *node) { n.finalize(w.blockOf(1)) })
	w.plantMany(3, 1000, liar, proposer, judge)
	w.run(second)
	block := w.blockOf(2, proposer.pool.Select(w.now, nil)...)
	judge.fetch(block, proposer)
	w.until(2*second, "the judge holds the block", func() bool { return judge.pool.Holds(block) == chain.Held })
	if judge.pool.Censors(block, nil, w.now.Add(-600*ms)) {
		t.Error("the judge refuses the honest candidate")
	}
}
