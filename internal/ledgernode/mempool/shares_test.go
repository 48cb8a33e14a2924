package mempool

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
)

// flooders are the ten members that world.submit leaves out.
var flooders = []uint64{170, 171, 172, 173, 174, 175, 176, 177, 178, 179}

func (w *world) every(gap, duration time.Duration, event func()) {
	for at := time.Duration(0); at < duration; at += gap {
		w.after(at, event)
	}
}

// flood has each member offer so many instructions to each relay, ten times a second.
// If shared is set, every relay gets the same ones.
func (w *world) flood(senders []uint64, count int, duration time.Duration, shared bool) {
	w.every(100*ms, duration, func() {
		senders = slices.Concat(senders[1:], senders[:1]) // Whoever comes first finds the most room.
		for _, member := range senders {
			var encoded [][]byte
			for _, n := range w.relays {
				if !shared {
					encoded = nil
				}
				if w.encloses && encoded == nil {
					encoded = [][]byte{w.enclose(w.makeUpMany(member, count)...).encoded}
				}
				for !w.encloses && len(encoded) < count && (len(encoded) == 0 || !n.pool.Flooding(ledgertest.Sealed(encoded[0]))) {
					encoded = append(encoded, w.makeUp(member, sound).encoded)
				}
				n.do(func() { _ = n.pool.Submit(w.now, ledgertest.Envelopes(encoded...), nil) })
			}
		}
	})
}

func (w *world) honest() []*transfer {
	return slices.DeleteFunc(slices.Clone(w.transfers), func(t *transfer) bool { return t.member >= flooders[0] })
}

func (w *world) countOrdered(member uint64) (count int) {
	for _, t := range w.transfers {
		if t.member == member && !t.ordered.IsZero() {
			count++
		}
	}
	return count
}

func (w *world) expectFullBlocks(least int) {
	w.Helper()
	if len(w.blocks) < least {
		w.Errorf("there were only %d blocks, so they were not full", len(w.blocks))
	}
	w.expectNoRefusals()
}

func (w *world) expectNoRefusals() {
	w.Helper()
	if w.refusals > 0 {
		w.Errorf("honest blocks were refused %d times", w.refusals)
	}
}

func TestTenMembersThatFloodDelayOnlyThemselves(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	// Copies fill no block, so a flood that all relays share must be larger to do that.
	for _, flood := range []struct {
		count, blocks int
		shared        bool
	}{{40, 10, false}, {40, 6, true}, {80, 8, true}} {
		w := newWorld(t, 8, smallBlocks)
		w.load(500, 8*second, w.relays[:3]...)
		w.flood(flooders, flood.count, 6*second, flood.shared)
		w.run(10 * second)
		w.expectWithin(w.interval()+slack, w.honest(), inBlock)
		w.expectFullBlocks(flood.blocks)
		var counts []int
		for _, member := range flooders {
			counts = append(counts, w.countOrdered(member))
		}
		if least, most := slices.Min(counts), slices.Max(counts); most > least*9/8 {
			t.Errorf("two flooders had %d and %d ordered", least, most)
		}
	}
}

func TestMembersThatWantMoreShareBlocksByWeight(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	w := newWorld(t, 4, smallBlocks, func(f *genesis.File) { f.Members[170].Weight = 3 })
	w.flood(flooders[:2], 500, 8*second, false)
	w.run(8 * second)
	if ratio := float64(w.countOrdered(170)) / float64(w.countOrdered(171)); ratio < 2.4 || ratio > 3.6 {
		t.Errorf("weights of 3 and 1 had %d and %d ordered", w.countOrdered(170), w.countOrdered(171))
	}
}

func TestAMemberAloneMayFillBlocks(t *testing.T) {
	w := newWorld(t, 4, smallBlocks)
	w.flood(flooders[:1], 100, 6*second, false)
	w.run(10 * second)
	w.expectWithin(w.interval()+slack, w.transfers, inBlock)
}

