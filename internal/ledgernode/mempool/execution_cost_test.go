package mempool

import (
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// waitingPerBlock is the most trades that stay open in a small block. Plain transfers would be over 45,000.
const waitingPerBlock = 20_500

func (w *world) makeTradesWait(senders ...uint64) {
	w.encloses, w.schedules = true, map[uint64]instruction.Schedule{}
	for _, member := range senders {
		w.schedules[member] = instruction.Schedule{Wait: true}
	}
}

func TestAFloodOfWaitingTradesMakesShortBlocksAndDelaysNobody(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 8, smallBlocks)
	w.makeTradesWait(flooders...)
	w.load(500, 8*second, w.relays[:3]...)
	w.flood(flooders, 140, 6*second, false)
	w.run(10 * second)
	w.expectWithin(w.interval()+slack, w.honest(), inBlock)
	w.expectFullBlocks(10)
	inBlocks := map[int64]int{}
	for _, one := range w.transfers {
		if one.member >= flooders[0] && !one.ordered.IsZero() {
			inBlocks[one.ordered.UnixNano()]++
		}
	}
	for _, count := range inBlocks {
		if count > waitingPerBlock {
			t.Fatalf("a block has %d waiting trades", count)
		}
	}
}

func TestMembersShareBlocksByLoadAndNotBySize(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, smallBlocks)
	w.makeTradesWait(flooders[0])
	w.flood(flooders[:2], 1400, 8*second, false)
	w.run(8 * second)
	if waiting, plain := w.countOrdered(flooders[0]), w.countOrdered(flooders[1]); plain < 3*waiting/2 || plain > 3*waiting {
		t.Errorf("equal members had %d waiting trades and %d plain transfers ordered", waiting, plain)
	}
}

func TestABlockOfTooManyWaitingTradesIsInvalidThoughItsBytesFit(t *testing.T) {
	w := newStalledWorld(t, 2, smallBlocks)
	w.makeTradesWait(members - 1)
	planted := w.plantMany(11, waitingPerBlock/10, w.relays[1], w.relays[0])
	w.run(second)
	for count, expected := range map[int]chain.Availability{9: chain.Held, 11: chain.Invalid} {
		if holding := w.relays[0].pool.Holds(w.blockOf(1, planted[:count]...)); holding != expected {
			t.Errorf("a block of %d batches is %v, and should be %v", count, holding, expected)
		}
	}
}

// One batch could otherwise be too much for any block, and end every proposer's choice early.
func TestABatchOfTooManyWaitingTradesIsMalformed(t *testing.T) {
	w := newStalledWorld(t, 2)
	w.makeTradesWait(1)
	var transfers []*transfer
	for range 1000 {
		transfers = append(transfers, w.makeUp(1, sound))
	}
	payload, _ := w.batchOf(w.relays[0], transfers...)
	if _, err := Decode(payload[1:]); err == nil || len(payload) > MaxSize/2 {
		t.Errorf("a batch of %d bytes gave the error %v", len(payload), err)
	}
}

// An interval's worth of them fills more than one block, so some wait for a second: four steps more.
// Plain transfers of the same load wait just as long.
func TestTenThousandWaitingTradesASecondEnter(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4)
	var all []uint64
	for member := range uint64(members) {
		all = append(all, member)
	}
	w.makeTradesWait(all...)
	w.load(10_000, 6*second, w.relays...)
	w.run(10 * second)
	w.expectWithin(w.interval()+slack+4*step, w.transfers, inBlock)
}
