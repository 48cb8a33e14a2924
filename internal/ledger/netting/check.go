package netting

import (
	"math"
	"slices"
)

// A check changes a set until it passes no senior over. A unit is passed over if it would be covered without what its juniors
// take from its positions. The check then takes it, and drops enough of those juniors, with whatever depended on them. If that takes
// the unit's own cover away, they come back.
//
// It has steps in proportion to the units. Beyond those, two bounds keep its work so, and at both the senior wins:
//
//   - A member has only so many steps. After that the juniors don't come back, and its seniors need no more
//     trials: they bar their positions to all juniors.
//   - A unit is looked at only so often. After that it bars its positions too, and so needs no more looks.
type check struct {
	worklist
	// isGentle makes a check that drops only a unit's juniors for it, and at its bounds leaves the set as it is.
	isGentle  bool
	mostLooks uint8
	// common is the steps that anybody may use, which an honest day doesn't exhaust. spare is what each member has left after that.
	common int
	spare  []int
	// undone lists the units whose trial was undone. Any later change may let them succeed, and changes counts those.
	undone  []undoneTrial
	changes int
}

type undoneTrial struct {
	unit    int32
	changes int
}

// A patience is the bounds of a check. Each member's spare steps are its share of spareSteps, and stepsPerUnit for each of its units.
// Its first few count many times, since one trial may take hundreds.
type patience struct {
	looks                    uint8
	spareSteps, stepsPerUnit int
}

// looksPerTake is what taking a unit counts for, since that may drop many others. fewLooks is all that it gets once its member has
// no steps left.
const looksPerTake, fewLooks = 7, 2

// sharesOf returns each member's steps for the open units.
func (s *set) sharesOf(bounds patience) (shares []int) {
	const few, times = 64, 20
	members := 0
	for _, number := range s.open {
		member := int(s.entries[number].member)
		if s.spend(1); member >= len(shares) {
			shares = append(shares, make([]int, member+1-len(shares))...)
		}
		if shares[member]++; shares[member] == 1 {
			members++
		}
	}
	for member, units := range shares {
		s.spend(1)
		shares[member] = (units+times*min(units, few))*bounds.stepsPerUnit + bounds.spareSteps/members
	}
	return shares
}

// check must be the first since the set was indexed.
func (s *set) check(bounds patience, isGentle bool) {
	c := &check{worklist: worklist{set: s, heaps: newHeaps(s.meter)}, isGentle: isGentle, mostLooks: bounds.looks,
		common: bounds.stepsPerUnit * len(s.open), spare: s.sharesOf(bounds)}
	for _, number := range s.open {
		s.spend(1)
		if s.entries[number].looks = 0; !s.isWhole(number) {
			c.list(number)
		}
	}
	for again := true; again; again = c.retryUndone() {
		for number := c.pop(); number != none; number = c.pop() {
			began := c.total
			c.look(number)
			c.commit()
			if c.common > 0 {
				c.common -= c.total - began
			} else {
				c.spare[c.entries[number].member] -= c.total - began
			}
		}
	}
}

// count counts no looks while the common steps last. One senior that barred a busy position would bring a whole day down.
func (c *check) count(e *entry, looks uint8) {
	if c.common <= 0 {
		e.looks += looks
	}
}

func (c *check) stepsFor(e *entry) int { return max(c.common, 0) + c.spare[e.member] }

// retryUndone lists the units whose trial was undone before the last change, and reports whether there are any.
func (c *check) retryUndone() (found bool) {
	for ; len(c.undone) > 0 && c.undone[0].changes < c.changes; c.undone = c.undone[1:] {
		c.list(c.undone[0].unit)
		found = true
	}
	return found
}

// commit lists all that the last changes may have helped.
func (c *check) commit() {
	for _, change := range c.takeTrail() {
		if c.changes++; !c.isWhole(change.unit) {
			c.list(change.unit)
		}
		for _, m := range c.movesOf(change.unit) {
			c.spend(1)
			c.stir(m.at)
		}
	}
}

// look serves a unit that is covered or passed over, and otherwise leaves it to wait for whatever could change that.
func (c *check) look(number int32) {
	e := &c.entries[number]
	c.spend(2)
	switch {
	case c.isWhole(number) || e.looks == math.MaxUint8:
	case e.looks >= c.mostLooks || e.looks >= fewLooks && c.stepsFor(e) <= 0:
		c.retire(number)
	case e.hasParts:
		c.count(e, 1)
		c.lookAtParts(number)
	default:
		c.count(e, 1)
		if m := c.lacks(number, e.whole); m != nil {
			c.sleep(number, m, -m.by)
		} else if !c.serve(number, e.whole) {
			c.undone = append(c.undone, undoneTrial{number, c.changes})
		}
	}
}

