package mempool

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

// slack is the way to the farthest proposer, the margin for its check, and the way from it to a quorum.
const slack = 230 * ms

// replicationLimit is the longest gap between cuts, how far a new proposer can move the next, and the
// longest round trip. It must stay below the 700 ms after which a client gives up on a relay.
const replicationLimit = (363 + 100 + 160 + 5) * ms

func TestAHealthyNetworkSendsAndChecksEverythingOnceAndMissesNoBlock(t *testing.T) {
	for _, interval := range []genesis.Milliseconds{2000, 600} {
		w := newWorld(t, 12, func(f *genesis.File) { f.Parameters.BlockInterval = interval })
		w.load(500, 8*second, w.relays[:5]...)
		w.run(12 * second)
		w.expectWithin(w.interval()+slack, w.transfers, inBlock)
		w.expectWithin(replicationLimit, w.transfers, replicated)
		idle := w.relays[11]
		if w.copies > 0 || idle.checked != len(w.transfers) || idle.pool.Stats().DuplicateBytes > 0 {
			t.Errorf("%d copies in blocks, %d of %d checked, and %+v", w.copies, idle.checked, len(w.transfers), idle.pool.Stats())
		}
		w.expectDrained()
	}
}

func TestTinyNetworks(t *testing.T) {
	for relays := 1; relays <= 4; relays++ {
		w := newWorld(t, relays)
		w.load(20, 3*second, w.relays...)
		w.run(6 * second)
		w.expectWithin(w.interval()+slack, w.transfers, inBlock)
		w.expectWithin(replicationLimit, w.transfers, replicated)
		w.expectDrained()
	}
}

func TestTheMoreRelaysMakeBatchesTheFewerEachMakes(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	w := newWorld(t, 60, func(f *genesis.File) { f.Parameters.MaxBlockBatches = 300 })
	w.load(600, 6*second, w.relays...)
	w.run(9 * second)
	w.expectWithin(w.interval()+slack+20*ms, w.transfers, inBlock)
	if count := len(w.blocks[2].Batches); count > 250 {
		t.Errorf("a block has %d batches", count)
	}
}

func TestACopyOfWhatHasSpreadCostsNothing(t *testing.T) {
	w := newWorld(t, 7)
	first := w.submit(w.relays[0])
	w.until(second, "it is replicated", func() bool { return !first.replicated.IsZero() })
	w.run(50 * ms)
	first.replicated = time.Time{}
	w.relays[2].submit(first)
	if first.replicated != w.now || !w.relays[2].holds(first) {
		t.Error("the second relay didn't know it at once")
	}
	w.expectDrained()
	if first.ordered.IsZero() || w.copies > 0 {
		t.Errorf("ordered at %v, with %d copies", first.ordered, w.copies)
	}
}

func TestACopyThatWaitsForACutIsDroppedWhenAnotherRelaysBatchComes(t *testing.T) {
	w := newWorld(t, 4)
	transfer := w.submit(w.relays[0])
	payload, _ := w.batchOf(w.relays[3], transfer)
	w.relays[3].sendTo(payload, w.relays...)
	w.expectDrained()
	if transfer.ordered.IsZero() || w.copies > 0 {
		t.Errorf("ordered at %v, with %d copies", transfer.ordered, w.copies)
	}
}

func TestACopyWaitsForAnUncheckedBatchAndOutlivesAForgedOne(t *testing.T) {
	for _, verdict := range []byte{sound, forged} {
		w := newWorld(t, 4)
		busy, transfer := w.relays[0], w.makeUp(1, sound)
		busy.busyUntil = w.now.Add(second)
		payload, digest := w.batchOf(w.relays[3], transfer, w.makeUp(2, verdict))
		w.relays[3].sendTo(payload, w.relays...)
		w.until(second, "it arrives", func() bool { return busy.pool.Arrived(digest) != nil })
		busy.submit(transfer)
		w.run(800 * ms)
		if !transfer.replicated.IsZero() || len(busy.pool.ownWaiting()) > 0 {
			t.Error("before the check, it batched the copy or said that it had been replicated")
		}
		w.run(4 * second)
		if transfer.replicated.IsZero() || transfer.ordered.IsZero() || w.copies > 0 {
			t.Errorf("replicated at %v and ordered at %v, with %d copies", transfer.replicated, transfer.ordered, w.copies)
		}
	}
}

