package mempool

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
)

func TestARelayThatSendsReplaysWithoutPauseIsLeftUnread(t *testing.T) {
	testkit.Slow(t)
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
		if read := int(victim.pool.Stats().ReceivedBytes); read > 3*victim.blockBytes() || len(victim.unread) != 1 {
			t.Errorf("%s: it read %d KB, and left %d relays unread", way, read>>10, len(victim.unread))
		}
	}
}

// The liar poses as a forwarder, of bundles that their batcher never signed.
func TestARelayThatSendsFalseBundlesWithoutPauseIsReadNoFasterThanItsLane(t *testing.T) {
	w := newStalledWorld(t, 40, smallBlocks)
	victim, liar := w.relays[0], w.relays[3]
	payload, _ := w.batchOf(w.relays[1], w.settled(1)...)
	payload = message{kind: kindBundle, bundle: bundle{batcher: 1, batches: [][]byte{payload[1:]}}}.encode()
	w.every(20*ms, 10*second, func() { liar.sendTo(payload, victim) })
	w.run(10 * second)
	if read := int(victim.pool.Stats().ReceivedBytes); read > 3*victim.blockBytes() {
		t.Errorf("it read %d KB", read>>10)
	}
}

func TestARelayThatSendsReplaysUnderAnothersNameIsReadNoFasterThanItsLane(t *testing.T) {
	w := newStalledWorld(t, 40, smallBlocks)
	victim, liar, junk := w.relays[0], w.relays[3], w.settled(1)
	w.every(20*ms, 10*second, func() {
		payload, _ := w.batchOf(w.relays[1], junk...)
		liar.sendTo(payload, victim)
	})
	w.run(10 * second)
	if read := int(victim.pool.Stats().ReceivedBytes); read > 3*victim.blockBytes() {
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

// The relay was cut off with a file, which has settled through others by the time that its batches arrive. Its lane is
// 350 transfers a second at most. With 28 relays it uses forwarders.
func TestARelayWhoseOldBatchesArriveAfterAPartitionSoonCarriesFreshLoadAgain(t *testing.T) {
	t.Parallel()
	for _, relays := range []int{13, 28} {
		w := newWorld(t, relays, smallBlocks)
		healed := w.relays[1]
		for range 8 {
			payload, _ := w.batchOf(healed, w.settled(3)...)
			healed.sendTo(payload, w.relays...)
			w.run(100 * ms)
		}
		w.run(second)
		old := len(w.transfers)
		w.every(250*ms, 10*second, func() {
			for range 250 {
				w.makeUp(2, sound)
			}
			healed.insist(w.transfers[len(w.transfers)-250:], func(*transfer) {})
		})
		w.run(16 * second)
		w.expectWithin(3*w.interval(), w.transfers[old:], inBlock)
	}
}

// Here the relay still holds the old batches when the partition heals. It may hear of the final blocks only a second later.
func TestARelayThatWasCutOffWithALargeFileSoonCarriesFreshLoadAgain(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	for _, isBehind := range []bool{false, true} {
		w := newWorld(t, 13, smallBlocks)
		healed := w.relays[1]
		healed.absent, healed.isBehind = true, isBehind
		w.lose = func(from, to stake.Index, _ []byte) bool { return from == healed.index || to == healed.index }
		for range 8000 {
			w.makeUp(3, sound)
		}
		healed.insist(w.transfers, func(*transfer) {})
		w.relays[0].insist(w.transfers, func(*transfer) {})
		w.run(5 * second)
		w.lose = nil
		w.after(second, healed.catchUp)
		w.run(2 * second)
		old := len(w.transfers)
		w.every(250*ms, 10*second, func() {
			for range 250 {
				w.makeUp(2, sound)
			}
			healed.insist(w.transfers[len(w.transfers)-250:], func(*transfer) {})
		})
		w.run(25 * second)
		w.expectWithin(3*w.interval(), w.transfers[old:], inBlock)
	}
}

// Each batch is one new instruction many times over, so a sample finds no replay in it. They go straight to the intake, so
// that only the lane holds them back.
func TestALiarThatFoolsTheSampleIsStillHeldToItsLane(t *testing.T) {
	w := newStalledWorld(t, 13, smallBlocks)
	victim, liar := w.relays[0], w.relays[3]
	w.every(50*ms, 10*second, func() {
		payload, _ := w.batchOf(liar, slices.Repeat([]*transfer{w.makeUp(1, sound)}, 900)...)
		batch, _ := Decode(payload[1:])
		victim.do(func() {
			victim.pool.now = w.now
			victim.pool.receiveBatch(liar.index, batch)
			victim.pool.startChecks()
		})
	})
	if w.run(10 * second); victim.checked > 12*900 {
		t.Errorf("it checked %d replays", victim.checked)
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

// Nothing settles, so no batch shows that its sender is at fault.
func TestARelayThatGoesOnCopyingWhatWaitsIsLeftUnread(t *testing.T) {
	w := newStalledWorld(t, 24)
	victim, liar, waiting := w.relays[0], w.relays[1], w.makeUpForAll(5)
	w.every(100*ms, 10*second, func() {
		payload, _ := w.batchOf(liar, waiting...)
		liar.sendTo(payload, victim)
	})
	w.run(10 * second)
	if read := int(victim.pool.Stats().ReceivedBytes); read > 2*victim.blockBytes()/3 {
		t.Errorf("it read %d KB", read>>10)
	}
}

// A liar gets copies of all that a member gives an honest relay to the judge first, and some have settled by the time that
// they come from that relay. With 40 relays the judge is now and then its forwarder.
func TestAnHonestRelayStopsWhenToldAndSoIsNeverLeftUnread(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	for _, relays := range []int{24, 40} {
		for _, forgets := range []bool{false, true} {
			w := newStalledWorld(t, relays)
			judge, honest, liar := w.relays[0], w.relays[1], w.relays[2]
			w.lose = func(_, to stake.Index, _ []byte) bool { return to > liar.index }
			late, _ := w.batchOf(honest, w.settled(1)...)
			honest.sendTo(late, judge)
			w.every(second, 8*second, func() {
				transfers := w.makeUpForAll(25)
				for some := range slices.Chunk(transfers, 900) {
					payload, _ := w.batchOf(liar, some...)
					liar.sendTo(payload, judge)
				}
				honest.insist(transfers, func(*transfer) {})
			})
			if forgets {
				w.every(100*ms, 10*second, func() { w.listUnknown(liar, judge, maxRemembered) })
			}
			w.run(10 * second)
			if honest.pool.stoppedUntil[judge.index].IsZero() && !forgets || !judge.unread[honest.index].IsZero() {
				t.Errorf("%d relays, forgetting (%t): it was not told to stop, or was left unread", relays, forgets)
			}
			small := w.makeUp(1, sound)
			honest.submit(small)
			w.until(5*second, "the judge gets its small batches", func() bool { return judge.holds(small) })
		}
	}
}

// listUnknown has a relay announce so many batches that nobody has.
func (w *world) listUnknown(from, to *node, count int) {
	digests := make([]chain.Hash, count)
	for index := range digests {
		w.serial++
		binary.BigEndian.PutUint64(digests[index][:], w.serial)
	}
	from.pool.announceTo(digests, []stake.Index{to.index})
}

// Other relays have dropped the liar's batch, and must fetch a thousand replays for the sake of one transfer.
func TestAProposerNamesNoBatchOfReplaysForOneFreshInstruction(t *testing.T) {
	w := newStalledWorld(t, 3)
	proposer, liar := w.relays[0], w.relays[1]
	payload, digest := w.batchOf(liar, append(w.settled(2), w.makeUp(1, sound))...)
	liar.sendTo(payload, w.relays[0], w.relays[2])
	w.run(second)
	selected := proposer.pool.Select(w.now, nil)
	if slices.Contains(selected, digest) {
		t.Error("it names a full batch for one transfer")
	}
	w.run(second)
	if judge, block := w.relays[2].pool, w.blockOf(1, selected...); judge.Holds(block) != chain.Held || judge.Censors(block, nil, w.now) {
		t.Error("another relay lacks the block's batches, or finds that it leaves the transfer out")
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
	if read := int(judge.pool.Stats().ReceivedBytes); len(judge.unread) > 0 || read > 2*judge.blockBytes() {
		t.Errorf("it read %d KB, and left %v unread", read>>10, judge.unread)
	}
}

// Together the liars' lanes carry more than the slow relay checks, and one that is catching up checks nothing.
func TestARelayThatIsBehindWithItsChecksStillLeavesReplayersUnread(t *testing.T) {
	for _, way := range []string{"slow", "catching up"} {
		for _, hasSettled := range []bool{true, false} {
			w := newStalledWorld(t, 13, smallBlocks)
			victim, honest, liars, junk := w.relays[0], w.relays[1], w.relays[9:], w.settled(1)
			victim.slowness, victim.catchingUp = 400, way == "catching up"
			for _, one := range junk {
				one.final = hasSettled
			}
			w.every(50*ms, 5*second, func() {
				for _, liar := range liars {
					payload, _ := w.batchOf(liar, junk...)
					liar.sendTo(payload, victim)
				}
			})
			var fresh []chain.Hash
			w.every(500*ms, 5*second, func() { fresh = append(fresh, w.plant(honest, 900, sound, victim)) })
			w.run(6 * second)
			if waiting := victim.pool.intake.uncheckedBytes; waiting > 4*victim.pool.limits.block {
				t.Errorf("%s, settled (%t): %d KB wait for a check", way, hasSettled, waiting>>10)
			}
			if len(victim.unread) != len(liars) {
				t.Errorf("%s, settled (%t): it left %d relays unread", way, hasSettled, len(victim.unread))
			}
			if !victim.unread[honest.index].IsZero() || slices.ContainsFunc(fresh, func(digest chain.Hash) bool { return !victim.pool.has(digest) }) {
				t.Errorf("%s, settled (%t): it held an honest relay to its lane", way, hasSettled)
			}
		}
	}
}

// The relay checks about a third of a block in each interval, which is no more than the liars' part of a block.
func TestASlowRelaySpendsUnderAQuarterOfItsTimeOnReplays(t *testing.T) {
	const length = 20 * second
	w := newStalledWorld(t, 13, smallBlocks)
	victim, junk := w.relays[0], w.settled(1)[:300]
	victim.slowness = 40
	w.every(500*ms, 2*length, func() {
		for _, liar := range w.relays[9:] {
			payload, _ := w.batchOf(liar, junk...)
			liar.sendTo(payload, victim)
		}
	})
	w.run(length)
	before := victim.checked
	w.run(length)
	if spent := time.Duration(victim.checked-before) * checkCost * (1 + victim.slowness); spent > length/4 {
		t.Errorf("it checked replays for %v of %v", spent, length)
	}
}

// The liar has had the batch first, and signs a bundle of it, with nobody to pass that on to.
func TestALiarCannotKeepAForwarderFromPassingOnABatchersBundle(t *testing.T) {
	w := newStalledWorld(t, 40)
	judge, batcher, forwarder, liar := w.relays[0], w.relays[1], w.relays[3], w.relays[6]
	payload, digest := w.batchOf(batcher, w.makeUp(1, sound))
	batch, _ := Decode(payload[1:])
	liar.sendTo(message{kind: kindBundle, bundle: liar.pool.sign([]*Batch{batch})}.encode(), forwarder)
	signed := batcher.pool.sign([]*Batch{batch})
	signed.group.Add(judge.index)
	batcher.sendTo(message{kind: kindBundle, bundle: signed}.encode(), forwarder)
	if w.run(second); !judge.has(digest) {
		t.Error("it was not passed on")
	}
}

// A proposer passes on what its canvass has brought in. A liar has had the forwarder pass on one tiny batch of those before.
func TestOneTinyOldBatchDoesNotKeepABundleFromBeingPassedOn(t *testing.T) {
	w := newStalledWorld(t, 40)
	judge, proposer, forwarder, liar := w.relays[0], w.relays[1], w.relays[3], w.relays[6]
	payload, _ := w.batchOf(w.relays[2], w.makeUp(1, sound))
	tiny, _ := Decode(payload[1:])
	payload, digest := w.batchOf(w.relays[2], w.makeUpForAll(1)...)
	rare, _ := Decode(payload[1:])
	liar.sendTo(message{kind: kindBundle, bundle: liar.pool.sign([]*Batch{tiny})}.encode(), forwarder)
	signed := proposer.pool.sign([]*Batch{tiny, rare})
	signed.group.Add(judge.index)
	proposer.sendTo(message{kind: kindBundle, bundle: signed}.encode(), forwarder)
	if w.run(second); !judge.has(digest) {
		t.Error("it was not passed on")
	}
}