func TestRelaysThatReplayDelayNobody(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	for _, target := range []string{"one member's old instructions", "everyone's new ones", "tiny batches"} {
		w := newWorld(t, 7, smallBlocks)
		for range 900 {
			w.relays[0].submit(w.makeUp(7, sound))
		}
		old := w.transfers
		w.run(8 * second) // They are final, and forgotten by the pools.
		w.load(500, 8*second, w.relays[:3]...)
		w.every(100*ms, 8*second, func() {
			for _, liar := range w.relays[4:] {
				batches := [][]*transfer{old}
				if target == "everyone's new ones" {
					batches[0] = slices.DeleteFunc(slices.Clone(w.transfers[len(w.transfers)-900:]), func(t *transfer) bool { return t.replicated.IsZero() })
				} else if target == "tiny batches" {
					batches = slices.Collect(slices.Chunk(old[:100], 1))
				}
				for _, batch := range batches {
					payload, _ := w.batchOf(liar, batch...)
					liar.sendTo(payload, w.relays...)
				}
			}
		})
		w.run(11 * second)
		t.Log(target)
		w.expectWithin(w.interval()+slack+100*ms, w.transfers, inBlock)
		w.expectNoRefusals()
		if honest := w.relays[0]; len(honest.unread) != 3 || !honest.unread[1].IsZero() || !honest.unread[2].IsZero() {
			t.Errorf("the flood should get just the liars left unread, and not %v", honest.unread)
		}
	}
}

// A faulty relay takes a desk's instruction, and buries it behind a flood of its own.
func TestAnInstructionBuriedInAFloodIsBatchedAgain(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, smallBlocks)
	liar, victim := w.relays[3], w.makeUp(1, sound)
	w.every(50*ms, 1800*ms, func() {
		w.plant(liar, 1000, sound, w.relays...)
		w.plant(w.relays[2], 1000, sound, w.relays...)
	})
	w.run(2 * second)
	buried := []*transfer{victim}
	for range 1000 {
		buried = append(buried, w.makeUp(members-1, sound))
	}
	payload, digest := w.batchOf(liar, buried...)
	liar.sendTo(payload, w.relays...)
	w.until(second, "it is held", func() bool { return w.relays[0].has(digest) })
	victim.submitted = w.now
	w.relays[0].submit(victim)
	w.run(7 * second)
	w.expectWithin(4*second, buried[:1], inBlock)
	if !buried[1].ordered.IsZero() && !buried[1].ordered.After(victim.ordered) {
		t.Error("it was not buried deep enough to show anything")
	}
}

// Blocks that are full of replays give no member much, so no member's line is short beside what another was given.
func TestAnInstructionBuriedInReplaysIsBatchedAgain(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 13, smallBlocks)
	for range 900 {
		w.relays[0].submit(w.makeUp(7, sound))
	}
	old, liars := w.transfers, w.relays[9:]
	replay := func(liar *node, beside ...*transfer) {
		payload, _ := w.batchOf(liar, slices.Concat(old, beside)...)
		liar.absent = true
		liar.sendTo(payload, w.relays[:9]...)
	}
	w.run(8 * second) // They are final, and forgotten by the pools.
	w.load(500, 14*second, w.relays[:3]...)
	for range 55 {
		replay(liars[0])
	}
	w.run(500 * ms)
	victim := w.makeUp(1, sound)
	replay(liars[0], victim)
	w.run(300 * ms)
	w.relays[0].submit(victim)
	for _, liar := range liars[1:] {
		w.every(100*ms, 14*second, func() { replay(liar) })
	}
	w.until(15*second, "it is in a block", func() bool { return !victim.ordered.IsZero() })
	w.expectWithin(4*second, []*transfer{victim}, inBlock)
}

func TestWhatIsBatchedAgainSharesNoBatchWithWhatIsNew(t *testing.T) {
	w := newStalledWorld(t, 3)
	n, liar := w.relays[0], w.relays[1]
	again, fresh := w.makeUp(1, sound), w.makeUp(1, sound)
	payload, _ := w.batchOf(liar, again, w.makeUp(2, forged))
	n.do(func() { n.pool.Receive(w.now, liar.index, payload) })
	n.submit(again)
	n.submit(fresh)
	w.run(second)
	if batches := n.pool.Select(w.now, nil); !n.holds(again) || !n.holds(fresh) || len(batches) != 2 {
		t.Errorf("it has made %d batches", len(batches))
	}
}

