package netting

import (
	"math/bits"
	"slices"
)

// A position is tight if it doesn't hold all that the units would take from it. Only there can one unit matter to another. So the
// units fall into knots, which share no tight position, and each knot is decided and booked by itself, the small ones first.
// One member's gridlock then holds up no stranger's circle of the same run, and most of an ordinary night needs no search.

// A batch is knots that are decided together, since most have only a few units. A larger knot has a batch of its own.
type batch [][]int32

// batchSize is the most units in a batch of several knots.
const batchSize = 1 << 13

// forgetSlack deletes the moves in positions that are not tight.
func (t *table) forgetSlack() {
	left := make([]sum, len(t.places))
	for _, number := range t.open {
		for _, m := range t.movesOf(number) {
			if t.spend(1); m.by < 0 {
				left[m.at] = left[m.at].plus(m.by)
			}
		}
	}
	isTight := make([]bool, len(t.places))
	for at := range isTight {
		t.spend(1)
		isTight[at] = left[at].add(t.places[at].net).isNegative()
	}
	end := int32(0)
	for _, number := range t.open {
		e, moves := &t.entries[number], t.movesOf(number)
		t.spend(1 + len(moves))
		// A seller that holds all delivers all, or nothing.
		e.first, e.hasParts = end, e.hasParts && isTight[moves[0].at]
		for _, m := range moves {
			if isTight[m.at] {
				t.moves[end], end = m, end+1
			}
		}
		e.count = uint8(end - e.first)
	}
}

// knotsOf returns a number for the knot of each open unit, and the knots' sizes. They are numbered as they first appear.
func (t *table) knotsOf() (knots, sizes []int32) {
	parents := slices.Repeat([]int32{none}, len(t.places))
	rootOf := func(at int32) int32 {
		for ; parents[at] >= 0; at = parents[at] {
			if t.spend(1); parents[parents[at]] >= 0 {
				parents[at] = parents[parents[at]]
			}
		}
		return at
	}
	for _, number := range t.open {
		moves := t.movesOf(number)
		for i := 1; i < len(moves); i++ {
			t.spend(2)
			if a, b := rootOf(moves[0].at), rootOf(moves[i].at); a != b {
				parents[max(a, b)] = min(a, b)
			}
		}
	}
	knots, numbers := make([]int32, len(t.open)), slices.Repeat([]int32{none}, len(t.places))
	for i, number := range t.open {
		t.spend(3)
		knots[i] = int32(len(sizes))
		if moves := t.movesOf(number); len(moves) > 0 {
			if known := &numbers[rootOf(moves[0].at)]; *known == none {
				*known = knots[i]
			} else {
				knots[i] = *known
			}
		}
		if int(knots[i]) == len(sizes) {
			sizes = append(sizes, 0)
		}
		sizes[knots[i]]++
	}
	return knots, sizes
}

// batches returns the knots by their sizes, roughly. Each has its units in order.
func (t *table) batches() (all []batch) {
	knotOf, sizes := t.knotsOf()
	knots, room := make([][]int32, len(sizes)), make([]int32, len(t.open))
	var bySize [32][]int32
	for knot, size := range sizes {
		t.spend(2)
		knots[knot], room = room[:0:size], room[size:]
	}
	for i, number := range t.open {
		t.spend(1)
		knots[knotOf[i]] = append(knots[knotOf[i]], number)
	}
	for _, knot := range t.byBond(knots) {
		class := bits.Len32(uint32(sizes[knot]) / 16)
		bySize[class] = append(bySize[class], knot)
	}
	filled := batchSize
	for _, knot := range slices.Concat(bySize[:]...) {
		if filled += len(knots[knot]); filled > batchSize {
			all, filled = append(all, nil), len(knots[knot])
		}
		t.spend(1)
		all[len(all)-1] = append(all[len(all)-1], knots[knot])
	}
	return all
}

// byBond returns the knots' numbers, with those together whose first trades are in one bond. The ledger files its trades by bond, so
// a slice then changes a few corners of its indexes, and not all of them.
func (t *table) byBond(knots [][]int32) []int32 {
	groups, places := [][]int32{nil}, map[uint32]int{}
	for knot, units := range knots {
		t.spend(3)
		place := 0
		if bonds := t.Units[units[0]].firstTrade().Securities; bonds.moves() {
			asset := t.Positions[bonds.From].Asset
			if place = places[asset]; place == 0 {
				place, places[asset], groups = len(groups), len(groups), append(groups, nil)
			}
		}
		groups[place] = append(groups[place], int32(knot))
	}
	return slices.Concat(groups...)
}
