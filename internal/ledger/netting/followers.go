package netting

import "slices"

// A follower waits for other units to settle, so it is in no plan. But it is tried as soon as they have been booked. So once a
// set has all its leaders, it may not be passed over either: it enters the set with only its debits, and leaves before the slices.

// longestChain is how many followers in a row are seen to.
const longestChain = 8

func (u *Unit) isFollower() bool { return len(u.After) > 0 }

// takeOutFollowers returns the followers, which the passes then don't see.
func (s *set) takeOutFollowers() (followers []int32) {
	s.open = slices.DeleteFunc(s.open, func(number int32) bool {
		if s.Units[number].isFollower() {
			followers = append(followers, number)
		}
		return s.Units[number].isFollower()
	})
	return followers
}

// leaveCoverFor drops the juniors that take the cover of followers whose leaders settle. It never drops those leaders.
func (s *set) leaveCoverFor(waiting []int32, bounds patience) {
	if len(waiting) == 0 {
		return
	}
	others, settles, leads := len(s.open), map[uint64]bool{}, map[uint64]bool{}
	for _, number := range waiting {
		for _, leader := range s.Units[number].After {
			s.spend(4)
			settles[leader] = false
		}
	}
	bounds.spareSteps += bounds.stepsPerUnit * others / longestChain
	for range longestChain {
		var next []int32
		s.noteSettling(settles)
		waiting = slices.DeleteFunc(waiting, func(number int32) bool {
			leaders := s.Units[number].After
			if s.spend(4 * len(leaders)); slices.ContainsFunc(leaders, func(leader uint64) bool { return !settles[leader] }) {
				return false
			}
			for _, leader := range leaders {
				leads[leader] = true
			}
			next = append(next, number)
			return true
		})
		if len(next) == 0 {
			break
		}
		s.keep(func(number int32) bool { return leads[s.Names[number]] })
		s.open = append(s.open, next...)
		newCheck(s, next, bounds, true).run()
	}
	s.keep(nothing)
	for _, number := range s.open[others:] {
		s.drop(number)
	}
	s.open = s.open[:others]
	s.takeTrail()
}

// noteSettling says of each name that a map has whether the set has all of its unit.
func (s *set) noteSettling(settles map[uint64]bool) {
	for _, number := range s.open {
		s.spend(2)
		if _, isAsked := settles[s.Names[number]]; isAsked {
			settles[s.Names[number]] = s.isWhole(number)
		}
	}
}
