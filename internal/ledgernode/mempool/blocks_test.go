package mempool

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

func TestHolds(t *testing.T) {
	w := newStalledWorld(t, 3, smallBlocks, func(f *genesis.File) { f.Parameters.MaxBlockBatches = 16 })
	n := w.relays[0]
	good, bad := w.plant(w.relays[1], 1, sound, n), w.plant(w.relays[2], 1, forged, n)
	w.run(second)
	large, many := w.plantMany(12, 1000, w.relays[1], n), w.plantMany(17, 1, w.relays[1], n)
	w.run(second)
	for name, c := range map[string]struct {
		batches []chain.Hash
		want    chain.Availability
	}{
		"nothing": {nil, chain.Held}, "sound": {[]chain.Hash{good}, chain.Held}, "nearly too large": {large[:10], chain.Held},
		"unknown": {[]chain.Hash{good, {1}}, chain.Missing}, "forged": {[]chain.Hash{{1}, bad}, chain.Invalid},
		"repeated": {[]chain.Hash{good, good}, chain.Invalid}, "too large": {large, chain.Invalid}, "too many": {many, chain.Invalid},
	} {
		if got := n.pool.Holds(w.blockOf(1, c.batches...)); got != c.want {
			t.Errorf("%s: %v, not %v", name, got, c.want)
		}
	}
	if !slices.Equal(n.banned, []stake.Index{2}) || n.disk[bad] != nil || n.disk[good] == nil {
		t.Errorf("it banned %v, or stored the wrong batch", n.banned)
	}
}

func TestABatchIsNotHeldUntilItHasBeenChecked(t *testing.T) {
	w := newStalledWorld(t, 2)
	n := w.relays[0]
	n.slowness = 100
	block := w.blockOf(1, w.plant(w.relays[1], 1000, sound, n))
	n.do(func() { n.pool.Ratified(w.now, []*chain.Block{block}) })
	w.run(second)
	if n.pool.Holds(block) != chain.Missing || n.has(block.Batches...) || len(n.pool.Select(w.now, nil)) > 0 || n.changes > 0 {
		t.Fatal("it took the batch on trust")
	}
	w.until(2*second, "it says that the block is held", func() bool { return n.changes == 1 && n.pool.Holds(block) == chain.Held })
}

func TestAForgeryInARatifiedBlockRaisesTheAlarm(t *testing.T) {
	for _, arrivesFirst := range []bool{true, false} {
		w := newStalledWorld(t, 3)
		n := w.relays[0]
		block := w.blockOf(1, w.plant(w.relays[1], 3, forged, n))
		if arrivesFirst {
			n.fetch(block, w.relays[1])
			w.run(second)
		}
		if n.alarm != nil {
			t.Fatal("a mere candidate raised it")
		}
		n.do(func() { n.pool.Ratified(w.now, []*chain.Block{block}) })
		w.run(second)
		if !errors.Is(n.alarm, instruction.ErrBadSignature) || n.pool.Holds(block) != chain.Invalid {
			t.Errorf("the alarm is %v", n.alarm)
		}
	}
}

func TestAnUnknownKeyIsNobodysFaultUntilTheParentIsFinal(t *testing.T) {
	for _, learns := range []bool{true, false} {
		w := newStalledWorld(t, 2)
		behind, ahead := w.relays[0], w.relays[1]
		ahead.knowsNewKey = true
		parent, block := w.blockOf(1), w.blockOf(2, w.plant(behind, 1, newKey, ahead))
		behind.do(func() { behind.pool.Ratified(w.now, []*chain.Block{parent, block}) })
		w.run(3 * second)
		if behind.checked == 0 || behind.pool.Holds(block) != chain.Missing || behind.alarm != nil || behind.banned != nil {
			t.Fatalf("after %d checks, the alarm is %v and %v are banned", behind.checked, behind.alarm, behind.banned)
		}
		behind.knowsNewKey = learns
		behind.do(func() { behind.finalize(parent) })
		w.run(3 * second)
		if behind.has(block.Batches...) != learns || (behind.alarm == nil) != learns {
			t.Errorf("if it learns the key: %v; the alarm: %v", learns, behind.alarm)
		}
	}
}

// unknownKeyBatch is sound but for its last transfer, which is signed with a new key.
func (w *world) unknownKeyBatch() []*transfer {
	return append(w.makeUpMany(1, members), w.makeUp(members-1, newKey))
}

