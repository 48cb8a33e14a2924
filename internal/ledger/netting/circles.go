package netting

import (
	"math"
	"slices"
)

// keepOnlyNeeded drops each unit without which the set still overdraws nothing, the juniors first. What those would have taken
// is left for the next check to hand out by rank.
//
// A unit is needed while one of its credits exceeds what the set leaves in that position. It waits there until dropped debits
// have left enough. One that is sent from position to position too often is dropped with all that needs it, which bounds the work.
func (s *set) keepOnlyNeeded() {
	var next []int32
	for _, number := range s.open {
		e := &s.entries[number]
		if s.spend(1); e.settled != e.kept {
			e.looks, next = 0, append(next, number)
		}
	}
	// Only a position that an open unit debits can need a credit, so its last tier can stand for it.
	heaps, waiting := newHeaps(s.meter), make([]heapTop, len(s.tiers))
	wakeBeside := func(number int32) {
		for _, m := range s.movesOf(number) {
			at := &s.places[m.at]
			if s.spend(2); at.lastTier != none && waiting[at.lastTier] != 0 && !at.net.plus(-heaps.least(waiting[at.lastTier])).isNegative() {
				next = append(next, heaps.pop(&waiting[at.lastTier]))
			}
		}
	}
	for len(next) > 0 {
		number := next[len(next)-1]
		next = next[:len(next)-1]
		e, moves := &s.entries[number], s.movesOf(number)
		s.spend(4 + len(moves))
		brings := func(m move) int64 { return m.of(e.settled) - m.of(e.kept) }
		i := slices.IndexFunc(moves, func(m move) bool { return s.places[m.at].net.plus(-brings(m)).isNegative() })
		if e.looks++; i >= 0 && e.looks < math.MaxUint8 {
			heaps.push(&waiting[s.places[moves[i].at].lastTier], brings(moves[i]), number)
			wakeBeside(number)
			continue
		}
		s.drop(number)
		s.repair(nil)
		for _, change := range s.takeTrail() {
			wakeBeside(change.unit)
		}
	}
}
