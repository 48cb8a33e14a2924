package netting

import "math"

// On a tight day nearly every trade pays for another. So holding back a few rivals can bring down a whole window, with
// thousands of trades of top priority in it. Once that many are put off, we keep what they were put off for, and choose among
// them again by value. journal/netting.md has the figures.

// avalanche is how many must be put off for that. stepsToTakeBack is for each of them.
const avalanche, stepsToTakeBack = 1024, 300

// reserves are what holding back has left in each position for the trades with priority.
type reserves []int64

// add keeps all that a candidate could use of what some part of the set leaves.
func (r reserves) add(c *Candidate, left []int64) {
	legs := c.legs()
	if c.Whole != (Size{}) {
		legs[0].Quantity, legs[1].Quantity = c.Whole.Securities, c.Whole.Cash
	} else if c.Standing == Claim {
		legs[1].Quantity = math.MaxInt64
	}
	for _, leg := range legs {
		r[leg.From] += max(min(leg.Quantity, left[leg.From]-r[leg.From]), 0)
	}
}

// takeBack follows holding back, and is given the set from before that.
func (s *solver) takeBack(before []bool, reserved reserves) {
	var putOff []int32
	for number, was := range before {
		if was && !s.taken[number] {
			putOff = append(putOff, int32(number))
		}
	}
	if len(putOff) < avalanche {
		return
	}
	spare := make([]int64, len(s.net))
	for position, left := range s.net {
		spare[position] = max(left-reserved[position], 0)
	}
	s.takeByValue(putOff, spare, min(stepsToTakeBack*len(putOff), s.effort.Value))
}
