package mempool

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/peer"
)

// No door would take these from a mere member, but a validator can offer a relay
// whatever is validly signed, and the relay must be able to read its own batch.
func TestTheShortestInstructionOfEachKindCanBeBatched(t *testing.T) {
	w := newWorld(t, 2, 1)
	w.stalled = true
	secret := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	for _, in := range []instruction.Instruction{
		{Kind: instruction.Suspend}, {Kind: instruction.Reinstate}, {Kind: instruction.Cancel, Target: "t"},
	} {
		in.Ref, in.Expiry = "r", 1
		in.Sign(w.network.ID, instruction.Signer{Secret: secret})
		if err := in.Validate(); err != nil {
			t.Fatal(err)
		}
		item := in.Encode()
		item[len(item)-1] = sound
		w.leaves[0].Send(w.relays[0].index, peer.Batch, message{kind: kindOffer, items: [][]byte{item}}.encode())
		w.until(5*second, "the other relay holds it", func() bool { return w.relays[1].state.vouches(item) })
	}
}

// The liar never answers a ping, and keeps answering requests that it has itself
// invited, as if the batch that matters were just behind those.
func TestAPeerThatKeepsAnsweringCannotHoldOffAskingOthers(t *testing.T) {
	for _, asLeaf := range []bool{false, true} {
		w := newWorld(t, 4, 1)
		w.stalled = true
		w.run(second)
		victim, liar := w.relays[0], w.relays[1]
		if asLeaf {
			victim = w.leaves[0]
			liar = w.nodes[victim.state.feed.relay]
		}
		var withheld chain.Hash
		w.lose = func(from, to stake.Index, m message) bool {
			return to == victim.index && (from == liar.index && (m.kind == kindPong || m.digest == withheld) ||
				from != liar.index && m.kind == kindInventory)
		}
		others := slices.DeleteFunc(slices.Clone(w.relays), func(n *node) bool { return n == victim || n == liar })
		withheld = w.plant(liar, sound, others...)
		w.run(5 * second)
		var trickle func()
		trickle = func() {
			bait := liar.emptyBatch(w.serial)
			liar.Send(victim.index, peer.Batch, message{kind: kindInventory, digests: []chain.Hash{digestOf(bait)}}.encode())
			w.after(time.Millisecond, func() { liar.Send(victim.index, peer.Batch, bait) })
			w.after(35*ms, trickle)
		}
		trickle()
		w.run(200 * ms)
		if victim.has(withheld) {
			t.Fatal("the batch was not withheld")
		}
		victim.do(func(s *state) { s.fetch([]chain.Hash{withheld}, liar.index) })
		w.until(4*second, "the victim has the batch from someone else", func() bool { return victim.has(withheld) })
	}
}

// A few bytes ask for a whole batch, and may do so again and again.
func TestAskingForABatchWithoutPauseGetsOnlyTheServingRate(t *testing.T) {
	const seconds = 3
	for askers, limit := range map[int]int{1: peerServingRate, 3: groupServingRate} {
		w := newWorld(t, 4, 0)
		w.stalled = true
		victim, payload := w.relays[0], batchPayload(Encode(w.relays[0].index, 0, w.itemsOf(flooder, 1024)))
		victim.do(func(s *state) { s.pushToRelays(payload) })
		w.until(5*second, "the victim has the batch", func() bool { return victim.has(digestOf(payload)) })
		served, request := 0, message{kind: kindWant, digests: []chain.Hash{digestOf(payload)}}
		w.lose = func(from, _ stake.Index, m message) bool {
			if from == victim.index {
				served += len(m.payload)
			}
			return false
		}
		for range seconds * 1000 {
			for _, asker := range w.relays[1:][:askers] {
				victim.do(func(s *state) { s.receive(asker.index, request) })
			}
			w.run(ms)
		}
		if served < seconds*limit || served > (seconds+burstSeconds)*limit {
			t.Errorf("%d askers got %d bytes in %d s, at a limit of %d a second", askers, served, seconds, limit)
		}
	}
}
