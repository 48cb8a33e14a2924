package netting

import "slices"

// protect goes through the trades with priority, in order. If the set passes one over, it searches for a set that has
// that trade. Unless it finds none, the trade is protected from then on. A later search may still drop it, but only
// together with its rivals: A's urgent payment must not get B's ordinary payment to A ahead of B's own urgent one.
//
// It returns the trades whose search ran out of steps, and whether any other changed the set.
func (s *solver) protect() (undecided []int32, changed bool) {
	var urgent []int32
	for number, candidate := range s.candidates {
		if s.spend(3); candidate.Standing != Ordinary && s.isListed(int32(number)) {
			urgent = append(urgent, int32(number))
		}
	}
	s.inShares(urgent, s.effort.Priority, func(number int32) {
		if s.isNeedless(number) {
			return
		}
		if s.taken[number] || !s.mayHaveRival(number) {
			s.protected[number] = true
			return
		}
		asked, shared := s.candidates[number].Trade, s.share(number)
		if s.protected[number] = s.makeRoomFor(number); s.protected[number] {
			changed = true
			s.enlarge(number, shared)
		} else if shared != (Size{}) {
			s.resize(&s.candidates[number].Securities, asked.Securities.Quantity)
			s.resize(&s.candidates[number].Cash, asked.Cash.Quantity)
		}
		// Among thousands of older trades most searches run out, and to hold all their rivals back would halve the set.
		if candidate := &s.candidates[number]; s.exhausted() && candidate.Standing != Older && !candidate.Exact {
			undecided = append(undecided, number)
		}
	})
	return undecided, changed
}

// isListed reports whether a candidate is within reach.
func (s *solver) isListed(number int32) (listed bool) {
	for leg := range s.candidates[number].moving {
		_, listed = slices.BinarySearch(s.debits[leg.From], number)
	}
	return listed
}

// mayHaveRival reports whether the set has a rival of a trade, or the steps ran out in looking for one.
func (s *solver) mayHaveRival(number int32) bool {
	for leg := range s.candidates[number].moving {
		for _, rival := range slices.Backward(s.debits[leg.From]) {
			if rival == number {
				break
			}
			if s.steps--; s.taken[rival] || s.exhausted() {
				return true
			}
		}
	}
	return false
}

// makeRoomFor searches for a set that has a trade. It spends up to half of its steps on those that keep every protected
// trade too. But any member can lead a search into its own puzzle, by a payment that it can't quite cover. So the last
// eighth of the steps is kept for searches that try only a few trades of each other member.
func (s *solver) makeRoomFor(number int32) bool {
	defer s.unfix()
	half, eighth := s.steps/2, s.steps/8
	if s.search(number, half, true, nil) || s.search(number, eighth, false, nil) {
		return true
	}
	if s.steps > eighth {
		return false
	}
	for _, each := range [...]int{0, 8, 64} {
		if s.search(number, 0, true, &ration{s.candidates[number].Member, each, map[uint32]int{}}) {
			return true
		}
	}
	s.steps = 0 // Another set may have the trade.
	return false
}

// search is like include, but leaves some of the steps unspent, and sets the solver's sparing and ration meanwhile.
func (s *solver) search(number int32, reserve int, sparing bool, ration *ration) bool {
	s.steps, s.sparing, s.ration = s.steps-reserve, sparing, ration
	found := s.include(number)
	s.steps, s.sparing, s.ration = s.steps+reserve, false, nil
	return found
}

// A ration is how often a search may take or drop a trade of each member but its payer. If that is never, it may still
// drop them, since it can't otherwise drop a payment on which they depend.
type ration struct {
	payer uint32
	each  int
	spent map[uint32]int
}

// spend counts the taking or dropping of a member's trade, and reports whether it is allowed.
func (r *ration) spend(member uint32, take bool) bool {
	if r == nil || member == r.payer || r.each == 0 && !take {
		return true
	}
	r.spent[member]++
	return r.spent[member] <= r.each
}