func TestNoTransferAtALiveRelayNoticesAnOutage(t *testing.T) {
	for at := 2 * second; at < 4*second; at += 230 * ms {
		w := newWorld(t, 13)
		w.load(200, 8*second, w.relays[4:9]...)
		w.run(at)
		for _, n := range slices.Concat(w.relays[:2], w.relays[11:]) {
			n.paused = true
		}
		w.run(12 * second)
		w.expectWithin(w.interval()+slack+80*ms, w.transfers, inBlock)
		w.expectWithin(1500*ms, w.transfers, replicated)
	}
}

func TestAnIsolatedRelayKeepsItsInstructionsUntilTheHeal(t *testing.T) {
	w := newWorld(t, 7)
	isolated := w.relays[4]
	w.lose = func(from, _ stake.Index, _ []byte) bool { return from == isolated.index }
	transfer := w.submit(isolated)
	w.run(7 * second)
	if !transfer.replicated.IsZero() {
		t.Error("it said that the instruction had been replicated")
	}
	w.lose, transfer.submitted = nil, w.now
	w.expectDrained()
	w.expectWithin(second, w.transfers, replicated)
	w.expectWithin(w.interval()+second, w.transfers, inBlock)
}

// A relay that has restarted may fill a slot again, before its peers have told it what they hold.
func TestAnotherBatchInTheSameSlotDoesNotMakeOneReplicated(t *testing.T) {
	w := newStalledWorld(t, 7)
	restarted := w.relays[4]
	w.submit(restarted)
	w.run(second)
	restarted.boot()
	transfer := w.submit(restarted)
	w.run(3 * second)
	if !transfer.replicated.IsZero() && !w.relays[0].holds(transfer) {
		t.Error("it said that the instruction had been replicated, and no other relay has it")
	}
	w.canvass(0, w.now.Add(w.interval()))
	w.schedule(w.now.Add(w.interval()))
	transfer.submitted = w.now
	w.expectDrained()
	w.expectWithin(2*w.interval()+slack, w.transfers[1:], inBlock)
	w.waits(w.transfers, inBlock)
}

func TestARelayCutOffForLongerThanABatchLivesKeepsItsInstructions(t *testing.T) {
	w := newWorld(t, 12)
	alone := w.relays[5]
	w.lose = func(from, to stake.Index, _ []byte) bool { return from == alone.index || to == alone.index }
	alone.absent = true
	transfer := w.submit(alone)
	w.run(3 * lifetime * w.interval())
	if !transfer.replicated.IsZero() {
		t.Error("it said that the instruction had been replicated")
	}
	w.lose, transfer.submitted = nil, w.now
	w.expectDrained()
	w.expectWithin(2*second, w.transfers, replicated)
	w.expectWithin(2*w.interval(), w.transfers, inBlock)
}

func TestABatchShownToOneRelayReachesAllOnceItIsPassedOver(t *testing.T) {
	w := newWorld(t, 40)
	victim, liar := w.relays[1], w.relays[2]
	transfer := w.makeUp(1, sound)
	payload, digest := w.batchOf(liar, transfer)
	liar.sendTo(payload, victim)
	w.run(100 * ms)
	victim.submit(transfer)
	w.until(2*w.interval(), "most have it before the next proposal", func() bool {
		return len(slices.DeleteFunc(slices.Clone(w.relays), func(n *node) bool { return n.has(digest) })) < 10
	})
	w.expectDrained()
	w.expectWithin(2*w.interval()+second, w.transfers, inBlock)
}

