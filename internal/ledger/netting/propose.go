package netting

import (
	"math"
	"sort"
)

// valueStepsPerTrade is what the search by value gets for each trade of a large problem.
const valueStepsPerTrade = 100

// bySearch proposes the most valuable set that the searches find. In a ranked pass, a short position gives up its juniors first.
func bySearch(s *set, isRanked bool) (proposed []int32) {
	o := newOffer(s)
	if len(o.units) == 0 {
		return nil
	}
	solver := newSolver(o.candidates, o.balances, math.MaxInt, s.meter)
	if len(solver.admitted) == 0 {
		return nil
	}
	solver.effort = EffortFor(len(solver.admitted), s.Thorough)
	solver.effort.Value = max(solver.effort.Value, valueStepsPerTrade*len(solver.admitted))
	var ranks []uint32
	for _, place := range solver.admitted {
		if s.spend(1); isRanked {
			ranks = append(ranks, s.Units[o.units[place]].Rank)
		}
	}
	solver.takeByValue(o.balances, ranks)
	solver.takeFurther()
	if _, changed := solver.protect(); changed {
		solver.takeFurther()
	}
	for place, number := range o.units {
		if s.spend(1); solver.taken[place] && (place == 0 || o.units[place-1] != number) {
			proposed = append(proposed, number)
		}
	}
	return proposed
}

// An offer is what is left of a set's units, as the searches take it.
type offer struct {
	candidates []Candidate
	// units has each candidate's unit.
	units    []int32
	balances []int64
}

// newOffer leaves out what would overflow the searches' 64 bits. The check still sees to those units.
func newOffer(s *set) *offer {
	o, room := &offer{balances: make([]int64, len(s.Positions))}, make([]int64, len(s.Positions))
	for at := range o.balances {
		s.spend(1)
		o.balances[at] = min(s.net[at].clamped(), math.MaxInt64/2)
		room[at] = math.MaxInt64 - o.balances[at]
	}
	var left []int32
	for _, number := range s.open {
		if s.spend(1); !s.isWhole(number) {
			left = append(left, number)
		}
	}
	left = s.fitting(left, room, func(m move) int64 { return max(m.by, -m.by) })
	o.candidates, o.units = make([]Candidate, 0, len(left)), make([]int32, 0, len(left))
	for _, number := range left {
		s.spend(len(s.movesOf(number)))
		u := &s.Units[number]
		candidate := Candidate{Trade: u.Trade, Member: u.Member}
		if u.Rank < s.Units[left[len(left)-1]].Rank {
			candidate.Standing = Older
		}
		if u.Group != nil {
			o.addGroup(number, candidate, s.movesOf(number))
			continue
		}
		candidate.Securities.Quantity -= s.kept[number].Securities
		candidate.Cash.Quantity -= s.kept[number].Cash
		o.candidates, o.units = append(o.candidates, candidate), append(o.units, number)
	}
	return o
}

// addGroup adds a trade for each of a group's moves, since the searches know only two legs. Each trades with a position of its own,
// and passes a token on to the next in a ring. Nobody holds that token, so the ring settles whole or not at all.
func (o *offer) addGroup(number int32, candidate Candidate, moves []move) {
	ring := int32(len(o.balances))
	for i, m := range moves {
		token, outside := ring+int32(2*i), ring+int32(2*i+1)
		candidate.Trade = Trade{Leg{token, ring + int32(2*((i+1)%len(moves))), 1}, Leg{outside, m.at, m.by}}
		if m.by < 0 {
			candidate.Cash = Leg{m.at, outside, -m.by}
		}
		o.candidates, o.units, o.balances = append(o.candidates, candidate), append(o.units, number), append(o.balances, 0, max(m.by, 0))
	}
}

// mayDrop returns those of a position's debits that the search may drop. If it goes by ranks, they are the most junior in the set.
func (s *search) mayDrop(debits []int32) []int32 {
	if s.ranks == nil {
		return debits
	}
	end := len(debits)
	for ; end > 0 && (!s.taken[debits[end-1]] || debits[end-1] == s.kept) && !s.exhausted(); end-- {
		s.steps--
	}
	if end == 0 || s.kept != none && s.ranks[debits[end-1]] < s.ranks[s.kept] {
		return nil
	}
	return debits[sort.Search(end, func(i int) bool { return s.ranks[debits[i]] >= s.ranks[debits[end-1]] }):end]
}
