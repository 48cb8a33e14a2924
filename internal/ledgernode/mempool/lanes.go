package mempool

import (
	"cmp"
	"maps"
	"slices"
)

// Each relay has two lanes, in which its batches wait for a block. A lane has a fixed credit, in batches and in load, and
// gets back whatever a block takes. That one rule bounds what a relay can make the others read, check and keep.
//
//   - The express lane is small, and takes any envelope. Every block owes it all that it holds.
//   - The bulk lane is large, and takes only envelopes that their senders have addressed to this relay, once each: see
//     dispatches.go. So without members' keys, a relay can't fill it.
const (
	// crowdedBlocks is how many blocks' worth may wait in all, beyond which a bulk lane takes only one batch. Honest
	// relays keep to half of that: see speed.go.
	crowdedBlocks = 6
	// catchUpRoom is how many times its credit a lane may hold for a relay that is catching up, and can use all of it.
	catchUpRoom = 4
)

// A share counts some of one lane's batches.
type share struct{ count, load int }

func (s *share) add(b *Batch, sign int) { s.count, s.load = s.count+sign, s.load+sign*b.Load }

// fills reports whether the batches use up a lane's credit.
func (s share) fills(l limits, id laneID) bool {
	return s.count >= l.slots || s.load >= l.credit(id)
}

type lane struct {
	// batches are those that wait, by slot.
	batches []*heldBatch
	// due counts those that the next block may name. ahead counts the others, whose batcher has seen a later block than
	// this relay has, and so has had its credit back.
	due, ahead share
}

// lanes has every relay's, as they stand here.
type lanes struct {
	round uint64
	byID  map[laneID]*lane
	// waiting has the lanes' batches, and load is that of those that are due.
	waiting map[Slot]*heldBatch
	load    int
	// byPayer is the load that is due in the bulk lanes.
	byPayer map[uint64]int
	// taken has the slots that blocks have filled, until they would have lapsed. It is true for those of final blocks.
	taken map[Slot]bool
}

func newLanes(round uint64) lanes {
	return lanes{round: round, byID: map[laneID]*lane{}, waiting: map[Slot]*heldBatch{}, byPayer: map[uint64]int{}, taken: map[Slot]bool{}}
}

func (ls *lanes) lane(id laneID) *lane {
	if ls.byID[id] == nil {
		ls.byID[id] = new(lane)
	}
	return ls.byID[id]
}

// isOpen reports whether a slot may yet be filled: no block has done that, and it has not lapsed.
func (ls *lanes) isOpen(slot Slot) bool {
	_, isTaken := ls.taken[slot]
	return slot != noSlot && !isTaken && slot.round()+lifetime >= ls.round
}

// isDue reports whether the next block can fill a slot.
func (ls *lanes) isDue(slot Slot) bool { return ls.isOpen(slot) && slot.round() <= ls.round }

func (ls *lanes) holds(h *heldBatch) bool { return ls.waiting[h.slot] == h }

// hasRoom reports whether a slot is open and empty, and its lane has credit.
func (ls *lanes) hasRoom(slot Slot, l limits, isCatchingUp bool) bool {
	if !ls.isOpen(slot) || ls.waiting[slot] != nil || slot.index() >= l.slots {
		return false
	}
	lane := ls.lane(slot.lane())
	used := lane.due
	if slot.round() > ls.round {
		if used = lane.ahead; isCatchingUp {
			used = share{used.count / catchUpRoom, used.load / catchUpRoom}
		}
	}
	isCrowded := slot.isBulk() && used.count > 0 && ls.load >= crowdedBlocks*l.block
	return !used.fills(l, slot.lane()) && !isCrowded
}

func (ls *lanes) add(h *heldBatch) {
	lane := ls.lane(h.slot.lane())
	at, _ := slices.BinarySearchFunc(lane.batches, h.slot, func(other *heldBatch, slot Slot) int { return cmp.Compare(other.slot, slot) })
	lane.batches, ls.waiting[h.slot] = slices.Insert(lane.batches, at, h), h
	ls.count(lane, h, +1)
}

func (ls *lanes) remove(h *heldBatch) {
	if h == nil || !ls.holds(h) {
		return
	}
	lane := ls.lane(h.slot.lane())
	lane.batches = slices.DeleteFunc(lane.batches, func(other *heldBatch) bool { return other == h })
	delete(ls.waiting, h.slot)
	ls.count(lane, h, -1)
}

func (ls *lanes) count(lane *lane, h *heldBatch, sign int) {
	if h.slot.round() > ls.round {
		lane.ahead.add(h.Batch, sign)
		return
	}
	lane.due.add(h.Batch, sign)
	ls.load += sign * h.Load
	for i := 0; i < len(h.Envelopes) && h.slot.isBulk(); i++ {
		ls.byPayer[h.labels[i].payer] += sign * h.labels[i].load
	}
}

// take notes that a block of some round has filled a slot. One that names a slot of its own round or later fills none.
func (ls *lanes) take(slot Slot, by uint64, isFinal bool) {
	if slot != noSlot && slot.round() < by {
		ls.remove(ls.waiting[slot])
		ls.taken[slot] = isFinal || ls.taken[slot]
	}
}

// restart empties the lanes for a round, and keeps only what final blocks have taken.
func (ls *lanes) restart(round uint64) {
	ls.round, ls.load = round, 0
	clear(ls.waiting)
	clear(ls.byID)
	clear(ls.byPayer)
	maps.DeleteFunc(ls.taken, func(slot Slot, isFinal bool) bool { return !isFinal || slot.round()+lifetime < round })
}

// freeSlot returns the first slot of this round that a lane has not used, or noSlot if the lane has no credit.
func (ls *lanes) freeSlot(id laneID, l limits) Slot {
	for index := range l.slots {
		if slot := NewSlot(ls.round, id.relay, id.isBulk, index); ls.waiting[slot] == nil && ls.isOpen(slot) {
			if ls.hasRoom(slot, l, false) {
				return slot
			}
			break
		}
	}
	return noSlot
}

// busyRelays is about how many relays make batches.
func (ls *lanes) busyRelays() (busy int) {
	for id, lane := range ls.byID {
		if express := ls.byID[laneID{relay: id.relay}]; len(lane.batches) > 0 && (!id.isBulk || express == nil || len(express.batches) == 0) {
			busy++
		}
	}
	return busy
}