func TestABatchWhoseBatcherDiedWhileSendingMakesTheNextBlock(t *testing.T) {
	w := newWorld(t, 40)
	w.run(w.interval() - 300*ms)
	dead, second, transfer := w.relays[1], w.relays[2], w.makeUp(1, sound)
	payload, _ := w.batchOf(dead, transfer)
	dead.sendTo(payload, second)
	dead.paused = true
	w.run(700 * ms)
	second.submit(transfer)
	w.expectDrained()
	w.expectWithin(w.interval()+500*ms+mergeTime+hopTime, w.transfers, inBlock)
}

func TestALossyNetworkLosesNoInstruction(t *testing.T) {
	w, random := newWorld(t, 10), rand.New(rand.NewPCG(1, 2))
	w.lose = func(stake.Index, stake.Index, []byte) bool { return random.IntN(100) < 30 }
	w.load(100, 10*second, w.relays...)
	w.run(25 * second)
	taken := slices.DeleteFunc(slices.Clone(w.transfers), func(t *transfer) bool { return t.refused })
	if w.expectWithin(4*w.interval(), taken, inBlock); len(taken) < len(w.transfers)*95/100 {
		t.Errorf("only %d were taken", len(taken))
	}
	w.expectDrained()
}

func TestARelayThatReconnectsGetsWhatIsWaiting(t *testing.T) {
	w := newStalledWorld(t, 30)
	away := w.relays[7]
	w.lose = func(_, to stake.Index, _ []byte) bool { return to == away.index }
	w.load(100, second, w.relays[:5]...)
	w.run(2 * second)
	w.lose = nil
	w.everywhere(func(n *node) { n.pool.Link(w.now, away.index, true) })
	w.until(300*ms, "it has checked everything", func() bool { return away.checked == len(w.transfers) })
}

func TestTheSameSeedSendsTheSameMessages(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	trace := func() []byte {
		w, random := newWorld(t, 9, smallBlocks), rand.New(rand.NewPCG(1, 2))
		w.trace, w.lose = sha256.New(), func(stake.Index, stake.Index, []byte) bool { return random.IntN(100) < 20 }
		w.load(12_000, 2*second, w.relays[:6]...)
		w.run(10 * second)
		return w.trace.Sum(nil)
	}
	if !bytes.Equal(trace(), trace()) {
		t.Error("two runs differ")
	}
}

// BenchmarkTwoHundredRelays reports, in simulated time, what the design costs at full size. Each
// relay checks an instruction in 22 µs, and can send 125 MB a second.
func BenchmarkTwoHundredRelays(b *testing.B) {
	for _, c := range []struct{ interval, rate, entries int }{
		{2000, 3000, 12}, {2000, 3000, 200}, {500, 3000, 12}, {500, 3000, 200}, {2000, 15_000, 12}, {2000, 15_000, 36},
	} {
		b.Run(fmt.Sprintf("%dms,%d/s,through-%d", c.interval, c.rate, c.entries), func(b *testing.B) {
			const seconds = 8
			w := newWorld(b, 200, func(f *genesis.File) { f.Parameters.BlockInterval = genesis.Milliseconds(c.interval) })
			for _, n := range w.relays {
				n.egress = 125 << 20
			}
			w.load(c.rate, seconds*second, w.relays[:c.entries]...)
			w.run((seconds + 4) * second)
			waits, busiest, messages := w.waits(w.transfers, inBlock), 0, 0
			for _, n := range w.relays {
				busiest, messages = max(busiest, n.sentBytes), messages+n.sentMessages
			}
			largest := slices.MaxFunc(w.blocks[1:], func(a, b *chain.Block) int { return len(a.Batches) - len(b.Batches) })
			b.ReportMetric(float64(waits[len(waits)*99/100]/ms), "p99-ms")
			b.ReportMetric(float64(waits[len(waits)-1]/ms), "worst-ms")
			b.ReportMetric(float64(busiest)/seconds/1e6, "busiest-MB/s")
			b.ReportMetric(float64(messages)/seconds/200, "messages/s/relay")
			b.ReportMetric(float64(len(largest.Batches)), "batches/block")
		})
	}
}

