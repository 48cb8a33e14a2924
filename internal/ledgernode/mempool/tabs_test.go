package mempool

import (
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

// The liar sends 60 blocks' worth.
func TestNoDisguiseGetsReplaysReadWithoutEnd(t *testing.T) {
	testkit.Slow(t)
	ways := []string{"as fetched", "as answers", "announced first", "once requested", "final", "with requests forgotten", "in true bundles", "in its own false bundles", "while barred"}
	for _, way := range ways {
		w := newStalledWorld(t, 40, smallBlocks)
		victim, liar, accomplice, junk := w.relays[0], w.relays[3], w.relays[6], w.settled(1)
		same, digest := w.batchOf(liar, junk...)
		switch way {
		case "once requested":
			victim.fetch(w.blockOf(1, digest), liar)
		case "final":
			victim.finalize(w.blockOf(1, digest))
		case "with requests forgotten":
			w.listUnknown(liar, victim, 2*maxRemembered)
		case "while barred":
			w.plant(liar, 1, newKey, victim)
		}
		w.every(20*ms, 10*second, func() {
			payload, digest := w.batchOf(accomplice, junk...)
			switch way {
			case "as fetched":
				payload = kindFetched.payload(payload[1:])
			case "as answers":
				payload = kindAnswer.payload(payload[1:])
			case "announced first":
				liar.pool.announceTo([]chain.Hash{digest}, []stake.Index{victim.index})
				payload = kindAnswer.payload(payload[1:])
			case "in true bundles":
				payload = accomplice.bundleOf(same)
			case "in its own false bundles":
				payload = message{kind: kindBundle, bundle: bundle{batcher: liar.index, batches: [][]byte{payload[1:]}}}.encode()
			case "while barred":
				payload, _ = w.batchOf(liar, junk...)
			case "once requested":
				payload = kindFetched.payload(same[1:])
			default:
				payload = same
			}
			liar.sendTo(payload, victim)
		})
		w.run(10 * second)
		if read := int(victim.pool.Stats().ReceivedBytes); read > 3*victim.blockBytes() || len(victim.unread) != 1 || victim.unread[liar.index].IsZero() {
			t.Errorf("%s: it read %d KB, and left %v unread", way, read>>10, victim.unread)
		}
	}
}

// bundleOf signs a bundle of one batch, to be passed on to a group.
func (n *node) bundleOf(payload []byte, group ...stake.Index) []byte {
	batch, _ := Decode(payload[1:])
	signed := n.pool.sign([]*Batch{batch})
	signed.group = stake.SetOf(group...)
	return message{kind: kindBundle, bundle: signed}.encode()
}

func TestARelayThatIsBehindWithItsChecksLeavesUnreadWhoeverPassesOnReplays(t *testing.T) {
	w := newStalledWorld(t, 13, smallBlocks)
	victim, liar, junk := w.relays[0], w.relays[3], w.settled(1)
	victim.catchingUp = true
	w.every(50*ms, 5*second, func() {
		payload, _ := w.batchOf(w.relays[1], junk...)
		liar.sendTo(payload, victim)
	})
	w.run(6 * second)
	if waiting := victim.pool.intake.uncheckedBytes; waiting > 3*victim.pool.limits.block {
		t.Errorf("%d KB wait for a check", waiting>>10)
	}
}

// fillTab has liars give a forwarder three blocks' worth of new transfers for a judge, which has had them all already.
func (w *world) fillTab(forwarder, judge *node) {
	for _, liar := range w.relays[28:] {
		for range 2 {
			payload, _ := w.batchOf(liar, w.makeUpForAll(5)...)
			liar.sendTo(payload, judge)
			w.after(100*ms, func() { liar.sendTo(liar.bundleOf(payload, judge.index), forwarder) })
		}
	}
	w.run(second)
}

// Over the slow link, the judge reads for many seconds what was sent before it could say a word.
func TestLiarsCannotGetAForwarderLeftUnreadWithWhatTheGroupHasAlready(t *testing.T) {
	for _, way := range []string{"at once", "over a slow link", "with statements lost", "across a restart"} {
		w := newStalledWorld(t, 40, smallBlocks)
		judge, forwarder := w.relays[0], w.relays[3]
		switch way {
		case "over a slow link":
			forwarder.egress = 100 << 10
		case "with statements lost":
			w.lose = func(from, _ stake.Index, _ []byte) bool { return from == judge.index }
		}
		w.fillTab(forwarder, judge)
		if way == "across a restart" {
			forwarder.boot()
			judge.pool.Link(w.now, forwarder.index, true)
		}
		w.fillTab(forwarder, judge)
		w.run(20 * second)
		if vain := int(judge.pool.Stats().DuplicateBytes); len(judge.unread) > 0 || vain > judge.blockBytes() || vain < judge.blockBytes()/3 {
			t.Errorf("%s: it read %d KB in vain, and left %v unread", way, vain>>10, judge.unread)
		}
	}
}

func TestABatchGetsThroughAForwarderWhoseTabLiarsHaveFilled(t *testing.T) {
	w := newStalledWorld(t, 40, smallBlocks)
	judge, forwarder, batcher := w.relays[0], w.relays[3], w.relays[6]
	w.fillTab(forwarder, judge)
	var digests []chain.Hash
	for range 3 {
		payload, digest := w.batchOf(batcher, w.makeUpForAll(5)...)
		batcher.sendTo(batcher.bundleOf(payload, judge.index), forwarder)
		digests = append(digests, digest)
	}
	w.until(200*ms, "the judge has the batches", func() bool { return judge.has(digests...) })
}

// Each time that the judge asks the honest relay for a batch that it has listed, a liar's copy comes first.
func TestLiarsThatOvertakeAnswersNeitherGetARelayLeftUnreadNorHoldUpItsOwnBatchesOrABlock(t *testing.T) {
	w := newStalledWorld(t, 13, smallBlocks)
	judge, honest, liar := w.relays[0], w.relays[1], w.relays[3]
	w.every(200*ms, 5*second, func() {
		payload, digest := w.batchOf(liar, w.makeUpForAll(5)...)
		liar.sendTo(payload, honest)
		w.after(100*ms, func() { honest.pool.announceTo([]chain.Hash{digest}, []stake.Index{judge.index}) })
		w.after(150*ms, func() { liar.sendTo(payload, judge) })
	})
	w.run(5*second + 300*ms)
	var own []chain.Hash
	for range 3 {
		payload, digest := w.batchOf(honest, w.makeUpForAll(2)...)
		liar.sendTo(payload, honest)
		own = append(own, digest)
	}
	w.run(100 * ms)
	honest.pool.announceTo(own, []stake.Index{judge.index})
	w.until(200*ms, "the judge gets the relay's own batches", func() bool { return judge.has(own...) })
	named := w.plantMany(4, 900, liar, honest)
	w.run(200 * ms)
	judge.fetch(w.blockOf(1, named...), honest)
	w.until(150*ms, "the judge gets the block's batches", func() bool { return judge.has(named...) })
	if vain := int(judge.pool.Stats().DuplicateBytes); len(judge.unread) > 0 || vain > judge.blockBytes() || vain < judge.blockBytes()/3 {
		t.Errorf("it read %d KB in vain, and left %v unread", vain>>10, judge.unread)
	}
}

func TestAForwarderMayPassOnAnyAmountThatIsOfUse(t *testing.T) {
	w := newStalledWorld(t, 40, smallBlocks)
	judge, forwarder, batcher := w.relays[0], w.relays[3], w.relays[6]
	w.lose = func(_, _ stake.Index, payload []byte) bool { return kind(payload[0]) == kindRequest }
	var digests []chain.Hash
	w.every(50*ms, second, func() {
		payload, digest := w.batchOf(batcher, w.makeUpForAll(5)...)
		batcher.sendTo(batcher.bundleOf(payload, judge.index), forwarder)
		digests = append(digests, digest)
	})
	if w.run(2 * second); !judge.has(digests...) {
		t.Error("some were not passed on")
	}
}

// Six candidates' batches come from a liar first, and the honest relay's answers take seconds.
func TestLateAnswersForBlocksAreExcusedThoughALiarListsThousandsOfBatches(t *testing.T) {
	w := newStalledWorld(t, 13, smallBlocks)
	judge, honest, liar := w.relays[0], w.relays[1], w.relays[3]
	honest.egress = 200 << 10
	for turn := range time.Duration(6) {
		named := w.plantMany(4, 900, liar, honest)
		w.after(second+turn*ms, func() { judge.fetch(w.blockOf(1, named...), honest) })
		w.after(second+10*ms, func() {
			for _, digest := range named {
				liar.sendTo(batchPayload(honest.pool.Get(digest).Signed()), judge)
			}
			w.listUnknown(liar, judge, maxRemembered)
		})
	}
	w.run(10 * second)
	if vain := int(judge.pool.Stats().DuplicateBytes); len(judge.unread) > 0 || vain < judge.blockBytes()/2 || !honest.pool.stoppedUntil[judge.index].IsZero() {
		t.Errorf("it read %d KB in vain, and stopped the relay, or left %v unread", vain>>10, judge.unread)
	}
}

// The relay is barred, as if it knew of a key that the judge doesn't yet, and its batches are seconds on their way.
func TestARelayWhoseBatchesFindNoRoomIsNotLeftUnreadHoweverLateTheyCome(t *testing.T) {
	w := newStalledWorld(t, 13, smallBlocks)
	judge, honest := w.relays[0], w.relays[1]
	honest.egress = 100 << 10
	w.plant(honest, 1, newKey, judge)
	honest.pool.sendDirectly(w.batchesOf(honest, 30), []stake.Index{judge.index})
	if w.run(40 * second); len(judge.unread) > 0 {
		t.Errorf("it left %v unread", judge.unread)
	}
}

// The link loses a whole tab of batches, and every query. The next batch finds no room, and so brings on another query.
func TestWhatALinkHasLostDoesNotKeepItsTabFull(t *testing.T) {
	w := newStalledWorld(t, 2, smallBlocks)
	judge, honest := w.relays[0], w.relays[1]
	w.lose = func(_, _ stake.Index, _ []byte) bool { return true }
	honest.pool.sendDirectly(w.batchesOf(honest, 20), []stake.Index{judge.index})
	w.run(second)
	w.lose = nil
	honest.pool.Tick(w.now)
	honest.pool.sendDirectly(w.batchesOf(honest, 1), []stake.Index{judge.index})
	w.run(200 * ms)
	batches := w.batchesOf(honest, 8)
	honest.pool.sendDirectly(batches, []stake.Index{judge.index})
	w.until(second, "the judge has the next batches", func() bool { return judge.has(digestsOf(batches)...) })
}

func TestAnswersThatATabHasNoRoomForWaitTheirTurn(t *testing.T) {
	w := newStalledWorld(t, 13, smallBlocks)
	judge, honest := w.relays[0], w.relays[1]
	listed := w.plantMany(10, 900, w.relays[3], honest)
	w.run(second)
	honest.pool.announceTo(listed, []stake.Index{judge.index})
	w.until(second, "the judge has them all", func() bool { return judge.has(listed...) })
}

// batchesOf makes so many large batches of new transfers.
func (w *world) batchesOf(batcher *node, count int) (batches []*Batch) {
	for range count {
		payload, _ := w.batchOf(batcher, w.makeUpForAll(5)...)
		batch, _ := Decode(payload[1:])
		batches = append(batches, batch)
	}
	return batches
}

// offerJunk has a liar answer a canvass with 128 batches of these instructions, and then send them all. The batches' own
// numbers are as number says, and said gives the claim that the offer has for each. It returns the bytes that were read.
func (w *world) offerJunk(proposer, liar *node, junk []*transfer, number func(index int) int, said func(index int) claim) int {
	offer, payloads := message{kind: kindOffer}, [][]byte{}
	for index := range maxRequests {
		payload, digest := w.numberedBatchOf(liar, number(index), junk...)
		offer.digests, payloads = append(offer.digests, digest), append(payloads, kindFetched.payload(payload[1:]))
		if said(index) != noClaim {
			offer.claims = append(offer.claims, said(index))
		}
	}
	proposer.do(func() { proposer.pool.Canvass(w.now) })
	liar.sendTo(offer.encode(), proposer)
	w.run(10 * ms)
	for _, payload := range payloads {
		liar.sendTo(payload, proposer)
	}
	w.run(5 * second)
	return int(proposer.pool.Stats().ReceivedBytes)
}

func TestAProposerReadsLittleOfTheReplaysThatItIsOffered(t *testing.T) {
	for _, way := range []string{"with no claims", "with others' claims", "with one claim", "with void claims"} {
		w := newStalledWorld(t, 13, smallBlocks)
		proposer, liar := w.relays[0], w.relays[3]
		number, said := func(index int) int { return index }, func(int) claim { return noClaim }
		switch way {
		case "with others' claims":
			said = func(index int) claim { return claim{stake.Index(4 + index/MaxClaims), uint8(index % MaxClaims)} }
		case "with one claim":
			number, said = func(int) int { return 0 }, func(int) claim { return claim{liar.index, 0} }
		case "with void claims":
			said = func(index int) claim { return claim{liar.index, uint8(index % MaxClaims)} }
			proposer.pool.voidUntil[liar.index] = voidHeights
		}
		if read := w.offerJunk(proposer, liar, w.settled(1), number, said); read > 3*proposer.blockBytes() {
			t.Errorf("%s: it read %d KB, and checked %d replays", way, read>>10, proposer.checked)
		}
	}
}

func TestAProposerReadsLittleOfTheReplaysThatALiarHasTrulyClaimed(t *testing.T) {
	if openbug.Fails(t, 139, "it read") {
		return
	}
	w := newStalledWorld(t, 13, smallBlocks)
	proposer, liar := w.relays[0], w.relays[3]
	junk := append(w.settled(1), w.makeUp(1, sound))
	said := func(index int) claim { return claim{liar.index, uint8(index % MaxClaims)} }
	if read := w.offerJunk(proposer, liar, junk, func(index int) int { return index }, said); read > 3*proposer.blockBytes() {
		t.Errorf("it read %d KB, and checked %d replays", read>>10, proposer.checked)
	}
}

// Liars have filled the link's tab, and have had the judge's lane for what it passes on used up.
func TestAProposerGetsWhatItOwesFromARelayThatLiarsHaveMadeLookWasteful(t *testing.T) {
	w := newStalledWorld(t, 40, smallBlocks)
	proposer, judge, liar := w.relays[0], w.relays[3], w.relays[6]
	owed := w.plantMany(8, 900, liar, judge)
	w.fillTab(judge, proposer)
	for range 10 {
		payload, _ := w.batchOf(liar, w.settled(1)...)
		batch, _ := Decode(payload[1:])
		proposer.pool.receiveBatch(judge.index, batch)
	}
	proposer.do(func() { proposer.pool.Canvass(w.now) })
	if w.run(500 * ms); !proposer.has(owed...) || len(proposer.unread) > 0 {
		t.Errorf("it lacks some, or has left %v unread", proposer.unread)
	}
}

func TestALiarIsLeftUnreadBeforeAQuarterOfABlockHasBeenReadInVain(t *testing.T) {
	if openbug.Fails(t, 110, "it read") {
		return
	}
	w := newStalledWorld(t, 24)
	victim, liar := w.relays[0], w.relays[3]
	payload, _ := w.batchOf(w.relays[1], w.settled(1)...)
	w.every(20*ms, 2*second, func() { liar.sendTo(payload, victim) })
	w.run(2 * second)
	if read := int(victim.pool.Stats().ReceivedBytes); read > victim.blockBytes()/4 {
		t.Errorf("it read %d KB", read>>10)
	}
}
