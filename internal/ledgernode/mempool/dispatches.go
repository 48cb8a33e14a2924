package mempool

import (
	"hash/maphash"
	"iter"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// dispatchLife is for how long, by the chain's time, a relay puts a dispatch in its bulk lane. The others take it for
// twice as long, since their final blocks differ, and remember it for as long as they would take it.
const dispatchLife = 30 * time.Second

// IsStale reports whether a dispatch is too old for its relay's bulk lane, by the time of a final block.
func IsStale(sending instruction.Dispatch, finalTime uint64) bool {
	return sending.SentAt < int64(finalTime)-dispatchLife.Milliseconds()
}

// A key is a short hash of some bytes. The hash's seed is secret, so nobody can make two keys collide. Keys are only
// ever compared for equality, so the seed has no effect on what a pool does.
type key uint64

var keySeed = maphash.MakeSeed()

func keyOf(data []byte) key { return key(maphash.Bytes(keySeed, data)) }

// dispatches decides what a bulk lane may hold. A member pays for its bytes by signing a dispatch, which is good for one
// relay, for a short time, and for one slot.
type dispatches struct {
	*surroundings
	// now is the final block's time, in Unix milliseconds.
	now int64
	// slots has the slot that each dispatch has been seen in: since turnedAt, and in the time before that.
	slots    [2]map[key]Slot
	turnedAt int64
}

func newDispatches(s *surroundings) dispatches {
	return dispatches{surroundings: s, now: int64(s.FinalTime), turnedAt: int64(s.FinalTime), slots: [2]map[key]Slot{{}, {}}}
}

func (d *dispatches) advance(finalTime uint64) {
	if d.now = int64(finalTime); d.now-d.turnedAt > (2*dispatchLife + d.limits.clockTolerance + d.limits.interval).Milliseconds() {
		d.slots, d.turnedAt = [2]map[key]Slot{{}, d.slots[0]}, d.now
	}
}

// isGood reports whether an envelope was addressed to a relay, no earlier than some time, by a key in good standing.
func (d *dispatches) isGood(e instruction.Sealed, relay stake.Index, since int64) bool {
	sending := e.Sending()
	return sending.Relay == uint32(relay) && sending.SentAt >= since && d.MayDispatch(sending.Member, sending.KeyVersion)
}

// oldest returns the time of the oldest dispatch that is within so many lives.
func (d *dispatches) oldest(lives int64) int64 { return d.now - lives*dispatchLife.Milliseconds() }

func (d *dispatches) slotOf(k key) (Slot, bool) {
	if slot, seen := d.slots[0][k]; seen {
		return slot, true
	}
	slot, seen := d.slots[1][k]
	return slot, seen
}

// isUnspent reports whether this relay may put one of its desks' envelopes in its own bulk lane.
func (d *dispatches) isUnspent(e instruction.Sealed) bool {
	_, seen := d.slotOf(keyOf(e.Dispatch))
	return !seen && d.isLive(e)
}

// isLive reports whether an envelope's dispatch is for this relay and has not run out, though it may be spent.
func (d *dispatches) isLive(e instruction.Sealed) bool { return d.isGood(e, d.Self, d.oldest(1)) }

// payFor reports whether every envelope of a batch has a good dispatch of its own. isSpentIn says whether being in
// another slot counts against one. met has the dispatches that can't be used again, and gets the batch's.
func (d *dispatches) payFor(h *heldBatch, since int64, isSpentIn func(Slot) bool, met map[key]bool) bool {
	for _, e := range h.Envelopes {
		k := keyOf(e.Dispatch)
		if slot, seen := d.slotOf(k); met[k] || seen && slot != h.slot && isSpentIn(slot) || !d.isGood(e, h.Batcher, since) {
			return false
		}
		met[k] = true
	}
	return true
}

// admit reports whether a batch may enter a bulk lane.
func (d *dispatches) admit(h *heldBatch) bool {
	return d.payFor(h, d.oldest(2), func(Slot) bool { return true }, make(map[key]bool, len(h.Envelopes)))
}

// spend notes a batch's dispatches.
func (d *dispatches) spend(h *heldBatch) {
	for k := range addressedIn(h) {
		d.slots[0][k] = h.slot
	}
}

// refund is for a batch that no block will carry out, so that its relay can batch the envelopes again.
func (d *dispatches) refund(h *heldBatch) {
	for k := range addressedIn(h) {
		d.refundOne(k, h.slot)
	}
}

func (d *dispatches) refundOne(k key, from Slot) {
	if slot, _ := d.slotOf(k); slot == from {
		delete(d.slots[0], k)
		delete(d.slots[1], k)
	}
}

// addressedIn yields the dispatches in a batch that are addressed to its batcher. A copy of another relay's spends nothing.
func addressedIn(h *heldBatch) iter.Seq[key] {
	return func(yield func(key) bool) {
		for _, l := range h.labels {
			if h.slot != noSlot && l.isAddressed && !yield(l.dispatch) {
				return
			}
		}
	}
}
