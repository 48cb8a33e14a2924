package mempool

import (
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/must"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// sendSingly gives every relay each transfer in a batch of its own.
func (w *world) sendSingly(from *node, transfers []*transfer) (digests []chain.Hash) {
	for _, t := range transfers {
		payload, digest := w.batchOf(from, t)
		from.sendTo(payload, w.relays[:2]...)
		digests = append(digests, digest)
	}
	return digests
}

// makeUpForAll makes so many transfers for each member, with the members in turn.
func (w *world) makeUpForAll(each int) (transfers []*transfer) {
	for i := range each * members {
		transfers = append(transfers, w.makeUp(uint64(i%members), sound))
	}
	return transfers
}

// expectHonestBlock has the first relay propose, and the second judge. It returns the block and its fresh transfers.
func (w *world) expectHonestBlock() (block *chain.Block, served map[*transfer]bool) {
	w.Helper()
	proposer, judge, opening := w.relays[0], w.relays[1], w.now
	proposer.do(func() { block = w.blockOf(1, proposer.pool.Select(w.now, nil)...) })
	w.until(300*ms, "the judge holds the block", func() bool { return judge.pool.Holds(block) == chain.Held })
	if judge.pool.Censors(block, nil, opening) || len(judge.banned) > 0 {
		w.Errorf("an honest block is refused, or %v are banned", judge.banned)
	}
	served = map[*transfer]bool{}
	for _, digest := range block.Batches {
		for _, body := range judge.pool.Get(digest).Bodies {
			served[w.transferOf(body[2:])] = true
		}
	}
	return block, served
}

// A censor has no member's key, and uses up every member's share with copies that each take a place in the list.
func TestABlockOfCopiesOneToABatchIsRefused(t *testing.T) {
	w := newStalledWorld(t, 4)
	transfers := w.makeUpForAll(33)
	for some := range slices.Chunk(transfers, members) {
		payload, _ := w.batchOf(w.relays[2], some...)
		w.relays[2].sendTo(payload, w.relays[:2]...)
	}
	w.run(second)
	padded := w.blockOf(1, w.sendSingly(w.relays[3], transfers[:1024])...)
	w.run(3 * second)
	if judge := w.relays[1].pool; judge.Holds(padded) != chain.Held || !judge.Censors(padded, nil, w.now) {
		t.Error("a block may serve a sixth of what waits")
	}
	if _, served := w.expectHonestBlock(); len(served) != len(transfers) {
		t.Errorf("an honest block has %d of %d transfers", len(served), len(transfers))
	}
}

func TestAProposerRepacksWhatWaitsInTooManyBatches(t *testing.T) {
	w := newStalledWorld(t, 4)
	transfers := w.makeUpForAll(20)
	w.sendSingly(w.relays[2], transfers[:len(transfers)/2])
	w.sendSingly(w.relays[3], transfers[len(transfers)/2:])
	w.run(4 * second)
	if _, served := w.expectHonestBlock(); len(served) != len(transfers) {
		t.Errorf("the block has %d of %d transfers", len(served), len(transfers))
	}
}

func TestAProposerRepacksNoMoreThanItMust(t *testing.T) {
	w := newStalledWorld(t, 4, smallBlocks)
	transfers := w.makeUpForAll(30)
	w.sendSingly(w.relays[2], transfers[:len(transfers)/2])
	w.sendSingly(w.relays[3], transfers[len(transfers)/2:])
	w.run(6 * second)
	block, _ := w.expectHonestBlock()
	if pool := w.relays[0].pool; pool.held.owned[0] != 3 || !pool.Full(block) {
		t.Errorf("it made %d batches of a third of a block", pool.held.owned[0])
	}
}

// No repacking makes these smaller, so a member that floods with them must not get honest blocks refused.
func TestABlockThatIsFullOfLongPathsIsNotPadded(t *testing.T) {
	w := newStalledWorld(t, 4, smallBlocks)
	longestPath := instruction.Path(make([]byte, 18+10*32))
	for range 16 {
		var transfers []*transfer
		for range 200 {
			made := w.makeUp(1, sound)
			in := must.Get(instruction.Decode(made.encoded))
			in.Signatures[0].Path = longestPath
			made.encoded, transfers = in.Encode(), append(transfers, made)
		}
		payload, _ := w.batchOf(w.relays[2], transfers...)
		w.relays[2].sendTo(payload, w.relays[:2]...)
	}
	w.run(4 * second)
	block, served := w.expectHonestBlock()
	if pool := w.relays[0].pool; pool.held.owned[0] > 0 || !pool.Full(block) || len(served) == len(w.transfers) {
		t.Errorf("it made %d batches, and its block has %d of %d transfers", pool.held.owned[0], len(served), len(w.transfers))
	}
}
