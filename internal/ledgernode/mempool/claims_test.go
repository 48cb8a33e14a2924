package mempool

import (
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

func TestOnlyATrueDoubleOfWaitingBatchesExcusesACensor(t *testing.T) {
	for _, second := range []string{"true", "forged", "settled", "another number"} {
		w := newStalledWorld(t, 3)
		judge, batcher, censor := w.relays[0], w.relays[1], w.relays[2]
		w.plant(batcher, 1, sound, judge)
		transfer, number, sign := w.makeUp(2, sound), uint8(1), batcher.Sign
		switch second {
		case "forged":
			sign = censor.Sign
		case "settled":
			transfer.final = true
		case "another number":
			number++
		}
		first := w.plant(batcher, 1, sound, judge)
		data := WithClaim(Encode(batcher.index, 0, [][]byte{transfer.encoded}), number, w.network.ID, sign)
		batch, _ := Decode(data)
		censor.sendTo(batchPayload(data), judge)
		w.run(w.interval())
		if isRefused := judge.pool.Censors(w.blockOf(1, first, batch.Digest), nil, w.now); isRefused != (second != "true") {
			t.Errorf("with a second batch that is %s, whether the block is refused is %t", second, isRefused)
		}
	}
}

// A stall has used up the batcher's numbers. A censor then takes only what has a claim.
func TestWhatWasBatchedWithoutAClaimGetsOneWhenABlockLeavesItOut(t *testing.T) {
	w := newStalledWorld(t, 4)
	judge, batcher := w.relays[0], w.relays[1]
	w.load(20, 15*second, batcher)
	w.run(16 * second)
	var claimed []chain.Hash
	for _, h := range judge.pool.held.pending() {
		if judge.pool.hasClaim(h) {
			claimed = append(claimed, h.Digest)
		}
	}
	if len(claimed) != MaxClaims-spareClaims || len(judge.pool.doubles()) > 0 {
		t.Fatalf("%d batches have a claim, or some have the same", len(claimed))
	}
	branch := []*chain.Block{w.blockOf(1, claimed...), w.blockOf(2)}
	w.everywhere(func(n *node) {
		n.pool.Ratified(w.now, branch)
		n.finalize(branch[0])
	})
	w.run(second)
	if !judge.pool.Censors(w.blockOf(3), branch[1:], w.now) {
		t.Error("the next block may leave the rest out too")
	}
}

// A desk has sent its transfer to a liar, and a copy to an honest relay. The liar shows a double to all but that relay.
func TestAFaultyBatchersClaimIsTrustedForOnlyOneBlock(t *testing.T) {
	for number, passes := range map[int]uint64{MaxClaims: 1, 0: 2} {
		w := newStalledWorld(t, 4)
		judge, honest, liar, transfer := w.relays[0], w.relays[1], w.relays[2], w.makeUp(1, sound)
		payload, _ := w.numberedBatchOf(liar, number, transfer)
		double, _ := w.numberedBatchOf(liar, number, w.makeUp(2, sound))
		liar.sendTo(payload, w.relays...)
		liar.sendTo(double, judge)
		w.run(second)
		honest.submit(transfer)
		var branch []*chain.Block
		for range passes {
			branch = append(slices.Clip(branch), w.blockOf(uint64(len(branch)+1)), w.blockOf(uint64(len(branch)+2)))
			w.everywhere(func(n *node) { n.pool.Ratified(w.now, branch) })
			w.run(second)
		}
		if !judge.pool.Censors(w.blockOf(2*passes+1), branch, w.now) {
			t.Errorf("after %d blocks, the next may leave the transfer out too", passes)
		}
	}
}

// The proposer must repack, which would leave no trace of the double. The judge has a batch that the proposer lacks.
func TestAProposerThatRepacksStillShowsADouble(t *testing.T) {
	w := newStalledWorld(t, 4)
	proposer, judge, liar := w.relays[0], w.relays[1], w.relays[3]
	for _, to := range []*node{judge, proposer, proposer} {
		payload, _ := w.numberedBatchOf(liar, 0, w.makeUp(1, sound))
		liar.sendTo(payload, to)
	}
	w.sendSingly(w.relays[2], w.makeUpForAll(6))
	w.run(3 * second)
	block := w.blockOf(1, proposer.pool.Select(w.now, nil)...)
	judge.fetch(block, proposer)
	w.until(second, "the judge holds the block", func() bool { return judge.pool.Holds(block) == chain.Held })
	if judge.pool.Censors(block, nil, w.now.Add(-600*ms)) {
		t.Error("the judge refuses the honest candidate")
	}
}

func TestADoubleInAFinalBlockMakesItsBatchersClaimsVoidForAWhile(t *testing.T) {
	for _, areOld := range []bool{false, true} {
		w := newStalledWorld(t, 2)
		judge, batcher := w.relays[0], w.relays[1]
		var double []chain.Hash
		for range 2 {
			transfer := w.makeUp(1, sound)
			payload, digest := w.numberedBatchOf(batcher, 1, transfer)
			transfer.final, double = areOld, append(double, digest)
			batcher.sendTo(payload, judge)
		}
		w.plant(batcher, 1, sound, judge)
		w.run(second)
		judge.finalize(w.blockOf(1, double...))
		if judge.pool.Censors(w.blockOf(2), nil, w.now) != areOld {
			t.Errorf("with settled batches (%t), the verdict is wrong", areOld)
		}
		for height := range uint64(voidHeights + maxLead) {
			judge.finalize(w.blockOf(height + 2))
		}
		if !judge.pool.Censors(w.blockOf(judge.finalHeight+1), nil, w.now) {
			t.Error("its claims are still void")
		}
	}
}

// outlastNumbers has a censor fill its blocks with the transfers of so many members. It then never owes a place to the few
// that the same members give an honest relay. The first gives it one for each cut, and each other one before it joins in.
func outlastNumbers(t *testing.T, plotters int) {
	w := newStalledWorld(t, 3, smallBlocks)
	judge, batcher, censor := w.relays[0], w.relays[1], w.relays[2]
	var branch []*chain.Block
	stuffed := func(plotters int) *chain.Block {
		var stuffing []chain.Hash
		for range 5 {
			var transfers []*transfer
			for index := range 900 {
				transfers = append(transfers, w.makeUp(uint64(1+index%plotters), sound))
			}
			payload, digest := w.numberedBatchOf(censor, MaxClaims, transfers...)
			censor.sendTo(payload, judge, batcher)
			stuffing = append(stuffing, digest)
		}
		w.run(second)
		return w.blockOf(uint64(len(branch)+1), stuffing...)
	}
	w.every(cutSpacing, 12*second, func() { batcher.submit(w.makeUp(1, sound)) })
	w.run(13 * second)
	for joined := 1; joined <= plotters; joined++ {
		batcher.submit(w.makeUp(uint64(joined+1), sound)) // The last of these is the victim's.
		block := stuffed(joined)
		if judge.pool.Censors(block, branch, w.now) {
			t.Fatalf("block %d owes something a place, so the batcher's numbers were not used up", block.Height)
		}
		branch = append(slices.Clip(branch), block, w.blockOf(block.Height+1))
		w.everywhere(func(n *node) { n.pool.Ratified(w.now, branch) })
		w.run(500 * ms)
	}
	if !judge.pool.Censors(stuffed(plotters), branch, w.now) {
		t.Error("a second block may leave another member's transfer out too")
	}
}

func TestBatchesThatACensorNeedNeverTakeCannotUseUpABatchersNumbers(t *testing.T) {
	outlastNumbers(t, 1)
	outlastNumbers(t, spareClaims)
}

func TestACensorWithManyMembersKeysCannotUseUpABatchersNumbers(t *testing.T) {
	if openbug.Fails(t, 113, "a second block may leave") {
		return
	}
	outlastNumbers(t, spareClaims+1)
}

// No block takes the first batch before it expires. The censor has kept it, and would show it beside a later one.
func TestANumberIsNotUsedAgainWhileItsExpiredBatchIsStillFresh(t *testing.T) {
	w := newStalledWorld(t, 2)
	judge, batcher := w.relays[0], w.relays[1]
	w.submit(batcher)
	w.run(second)
	kept := judge.pool.held.pending()[0]
	for height := range uint64(pendingRounds + 2) {
		w.run(roundTime)
		w.everywhere(func(n *node) { n.finalize(w.blockOf(height + 1)) })
	}
	if w.run(second); judge.has(kept.Digest) || slices.Contains(batcher.pool.freeNumbers(), kept.claim.number) {
		t.Error("the batch has not expired, or its number is free")
	}
	w.everywhere(func(n *node) { n.finalize(w.blockOf(n.finalHeight+1, judge.pool.held.inOrder[0].Digest)) })
	if free := batcher.pool.freeNumbers(); len(free) != MaxClaims {
		t.Errorf("once its transfer is final, only %v are free", free)
	}
}

// shareABatch has a censor's members each give a quiet relay a few transfers, which then share a batch with the victim's one.
// The censor fills each block with one of those members' transfers, so the batch ranks too high to be owed a place.
func shareABatch(t *testing.T, plotters ...uint64) {
	w := newStalledWorld(t, 3, smallBlocks)
	judge, batcher, censor := w.relays[0], w.relays[1], w.relays[2]
	batcher.submit(w.makeUp(members-1, sound))
	for _, plotter := range plotters {
		batcher.insist(w.makeUpFor(plotter, 3), func(*transfer) {})
	}
	var branch []*chain.Block
	for turn := range 2 {
		w.run(500 * ms)
		var stuffing []chain.Hash
		for range 5 {
			payload, digest := w.numberedBatchOf(censor, MaxClaims, w.makeUpFor(plotters[turn%len(plotters)], 900)...)
			censor.sendTo(payload, judge, batcher)
			stuffing = append(stuffing, digest)
		}
		w.run(second)
		block := w.blockOf(uint64(len(branch)+1), stuffing...)
		if isRefused := judge.pool.Censors(block, branch, w.now); isRefused != (turn == 1) {
			t.Fatalf("whether block %d may leave the victim's transfer out is %t", turn+1, !isRefused)
		}
		branch = append(slices.Clip(branch), block, w.blockOf(block.Height+1))
		w.everywhere(func(n *node) { n.pool.Ratified(w.now, branch) })
	}
}

func TestATransferThatSharesABatchWithACensorsOwnIsLeftOutOnlyOnce(t *testing.T) { shareABatch(t, 1) }

func TestATransferIsLeftOutOnlyOnceThoughACensorsMembersShareItsBatchesInTurn(t *testing.T) {
	if openbug.Fails(t, 122, "whether block 2 may leave") {
		return
	}
	shareABatch(t, 1, 2)
}

// Nothing expires in a stall. The liar keeps within its lane, and passes on replays that an accomplice has claimed.
func TestReplaysWithAClaimAreNotTakenOnceThereIsNoRoom(t *testing.T) {
	w := newStalledWorld(t, 3, smallBlocks)
	victim, accomplice, liar := w.relays[0], w.relays[1], w.relays[2]
	junk := w.settled(1)[:100]
	w.every(125*ms, 150*second, func() {
		payload, _ := w.numberedBatchOf(accomplice, 0, junk...)
		liar.sendTo(payload, victim)
	})
	w.run(150 * second)
	if held, room := victim.pool.held.totalWaiting, victim.pool.limits.intake/2; held > room+smallBatch || held < room {
		t.Errorf("it holds %d kB, with room for %d", held>>10, room>>10)
	}
}
