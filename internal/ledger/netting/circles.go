package netting

import (
	"container/heap"
	"math"
	"math/bits"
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
		if s.spend(1); s.settled[number] != s.kept[number] {
			next = append(next, number)
		}
	}
	s.spend(len(s.Positions))
	waiting, looks := make([]creditHeap, len(s.Positions)), make([]uint8, len(s.Units))
	wakeBeside := func(number int32) {
		for _, m := range s.movesOf(number) {
			credits := &waiting[m.at]
			if s.spend(1); len(*credits) > 0 && !s.net[m.at].plus(-(*credits)[0].quantity).isNegative() {
				s.spend(2 * bits.Len(uint(len(*credits))))
				next = append(next, heap.Pop(credits).(credit).unit)
			}
		}
	}
	for len(next) > 0 {
		number := next[len(next)-1]
		next = next[:len(next)-1]
		moves := s.movesOf(number)
		s.spend(4 + len(moves))
		brings := func(m move) int64 { return m.of(s.settled[number]) - m.of(s.kept[number]) }
		i := slices.IndexFunc(moves, func(m move) bool { return s.net[m.at].plus(-brings(m)).isNegative() })
		if looks[number]++; i >= 0 && looks[number] < math.MaxUint8 {
			heap.Push(&waiting[moves[i].at], credit{brings(moves[i]), number})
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

type credit struct {
	quantity int64
	unit     int32
}

// A creditHeap has the smallest credit first, and of equal ones the most junior.
type creditHeap []credit

func (h creditHeap) Len() int      { return len(h) }
func (h creditHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *creditHeap) Push(c any)   { *h = append(*h, c.(credit)) }

func (h creditHeap) Less(i, j int) bool {
	return h[i].quantity < h[j].quantity || h[i].quantity == h[j].quantity && h[i].unit > h[j].unit
}

func (h *creditHeap) Pop() (last any) {
	last, *h = (*h)[len(*h)-1], (*h)[:len(*h)-1]
	return last
}
