package mempool

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
)

// offer has desks send so many a second, in envelopes of 50. Each desk has one relay, and tries again when it is refused.
func (w *world) offer(perSecond int, duration time.Duration) {
	waiting, turn := make([][]*transfer, len(w.relays)), 0
	w.every(50*second/time.Duration(perSecond), duration, func() {
		turn++
		waiting[turn%len(waiting)] = append(waiting[turn%len(waiting)], w.enclose(w.makeUpMany(uint64(turn%members), 50)...))
	})
	w.every(100*ms, 10*duration, func() {
		for index, n := range w.relays {
			for ; len(waiting[index]) > 0; waiting[index] = waiting[index][1:] {
				if n.submit(waiting[index][0]); waiting[index][0].refused {
					break
				}
			}
		}
	})
}

func countInBlocks(transfers []*transfer) int {
	return len(slices.DeleteFunc(slices.Clone(transfers), func(t *transfer) bool { return t.ordered.IsZero() }))
}

func (w *world) wasted() (share float64) {
	var received, duplicates uint64
	for _, n := range w.relays {
		received, duplicates = received+n.pool.Stats().ReceivedBytes, duplicates+n.pool.Stats().DuplicateBytes
	}
	return float64(duplicates) / float64(received)
}

func TestRelaysThatAreShortOfBandwidthSettleHalfOfWhatTheirLinesCarry(t *testing.T) {
	const relays, carried, transferSize, seconds = 10, 1000, 44, 30
	w := newWorld(t, relays)
	for _, n := range w.relays {
		n.egress = carried / relays * (relays - 1) * transferSize
	}
	w.offer(3*carried, seconds*second)
	w.run(seconds * second)
	if rate := countInBlocks(w.transfers) / seconds; rate < carried/2 {
		t.Errorf("%d a second got into blocks, and %.0f%% of the batches that arrived were copies", rate, 100*w.wasted())
	}
}

func TestRelaysThatShareAFullLinkKeepSettlingAndSpeedUpWhenItHasRoom(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	const relays, carried, transferSize, seconds = 10, 1000, 44, 20
	w := newWorld(t, relays)
	w.shared = carried * (relays - 1) * transferSize
	w.offer(6*carried, seconds*second)
	w.run(seconds * second)
	if rate := countInBlocks(w.transfers) / seconds; rate < carried/2 || w.wasted() > 0.1 || w.slowest > windowTime {
		t.Errorf("%d a second got into blocks, %.0f%% of batches were copies, and a block took %v", rate, 100*w.wasted(), w.slowest)
	}
	w.shared = 0
	w.until(paceLifetime+5*w.interval(), "the backlog is in blocks", func() bool { return countInBlocks(w.transfers) == len(w.transfers) })
}

func TestAtThreeTimesTheirCapacityRelaysKeepBlocksShortAndServeTheOldest(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	w := newWorld(t, 10, func(f *genesis.File) { f.Parameters.MaxBlockBytes = 8 << 20 })
	for _, n := range w.relays {
		n.slowness = second/1000/checkCost - 1
	}
	w.offer(3000, 20*second)
	w.run(10 * second)
	before := countInBlocks(w.transfers)
	w.slowest = 0
	w.run(30 * second)
	settled := countInBlocks(w.transfers)
	t.Logf("%d a second, and the slowest block was held after %v", (settled-before)/30, w.slowest)
	if (settled-before)/30 < 900 || w.slowest > windowTime {
		t.Error("that is a collapse")
	}
	if oldest := w.transfers[:settled/2]; countInBlocks(oldest) < len(oldest) {
		t.Errorf("%d have settled, but not all of the oldest %d", settled, len(oldest))
	}
	w.run(30 * second)
	w.waits(w.transfers, inBlock)
}

func TestARelayThatWasCutOffWithALargeFileSoonCarriesFreshLoadAgain(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	for _, isBehind := range []bool{false, true} {
		w := newWorld(t, 13, smallBlocks)
		healed := w.relays[1]
		healed.absent, healed.isBehind = true, isBehind
		w.lose = func(from, to stake.Index, _ []byte) bool { return from == healed.index || to == healed.index }
		var file []*transfer
		for range 32 {
			file = append(file, w.enclose(w.makeUpMany(3, 250)...))
		}
		healed.insist(file, func(*transfer) {})
		w.relays[0].insist(file, func(*transfer) {})
		w.run(5 * second)
		w.lose = nil
		w.after(second, healed.catchUp)
		w.run(2 * second)
		old := len(w.transfers)
		w.every(250*ms, 10*second, func() {
			healed.insist([]*transfer{w.enclose(w.makeUpMany(2, 250)...)}, func(*transfer) {})
		})
		w.run(25 * second)
		w.expectWithin(3*w.interval(), w.transfers[old:], inBlock)
	}
}

