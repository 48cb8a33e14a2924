package netting

import "slices"

// A proposer adds any units that overdraw nothing to a set that is all kept. It may be wrong in any way.
type proposer func(s *set, isRanked bool)

// mostCirclePasses is more than one, since the check that follows a circle pass can break up circles too. More gain nothing.
const mostCirclePasses = 3

// leastYield ends them sooner, after one that has found less than that part of the units. So do more steps than an honest day takes.
// A gridlock would take three times as long.
const leastYield = 64

// solverSteps is the most that one pass gives the solver for seniors. Eight times as many settle no more.
const solverSteps = 1 << 20

// patienceFor returns the bounds for one of so many batches.
func patienceFor(problem *Problem, batches int) patience {
	bounds := patience{looks: 48, stepsPerUnit: 100}
	if problem.Thorough {
		bounds.spareSteps = 1 << 22 / batches
	}
	return bounds
}

// decide is the whole decision, from one of its plans on. Each is the same wherever it begins.
func decide(problem *Problem, first int, m *meter, publish func(*Plan)) {
	if !problem.isSound(m) {
		publish(&Plan{IsLast: true})
		return
	}
	s := &set{table: newTable(problem, m)}
	if problem.Decided != nil {
		publish(rehearse(s))
		return
	}
	s.leaveOutHopeless()
	s.leaveOutOverflows()
	s.forgetSlack()
	batches := s.batches()
	if first >= len(batches) {
		publish(&Plan{IsLast: true})
		return
	}
	bounds := patienceFor(problem, len(batches))
	search := search{bounds, Effort{Priority: solverSteps / len(batches), Further: solverSteps / 2 / len(batches)}}
	for i := first; i < len(batches); i++ {
		m.begin(i > 0, len(batches[i][0]))
		publish(&Plan{Slices: s.decideOn(batches[i], search.propose, bounds), IsLast: i == len(batches)-1})
	}
}

// decideOn returns a batch's slices. It leaves nothing in the set that a later batch depends on.
func (s *set) decideOn(knots batch, propose proposer, bounds patience) [][]Booking {
	var all, hard []int32
	for _, knot := range knots {
		if all = append(all, knot...); !s.takeAll(knot) {
			hard = append(hard, knot...)
		}
	}
	if s.cursor = 0; len(hard) > 0 {
		sortNumbers(s.meter, hard)
		s.index(hard)
		s.passes(propose, bounds)
	}
	sortNumbers(s.meter, all)
	sliced := s.slice(all, largestCircle)
	s.index(nil)
	return sliced
}

// takeAll takes every unit of a knot if they can all settle, which spares an easy night the search.
func (s *set) takeAll(knot []int32) bool {
	book := func(isTaken bool) {
		for _, number := range knot {
			s.spend(2)
			for _, m := range s.movesOf(number) {
				s.spend(1)
				s.places[m.at].net = s.places[m.at].net.plus(signed(m.by, isTaken))
			}
		}
	}
	book(true)
	for _, number := range knot {
		if s.spend(2); slices.ContainsFunc(s.movesOf(number), func(m move) bool { return s.places[m.at].net.isNegative() }) {
			book(false)
			return false
		}
	}
	for _, number := range knot {
		s.spend(1)
		s.entries[number].settled = s.entries[number].whole
	}
	return true
}

func (s *set) passes(propose proposer, bounds patience) {
	all, deadline := s.open, s.total+8*bounds.spareSteps+6*bounds.stepsPerUnit*max(len(s.open), 1024)
	s.rankedPass(propose, bounds)
	found := s.circlePass(propose)
	if found == 0 {
		return
	}
	for circles := 1; found > 0; circles++ {
		if s.rankedPass(propose, bounds); circles == mostCirclePasses || found < len(all)/leastYield || s.total > deadline {
			break
		}
		found = s.circlePass(propose)
	}
	s.lastCheck(all, bounds)
}

// rankedPass adds a set that passes no senior over, unless the senior's cover depends on its juniors.
func (s *set) rankedPass(propose proposer, bounds patience) {
	propose(s, true)
	s.check(bounds, false)
	s.keep()
}

// circlePass adds a set that can do without none of its units, and returns how many those are.
func (s *set) circlePass(propose proposer) int {
	propose(s, false)
	s.keepOnlyNeeded()
	return s.keep()
}

// lastCheck sees to the seniors whose cover came only in a later pass than the one in which their juniors took it. It drops
// nothing but a unit's own juniors, so it undoes no earlier check's work.
func (s *set) lastCheck(all []int32, bounds patience) {
	s.reopen(all)
	s.check(bounds, true)
}
