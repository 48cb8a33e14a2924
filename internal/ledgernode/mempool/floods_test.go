package mempool

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
)

// flooders are members that submit does not use.
var flooders = []uint64{170, 171, 172, 173, 174, 175, 176, 177, 178, 179}

func (w *world) honest() []*transfer {
	return slices.DeleteFunc(slices.Clone(w.transfers), func(t *transfer) bool { return t.member >= flooders[0] })
}

// flood has each member offer each relay an envelope of so many transfers, four times a second. A refused one is offered again.
func (w *world) flood(by []uint64, size int, duration time.Duration, to ...*node) {
	for _, member := range by {
		for _, n := range to {
			var next *transfer
			w.every(250*ms, duration, func() {
				if next == nil || !next.refused {
					next = w.enclose(w.makeUpMany(member, size)...)
				}
				n.submit(next)
			})
		}
	}
}

func (w *world) countOrdered(member uint64) (count int) {
	for _, t := range w.transfers {
		if t.member == member && !t.ordered.IsZero() {
			count++
		}
	}
	return count
}

func (w *world) expectNoRefusalsOrCopies() {
	w.Helper()
	if w.refusals > 0 || w.copies > 0 {
		w.Errorf("honest blocks were refused %d times, and had %d copies", w.refusals, w.copies)
	}
}

func TestTenMembersThatFloodEveryRelayDelayOnlyThemselves(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 8, smallBlocks)
	w.load(300, 8*second, w.relays...)
	w.flood(flooders, 500, 8*second, w.relays...)
	w.run(14 * second)
	w.expectWithin(w.interval()+slack, w.honest(), inBlock)
	w.expectNoRefusalsOrCopies()
	if flooded := w.countOrdered(flooders[0]); flooded < 15_000 {
		t.Errorf("a flooder had only %d ordered", flooded)
	}
	var counts []int
	for _, member := range flooders {
		counts = append(counts, w.countOrdered(member))
	}
	if slices.Max(counts) > slices.Min(counts)*5/4 {
		t.Errorf("equal flooders had %v ordered", counts)
	}
	if stats := w.relays[0].pool.Stats(); stats.DuplicateBytes > 0 {
		t.Errorf("the backlog made more work: %+v", stats)
	}
	w.expectDrained()
}

func TestMembersThatWantMoreShareALaneByWeightAndByLoad(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, smallBlocks, func(f *genesis.File) { f.Members[len(f.Members)-9].Weight = 3 })
	w.makeTradesWait(flooders[2])
	for range 24 { // Each offers more than any can have.
		w.flood(flooders[:3], 400, 6*second, w.relays...)
	}
	w.run(6 * second)
	plain, heavy, waiting := w.countOrdered(flooders[0]), w.countOrdered(flooders[1]), w.countOrdered(flooders[2])
	loadOf := func(member uint64) int { return sealedOf(w.enclose(w.makeUpMany(member, 400)...).encoded)[0].Load() }
	plainLoad, waitingLoad := plain*loadOf(flooders[0]), waiting*loadOf(flooders[2])
	if 10*heavy < 24*plain || 10*heavy > 36*plain || plain < 2*waiting || max(plainLoad, waitingLoad) > min(plainLoad, waitingLoad)*5/4 {
		t.Errorf("a member had %d ordered, one with three times its weight %d, and one whose trades wait %d", plain, heavy, waiting)
	}
}

func TestAMemberAloneMayFillBlocksThroughOneRelay(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, smallBlocks)
	for range 8 {
		w.flood(flooders[:1], 1000, 8*second, w.relays[0])
	}
	w.run(8 * second)
	if ordered := w.countOrdered(flooders[0]); ordered < 60_000 {
		t.Errorf("it had %d ordered", ordered)
	}
}

// The peak day's: one member goes from nothing to 13,000 a second, on its 16 relays.
func TestASuddenPeakFromOneMemberMissesNoBlock(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	w := newWorld(t, 200)
	w.makeTradesWait(flooders[0])
	w.load(400, 6*second, w.relays...)
	w.run(2300 * ms)
	w.flood(flooders[:1], 250, 3*second, w.relays[:16]...)
	w.run(7 * second)
	w.expectWithin(w.interval()+slack+80*ms, w.transfers, inBlock)
	w.expectNoRefusalsOrCopies()
}

// Bug 212. Relays can't see each other's queues, so all take a flood that begins everywhere at once.
func TestAFloodThatBeginsEverywhereAtOnceDelaysNoQuietMember(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	w := newWorld(t, 33, smallBlocks)
	for _, n := range w.relays {
		n.slowness = 4
	}
	junk := w.enclose(w.makeUpMany(flooders[0], 3000)...)
	w.every(250*ms, 4*second, func() { w.everywhere(func(n *node) { n.pool.Flooding(sealedOf(n.dispatched(junk, n.index))) }) })
	w.run(4 * second)
	w.flood(flooders, 1024, 250*ms, w.relays...)
	w.load(20, 6*second, w.relays...)
	w.run(second)
	if waiting := w.relays[0].pool.lanes.load; waiting > crowdedBlocks*w.relays[0].pool.limits.block {
		t.Errorf("%d KB wait", waiting>>10)
	}
	w.run(12 * second)
	w.expectWithin(w.interval()+slack, w.honest(), inBlock)
}