// The envelope is too large for the express lane, and its dispatch runs out before its batch lapses.
func TestALargeEnvelopeThatARelayDropsIsNotCalledReplicated(t *testing.T) {
	w := newWorld(t, 12, smallBlocks)
	alone := w.relays[5]
	w.lose = func(from, to stake.Index, _ []byte) bool { return from == alone.index || to == alone.index }
	alone.absent = true
	large := w.enclose(w.makeUpMany(1, 1000)...)
	alone.submit(large)
	w.run(3 * lifetime * w.interval())
	if large.refused || alone.pool.submissions.instructions > 0 {
		t.Fatal("the relay has not both taken and dropped it")
	} else if !large.replicated.IsZero() {
		t.Fatal("its desk is told that other relays hold it, and none does")
	}
	w.lose = nil
	alone.submit(large)
	w.expectDrained()
	w.waits([]*transfer{large}, replicated)
	w.waits(w.transfers, inBlock)
}

func TestASubmissionThatCanGetNoOutcomeIsNotBatchedForEver(t *testing.T) {
	w := newWorld(t, 4)
	alone := w.relays[1]
	w.lose = func(from, to stake.Index, _ []byte) bool { return from == alone.index || to == alone.index }
	alone.absent = true
	w.submit(alone).final = true
	w.run(2 * lifetime * w.interval())
	if left := alone.pool.submissions.instructions; left > 0 {
		t.Errorf("%d instructions are still to be batched", left)
	}
}

func TestWhatDesksSendAgainAfterAPowerCutIsOrdered(t *testing.T) {
	w := newWorld(t, 7)
	w.stalled = true
	w.load(200, 2*second, w.relays[:3]...)
	w.run(3 * second)
	for _, n := range w.relays {
		n.boot()
	}
	w.relays[0].paused, w.relays[1].paused = true, true
	for _, transfer := range w.transfers {
		w.relays[2].submit(transfer)
	}
	w.run(second)
	w.stalled = false
	w.run(second)
	if w.waits(w.transfers, inBlock); w.copies > 0 {
		t.Errorf("blocks have %d copies", w.copies)
	}
	w.expectDrained()
}

// A pool starts empty, so what desks send again is batched and checked afresh.
func TestAfterAPowerCutWhatWasStoredIsOrderedOnce(t *testing.T) {
	if openbug.Fails(t, 522, "0 copies, and 401 checks") {
		return
	}
	w := newWorld(t, 7)
	w.stalled = true
	w.load(200, 2*second, w.relays[:3]...)
	w.run(3 * second)
	for _, n := range w.relays {
		n.checked = 0
		n.boot()
	}
	w.relays[0].paused, w.relays[1].paused = true, true
	for _, transfer := range w.transfers {
		w.relays[4].submit(transfer)
	}
	w.stalled = false
	w.run(second)
	if w.copies > 0 || w.relays[5].checked > 0 {
		t.Errorf("%d copies, and %d checks", w.copies, w.relays[5].checked)
	}
	w.waits(w.transfers, inBlock)
	w.expectDrained()
}

// It has forgotten which slots it has filled, and the others still have those.
func TestARelayThatLosesItsDiskAndFillsASlotAgainLosesNothing(t *testing.T) {
	w := newWorld(t, 7, smallBlocks)
	n := w.relays[3]
	n.absent, w.stalled = true, true
	for range 2 {
		clear(n.disk)
		n.boot()
		n.submit(w.enclose(w.makeUpMany(1, 1000)...))
		w.submit(n)
		w.run(3 * second)
	}
	w.stalled = false
	w.run(2*w.interval() + second)
	w.waits(w.transfers, inBlock)
	w.expectDrained()
}

func TestRelaysThatOnlyEachOtherHearCallNothingReplicated(t *testing.T) {
	const mute = 6
	w := newStalledWorld(t, 20)
	w.lose = func(from, to stake.Index, _ []byte) bool { return from < mute && to >= mute }
	lost := w.submit(w.relays[0])
	heard := w.submit(w.relays[mute])
	if w.run(2 * second); !lost.replicated.IsZero() || heard.replicated.IsZero() {
		t.Errorf("the mute relay's is replicated at %v and the other's at %v", lost.replicated, heard.replicated)
	}
}
