package mempool

import (
	"math/rand/v2"
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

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

// heavyEnvelope has about this load, in a few instructions of a costly kind, so that it is quick to make and to open.
func (w *world) heavyEnvelope(member uint64, load int) (envelope *transfer, inside []*transfer) {
	inside = w.makeUpMany(member, max(2, load/1200))
	for _, one := range inside {
		in := must.Get(instruction.Decode(one.encoded))
		one.encoded = (&instruction.Instruction{Kind: instruction.Object, Ref: in.Ref, Expiry: 1, By: member, Signatures: in.Signatures}).Encode()
	}
	return w.enclose(inside...), inside
}

// The load is that of 45,000 transfers a second. A desk that is refused takes a tenth of a second to try another relay.
func TestLargeMembersAmongManyRelaysAreSeldomRefusedWhileBlocksHaveRoom(t *testing.T) {
	testkit.Slow(t)
	const perSecond, gathering = 11 << 20, 500 * ms
	w, random := newWorld(t, 200), rand.New(rand.NewPCG(1, 1))
	var offered, refused int
	var send func(e *transfer, to **node)
	send = func(e *transfer, to **node) {
		if (*to).submit(e); e.refused {
			refused, *to = refused+len(e.encoded), w.relays[random.IntN(len(w.relays))]
			w.after(100*ms, func() { send(e, to) })
		}
	}
	for member := range uint64(members) {
		relay := w.relays[random.IntN(len(w.relays))]
		w.every(gathering, 6*second, func() {
			for left := perSecond / 2 / 6 / (1 + int(member)); left > 0; left -= 480 << 10 {
				e, _ := w.heavyEnvelope(member, min(left, 480<<10))
				offered += len(e.encoded)
				send(e, &relay)
			}
		})
	}
	w.run(2 * second)
	offered, refused = 0, 0
	early := len(w.transfers)
	w.run(7 * second)
	if w.expectWithin(w.interval()+slack, w.transfers[early:], inBlock); refused > offered/4 {
		t.Errorf("%d of %d bytes were refused", refused, offered)
	}
}

// So many batches wait after three slow seconds among 256 relays. Their load is a third of a block.
func TestAProposerThatLacksOnlyPlacesRepacksLittle(t *testing.T) {
	w, size := newStalledWorld(t, 4), 0
	for i := range 1500 {
		payload, _ := w.batchOf(w.relays[2], w.enclose(w.makeUpMany(uint64(i%150), 2+1500/(1+i%150))...))
		w.relays[2].sendTo(payload, w.relays[:2]...)
		size += len(payload)
	}
	w.run(4 * second)
	before := w.relays[1].pool.Stats().ReceivedBytes
	_, served := w.expectHonestBlock()
	if again := int(w.relays[1].pool.Stats().ReceivedBytes - before); again > size/10 || len(served) != len(w.transfers) {
		t.Errorf("%d of %d bytes were sent again, and the block has %d of %d transfers", again, size, len(served), len(w.transfers))
	}
}

// The answers wait in a queue that the kernel can't see, as they do in a virtual machine's tunnel.
func TestLargeAnswersThatAreSecondsLateAreSeldomAskedForAgain(t *testing.T) {
	w := newStalledWorld(t, 20)
	w.encloses = true
	victim, asked := w.relays[0], 0
	w.lose = withoutInventories
	victim.fetch(w.blockOf(1, w.plantMany(30, 2000, w.relays[1], w.relays[2:]...)...), w.relays[2])
	late := w.plantMany(30, 2000, w.relays[1], w.relays[2:]...)
	w.run(5 * second)
	w.lose = func(from, to stake.Index, payload []byte) bool {
		if m, _ := decodeMessage(payload); from == victim.index && m.kind == kindRequest {
			asked += len(m.digests)
		}
		return to == victim.index
	}
	victim.fetch(w.blockOf(1, late...), w.relays[2])
	if w.run(5 * second); asked > 6*len(late) {
		t.Errorf("it asked %d times for %d batches", asked, len(late))
	}
}