func TestAStallKeepsMemoryAndTrafficFlat(t *testing.T) {
	const long = 4 * time.Minute
	w := newWorld(t, 5)
	w.stalled = true
	w.load(50, 2*time.Minute+long, w.relays...)
	w.run(2 * time.Minute)
	before, sent := w.relays[0].pool.Stats(), w.relays[0].sentMessages
	w.run(long)
	if after := w.relays[0].pool.Stats(); after != before || w.relays[0].sentMessages-sent > 4*int(long/second) {
		t.Errorf("%+v became %+v, in %d messages", before, after, w.relays[0].sentMessages-sent)
	}
	w.stalled = false
	w.expectDrained()
	for _, transfer := range w.transfers {
		if transfer.refused != transfer.ordered.IsZero() || transfer.refused && transfer.submitted.Sub(epoch) < 30*second {
			t.Fatalf("%+v", transfer)
		}
	}
}

func TestARelayThatIsCutOffOrCatchingUpTakesNothing(t *testing.T) {
	w := newWorld(t, 5)
	w.relays[1].catchingUp = true
	w.relays[2].egress = 1
	first := w.submit(w.relays[2])
	w.run(1600 * ms)
	if first.refused || !w.submit(w.relays[1]).refused || !w.submit(w.relays[2]).refused || w.submit(w.relays[0]).refused {
		t.Error("the wrong relays refuse")
	}
}

func TestEnvelopesWithoutDispatchesGoThroughTheExpressLaneInTurn(t *testing.T) {
	w := newWorld(t, 30, smallBlocks)
	sent := w.makeUpMany(1, 400)
	for _, one := range sent {
		one.isBare = true
	}
	w.relays[3].insist(sent, func(*transfer) {})
	w.run(20 * second)
	w.waits(sent, inBlock)
	w.expectNoRefusalsOrCopies()
}

// Its relay's lane is full for a moment, as when that has seen a block which this one has not.
func TestALaneTakesWhatIsAheadOfThisRelayBesideWhatIsDue(t *testing.T) {
	w := newStalledWorld(t, 3)
	n, slots := w.relays[0], w.relays[0].pool.limits.slots
	for round := range uint64(3) {
		for index := range slots {
			w.relays[1].sendTo(PushOf(nil, w.signedBatch(NewSlot(round, 1, false, index), w.makeUp(1, sound).encoded)), n)
		}
	}
	w.run(second)
	if held, due := n.pool.Stats().PendingBatches, len(n.pool.Select(w.now, nil)); held != 2*slots || due != slots {
		t.Errorf("it holds %d, and would propose %d, of a lane of %d", held, due, slots)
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

func TestTheWindowFollowsTheSpeedOfWorkAndNotAStall(t *testing.T) {
	w := newStalledWorld(t, 2)
	n := w.relays[0]
	digests := w.plantMany(20, 1000, w.relays[1], n)
	w.run(20 * second)
	quick := n.pool.window()
	if quick < n.pool.limits.block {
		t.Fatalf("it is %d bytes after a stall", quick)
	}
	n.pool.Executed([]*Batch{n.pool.Get(digests[0]), n.pool.Get(digests[1])}, second)
	if slow := n.pool.window(); slow > quick/4 {
		t.Errorf("it is %d bytes after a slow block, and was %d", slow, quick)
	}
}

// The grey day's: large requests with no dispatch, to one relay after another.
func TestAFloodAtEveryRelayKeepsOnlyBatchersBusy(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	w, turn := newWorld(t, 80, smallBlocks), 0
	offer := func(member uint64, n *node) (err error) {
		var encoded [][]byte
		for _, one := range w.makeUpMany(member, 40) {
			encoded = append(encoded, one.encoded)
		}
		n.do(func() { err = n.pool.Submit(w.now, ledgertest.Envelopes(encoded...), nil) })
		return err
	}
	w.every(25*ms, 10*second, func() { turn++; _ = offer(flooders[0], w.relays[turn%len(w.relays)]) })
	w.run(9900 * ms)
	for _, n := range w.relays {
		if !w.network.IsBatcher(n.index) && (len(n.pool.ownWaiting()) > 0 || offer(1000+uint64(n.index), n) != nil) {
			t.Errorf("relay %d still batches the flood, or refuses a caller that uses no other", n.index)
		}
	}
}

func TestRelaysThatAreShortOfCoresSeldomAnnounceThatBlocksAreLate(t *testing.T) {
	t.Parallel()
	announcements := func(turnaround time.Duration) (count int) {
		w := newStalledWorld(t, 30)
		w.lose = func(from, to stake.Index, payload []byte) bool {
			if m, _ := decodeMessage(payload); from == 0 && to == 1 && m.kind == kindListing && len(m.slots) > 0 {
				count++
			}
			return false
		}
		w.every(100*ms, 30*second, func() { w.everywhere(func(n *node) { n.pool.turnaround = turnaround }) })
		w.load(30, second, w.relays...)
		w.run(30 * second)
		return count
	}
	if usual, crowded := announcements(0), announcements(300*ms); usual < 12 || crowded > 4 || crowded == 0 {
		t.Errorf("in 30 s it announces %d times, and %d if it is short of cores", usual, crowded)
	}
}
