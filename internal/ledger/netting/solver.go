package netting

import (
	"math"
	"slices"
)

// A solver has a set that can settle, and searches for one that also has a given trade. It takes that trade, which may
// overdraw a position. Any set that can settle must then lack one of that position's debits, or have one more of its
// credits. So it tries each of those in turn, and goes on in the same way from there. A trade that it has decided on is
// fixed until it backtracks, so it sees no set twice. And it never looks at a trade that is not linked to the first.
type solver struct {
	*meter
	// candidates start as a copy of asked. Their claims may grow or shrink.
	asked, candidates []Candidate
	// admitted are the trades that may be taken, in order. No claim is among them.
	admitted []int32
	// debits and credits list each position's candidates, in order.
	debits, credits [][]int32

	taken, fixed []bool
	// protected marks the trades that the set may not pass over.
	protected []bool
	// sparing forbids dropping a protected trade.
	sparing bool
	// ration is nil unless the search in hand may change only so many of other members' trades.
	ration *ration
	// net is what the set leaves in each position, and best is the most that it could leave, given what is fixed.
	net, best []int64
	// claimed is what the claims in the set keep in each position.
	claimed []int64
	// trail lists the trades that are fixed.
	trail []decision
	// steps is what the search in hand may still spend, and spent what all searches have spent of the effort.
	steps, spent int
	effort       Effort
}

type decision struct {
	number  int32
	flipped bool
}

// newSolver starts with the empty set, and admits only the first so many candidates. Each leg of a claim credits a position of its own, which nothing else uses.
func newSolver(candidates []Candidate, balances []int64, most int, m *meter) *solver {
	count := len(candidates)
	m.spend(count + len(balances))
	s := &solver{meter: m, asked: candidates, candidates: slices.Clone(candidates), taken: make([]bool, count), fixed: make([]bool, count),
		protected: make([]bool, count), net: slices.Clone(balances)}
	trades := make([]Trade, count)
	for number, candidate := range candidates {
		if m.spend(1); candidate.Standing == Claim {
			claim := &s.candidates[number]
			claim.Securities.To, claim.Cash.To, s.net = int32(len(s.net)), int32(len(s.net)+1), append(s.net, 0, 0)
		} else {
			trades[number] = candidate.Trade
		}
	}
	s.best, s.claimed, s.admitted = slices.Clone(s.net), make([]int64, len(s.net)), withinReach(trades[:min(count, most)], balances, m)
	for _, number := range s.admitted {
		m.spend(2)
		trades[number] = s.candidates[number].Trade
		for leg := range trades[number].moving {
			s.best[leg.To] += leg.Quantity
		}
	}
	s.debits, s.credits = listsOf(trades, s.admitted, len(s.net), m)
	s.admitted = slices.DeleteFunc(s.admitted, func(number int32) bool { return candidates[number].Standing == Claim })
	return s
}

func (s *solver) exhausted() bool { return s.steps <= 0 }

// include searches for a set that has a trade. If it finds none, it leaves the set as it was.
func (s *solver) include(number int32) bool {
	mark := len(s.trail)
	if s.force(number, true) && s.repair(mark) {
		return true
	}
	s.undo(mark)
	return false
}

// repair searches on until no position is overdrawn. The decisions before next in the trail are known to overdraw none.
// If it fails, the caller must undo what it has left in the trail.
func (s *solver) repair(next int) bool {
	for ; next < len(s.trail); next++ {
		s.steps--
		for leg := range s.candidates[s.trail[next].number].moving {
			for _, position := range [...]int32{leg.From, leg.To} {
				if s.net[position] < 0 {
					return s.relieve(position, next)
				}
			}
		}
	}
	return true
}