// A relay hurries to check a batch that has one of its own desks' instructions, and a flooder can be such a desk.
func TestAFloodIsNotCheckedFirstForBeingSubmittedToo(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	w := newWorld(t, 7, smallBlocks)
	honest, liars := w.relays[:5], w.relays[5:]
	for _, n := range w.relays {
		n.slowness, n.absent = 3, slices.Contains(liars, n)
	}
	w.load(200, 12*second, honest...)
	turn := 0
	w.every(40*ms, 12*second, func() {
		turn++
		var junk []*transfer
		for range 1000 {
			junk = append(junk, w.makeUp(flooders[turn%len(flooders)], sound))
		}
		liar := liars[turn%len(liars)]
		payload, digest := w.batchOf(liar, junk...)
		liar.sendTo(payload, honest...)
		for _, n := range honest {
			w.after(90*ms, func() {
				if n.pool.Arrived(digest) != nil {
					n.submit(junk[0])
				}
			})
		}
	})
	w.run(24 * second)
	w.expectWithin(5*second, w.honest(), inBlock)
}

func TestWhatRelaysSendUnaskedIsBoundedAndLeavesRoomForOthers(t *testing.T) {
	w := newStalledWorld(t, 7, smallBlocks)
	victim := w.relays[0]
	for range 60 {
		for _, liar := range w.relays[4:] {
			w.plant(liar, 1000, sound, victim)
		}
	}
	w.run(5 * second)
	if limits := victim.pool.limits; victim.pool.held.totalWaiting > limits.intake {
		t.Errorf("it holds %d bytes, over the %d allowed", victim.pool.held.totalWaiting, limits.intake)
	}
	digest := w.plant(w.relays[1], 1000, sound, victim)
	own := w.submit(victim)
	w.until(second, "others' batches are still taken, and its own made", func() bool { return victim.has(digest) && !own.replicated.IsZero() })
}

func TestABacklogDrainsInBlocksWithinTheLimitAndIsSentOnce(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 7, smallBlocks)
	w.stalled = true
	for i := range uint64(50_000) {
		w.makeUp(i%members, sound)
	}
	for i, part := range slices.Collect(slices.Chunk(w.transfers, 17_000)) {
		w.relays[i].insist(part, func(*transfer) {})
	}
	w.run(5 * second)
	if p := w.relays[6].pool; p.held.totalWaiting > p.limits.maxWindow*3/2 {
		t.Errorf("%d bytes wait in batches, for a backlog of %d", p.held.totalWaiting, p.limits.maxWindow)
	}
	w.stalled = false
	w.run(6 * second)
	w.waits(w.transfers, inBlock)
	if w.copies > 0 || w.refusals > 0 || w.slowest > 300*ms {
		t.Errorf("%d copies, %d refusals, and a block that took %v to be held", w.copies, w.refusals, w.slowest)
	}
	w.expectDrained()
}

// Desks that hear nothing send copies to more relays. If those batched them again, the backlog would feed itself.
func TestCopiesOfABacklogAreRarelyBatchedAgainByBusyRelays(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	w := newWorld(t, 12, smallBlocks)
	for _, n := range w.relays {
		n.slowness = 8
	}
	random := rand.New(rand.NewPCG(1, 2))
	w.every(10*ms, 8*second, func() {
		first := random.IntN(len(w.relays))
		var transfers []*transfer
		for range 80 {
			transfers = append(transfers, w.makeUp(uint64(math.Pow(members, random.Float64()))-1, sound))
		}
		w.relays[first].insist(transfers, func(taken *transfer) {
			for copy, wait := range []time.Duration{2 * second, 4 * second, 4 * second} {
				w.after(wait, func() {
					if taken.ordered.IsZero() {
						w.relays[(first+1+copy)%len(w.relays)].submit(taken)
					}
				})
			}
		})
	})
	w.run(60 * second)
	t.Logf("%d copies of %d transfers, and a worst wait of %v", w.copies, len(w.transfers), slices.Max(w.waits(w.transfers, inBlock)))
	if w.copies > len(w.transfers)/100 {
		t.Error("that is over one in a hundred")
	}
}

