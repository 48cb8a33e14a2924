package netting

import (
	"math"
	"slices"
)

// A check changes a set until it passes no senior over. A unit is passed over if it would be covered without what its juniors
// take from its positions. The check then takes it, and drops enough of those juniors, with whatever depended on them. If that takes
// the unit's own cover away, they come back.
//
// Two bounds keep its work in proportion to the units, and at both the senior wins:
//
//   - A member has only so many steps for trials that are undone. After that the juniors don't come back.
//   - A unit is looked at only so often. After that it bars its positions to all juniors, and so needs no more looks.
type check struct {
	*set
	work *worklist
	// isGentle makes a check that drops only a unit's juniors for it, and at its bounds leaves the set as it is.
	isGentle bool
	// looks has what each unit has spent of mostLooks, and spare the steps that each member has left for trials that are undone.
	looks     []uint8
	mostLooks uint8
	spare     map[uint32]int
	// bars has the lowest rank that may take from each position.
	bars []uint32
	// undone lists the units whose trial was undone. Any later change may let them succeed, and changes counts those.
	undone  []undoneTrial
	changes int
}

type undoneTrial struct {
	unit    int32
	changes int
}

// A patience is the bounds of a check. Each member's spare steps are its share of spareSteps, and stepsPerUnit for each of its units.
type patience struct {
	looks                    uint8
	spareSteps, stepsPerUnit int
}

// looksPerTake is what taking a unit counts for, since that may drop many others.
const looksPerTake = 7

// newCheck starts from some of a set's units.
func newCheck(s *set, units []int32, bounds patience, isGentle bool) *check {
	c := &check{set: s, work: newWorklist(len(s.Units), len(s.Positions), s.meter), isGentle: isGentle, looks: make([]uint8, len(s.Units)),
		mostLooks: bounds.looks, spare: map[uint32]int{}, bars: slices.Repeat([]uint32{math.MaxUint32}, len(s.Positions))}
	s.spend(len(s.Positions))
	for _, number := range units {
		if s.spend(2); s.kept[number] != s.Units[number].whole() {
			c.spare[s.Units[number].Member] += bounds.stepsPerUnit
		}
		if !s.isWhole(number) {
			c.work.add(number)
		}
	}
	for member := range c.spare {
		c.spare[member] += bounds.spareSteps / len(c.spare)
	}
	return c
}

func (c *check) run() {
	for again := true; again; again = c.retryUndone() {
		for number := c.work.pop(); number != none; number = c.work.pop() {
			c.look(number)
			c.commit()
		}
	}
}

// retryUndone lists the units whose trial was undone before the last change, and reports whether there are any.
func (c *check) retryUndone() (found bool) {
	for ; len(c.undone) > 0 && c.undone[0].changes < c.changes; c.undone = c.undone[1:] {
		c.work.add(c.undone[0].unit)
		found = true
	}
	return found
}

// commit lists all that the last changes may have helped.
func (c *check) commit() {
	for _, change := range c.takeTrail() {
		if c.changes++; !c.isWhole(change.unit) {
			c.work.add(change.unit)
		}
		for _, m := range c.movesOf(change.unit) {
			c.work.stir(m.at)
		}
	}
}

// look serves a unit that is covered or passed over, and otherwise leaves it to wait for whatever could change that.
func (c *check) look(number int32) {
	u := &c.Units[number]
	c.spend(2)
	switch {
	case c.isWhole(number) || c.looks[number] == math.MaxUint8:
	case c.looks[number] >= c.mostLooks:
		c.retire(number)
	case u.Parts != nil && u.Securities.moves():
		c.looks[number]++
		c.lookAtParts(number)
	default:
		c.looks[number]++
		if at := c.lacks(number, u.whole()); at != none {
			c.work.sleep(number, at)
		} else if !c.serve(number, u.whole()) {
			c.undone = append(c.undone, undoneTrial{number, c.changes})
		}
	}
}