// lookAtParts is look for a trade that allows parts. A part is all that the seller holds, with what its juniors take. If the buyer can't
// pay for that, the best rank of those juniors stays, and then the next. If a circle can't spare all that they take, it may spare less.
func (c *check) lookAtParts(number int32) {
	u, has, seller := &c.Units[number], c.entries[number].settled, &c.movesOf(number)[0]
	partWith := func(back int64) Size {
		return u.partFor(c.places[seller.at].net.plus(has.Securities).plus(back).clamped())
	}
	var dear *move
	backs, tried := c.juniorsTakeByRank(seller.at, u.Rank), has
	most := c.places[seller.at].net.plus(backs[0]).clamped()
	for ; len(backs) > 0 && partWith(backs[0]).Securities > has.Securities; backs = backs[1:] {
		lacked := c.lacks(number, partWith(backs[0]))
		if c.spend(4); lacked == nil {
			break
		}
		dear = lacked
	}
	for back := min(append(backs, 0)[0], u.Securities.Quantity); len(backs) > 0; back /= 2 {
		c.spend(4)
		if due := partWith(back); due.Securities <= has.Securities {
			break
		} else if due != tried {
			if tried = due; c.serve(number, due) {
				return
			}
		}
		if back == 0 {
			break
		}
	}
	if dear != nil {
		c.watch(number, seller)
		c.watch(number, dear)
	} else if most < math.MaxInt64 {
		c.sleep(number, seller, max(most+1, c.least(number).Securities-has.Securities))
	}
	if tried != has {
		c.undone = append(c.undone, undoneTrial{number, c.changes})
	}
}

// lacks returns a debit that its position wouldn't cover for so much of a unit, even without what its juniors take, or nil.
func (c *check) lacks(number int32, due Size) *move {
	e, moves := &c.entries[number], c.movesOf(number)
	for i := range moves {
		if m := &moves[i]; m.by < 0 {
			c.spend(2)
			if left := c.places[m.at].net.plus(m.of(due) - m.of(e.settled)); left.isNegative() && left.add(c.juniorsTake(m.at, e.rank)).isNegative() {
				return m
			}
		}
	}
	return nil
}

// serve gives a unit its cover, and reports false if that had to be undone.
func (c *check) serve(number int32, due Size) (isServed bool) {
	e := &c.entries[number]
	if slices.ContainsFunc(c.movesOf(number), func(m move) bool { return m.by < 0 && c.tiers[m.tier].isBarred }) {
		c.retire(number)
		return true
	}
	c.resize(number, due)
	deadline := c.total + c.stepsFor(e)
	if c.isGentle {
		isServed = c.dropJuniors(e.rank, deadline)
	} else {
		if c.stepsFor(e) <= 0 && len(c.overdrawn.securities)+len(c.overdrawn.cash) > 0 {
			c.bar(number)
		}
		isServed = c.repair(func(at int32, rank uint32) bool {
			c.isHasty = c.total >= deadline
			return rank > e.rank || c.isHasty || !c.debits(number, at)
		})
		c.isHasty = false
	}
	if isServed {
		c.count(e, looksPerTake)
	} else {
		c.undo(0)
	}
	return isServed
}

func (t *table) debits(number, at int32) bool {
	return slices.ContainsFunc(t.movesOf(number), func(m move) bool { return m.at == at && m.by < 0 })
}

// retire ends the looks at a unit. No junior may take from its positions any more, so it can't come to be passed over.
func (c *check) retire(number int32) {
	if c.entries[number].looks = math.MaxUint8; c.isGentle {
		return
	}
	c.bar(number)
	c.isHasty = true
	c.repair(nil)
	c.isHasty = false
}

// bar drops all of a unit's juniors from its positions, and keeps them out. That may overdraw others.
func (c *check) bar(number int32) {
	for _, m := range c.movesOf(number) {
		for i := c.places[m.at].lastTier; m.by < 0 && i != m.tier; i = c.tiers[i].senior {
			c.spend(1)
			for c.tiers[i].isBarred = true; c.tiers[i].count > 0; {
				c.drop(c.takers[c.tiers[i].first].unit)
			}
		}
	}
}
