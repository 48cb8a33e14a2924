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
	if _, err := Decode(PeekAt(payload).Batches[0]); err == nil || len(payload) > MaxSize/2 {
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