// The liar sends three times what the relays can check, and the honest batcher never proposes.
func TestBatchesWithAnUnknownKeyDoNotStarveTheChecksOfOthers(t *testing.T) {
	w := newWorld(t, 5)
	batcher, liar, junk := w.relays[1], w.relays[4], w.unknownKeyBatch()
	batcher.absent, liar.absent = true, true
	w.every(ms, 8*second, func() {
		payload, _ := w.batchOf(liar, junk...)
		liar.sendTo(payload, w.relays...)
	})
	w.run(second)
	var sent []*transfer
	for range 400 {
		sent = append(sent, w.makeUp(1, sound))
	}
	batcher.insist(sent, func(*transfer) {})
	w.run(7 * second)
	if checked, most := w.relays[0].checked, int(w.height+1)*4*maxVerifications*MaxSize/100; checked > most {
		t.Errorf("a relay checked %d instructions in %d heights", checked, w.height)
	}
	w.expectWithin(w.interval()+slack, sent, inBlock)
}

func TestASenderOfAnUnknownKeyIsHeardAgainAfterTheNextFinalBlock(t *testing.T) {
	w := newStalledWorld(t, 2)
	behind, ahead := w.relays[0], w.relays[1]
	w.plant(ahead, 1, newKey, behind)
	w.run(second)
	behind.knowsNewKey = true
	behind.do(func() { behind.finalize(w.blockOf(1)) })
	digest := w.plant(ahead, 1, newKey, behind)
	w.until(second, "its next batch is held", func() bool { return behind.has(digest) })
}

func TestACandidateWithAnUnknownKeyIsCheckedOnceForEachFinalBlock(t *testing.T) {
	w := newStalledWorld(t, 2)
	behind, ahead := w.relays[0], w.relays[1]
	ahead.knowsNewKey = true
	candidate := w.blockOf(3, w.plant(behind, 1, newKey, ahead))
	behind.fetch(candidate, ahead)
	if w.run(5 * second); behind.checked != 1 {
		t.Errorf("it was checked %d times", behind.checked)
	}
	behind.knowsNewKey = true
	behind.do(func() { behind.finalize(w.blockOf(1)) })
	w.until(300*ms, "it is held", func() bool { return behind.pool.Holds(candidate) == chain.Held })
}

func TestABannedRelaysWaitingForgeriesAreNotChecked(t *testing.T) {
	w := newStalledWorld(t, 2)
	n := w.relays[0]
	for range 60 {
		w.plant(w.relays[1], 1000, forged, n)
	}
	if w.run(5 * second); n.checked > 20_000 || n.pool.lanes.load != 0 {
		t.Errorf("it checked %d of them, and %d bytes wait", n.checked, n.pool.lanes.load)
	}
}

func TestAKnownBodyWithForgedSignaturesIsRefused(t *testing.T) {
	w := newStalledWorld(t, 3)
	genuine := w.submit(w.relays[0])
	forgery := &transfer{encoded: slices.Clone(genuine.encoded)}
	forgery.encoded[len(forgery.encoded)-1] = forged
	for _, n := range w.relays[:2] { // The first has it from a desk, and the second in a batch.
		payload, digest := w.batchOf(w.relays[2], forgery)
		w.relays[2].sendTo(payload, n)
		w.run(second)
		if n.pool.Holds(w.blockOf(1, digest)) != chain.Invalid {
			t.Errorf("relay %d took a known body with forged signatures", n.index)
		}
	}
}

// Or anyone could get a sound batch condemned, by sending it on with other signatures or none.
func TestWrongOrMissingSignaturesSayNothingAgainstABatch(t *testing.T) {
	w := newStalledWorld(t, 3)
	n, batcher, liar := w.relays[0], w.relays[1], w.relays[2]
	payload, digest := w.batchOf(batcher, w.makeUp(1, sound))
	liar.sendTo(PushOf(nil, Unsigned(PeekAt(payload).Batches[0])), n)
	liar.sendTo(append(slices.Clone(payload[:len(payload)-1]), forged), n)
	w.run(second)
	if n.pool.Holds(w.blockOf(1, digest)) != chain.Missing || !slices.Equal(n.banned, []stake.Index{liar.index}) {
		t.Fatalf("it judged the batch, or banned %v", n.banned)
	}
	batcher.sendTo(payload, n)
	w.until(second, "the sound batch is held", func() bool { return n.has(digest) })
}

func TestLeavesAndEmptyBatchesAreTurnedAway(t *testing.T) {
	w := newStalledWorld(t, 2)
	n := w.relays[0]
	payload, digest := w.batchOf(w.relays[1], w.makeUp(1, sound))
	n.pool.Receive(w.now, 2, payload)
	empty := w.plant(w.relays[1], 0, sound, n)
	w.run(second)
	if n.has(digest) || n.pool.Holds(w.blockOf(1, empty)) != chain.Invalid || !slices.Equal(n.banned, []stake.Index{1}) {
		t.Errorf("it banned %v", n.banned)
	}
}

