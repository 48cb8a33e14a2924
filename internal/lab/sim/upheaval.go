package sim

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// mostNewcomers is the number of machines that wait outside the genesis.
const mostNewcomers = 3

// This file adds changes of the table to a storm, and aims faults at them.

// runWithChanges is the rest of a run whose table changes.
func (s *storm) runWithChanges() (resumedIn time.Duration) {
	s.boundaryRisk, s.atBoundary = pick(s.random, 0, 0.05, 0.2), s.strikeBoundary
	for _, m := range s.machines {
		m.oldBuild = s.spare.Has(m.index) && s.chance(0.2)
	}
	s.govern()
	s.run(2*shortestTrouble + s.upTo(4*shortestTrouble))
	if s.chance(0.5) {
		s.switchOffRetired()
	}
	resumedIn = s.heal()
	if s.chance(0.25) {
		s.changeOnceMore()
	}
	s.judge.verifyAgain()
	return resumedIn
}

// govern has the operators ask for one change after another, and withdraw some, until the storm is over.
func (s *storm) govern() {
	s.later(s.upTo(4*time.Second), s.govern)
	switch {
	case s.finalState().next == nil:
		s.petition(s.drawAmendments()...)
	case s.chance(0.12):
		s.note("the operators withdraw")
		s.petition()
	}
}

func (s *storm) drawAmendments() (amendments []*epoch.Amendment) {
	base := s.finalState().current
	if s.chance(0.3) {
		for validator := range stake.Index(len(base.Validators)) {
			if s.chance(0.5) {
				amendments = append(amendments, s.rotate(validator, s.spare.Has(validator) && s.chance(0.2)))
			}
		}
		amendments = slices.DeleteFunc(amendments, func(amendment *epoch.Amendment) bool { return amendment == nil })
	}
	if s.chance(0.15) {
		amendments = append(amendments, s.drawUpgrade(base))
	}
	if len(amendments) > 0 && s.chance(0.5) {
		return amendments
	}
	stakes := s.drawStakes(base)
	ghost := len(stakes) > len(base.Validators) && s.chance(0.3)
	if ghost { // It has at least a third, so the change must never start.
		stakes[len(stakes)-1] = 0
		stakes[len(stakes)-1] = sum(stakes)/2 + 1
	}
	s.note("the operators ask for stakes %v, ghost %t", stakes, ghost)
	return append(amendments, s.setStakes(stakes, ghost))
}

func (s *storm) drawUpgrade(base *epoch.Epoch) *epoch.Amendment {
	parameters := drawParameters(s.random)
	parameters.CommitteeSeats = max(parameters.CommitteeSeats, genesis.MinCommitteeSeats)
	parameters.MaxBlockBatches = s.parameters.MaxBlockBatches // The pool's stand-in knows only one.
	height := uint64(len(s.judge.final)) + s.random.Uint64N(12)
	s.note("the operators ask for %+v from height %d", parameters, height)
	return s.approve(&epoch.Upgrade{Version: base.Version + s.random.Uint32N(2), Parameters: parameters, Height: height})
}

// drawStakes returns a table that may have nothing in common with the last, except that a quorum can do without the spare stake.
func (s *storm) drawStakes(base *epoch.Epoch) []uint64 {
	stakes := stakesOf(base)
	if len(stakes) < len(s.stakes)+mostNewcomers && s.chance(0.3) {
		stakes = append(stakes, 0)
	}
	style, unit := s.random.IntN(4), 1+slices.Max(stakes)/5
	for i, held := range stakes {
		switch {
		case style == 0 && held > 0 && s.chance(0.8), style == 1 && s.chance(0.3):
			stakes[i] = 0
		case style <= 1 || style == 2 && s.chance(0.2) || i >= len(base.Validators):
			stakes[i] = unit * (1 + s.random.Uint64N(5))
		}
	}
	if style == 3 {
		s.random.Shuffle(len(stakes), func(i, j int) { stakes[i], stakes[j] = stakes[j], stakes[i] })
	}
	var spare uint64
	var sound []int
	for i, held := range stakes {
		if s.spare.Has(stake.Index(i)) {
			spare += held
		} else {
			sound = append(sound, i)
		}
	}
	for sum(stakes) <= 3*spare {
		stakes[pick(s.random, sound...)] += min(unit, 3*spare+1-sum(stakes))
	}
	return stakes
}

func sum(stakes []uint64) (total uint64) {
	for _, held := range stakes {
		total += held
	}
	return total
}

// strikeBoundary is called at each step of a change, from the proposal of a block that starts it to the first seal after it.
func (s *storm) strikeBoundary(electorate chain.Electorate) {
	if s.over || !s.chance(s.boundaryRisk) {
		return
	}
	s.later(s.upTo(pick(s.random, step, 200*time.Millisecond)), pick(s.random,
		s.cutPower, s.kill, s.pause, s.holdGrudge, s.holdGrudge, func() { s.splitTables(electorate) }))
}

// cutPower crashes every machine at once.
func (s *storm) cutPower() {
	s.note("POWER CUT")
	s.coverage.add(powerCuts)
	for _, m := range s.machines {
		s.crash(m, false)
		s.later(s.upTo(3*time.Second), func() { s.revive(m) })
	}
}

// splitTables parts those who gain by a change from those who don't, so that each side may have one table's quorum.
func (s *storm) splitTables(electorate chain.Electorate) {
	joint, err := s.network.For(chain.Jointly(electorate.Epoch()))
	if err != nil {
		return
	}
	s.note("the two tables are parted")
	s.coverage.add(partedTables)
	old, next := joint.Table.Columns()
	for _, m := range s.machines {
		switch {
		case !m.honest():
			m.side = 0
		case float64(next.Of(m.index))/float64(next.Total()) > float64(old.Of(m.index))/float64(old.Total()):
			m.side = 1
		default:
			m.side = 2
		}
	}
	s.later(s.upTo(10*time.Second), func() {
		for _, m := range s.machines {
			m.side = 0
		}
	})
}

// sendToSleep stops a small validator until the storm is over.
func (s *storm) sendToSleep() {
	m := pick(s.random, s.machines...)
	if table := s.network.Table; table.Of(m.index) <= table.Total()/5 {
		s.note("%v goes to sleep", m)
		s.crash(m, s.chance(0.5))
		m.asleep = true
	}
}

// switchOffRetired is for when the storm is over. It waits until no change can give them a say again.
func (s *storm) switchOffRetired() {
	state, last := s.finalState(), s.judge.final[len(s.judge.final)-1]
	if state.next != nil || last.Electorate.IsJoint() || slices.ContainsFunc(s.desks.batches, func(b *batch) bool {
		return b.petition != nil && b.height == 0
	}) {
		return
	}
	for _, m := range s.machines {
		m.switchedOff = state.current.Table().Of(m.index) == 0 && m.honest()
	}
}

// changeOnceMore requires that a healed network can still change its table.
func (s *storm) changeOnceMore() {
	number := s.finalState().current.Number
	stakes := stakesOf(s.finalState().current)
	for i := range stakes {
		stakes[i] *= 2
	}
	for deadline := s.now + resumeWithin; s.finalState().current.Number == number && s.failure == nil; {
		if s.now > deadline {
			s.fail("a change that a quorum is there for has not taken effect")
		}
		s.petition()
		s.petition(s.setStakes(stakes, false))
		s.runUntil(resumeWithin/2, func() bool { return s.finalState().current.Number > number })
	}
}
