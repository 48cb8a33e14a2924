package mempool

import (
	"crypto/sha256"
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

func sealedOf(encoded ...[]byte) []instruction.Sealed { return ledgertest.Sealed(encoded...) }

func digestOf(batch []byte) chain.Hash { return sha256.Sum256(Unsigned(batch)) }

// large returns an envelope with a load of about 400 KB.
func (w *world) large(member uint64) *transfer { return w.enclose(w.makeUpMany(member, 4000)...) }

// Bug 110.
func TestALiarIsLeftUnreadBeforeAQuarterOfABlockHasBeenReadInVain(t *testing.T) {
	for name, disguise := range map[string]func(w *world, slot Slot, replay *transfer) []byte{
		"its own": func(w *world, slot Slot, replay *transfer) []byte {
			return PushOf(nil, w.signedBatch(slot, replay.encoded))
		},
		"another's copy": func(w *world, slot Slot, replay *transfer) []byte {
			return PushOf(nil, w.signedBatch(slot, w.dispatched(replay, 2)))
		},
		"another's name": func(_ *world, slot Slot, replay *transfer) []byte {
			return PushOf(nil, Encode(2, slot.Serial(), [][]byte{replay.encoded}))
		},
		"to forward": func(w *world, slot Slot, replay *transfer) []byte {
			return PushOf(stake.SetOf(2, 3), w.signedBatch(slot, replay.encoded))
		},
		"an answer": func(w *world, slot Slot, replay *transfer) []byte {
			return AnswerOf(w.signedBatch(slot, replay.encoded))
		},
	} {
		w := newStalledWorld(t, 30)
		victim, liar, replay, sent := w.relays[0], w.relays[1], w.large(1), 0
		w.every(10*ms, 10*second, func() {
			sent++
			liar.sendTo(disguise(w, NewSlot(0, liar.index, sent%2 == 0, sent%60), replay), victim)
		})
		w.until(second, name+": it is left unread", func() bool { return !victim.unread[liar.index].IsZero() })
		load := func() int {
			return int(victim.pool.Stats().ReceivedBytes) / len(replay.encoded) * sealedOf(replay.encoded)[0].Load()
		}
		first := load()
		w.run(10 * second)
		if block := victim.pool.limits.unpaid; first > block/4 || load()-first > block/4 || victim.checked > 0 || w.relays[2].pool.Stats().ReceivedBytes > 0 {
			t.Errorf("%s: it read %d KB at first and %d KB in all, and checked %d", name, first>>10, load()>>10, victim.checked)
		}
	}
}

func TestNobodyCanFillAnothersSlot(t *testing.T) {
	w := newStalledWorld(t, 3)
	n, slot := w.relays[0], NewSlot(0, 1, false, 0)
	forged := WithSignature(Encode(1, slot.Serial(), [][]byte{w.makeUp(1, sound).encoded}), w.network.ID, w.relays[2].Sign)
	w.relays[2].sendTo(PushOf(nil, slices.Repeat([][]byte{forged}, maxPushed)...), n)
	w.run(second)
	if n.pool.Arrived(digestOf(forged)) != nil || n.unread[2].IsZero() {
		t.Error("it took the batch, or goes on checking such signatures")
	}
	if w.give(PushOf(nil, forged), n); len(n.pool.lanes.waiting) > 0 {
		t.Error("a batch that a block names has filled the slot")
	}
}

func TestAForgeryAmongAMessagesBatchesSpoilsOnlyItself(t *testing.T) {
	w := newStalledWorld(t, 4)
	n := w.relays[0]
	batchOf := func(batcher stake.Index, signer *node) []byte {
		return WithSignature(Encode(batcher, NewSlot(0, batcher, false, 0).Serial(), [][]byte{w.makeUp(1, sound).encoded}), w.network.ID, signer.Sign)
	}
	batches := [][]byte{batchOf(1, w.relays[1]), batchOf(2, w.relays[1]), batchOf(3, w.relays[3])}
	w.relays[1].sendTo(PushOf(nil, batches...), n)
	w.run(second)
	for i, batch := range batches {
		if taken := n.pool.Arrived(digestOf(batch)) != nil; taken != (i != 1) {
			t.Errorf("batch %d was taken: %v", i, taken)
		}
	}
}

func TestABulkLaneTakesADispatchOnceAndOnlyWhileItIsGood(t *testing.T) {
	w := newWorld(t, 4)
	n, liar, index := w.relays[0], w.relays[1], 0
	liar.absent = true
	takes := func(envelopes ...[]byte) bool {
		index++
		batch := w.signedBatch(NewSlot(n.pool.lanes.round, liar.index, true, index), envelopes...)
		n.do(func() { n.pool.Receive(w.now, liar.index, PushOf(nil, batch)) })
		return n.pool.Arrived(digestOf(batch)) != nil
	}
	fresh := func(member uint64) []byte { return w.dispatched(w.makeUp(member, sound), liar.index) }
	used, twice, old := fresh(1), fresh(1), fresh(1)
	w.suspended = map[uint64]bool{2: true}
	if !takes(used) || takes(fresh(1), used) || takes(twice, twice) || takes(fresh(2)) || takes(w.makeUp(1, sound).encoded) || takes(w.dispatched(w.makeUp(1, sound), 2)) {
		t.Fatal("it takes the wrong batches")
	}
	for w.now.Sub(epoch) < 5*dispatchLife {
		if w.run(5 * second); takes(used) {
			t.Fatalf("it takes a replay after %v", w.now.Sub(epoch))
		}
	}
	if takes(old) || !takes(fresh(1)) {
		t.Error("it takes a dispatch that has run out, or no new one")
	}
}

func TestRelaysThatReplayFillOnlyTheirExpressLanes(t *testing.T) {
	w := newWorld(t, 30, smallBlocks)
	honest, liars, replay := w.relays[:21], w.relays[21:], w.enclose(w.makeUpMany(flooders[0], 100)...)
	for _, liar := range liars {
		liar.absent = true
		w.every(50*ms, 8*second, func() {
			payload, _ := w.batchOf(liar, replay)
			liar.sendTo(payload, honest...)
		})
	}
	w.load(300, 8*second, honest...)
	w.run(12 * second)
	w.expectWithin(w.interval()+slack+2*minFetchWait, w.honest(), inBlock) // Each relay has taken other replays.
	if most := len(w.blocks) * len(liars) * 4 * 100; w.copies > most || w.refusals > 0 {
		t.Errorf("blocks held %d replays, and were refused %d times", w.copies, w.refusals)
	}
}

// Bug 139.
func TestAProposerReadsLittleOfTheReplaysThatALiarOffers(t *testing.T) {
	w := newStalledWorld(t, 30)
	proposer, liar, replay := w.relays[0], w.relays[1], w.large(1)
	var slots []Slot
	for index := range 2 * proposer.pool.limits.slots {
		slots = append(slots, NewSlot(0, liar.index, index%2 == 0, index/2))
	}
	w.lose = func(_, to stake.Index, payload []byte) bool {
		if m, _ := decodeMessage(payload); to == liar.index && m.kind == kindCanvass {
			w.after(0, func() { liar.sendTo(OfferOf(slots), proposer) })
		} else if to == liar.index {
			for _, slot := range m.slots {
				w.after(0, func() { liar.sendTo(AnswerOf(w.signedBatch(slot, replay.encoded)), proposer) })
			}
		}
		return to == liar.index
	}
	proposer.do(func() { proposer.pool.Canvass(w.now) })
	w.run(second)
	read := int(proposer.pool.Stats().ReceivedBytes)
	if read == 0 || read > proposer.pool.limits.unpaid/8 || proposer.checked > 0 || proposer.pool.AwaitsOffers() {
		t.Errorf("it read %d KB, and checked %d envelopes", read>>10, proposer.checked)
	}
}

// Bugs 113 and 122. The censor has ten members' keys, and gives its own transfers to the victim's relay too.
func TestNoBlockThatACensorFillsMayLeaveOutAQuietMember(t *testing.T) {
	w := newStalledWorld(t, 8, smallBlocks)
	judge, censor, relay := w.relays[0], w.relays[1], w.relays[2]
	w.flood(flooders, 300, 40*second, w.relays[1:]...)
	w.flood(flooders, 3, 40*second, relay)
	var branch []*chain.Block
	for height := uint64(1); height < 24; height += 2 {
		w.run(second)
		victim := w.makeUp(1, sound)
		relay.submit(victim)
		w.run(second)
		hasVictim := func(digest chain.Hash) bool {
			return slices.ContainsFunc(BodiesOf(censor.pool.Get(digest)), func(body []byte) bool { return w.transferOf(body[2:]) == victim })
		}
		honest := w.blockOf(height, censor.pool.Select(w.now, branch)...)
		censored := w.blockOf(height, slices.DeleteFunc(slices.Clone(honest.Batches), hasVictim)...)
		if heldBefore := w.now.Add(-300 * ms); !judge.pool.Censors(censored, branch, heldBefore) || judge.pool.Censors(honest, branch, heldBefore) || !judge.pool.Full(honest) {
			t.Fatalf("at height %d the judge is wrong, or the block is not full (refused: %t)", height, victim.refused)
		}
		branch = []*chain.Block{honest, w.blockOf(height + 1)}
		w.everywhere(func(n *node) {
			n.pool.Ratified(w.now, branch)
			n.finalize(honest)
		})
		branch = branch[1:]
	}
}

func TestOnlyWhatMembersHavePaidForExcusesLeavingOutABulkLane(t *testing.T) {
	w := newStalledWorld(t, 8, smallBlocks)
	judge, censor := w.relays[0], w.relays[1]
	w.relays[2].submit(w.large(1))
	w.run(second)
	for name, c := range map[string]struct {
		address func(*transfer) []byte
		censors bool
	}{
		"replays":       {func(t *transfer) []byte { return t.encoded }, true},
		"another's":     {func(t *transfer) []byte { return w.dispatched(t, 2) }, true},
		"its own desks": {func(t *transfer) []byte { return w.dispatched(t, censor.index) }, false},
	} {
		var digests []chain.Hash
		for range 6 {
			censor.made++
			batch := w.signedBatch(NewSlot(0, censor.index, true, censor.made), c.address(w.large(2)))
			digests = append(digests, digestOf(batch))
			w.give(PushOf(nil, batch), judge)
		}
		heldBefore := w.now
		if w.run(second); judge.pool.Censors(w.blockOf(1, digests...), nil, heldBefore) != c.censors {
			t.Errorf("a block full of %s is judged wrongly", name)
		}
	}
}

// Each liar shows each relay other batches for the same slots, or for other slots.
func TestRelaysThatForkTheirLanesGetNoHonestProposerRefused(t *testing.T) {
	w := newWorld(t, 12)
	honest, liars := w.relays[:9], w.relays[9:]
	for _, liar := range liars {
		liar.absent = true
		w.every(second, 12*second, func() {
			for place, n := range honest {
				for count := range 20 {
					slot := NewSlot(n.pool.lanes.round, liar.index, false, (count+place*int(liar.index%2)*7)%n.pool.limits.slots)
					liar.sendTo(PushOf(nil, w.signedBatch(slot, w.makeUp(flooders[0], sound).encoded)), n)
				}
			}
		})
	}
	w.load(100, 12*second, honest...)
	w.run(16 * second)
	if w.expectWithin(w.interval()+slack+600*ms, w.honest(), inBlock); w.refusals > 0 {
		t.Errorf("honest blocks were refused %d times", w.refusals)
	}
}

func TestAProposerGetsWhatEachRelayHoldsThoughALiarOffersItFirst(t *testing.T) {
	w := newStalledWorld(t, 9)
	proposer, liar := w.relays[0], w.relays[3] // These are neighbours.
	var slots []Slot
	var digests []chain.Hash
	for _, n := range w.relays[4:] {
		slots = append(slots, liar.nextSlot())
		batch := w.signedBatch(slots[len(slots)-1], w.makeUp(1, sound).encoded)
		digests = append(digests, digestOf(batch))
		liar.sendTo(PushOf(nil, batch), n)
	}
	w.plant(liar, 1, forged, proposer) // So the proposer has shut its lanes.
	w.run(second)
	proposer.do(func() { proposer.pool.Canvass(w.now) })
	liar.sendTo(OfferOf(slots), proposer)
	w.run(500 * ms)
	if proposer.pool.AwaitsOffers() || len(proposer.pool.Select(w.now, nil)) != len(digests) {
		t.Errorf("it would propose %d of %d", len(proposer.pool.Select(w.now, nil)), len(digests))
	}
}

func TestARelayInsistsOnNothingThatABlockItMissedMayHaveHad(t *testing.T) {
	w := newStalledWorld(t, 3)
	n := w.relays[0]
	old := w.signedBatch(NewSlot(1, 1, false, 0), w.makeUp(1, sound).encoded)
	n.finalize(w.blockOf(4))
	w.relays[1].sendTo(PushOf(nil, old), n)
	if w.run(second); !n.has(digestOf(old)) || n.pool.Censors(w.blockOf(5), nil, w.now) {
		t.Error("it insists on an old batch")
	}
	w.plant(w.relays[1], 1, sound, n)
	w.relays[1].sendTo(PushOf(nil, w.signedBatch(NewSlot(2, 1, false, 0), w.makeUp(1, sound).encoded)), n)
	if w.run(second); !n.pool.Censors(w.blockOf(5), nil, w.now) {
		t.Error("it doesn't insist on a new one")
	}
}