func TestWaitingBatchesAreCheckedTogetherAndJudgedApart(t *testing.T) {
	for _, verdict := range []byte{sound, forged} {
		w := newStalledWorld(t, 7)
		n := w.relays[0]
		var good []chain.Hash
		for range 20 {
			good = append(good, w.plant(w.relays[3], 10, sound, n))
		}
		doubtful := w.plant(w.relays[6], 10, verdict, n)
		w.run(second)
		if !n.has(good...) || n.has(doubtful) != (verdict == sound) || verdict == sound && n.verifications != 2 || slices.Contains(n.banned, 3) {
			t.Errorf("%d checks, and %v are banned", n.verifications, n.banned)
		}
	}
}

func TestOnlyBatchesThatNoOpenHeightNamesExpire(t *testing.T) {
	w := newStalledWorld(t, 2)
	n := w.relays[0]
	unnamed, named := w.plant(w.relays[1], 1, sound, n), w.plant(w.relays[1], 1, sound, n)
	w.run(10 * lifetime * second)
	n.pool.Holds(w.blockOf(100, named))
	for height := range uint64(2 * lifetime) {
		n.finalize(w.blockOf(height + 1))
	}
	if !n.has(unnamed) {
		t.Fatal("a stall made a batch lapse, or too few blocks did")
	}
	n.finalize(w.blockOf(2*lifetime + 1))
	if n.has(unnamed) || !n.has(named) {
		t.Errorf("it has the unnamed batch: %v, and the named: %v", n.has(unnamed), n.has(named))
	}
}

func TestAnOrderedBatchIsNotProposedAgainUnlessItsBlockIsReplaced(t *testing.T) {
	w := newStalledWorld(t, 2)
	n := w.relays[0]
	payload, digest := w.batchOf(w.relays[1], w.makeUp(1, sound))
	w.relays[1].sendTo(payload, n)
	w.run(second)
	block, rival, child := w.blockOf(1, digest), w.blockOf(1), w.blockOf(2)
	for i, c := range []struct {
		branch []*chain.Block
		want   int
	}{{[]*chain.Block{block}, 0}, {[]*chain.Block{rival}, 1}, {[]*chain.Block{block, child}, 0}, {[]*chain.Block{w.blockOf(2)}, 0}} {
		if got := len(n.pool.Select(w.now, c.branch)); got != c.want {
			t.Errorf("step %d: it proposes %d batches", i, got)
		}
	}
	for _, final := range []*chain.Block{block, child, w.blockOf(3), w.blockOf(4)} {
		n.finalize(final)
	}
	w.relays[1].sendTo(payload, n)
	w.run(second)
	if n.has(digest) {
		t.Error("a late copy was taken for new")
	}
	again := w.blockOf(5, digest)
	n.fetch(again, w.relays[1])
	w.relays[1].sendTo(payload, n)
	w.until(second, "a block that names it again can be had", func() bool { return n.pool.Holds(again) == chain.Held })
	if len(n.pool.Select(w.now, nil)) > 0 {
		t.Error("it proposes a final batch")
	}
}

func TestACheckpointDropsWhatItMayHaveCoveredButNoSubmission(t *testing.T) {
	w := newStalledWorld(t, 2)
	n := w.relays[0]
	theirs := w.plant(w.relays[1], 1, sound, n)
	w.submit(n)
	w.run(second)
	n.do(func() { n.finalize(w.blockOf(100)) })
	w.run(second)
	if selected := n.pool.Select(w.now, nil); n.has(theirs) || len(selected) != 1 {
		t.Errorf("it proposes %d batches", len(selected))
	}
}

func TestCensors(t *testing.T) {
	w := newStalledWorld(t, 3, smallBlocks)
	judge, batcher := w.relays[0], w.relays[1]
	expect := func(want bool, when string, batches ...chain.Hash) {
		t.Helper()
		if judge.pool.Censors(w.blockOf(9, batches...), nil, w.now.Add(-600*ms)) != want {
			t.Errorf("%s: the verdict is not %v", when, want)
		}
	}
	expect(false, "nothing waits")
	victim, junk := w.plant(batcher, 1, sound, judge), w.plant(batcher, 1, sound, judge)
	w.run(600 * ms)
	expect(false, "the batches have only just come")
	w.run(100 * ms)
	expect(true, "an empty candidate")
	expect(true, "one batch is left out", junk)
	expect(false, "both are named", victim, junk)

	batcher.made = 0
	fork := w.plantMany(1, 1, batcher, judge)[0]
	w.run(second)
	expect(false, "another batch that its batcher has signed fills the slot", fork, junk)

	honest, censoring := w.blockOf(1, victim), w.blockOf(1, junk)
	honest.Iteration = 100
	judge.do(func() { judge.pool.Ratified(w.now, []*chain.Block{honest}) })
	expect(false, "it is ordered", junk)
	judge.do(func() { judge.pool.Ratified(w.now, []*chain.Block{censoring}) })
	expect(true, "a lower iteration has replaced the block that had it")
}

