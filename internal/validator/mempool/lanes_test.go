package mempool

import (
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/openbug"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

func TestARelayThatSendsReplaysWithoutPauseIsLeftUnread(t *testing.T) {
	for _, way := range []string{"as its own", "in bundles", "the same again", "unsigned"} {
		w := newStalledWorld(t, 40, smallBlocks)
		victim, liar, junk := w.relays[0], w.relays[3], w.settled(1)
		same, _ := w.batchOf(liar, junk...)
		w.every(20*ms, 10*second, func() {
			payload, _ := w.batchOf(liar, junk...)
			switch way {
			case "in bundles":
				batch, _ := Decode(payload[1:])
				payload = message{kind: kindBundle, bundle: liar.pool.sign([]*Batch{batch})}.encode()
			case "the same again":
				payload = same
			case "unsigned":
				payload = batchPayload(Unsigned(payload[1:]))
			}
			liar.sendTo(payload, victim)
		})
		w.run(10 * second)
		if read := int(victim.pool.Stats().ReceivedBytes); read > 3*victim.pool.limits.block || len(victim.unread) != 1 {
			t.Errorf("%s: it read %d KB, and left %d relays unread", way, read>>10, len(victim.unread))
		}
	}
}

// The liar poses as a forwarder, of bundles that their batcher never signed.
func TestARelayThatSendsFalseBundlesWithoutPauseIsReadNoFasterThanItsLane(t *testing.T) {
	if openbug.Fails(t, 110, "it read") {
		return
	}
	w := newStalledWorld(t, 40, smallBlocks)
	victim, liar := w.relays[0], w.relays[3]
	payload, _ := w.batchOf(w.relays[1], w.settled(1)...)
	payload = message{kind: kindBundle, bundle: bundle{batcher: 1, batches: [][]byte{payload[1:]}}}.encode()
	w.every(20*ms, 10*second, func() { liar.sendTo(payload, victim) })
	w.run(10 * second)
	if read := int(victim.pool.Stats().ReceivedBytes); read > 3*victim.pool.limits.block {
		t.Errorf("it read %d KB", read>>10)
	}
}

func TestReplaysThatComeThroughForwardersAreHeldToTheirBatchersLane(t *testing.T) {
	w := newStalledWorld(t, 40, smallBlocks)
	victim, liar, junk, turn := w.relays[0], w.relays[3], w.settled(1), 0
	w.every(20*ms, 10*second, func() {
		payload, _ := w.batchOf(liar, junk...)
		batch, _ := Decode(payload[1:])
		signed := liar.pool.sign([]*Batch{batch})
		signed.group.Add(victim.index)
		turn++
		liar.sendTo(message{kind: kindBundle, bundle: signed}.encode(), w.relays[4+turn%36])
	})
	w.run(10 * second)
	if victim.checked > 10*len(junk) || len(victim.unread) > 0 {
		t.Errorf("it checked %d replays, and left %d forwarders unread", victim.checked, len(victim.unread))
	}
}

// The relay's lane is about 350 transfers a second.
func TestOneRelayMayCarryAllTheLoadWhileOthersReplayIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 13, smallBlocks)
	w.load(2000, 8*second, w.relays[0])
	w.run(2 * second)
	w.every(200*ms, 6*second, func() {
		for _, liar := range w.relays[9:] {
			payload, _ := w.batchOf(liar, w.transfers[len(w.transfers)-2000:][:900]...)
			liar.sendTo(payload, w.relays...)
		}
	})
	w.run(9 * second)
	w.expectWithin(w.interval()+slack, w.transfers, inBlock)
}

// A member shows its transfers to a liar first, which gives them to all but their batcher.
func TestARelayThatIsMadeToLookWastefulKeepsItsLaneForOtherMembers(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 13, smallBlocks)
	framed, liar := w.relays[1], w.relays[12]
	framed.absent = true
	var flood []*transfer
	w.every(100*ms, 16*second, func() {
		for range 200 {
			flood = append(flood, w.makeUp(flooders[0], sound))
		}
		newest := flood[len(flood)-200:]
		payload, _ := w.batchOf(liar, newest...)
		liar.sendTo(payload, w.relays[0])
		liar.sendTo(payload, w.relays[2:]...)
		w.after(100*ms, func() {
			for _, one := range newest {
				framed.submit(one)
			}
		})
	})
	w.load(20, 16*second, framed)
	w.run(20 * second)
	w.expectWithin(2*w.interval()+slack, w.honest(), inBlock)
	if !slices.ContainsFunc(flood, func(one *transfer) bool { return one.refused }) {
		t.Error("it never turned the flood away")
	}
	for _, n := range w.relays {
		if len(n.unread) > 0 {
			t.Errorf("relay %d left %v unread", n.index, n.unread)
		}
	}
}

