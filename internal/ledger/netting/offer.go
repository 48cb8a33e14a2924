package netting

import (
	"math"
	"slices"
)

// mostSolved is the most moves that are offered to the solver. Among more, it has too few steps for each to find anything.
const mostSolved = 1 << 16

// solve has the solver go on from the set. It is exact unless it runs out of steps.
func (s *set) solve(most Effort) {
	moves := 0
	for _, number := range s.open {
		if moves += int(s.entries[number].count); moves > mostSolved {
			return
		}
		s.spend(1)
	}
	if len(s.tiers) == 0 {
		return
	}
	o := newOffer(s)
	solver := newSolver(o.candidates, o.balances, math.MaxInt, s.meter)
	effort := EffortFor(len(solver.admitted), s.Thorough)
	solver.effort = Effort{Priority: min(effort.Priority, most.Priority), Further: min(effort.Further, most.Further)}
	missed := 0
	for _, place := range solver.admitted {
		if s.spend(2); s.isWhole(o.units[place]) {
			solver.flip(place)
		} else {
			missed++
		}
	}
	if s.spend(len(solver.net)); missed == 0 || slices.ContainsFunc(solver.net, func(net int64) bool { return net < 0 }) {
		return // In the second case, the set needs a unit that is too large for the solver.
	}
	solver.takeFurther()
	if _, changed := solver.protect(); changed {
		solver.takeFurther()
	}
	for place, number := range o.units {
		if s.spend(1); solver.taken[place] && !s.isWhole(number) {
			s.resize(number, s.entries[number].whole)
		} else if !solver.taken[place] && s.isWhole(number) {
			s.drop(number)
		}
	}
	s.start(nil)
}

// An offer is what is left of a set's open units, as the solver takes it.
type offer struct {
	candidates []Candidate
	// units has each candidate's unit.
	units    []int32
	balances []int64
}

// newOffer leaves out what would overflow the solver's 64 bits. The check still sees to those units.
// A position has the number of its last tier. One that no open unit debits is of no account.
func newOffer(s *set) *offer {
	o, room, held := &offer{balances: make([]int64, len(s.tiers))}, make([]int64, len(s.tiers)), make([]sum, len(s.tiers))
	for _, number := range s.open {
		e := &s.entries[number]
		for _, m := range s.movesOf(number) {
			if s.spend(2); s.places[m.at].lastTier != none {
				last := s.places[m.at].lastTier
				held[last] = held[last].plus(m.of(e.kept) - m.of(e.settled))
			}
		}
	}
	for i := range s.tiers {
		s.spend(2)
		o.balances[i] = min(held[i].add(s.places[s.tiers[i].at].net).clamped(), math.MaxInt64/2)
		room[i] = math.MaxInt64 - o.balances[i]
	}
	left := s.fitting(s.open, func(at int32) *int64 {
		if last := s.places[at].lastTier; last != none {
			return &room[last]
		}
		return new(int64(math.MaxInt64))
	}, func(m move) int64 { return max(m.by, -m.by) })
	o.candidates, o.units = make([]Candidate, 0, len(left)), make([]int32, 0, len(left))
	for _, number := range left {
		e := &s.entries[number]
		s.spend(4 + int(e.count))
		candidate := Candidate{Member: uint32(e.member)}
		if e.rank < s.entries[left[len(left)-1]].rank {
			candidate.Standing = Older
		}
		if s.Units[number].Group != nil {
			o.addGroup(s, number, candidate)
			continue
		}
		candidate.Trade = Trade{o.legOf(s, number, false), o.legOf(s, number, true)}
		o.candidates, o.units = append(o.candidates, candidate), append(o.units, number)
	}
	return o
}

// outside returns a new position that holds so much.
func (o *offer) outside(held int64) int32 {
	o.balances = append(o.balances, held)
	return int32(len(o.balances) - 1)
}

// legOf returns what is left of one leg of a trade.
func (o *offer) legOf(s *set, number int32, isCash bool) Leg {
	e, leg := &s.entries[number], Leg{From: none, To: none}
	for _, m := range s.movesOf(number) {
		switch by := m.of(e.whole) - m.of(e.kept); {
		case m.isCash != isCash:
		case m.by < 0:
			leg.From, leg.Quantity = s.places[m.at].lastTier, -by
		default:
			leg.To, leg.Quantity = s.places[m.at].lastTier, by
		}
	}
	switch {
	case leg.From == none && leg.To == none:
		return Leg{}
	case leg.From == none:
		leg.From = o.outside(leg.Quantity)
	case leg.To == none:
		leg.To = o.outside(0)
	}
	return leg
}

// addGroup adds a trade for each of a group's moves, since the solver knows only two legs. Each trades with a position of its own,
// and passes a token on to the next in a ring. Nobody holds that token, so the ring settles whole or not at all.
func (o *offer) addGroup(s *set, number int32, candidate Candidate) {
	moves, ring := s.movesOf(number), int32(len(o.balances))
	o.balances = append(o.balances, make([]int64, len(moves))...)
	for i, m := range moves {
		s.spend(4)
		candidate.Trade = Trade{Securities: Leg{ring + int32(i), ring + int32((i+1)%len(moves)), 1}}
		if at := s.places[m.at].lastTier; m.by < 0 {
			candidate.Cash = Leg{at, o.outside(0), -m.by}
		} else if at != none {
			candidate.Cash = Leg{o.outside(m.by), at, m.by}
		}
		o.candidates, o.units = append(o.candidates, candidate), append(o.units, number)
	}
}