// Liars give each relay batches of its own, to have it take every honest proposer for a censor.
func TestBatchesShownToOneRelayEachGetNoHonestProposerRefused(t *testing.T) {
	t.Parallel()
	for _, stuffing := range []bool{false, true} {
		w := newWorld(t, 24, smallBlocks)
		w.load(100, 8*second, w.relays[:3]...)
		liars := w.relays[21:]
		w.every(700*ms, 8*second, func() {
			for i, n := range w.relays[:21] {
				payload, _ := w.batchOf(liars[0], w.makeUp(flooders[i%5], sound))
				liars[0].sendTo(payload, n)
			}
		})
		junk := slices.Repeat([]*transfer{w.makeUp(members-1, sound)}, 1000)
		w.every(60*ms, 4*second, func() {
			if payload, _ := w.batchOf(liars[2], junk...); stuffing {
				liars[1].sendTo(payload, w.relays...)
			}
		})
		w.run(11 * second)
		w.expectWithin(w.interval()+slack+3*minFetchWait, w.honest(), inBlock) // Voters must fetch what the proposer alone had, through hubs.
		if w.refusals > 0 {
			t.Errorf("with stuffing %v, honest blocks were refused %d times", stuffing, w.refusals)
		}
	}
}

func TestAgesAreOfInstructionsNotOfBatches(t *testing.T) {
	w := newStalledWorld(t, 2)
	n := w.relays[0]
	old := w.plant(w.relays[1], 1, sound, n)
	w.run(4 * second)
	young := w.plant(w.relays[1], 3, sound, n)
	w.run(second + 40*ms)
	if oldest, mean := n.pool.Ages(w.now, []chain.Hash{old, young, {1}}); oldest.Round(10*ms) != 5*second || mean.Round(10*ms) != 2*second {
		t.Errorf("the oldest is %v, and the mean %v", oldest, mean)
	}
}

func TestABlockOfAnUnknownEpochIsNotJudgedByAnothersLimits(t *testing.T) {
	w := newStalledWorld(t, 2, func(file *genesis.File) { file.Parameters.MaxBlockBatches = 1 })
	n := w.relays[0]
	block := w.blockOf(1, w.plantMany(2, 1, w.relays[1], n)...)
	w.run(second)
	if n.pool.Holds(block) != chain.Invalid {
		t.Error("a block that is too large for its own epoch is not refused")
	}
	block.Electorate = chain.Alone(1)
	if n.pool.Holds(block) != chain.Held {
		t.Error("the block is refused")
	}
}

func TestAFailedBatchTakesNoneWithItThatTheProposerOwes(t *testing.T) {
	for _, slowness := range []time.Duration{0, 12} { // The check fails before the offer comes, or after.
		w := newStalledWorld(t, 3)
		proposer, judge, liar := w.relays[0], w.relays[1], w.relays[2]
		owed, _ := w.batchOf(liar, w.makeUp(1, sound))
		liar.sendTo(owed, judge)
		w.run(2 * second)
		proposer.slowness = slowness
		w.plant(liar, 100, newKey, proposer)
		liar.sendTo(owed, proposer)
		w.run(liar.delay(proposer.index) + ms)
		liar.paused = true
		proposer.do(func() { proposer.pool.Canvass(w.now) })
		w.run(500 * ms)
		if judge.pool.Censors(w.blockOf(1, proposer.pool.Select(w.now, nil)...), nil, w.now.Add(-600*ms)) {
			t.Errorf("with a slowness of %d, the honest candidate is refused", slowness)
		}
	}
}

func TestWhatABlockNamesIsCheckedBeforeAFlood(t *testing.T) {
	w := newStalledWorld(t, 3)
	n, flooder := w.relays[0], w.relays[1]
	flood := w.plantMany(40, 1000, flooder, n)
	n.fetch(w.blockOf(1, flood[39]), flooder)
	w.until(10*second, "it is held", func() bool { return n.has(flood[39]) })
	if slices.ContainsFunc(flood[30:39], func(digest chain.Hash) bool { return n.has(digest) }) {
		t.Error("the flood came first")
	}
}

// The liar has the envelope first, and signs it for a round that is still to come.
func TestAnEnvelopeThatWaitsInALiarsBatchIsBatchedAgain(t *testing.T) {
	for ahead := uint64(1); ahead < lifetime; ahead += 5 {
		w := newWorld(t, 4)
		n, liar, victim := w.relays[0], w.relays[3], w.makeUp(1, sound)
		liar.absent = true
		liar.sendTo(PushOf(nil, w.signedBatch(NewSlot(ahead, liar.index, false, 0), victim.encoded)), n)
		w.until(second, "the relay has the liar's batch", func() bool { return n.holds(victim) })
		n.submit(victim)
		w.run(3 * w.interval())
		w.expectWithin(2*w.interval()+slack, w.transfers, inBlock)
	}
}
