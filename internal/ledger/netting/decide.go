package netting

// A proposer returns the units that a pass starts from, on top of a set that is all kept. It may be wrong in any way.
type proposer func(s *set, isRanked bool) []int32

// mostCirclePasses is more than one, since the check that follows a circle pass can break up circles too. More gain nothing.
const mostCirclePasses = 3

// leastYield ends them sooner, after one that has found less than that part of the units. A gridlock would take three times as long.
const leastYield = 64

// decide is the whole decision.
func decide(problem *Problem, m *meter) *Plan {
	if !problem.isSound(m) {
		return &Plan{Steps: m.steps()}
	}
	t, bounds := newTable(problem, m), patience{looks: 48, stepsPerUnit: 300}
	if problem.Thorough {
		bounds.spareSteps = 1 << 22
	}
	plan := new(Plan)
	if problem.Decided != nil {
		plan = rehearse(t, bounds)
	} else if len(t.open) > 0 {
		s := newSet(t)
		if !s.takeAll() {
			s.passes(bySearch, bounds)
		}
		plan.Slices = s.slice(largestCircle)
	}
	plan.Steps = m.steps()
	return plan
}

func (s *set) passes(propose proposer, bounds patience) {
	s.rankedPass(propose, bounds)
	found := s.circlePass(propose)
	if found == 0 {
		return
	}
	for circles := 1; found > 0; circles++ {
		if s.rankedPass(propose, bounds); circles == mostCirclePasses || found < len(s.open)/leastYield {
			break
		}
		found = s.circlePass(propose)
	}
	s.lastCheck(bounds)
}

// takeAll takes every unit if they can all settle, which spares an easy night the search.
func (s *set) takeAll() bool {
	for _, number := range s.open {
		s.resize(number, s.Units[number].whole())
	}
	for _, at := range s.overdrawn {
		if s.spend(1); s.net[at].isNegative() {
			s.undo()
			return false
		}
	}
	s.trail, s.overdrawn = nil, nil
	return true
}

// rankedPass adds a set that passes no senior over, unless the senior's cover depends on its juniors.
func (s *set) rankedPass(propose proposer, bounds patience) {
	s.start(propose(s, true))
	newCheck(s, s.open, bounds, false).run()
	s.keep(everything)
}

// circlePass adds a set that can do without none of its units, and returns how many those are.
func (s *set) circlePass(propose proposer) int {
	s.start(propose(s, false))
	s.keepOnlyNeeded()
	return s.keep(everything)
}

// lastCheck sees to the seniors whose cover came only in a later pass than the one in which their juniors took it. It drops
// nothing but a unit's own juniors, so it undoes no earlier check's work.
func (s *set) lastCheck(bounds patience) {
	s.keep(nothing)
	newCheck(s, s.open, bounds, true).run()
}

func (s *set) start(proposed []int32) {
	for _, number := range proposed {
		s.resize(number, s.Units[number].whole())
	}
	s.repair(nil)
	s.takeTrail()
}

func everything(int32) bool { return true }
func nothing(int32) bool    { return false }