// relieve tries each way to add to an overdrawn position: without one of its debits, last first, or with another credit.
func (s *solver) relieve(position int32, next int) bool {
	debits, credits := s.debits[position], s.credits[position]
	for i := 0; i < len(debits)+len(credits) && s.best[position] >= 0 && !s.exhausted(); i++ {
		s.steps--
		number, take := int32(none), i >= len(debits)
		if take {
			number = credits[i-len(debits)]
		} else {
			number = debits[len(debits)-1-i]
		}
		if s.fixed[number] || s.taken[number] == take {
			continue
		}
		mark := len(s.trail)
		if s.force(number, take) && s.repair(next) {
			return true
		}
		s.undo(mark)
		s.fix(number)
	}
	return false
}

// force takes or drops a trade and fixes it, with whatever else must go the same way so that no protected trade is
// passed over. It reports whether that was possible.
func (s *solver) force(number int32, take bool) bool {
	if s.taken[number] == take {
		return true
	}
	if !s.mayFlip(number) || !s.ration.spend(s.candidates[number].Member, take) {
		return false
	}
	s.flip(number)
	s.fix(number)
	s.trail[len(s.trail)-1].flipped = true
	for leg := range s.candidates[number].moving {
		if take && !s.takeProtected(leg.From, number) || !take && s.protected[number] && !s.dropRivals(leg.From, number) {
			return false
		}
	}
	return true
}

func (s *solver) mayFlip(number int32) bool {
	for leg := range s.candidates[number].moving {
		loser := leg.From
		if s.taken[number] {
			loser = leg.To
		}
		if s.best[loser] < leg.Quantity || s.net[loser] < math.MinInt64+leg.Quantity {
			return false
		}
	}
	return !s.fixed[number] && !s.exhausted() && !(s.sparing && s.taken[number] && s.protected[number])
}

// takeProtected takes the protected trades that debit a position before a rival. Of the claims it takes only exact ones,
// since another's own search must find how much it should have. A claim that is exact, or for a part, passes nothing over:
// what it keeps stays in the position, and the retries hand that out in order.
func (s *solver) takeProtected(position, rival int32) bool {
	if s.candidates[rival].Exact {
		return true
	}
	if s.candidates[rival].Whole != (Size{}) {
		return true
	}
	for _, ahead := range s.debits[position] {
		standing := s.candidates[ahead].Standing
		if ahead == rival || standing == Ordinary {
			break
		}
		s.steps--
		if s.exhausted() || s.protected[ahead] && !s.taken[ahead] && (standing == Claim && !s.candidates[ahead].Exact || !s.force(ahead, true)) {
			return false
		}
	}
	return true
}

// dropRivals drops the trades that debit a position after a given one.
func (s *solver) dropRivals(position, number int32) bool {
	for _, rival := range slices.Backward(s.debits[position]) {
		if rival == number {
			break
		}
		s.steps--
		if s.exhausted() || !s.force(rival, false) {
			return false
		}
	}
	return true
}

func (s *solver) flip(number int32) {
	s.taken[number] = !s.taken[number]
	s.candidates[number].book(s.net, s.taken[number])
	if s.candidates[number].Standing == Claim {
		s.candidates[number].book(s.claimed, !s.taken[number])
	}
}

// fix keeps a trade in the set, or out of it.
func (s *solver) fix(number int32) {
	s.steps--
	s.trail = append(s.trail, decision{number: number})
	s.setFixed(number, true)
}

func (s *solver) setFixed(number int32, fixed bool) {
	s.fixed[number] = fixed
	for leg := range s.candidates[number].moving {
		if !fixed {
			leg.Quantity = -leg.Quantity
		}
		if s.taken[number] {
			s.best[leg.From] -= leg.Quantity
		} else {
			s.best[leg.To] -= leg.Quantity
		}
	}
}

// undo takes back the decisions from a place in the trail on.
func (s *solver) undo(mark int) {
	for _, last := range slices.Backward(s.trail[mark:]) {
		s.setFixed(last.number, false)
		if last.flipped {
			s.flip(last.number)
		}
	}
	s.trail = s.trail[:mark]
}

// unfix keeps the set, and lets later searches change any of it.
func (s *solver) unfix() {
	for _, last := range s.trail {
		s.spend(2)
		s.setFixed(last.number, false)
	}
	s.trail = s.trail[:0]
}