// lookAtParts is look for a trade that allows parts. A part is all that the seller holds, with what its juniors take. If the buyer can't
// pay for that, the best rank of those juniors stays, and then the next. If a circle can't spare all that they take, it may spare less.
func (c *check) lookAtParts(number int32) {
	u, has := &c.Units[number], c.settled[number]
	seller := u.Securities.From
	partWith := func(back int64) Size { return u.partFor(c.net[seller].plus(has.Securities).plus(back).clamped()) }
	back, isDear := c.juniorsTake(seller, u.Rank).clamped(), false
	for tier := c.firstTier[seller]; partWith(back).Securities > has.Securities && c.lacks(number, partWith(back)) != none; tier++ {
		if isDear = true; back == 0 {
			c.work.sleep(number, seller)
			c.work.sleep(number, u.Cash.From)
			return
		}
		back = c.juniorsTake(seller, max(c.tiers[tier].rank, u.Rank)).clamped()
	}
	tried := has
	for back = min(back, u.Securities.Quantity); ; back /= 2 {
		c.spend(2)
		if due := partWith(back); due.Securities > has.Securities && due != tried {
			if tried = due; c.serve(number, due) {
				return
			}
		}
		if back == 0 {
			break
		}
	}
	if c.work.sleep(number, seller); isDear {
		c.work.sleep(number, u.Cash.From)
	}
	if tried != has {
		c.undone = append(c.undone, undoneTrial{number, c.changes})
	}
}

// lacks returns a position that wouldn't cover so much of a unit even without what its juniors take, or none.
func (c *check) lacks(number int32, due Size) int32 {
	for _, m := range c.movesOf(number) {
		if c.spend(1); m.by > 0 {
			continue
		}
		left := c.net[m.at].plus(m.of(due) - m.of(c.settled[number]))
		if left.isNegative() && left.add(c.juniorsTake(m.at, c.Units[number].Rank)).isNegative() {
			return m.at
		}
	}
	return none
}

// serve gives a unit its cover, and reports false if that had to be undone.
func (c *check) serve(number int32, due Size) bool {
	u, moves := &c.Units[number], c.movesOf(number)
	if slices.ContainsFunc(moves, func(m move) bool { return m.by < 0 && u.Rank > c.bars[m.at] }) {
		c.retire(number)
		return true
	}
	c.resize(number, due)
	deadline := c.total + c.spare[u.Member]
	var isServed bool
	if c.isGentle {
		isServed = c.dropJuniors(u.Rank, deadline)
	} else {
		isServed = c.repair(func(at int32, rank uint32) bool {
			return rank > u.Rank || c.total >= deadline || !slices.ContainsFunc(moves, func(m move) bool { return m.at == at && m.by < 0 })
		})
	}
	if isServed {
		c.looks[number] += looksPerTake
	} else {
		c.undo()
		c.spare[u.Member] = deadline - c.total
	}
	return isServed
}

// dropJuniors ends the overdrafts by dropping only units below a rank, or else drops none. It reports which. If a repair fails, it
// looks for one junior that is enough by itself, and that nothing depends on.
func (s *set) dropJuniors(rank uint32, deadline int) bool {
	short, first := slices.Clone(s.overdrawn), len(s.trail)
	if s.repair(func(_ int32, other uint32) bool { return other > rank && s.total < deadline }) {
		return true
	}
	s.undoFrom(first)
	for i := s.firstTier[short[0]+1] - 1; i >= s.firstTier[short[0]] && s.tiers[i].rank > rank; i-- {
		for _, junior := range s.takers[s.tiers[i].first:][:s.tiers[i].count] {
			if s.total >= deadline {
				return false
			} else if s.isEnough(junior.unit, short) {
				s.drop(junior.unit)
				return true
			}
		}
	}
	return false
}

// isEnough reports whether dropping a unit would leave no position overdrawn, if only those that are short now are.
func (s *set) isEnough(number int32, short []int32) bool {
	mended := 0
	for _, m := range s.movesOf(number) {
		if s.spend(2); s.net[m.at].plus(m.of(s.kept[number]) - m.of(s.settled[number])).isNegative() {
			return false
		} else if slices.Contains(short, m.at) {
			mended++
		}
	}
	return mended == len(short)
}

// retire ends the looks at a unit. No junior may take from its positions any more, so it can't come to be passed over.
func (c *check) retire(number int32) {
	if c.looks[number] = math.MaxUint8; c.isGentle {
		return
	}
	rank := c.Units[number].Rank
	for _, m := range c.movesOf(number) {
		if m.by > 0 {
			continue
		}
		c.bars[m.at] = min(c.bars[m.at], rank)
		for tier := c.lastTier(m.at); tier != nil && tier.rank > rank; tier = c.lastTier(m.at) {
			c.drop(c.takers[tier.first].unit)
		}
	}
	c.repair(nil)
}
