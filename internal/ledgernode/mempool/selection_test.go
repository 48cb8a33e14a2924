package mempool

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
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

func (w *world) makeUpFor(member uint64, count int) (transfers []*transfer) {
	for range count {
		transfers = append(transfers, w.makeUp(member, sound))
	}
	return transfers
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
	if slices.ContainsFunc(judge.pool.waitingSince(opening), judge.pool.owes(block)) {
		w.Error("an honest block would be refused, if every batch had a claim")
	}
	served = map[*transfer]bool{}
	for _, digest := range block.Batches {
		for _, body := range BodiesOf(judge.pool.Get(digest)) {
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

// One interval's load waits in an honest relay's batches. The censor copies three of each member's transfers, one to a
// batch, and fills the rest of the list. Padding is no fault in a ticket's block, and its own member's flood is none.
func TestAFullBlockMayNotHoldMembersToThreeTransfers(t *testing.T) {
	for _, hasTicket := range []bool{true, false} {
		w := newStalledWorld(t, 4)
		judge, liar, honest := w.relays[1], w.relays[2], w.relays[3]
		transfers := w.makeUpForAll(33)
		for some := range slices.Chunk(transfers, members) {
			payload, _ := w.batchOf(honest, some...)
			honest.sendTo(payload, w.relays[:2]...)
		}
		w.run(second)
		var digests []chain.Hash
		if !hasTicket {
			digests = w.plantMany(15, 1000, liar, w.relays[:2]...)
		}
		copies := slices.Repeat(transfers[:3*members], 2)[:judge.pool.limits.blockBatches-len(digests)]
		block := w.blockOf(1, append(digests, w.sendSingly(liar, copies)...)...)
		if hasTicket {
			block.Ticket = new(chain.Ticket)
		}
		w.run(2 * second)
		if judge.pool.Holds(block) != chain.Held || !judge.pool.Censors(block, nil, w.now.Add(-600*ms)) {
			t.Errorf("with a ticket %t, a block may take %d of %d waiting transfers", hasTicket, 3*members, len(transfers))
		}
		w.expectHonestBlock()
	}
}

// A member's older batches have few transfers for their room, by being tiny or by their signatures. Others fill the block.
func TestAMemberGetsItsShareOfABlockHoweverItsTransfersArePacked(t *testing.T) {
	for _, isTiny := range []bool{true, false} {
		w := newStalledWorld(t, 4)
		send := func(transfers ...*transfer) {
			payload, _ := w.batchOf(w.relays[2], transfers...)
			w.relays[2].sendTo(payload, w.relays[:2]...)
		}
		for range 40 {
			if isTiny {
				send(w.makeUp(1, sound))
			} else {
				send(w.makeUpMany(1, 64)...)
			}
		}
		var dense []*transfer
		for range 60 {
			dense = append(dense, w.makeUp(1, sound))
		}
		send(w.enclose(dense...))
		for i := range 1100 {
			send(w.makeUpMany(uint64(2+i%170), 56)...)
		}
		w.run(4 * second)
		_, served := w.expectHonestBlock()
		given := slices.DeleteFunc(slices.Clone(w.transfers), func(one *transfer) bool { return one.member != 1 || !served[one] })
		if len(given) < len(dense) || isTiny && !served[dense[0]] {
			t.Errorf("with tiny batches (%t), the member is given %d transfers, or not the dense ones", isTiny, len(given))
		}
	}
}

// Each batch has been named by a candidate, so no lane has kept it out. The proposer and the judge get them in different orders.
func TestAnHonestBlockIsNotRefusedWhateverMixOfBatchesWaits(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	for seed := range uint64(16) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w, random := newStalledWorld(t, 14, smallBlocks), rand.New(rand.NewPCG(seed, 0))
			batches := w.mixOfBatches(random, seed)
			for _, n := range w.relays[:2] {
				for _, index := range random.Perm(len(batches)) {
					n.pool.queueCheck(batches[index], batches[index].Batcher, 1)
				}
				n.pool.startChecks()
			}
			w.run(4 * second)
			w.expectHonestBlock()
		})
	}
}

func TestAFloodThatIsMixedWithReplaysGetsNoHonestBlockRefused(t *testing.T) {
	w := newStalledWorld(t, 4, smallBlocks)
	junk := w.settled(3)[:30]
	for range 1000 {
		payload, _ := w.batchOf(w.relays[2], append(w.makeUpFor(1, 6), junk...)...)
		for _, n := range w.relays[:2] {
			n.pool.queueCheck(must.Get(Decode(payload[1:])), 2, 1)
		}
	}
	w.plantMany(30, 200, w.relays[3], w.relays[:2]...)
	w.run(4 * second)
	w.expectHonestBlock()
}

// mixOfBatches makes batches with a few transfers of one member. The bits of kinds say which others come in between.
func (w *world) mixOfBatches(random *rand.Rand, kinds uint64) (batches []*Batch) {
	junk := w.settled(3)
	for len(batches) < 80 {
		transfers := w.makeUpFor(1, 1+random.IntN(60))
		switch kinds & (1 << random.IntN(4)) {
		case 1:
			transfers = w.makeUpFor(1, 900)
		case 2:
			transfers = append(transfers, junk[:random.IntN(800)]...)
		case 4:
			transfers = append(transfers, w.makeUpFor(instruction.Anyone, random.IntN(700))...)
		case 8:
			transfers = w.makeUpFor(instruction.Anyone, 1+random.IntN(100))
		}
		payload, _ := w.batchOf(w.relays[2+random.IntN(12)], transfers...)
		batches = append(batches, must.Get(Decode(payload[1:])))
	}
	return batches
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

// The repacked batches are all copies, and come faster than they are checked.
func TestHalfABlockThatAProposerHasRepackedNeedNotBeFetched(t *testing.T) {
	w := newStalledWorld(t, 14, smallBlocks)
	transfers := w.makeUpForAll(36)
	w.sendSingly(w.relays[2], transfers[:len(transfers)/2])
	w.sendSingly(w.relays[3], transfers[len(transfers)/2:])
	w.run(6 * second)
	w.after(35*ms, func() { w.plantMany(4, 900, w.relays[4], w.relays[1]) })
	w.expectHonestBlock()
}

func TestAProposerRepacksNoMoreThanItMust(t *testing.T) {
	w := newStalledWorld(t, 4, smallBlocks)
	transfers := w.makeUpForAll(36)
	w.sendSingly(w.relays[2], transfers[:len(transfers)/2])
	w.sendSingly(w.relays[3], transfers[len(transfers)/2:])
	w.run(6 * second)
	block, _ := w.expectHonestBlock()
	if pool := w.relays[0].pool; pool.held.owned[nobody] != 5 || !pool.Full(block) {
		t.Errorf("it made %d batches of half a block", pool.held.owned[nobody])
	}
}

// Two of these don't fit in a batch, so no repacking makes the block any fuller.
func TestABlockOfLargeEnvelopesIsNotPadded(t *testing.T) {
	w := newStalledWorld(t, 4, smallBlocks)
	w.makeTradesWait(1)
	for range 20 {
		payload, _ := w.batchOf(w.relays[2], w.enclose(w.makeUpMany(1, 1400)...))
		w.relays[2].sendTo(payload, w.relays[:2]...)
	}
	w.run(4 * second)
	block, served := w.expectHonestBlock()
	if pool := w.relays[0].pool; pool.held.owned[nobody] > 0 || !pool.Full(block) || len(served) == len(w.transfers) {
		t.Errorf("it made %d batches, and its block has %d of %d transfers", pool.held.owned[nobody], len(served), len(w.transfers))
	}
}
