package netting

import (
	"cmp"
)

// A search proposes a valuable set:
//
//  1. Take every unit, and repair what that overdraws.
//  2. Try each dropped unit again, with the deliveries that it allows. Repair that too, and keep the result if it is worth more.
//  3. Have the solver look for what those rules of thumb have missed.
type search struct {
	// bounds are for step 2, and most for the solver's effort.
	bounds patience
	most   Effort
}

func (p search) propose(s *set, isRanked bool) {
	s.ignoresRank = !isRanked
	s.start(s.open)
	s.improve(p.bounds)
	s.ignoresRank = false
	s.solve(p.most)
}

// start takes some open units whole, and repairs that.
func (s *set) start(units []int32) {
	for _, number := range units {
		s.resize(number, s.entries[number].whole)
		s.takeTrail()
	}
	s.repair(nil)
	s.takeTrail()
}

// improve tries the dropped units again, the most valuable first, until a round gains a sixteenth of the first. Each member has its own steps.
func (s *set) improve(bounds patience) {
	bounds.stepsPerUnit /= 2
	shares := s.sharesOf(bounds)
	for first := int64(0); ; {
		var dropped []trial
		for _, number := range s.open {
			if s.spend(1); !s.isWhole(number) && shares[s.entries[number].member] > 0 {
				dropped = append(dropped, trial{trade: number, loss: valueOf(s.entries[number].whole)})
			}
		}
		sortMetered(s.meter, dropped, func(a, b trial) int { return cmp.Or(cmp.Compare(b.loss, a.loss), cmp.Compare(a.trade, b.trade)) })
		before := s.value
		for _, unit := range dropped {
			share, began := &shares[s.entries[unit.trade].member], s.total
			if s.spend(2); *share > 0 && !s.isWhole(unit.trade) {
				s.retry(unit.trade, began+*share)
				*share -= s.total - began
			}
		}
		gain := s.value - before
		if first = max(first, gain); gain <= first/16 {
			return
		}
	}
}

// retry takes a unit back, drops others to repair what that overdraws, and undoes it all unless the set is now worth more.
// If it goes by rank, it takes no senior's cover.
func (s *set) retry(number int32, deadline int) {
	e, before := &s.entries[number], s.value
	kept := e.kept
	s.resize(number, e.whole)
	s.takeOnward(deadline)
	s.keepOne(number, e.whole)
	isBetter := s.repair(func(at int32, rank uint32) bool {
		return s.value-before > 0 && s.total < deadline && (s.ignoresRank || rank >= e.rank || !s.debits(number, at))
	})
	if s.keepOne(number, kept); !isBetter || s.value-before <= 0 {
		s.undo(0)
	}
	s.takeTrail()
}

// takeOnward takes the dropped deliveries that the trail's units make possible, and so on down their chains, or round a circle.
func (s *set) takeOnward(deadline int) {
	for next := 0; next < len(s.trail) && s.total < deadline; next++ {
		for _, m := range s.movesOf(s.trail[next].unit) {
			if m.by < 0 || m.isCash {
				continue
			}
			if onward := s.largestDropped(m.at); onward != none {
				s.resize(onward, s.entries[onward].whole)
			}
		}
	}
}

// largestDropped compares a few of the dropped debits that a position covers.
func (s *set) largestDropped(at int32) int32 {
	best, most, holds := int32(none), int64(0), s.places[at].net.clamped()
	for i := s.places[at].lastTier; i != none && most < holds; i = s.tiers[i].senior {
		tier := &s.tiers[i]
		dropped := s.takers[tier.first+tier.count : tier.end]
		s.spend(2 + min(len(dropped), compared))
		for _, who := range dropped[:min(len(dropped), compared)] {
			if takes := -s.moves[who.move].by; takes >= most && takes <= holds && !s.isWhole(who.unit) {
				best, most = who.unit, takes
			}
		}
	}
	return best
}
