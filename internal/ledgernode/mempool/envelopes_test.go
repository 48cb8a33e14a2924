package mempool

import "testing"

func TestABusyRelayChecksBatchesTogetherUnlessABlockWaits(t *testing.T) {
	w := newStalledWorld(t, 4)
	n, batcher := w.relays[0], w.relays[3]
	n.pool.NextOpening(w.now, w.now.Add(5*second), batcher.index)
	w.plant(batcher, busyEnvelopes, sound, n)
	w.run(second)
	before := n.verifications
	for range 10 {
		w.plant(batcher, 1, sound, n)
		w.run(2 * ms)
	}
	if w.run(gatherTime); n.verifications != before+1 || n.pool.intake.uncheckedBytes > 0 {
		t.Errorf("it made %d checks, and %d bytes still wait", n.verifications-before, n.pool.intake.uncheckedBytes)
	}
	named := w.plant(batcher, 1, sound, n)
	w.run(2 * ms)
	n.fetch(w.blockOf(1, named), batcher)
	if w.run(ms); !n.has(named) {
		t.Error("a block waits for the gathering")
	}
}

func TestAnEnvelopeIsAReplayOnlyIfAllOfItIsAnswered(t *testing.T) {
	for _, open := range []int{-1, 0, 50, 99} {
		w := newStalledWorld(t, 3)
		transfers := w.makeUpMany(1, 100)
		for i, one := range transfers {
			one.final = i != open
		}
		payload, _ := w.batchOf(w.relays[1], w.enclose(transfers...))
		w.relays[1].sendTo(payload, w.relays[0])
		w.run(second)
		pool := w.relays[0].pool
		if isFresh := open >= 0; pool.Censors(w.blockOf(1), nil, w.now) != isFresh || (len(pool.Select(w.now, nil)) == 1) != isFresh {
			t.Errorf("with instruction %d unanswered, whether a block must take it is not %v", open, isFresh)
		}
	}
}

// Without their signatures, replays take the fewest bytes for the time that they waste.
func TestARelayThatReplaysLargeEnvelopesWithoutPauseIsLeftUnread(t *testing.T) {
	w := newStalledWorld(t, 40, smallBlocks)
	victim, liar, junk := w.relays[0], w.relays[3], w.enclose(w.settled(1)...)
	w.every(20*ms, 10*second, func() {
		payload, _ := w.batchOf(liar, junk, junk, junk, junk, junk, w.makeUp(2, sound))
		liar.sendTo(payload, victim)
	})
	w.run(10 * second)
	if read := int(victim.pool.Stats().ReceivedBytes); read > victim.pool.limits.block || len(victim.unread) != 1 {
		t.Errorf("it read %d KB, and left %d relays unread", read>>10, len(victim.unread))
	}
}