// In a stall desks send their transfers again, and a liar's copies have reached another relay first.
func TestAnHonestRelayThatBatchesCopiesForManyMembersIsNotLeftUnread(t *testing.T) {
	w := newStalledWorld(t, 24)
	judge, honest, liar := w.relays[0], w.relays[1], w.relays[2]
	w.lose = func(_, to stake.Index, _ []byte) bool { return to > liar.index }
	w.every(250*ms, 8*second, func() {
		transfers := w.makeUpForAll(5)
		payload, _ := w.batchOf(liar, transfers...)
		liar.sendTo(payload, judge)
		honest.insist(transfers, func(*transfer) {})
	})
	w.run(10 * second)
	if !judge.unread[honest.index].IsZero() {
		t.Error("it has left an honest relay unread")
	}
}

// Other relays have dropped the liar's batch, and must fetch a thousand replays for the sake of one transfer.
func TestAProposerNamesNoBatchOfReplaysForOneFreshInstruction(t *testing.T) {
	if openbug.Fails(t, 74, "for one transfer") {
		return
	}
	w := newStalledWorld(t, 3)
	proposer, liar := w.relays[0], w.relays[1]
	payload, digest := w.batchOf(liar, append(w.settled(2), w.makeUp(1, sound))...)
	liar.sendTo(payload, proposer)
	w.run(second)
	if slices.Contains(proposer.pool.Select(w.now, nil), digest) {
		t.Error("it names a full batch for one transfer")
	}
}

func TestABlockNamesNoBatchThatAddsNothing(t *testing.T) {
	w := newStalledWorld(t, 3)
	proposer, liar, waiting := w.relays[0], w.relays[1], w.makeUp(1, sound)
	buried, _ := w.batchOf(liar, append(w.settled(2), waiting)...)
	plain, digest := w.batchOf(w.relays[2], waiting)
	liar.sendTo(buried, proposer)
	w.relays[2].sendTo(plain, proposer)
	w.run(second)
	if selected := proposer.pool.Select(w.now, nil); len(selected) != 1 || selected[0] != digest {
		t.Errorf("it names %d batches, or the one with replays", len(selected))
	}
}

func TestACopyIsFreshOnceItsFirstBatchHasExpired(t *testing.T) {
	w := newStalledWorld(t, 3)
	proposer, liar, waiting := w.relays[0], w.relays[1], w.makeUp(1, sound)
	stray, first := w.batchOf(w.relays[2], waiting)
	plain, digest := w.batchOf(w.relays[2], waiting)
	liar.sendTo(stray, proposer)
	w.relays[2].sendTo(plain, proposer)
	for height := range uint64(strayRounds + 1) {
		w.run(roundTime)
		proposer.finalize(w.blockOf(height + 1))
	}
	if proposer.has(first) || !slices.Contains(proposer.pool.Select(w.now, nil), digest) {
		t.Error("the first is still held, or the copy is skipped")
	}
}

// It has reached the relay as a block made it void, so no proposer will take it.
func TestASubmissionThatCanGetNoOutcomeIsNotBatchedForEver(t *testing.T) {
	w := newWorld(t, 4)
	w.relays[1].absent = true
	w.submit(w.relays[1]).final = true
	w.expectDrained()
}

// The batcher's link to one relay is slow, so a liar can pass each of its batches on before it arrives. Its first batch
// came so late that it had settled.
func TestABatcherIsNotLeftUnreadForBatchesThatALiarHasPassedOnFirst(t *testing.T) {
	for _, inBundles := range []bool{false, true} {
		w := newStalledWorld(t, 13, smallBlocks)
		judge, batcher, liar := w.relays[0], w.relays[1], w.relays[3]
		late, _ := w.batchOf(batcher, w.settled(1)[:10]...)
		batcher.sendTo(late, judge)
		w.every(500*ms, 8*second, func() {
			payload, _ := w.batchOf(batcher, w.makeUpForAll(3)...)
			batcher.sendTo(payload, judge)
			if batch, _ := Decode(payload[1:]); inBundles {
				payload = message{kind: kindBundle, bundle: batcher.pool.sign([]*Batch{batch})}.encode()
			}
			liar.sendTo(payload, judge)
		})
		if w.run(9 * second); len(judge.unread) > 0 {
			t.Errorf("in bundles (%t): it left %v unread", inBundles, judge.unread)
		}
	}
}

// Each bundle has one new batch, which is tiny, and a large one that has been sent before.
func TestLiarsCannotGetAForwarderLeftUnreadByPaddingTheirBundles(t *testing.T) {
	w := newStalledWorld(t, 40, smallBlocks)
	judge, forwarder, junk := w.relays[0], w.relays[3], w.settled(1)
	for _, liar := range w.relays[36:] {
		payload, _ := w.batchOf(liar, junk...)
		old, _ := Decode(payload[1:])
		w.every(100*ms, 5*second, func() {
			payload, _ := w.batchOf(liar, junk[0])
			tiny, _ := Decode(payload[1:])
			signed := liar.pool.sign([]*Batch{tiny, old})
			signed.group.Add(judge.index)
			liar.sendTo(message{kind: kindBundle, bundle: signed}.encode(), forwarder)
		})
	}
	w.run(6 * second)
	if read := int(judge.pool.Stats().ReceivedBytes); len(judge.unread) > 0 || read > 2*judge.pool.limits.block {
		t.Errorf("it read %d KB, and left %v unread", read>>10, judge.unread)
	}
}