// The backlog fills six blocks, so its last batches are passed over five times.
func TestWhatOnlyWaitsItsTurnInABacklogIsNotBatchedAgain(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, smallBlocks)
	w.stalled = true
	w.plantMany(42, 1000, w.relays[1], w.relays...)
	w.run(3 * second)
	w.relays[0].insist(w.transfers[len(w.transfers)-100:], func(*transfer) {})
	w.stalled = false
	w.run(20 * second)
	if w.waits(w.transfers, inBlock); w.copies > 0 {
		t.Errorf("%d copies were ordered", w.copies)
	}
}

func TestOverloadIsRefusedMemberByMember(t *testing.T) {
	w := newStalledWorld(t, 2)
	n := w.relays[0]
	for _, member := range flooders {
		for refused := false; !refused; {
			transfer := w.makeUp(member, sound)
			n.submit(transfer)
			refused = transfer.refused
		}
	}
	if queued := n.pool.submissions.queued.total; queued > n.pool.window() || w.submit(n).refused {
		t.Errorf("with %d bytes queued, another member was turned away", queued)
	}
}

func TestUnderOverloadNothingThatWasTakenIsLost(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2, smallBlocks)
	w.stalled = true
	for refused := false; !refused; {
		transfer := w.makeUp(flooders[0], sound)
		w.relays[0].submit(transfer)
		refused = transfer.refused
	}
	w.run(2 * second)
	w.stalled = false
	w.expectDrained()
	w.waits(w.transfers[:len(w.transfers)-1], inBlock)
}

func TestARelayThatHasUsedUpItsRoomMayStillSendWhatABlockNames(t *testing.T) {
	w := newStalledWorld(t, 3, smallBlocks)
	victim, flooder := w.relays[0], w.relays[1]
	w.plantMany(100, 1000, flooder, victim)
	w.run(5 * second)
	payload, digest := w.batchOf(flooder, w.makeUp(1, sound))
	flooder.sendTo(payload, victim)
	w.run(second)
	if victim.has(digest) {
		t.Fatal("the flood is too weak to show anything")
	}
	victim.fetch(w.blockOf(1, digest), flooder)
	flooder.sendTo(payload, victim)
	w.until(second, "it is held", func() bool { return victim.has(digest) })
}

func TestAFullBlockHasAsManyBatchesAsItMay(t *testing.T) {
	w := newStalledWorld(t, 2, func(f *genesis.File) { f.Parameters.MaxBlockBatches = 5 })
	var planted []chain.Hash
	for range 8 {
		planted = append(planted, w.plant(w.relays[1], 700, sound, w.relays[0])) // Smaller ones would be repacked.
	}
	w.run(second)
	p := w.relays[0].pool
	if selected := p.Select(w.now, nil); !slices.Equal(selected, planted[:5]) || !p.Full(w.blockOf(1, selected...)) {
		t.Errorf("it chose %d batches", len(selected))
	}
}

// BenchmarkOwes judges a block of 20,000 transfers from many members, as the voting loop does for each candidate.
func BenchmarkOwes(b *testing.B) {
	w := newStalledWorld(b, 2)
	var digests []chain.Hash
	for range 400 {
		var transfers []*transfer
		for range 50 {
			transfers = append(transfers, w.makeUp(uint64(len(w.transfers))%members, sound))
		}
		payload, digest := w.batchOf(w.relays[1], transfers...)
		w.relays[1].sendTo(payload, w.relays[0])
		digests = append(digests, digest)
	}
	pool, block := w.relays[0].pool, w.blockOf(1, digests...)
	w.until(5*second, "the block is held", func() bool { return pool.Holds(block) == chain.Held })
	for b.Loop() {
		pool.owes(block)
	}
}