// Four relays of ten answer nothing, so that many batches are slow to find their witnesses.
func TestFaultyRelaysCannotSlowABatcherByFeigningCongestion(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 10)
	w.needed = 6
	for _, liar := range w.relays[6:] {
		liar.paused = true
		w.feigning.Add(liar.index)
	}
	w.load(500, 5*second, w.relays[:6]...)
	w.run(10 * second)
	for _, n := range w.relays[:6] {
		if n.pool.isCongested() || !n.pool.pace.slowedAt.IsZero() {
			t.Errorf("relay %d has slowed down", n.index)
		}
	}
}

func TestASlowedBatcherRefusesAFloodAndStillTakesAnotherMembersTransfer(t *testing.T) {
	w := newStalledWorld(t, 4)
	n := w.relays[0]
	n.pool.pace.slowedTo, n.pool.pace.slowedAt = 64<<10, w.now
	for refused := false; !refused; {
		flood := w.makeUp(1, sound)
		n.submit(flood)
		refused = flood.refused
	}
	other := w.makeUp(2, sound)
	if n.submit(other); other.refused || n.pool.submissions.queued.total > 64<<10 {
		t.Errorf("%d bytes are queued, and the other member was refused: %v", n.pool.submissions.queued.total, other.refused)
	}
}

func TestOneMembersFileOnNarrowLinksKeepsNoOtherWaiting(t *testing.T) {
	testkit.Slow(t)
	for _, c := range []struct{ relays, used, kilobits int }{{10, 10, 5000}, {10, 3, 5000}, {10, 10, 2000}, {36, 16, 10_000}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, c.relays)
			for _, n := range w.relays {
				n.egress = c.kilobits * 1000 / 8
			}
			for range 16 {
				w.flood(flooders[:1], 1000, 20*second, w.relays[:c.used]...)
			}
			turn := 0
			w.every(300*ms, 20*second, func() {
				turn++
				w.relays[turn%c.relays].insist(w.makeUpMany(uint64(turn), 1), func(*transfer) {})
			})
			w.run(30 * second)
			w.expectWithin(8*second, w.honest(), inBlock)
			if ordered := w.countOrdered(flooders[0]); ordered < 10*c.kilobits {
				t.Errorf("only %d of the file's lines were ordered", ordered)
			}
		})
	}
}

func TestARelayThatNeedsNoOtherIsNoSlowerWhileItsFellowIsDown(t *testing.T) {
	t.Parallel()
	taken := func(relays int, isDown bool) (count int) {
		w := newStalledWorld(t, relays, func(f *genesis.File) { f.Validators[0].Stake *= 3 })
		if isDown {
			w.relays[1].paused = true
			w.relays[0].health.LinkChanged(1, false, w.now)
		}
		for range 4 {
			w.flood(flooders[:1], 1000, 2*second, w.relays[0])
		}
		w.run(2 * second)
		return w.relays[0].pool.batched.total
	}
	usual := taken(2, false)
	if down, alone := taken(2, true), taken(1, false); min(down, alone) < usual {
		t.Errorf("it takes a load of %d beside its fellow, %d while that is down, and %d if it has none", usual, down, alone)
	}
}

func TestAFileKeepsNoOtherWaitingOnLinksThatWereWideForAnEarlierOne(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	w := newWorld(t, 10)
	sendFile := func(length time.Duration) {
		for range 16 {
			w.flood(flooders[:1], 1000, length, w.relays[:3]...)
		}
	}
	sendFile(second)
	w.run(15 * second)
	for _, n := range w.relays {
		n.egress = 5000 * 1000 / 8
	}
	sendFile(20 * second)
	turn := 0
	w.every(300*ms, 20*second, func() {
		turn++
		w.relays[turn%10].insist(w.makeUpMany(uint64(turn), 1), func(*transfer) {})
	})
	w.run(30 * second)
	w.expectWithin(8*second, w.honest(), inBlock)
}
