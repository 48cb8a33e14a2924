package trades

import (
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// A suspension, a frozen bond, a full quota or a full position ends an ordinary trade, and both sides keep what they had.
// But one side of a closing leg or a claim has had its value already, so such a debt waits until the obstacle has gone.
// So does a trade for which two members have agreed to wait: either can cause a try, and would so get out of it alone.
//
// A trade that an obstacle keeps from settling, in a try or in netting, is filed under it. Whatever can remove an obstacle
// lifts it, and the clock then makes all its trades fresh before it does anything else. So they stand as if they had all
// fallen due at that moment, and their priority, netting and last calls need no rules of their own.

// An obstruction is the kind of obstacle that a trade has met, and in its last two bits the members that may remove it.
type obstruction uint8

func obstructionOf(kind state.Obstacle, sides instruction.Sides) obstruction {
	return obstruction(kind)<<2 | obstruction(sides)
}

// quotasOf is the obstruction of those of a trade's members that may have no room.
func (t *trade) quotasOf(isFull func(member uint32) bool) obstruction {
	var sides instruction.Sides
	for i, member := range t.members {
		if isFull(member) {
			sides |= instruction.FromSide << i
		}
	}
	return obstructionOf(state.FullQuota, sides)
}

// An obstructedKey is a kind of obstacle, its member's index or its bond's code, and a trade's number.
type obstructedKey [3]uint64

// obstructedKeys may yield one key twice. The trade may be nil.
func (t *trade) obstructedKeys(yield func(obstructedKey) bool) {
	if t == nil || t.obstruction == 0 {
		return
	}
	for i, member := range t.members {
		key := obstructedKey{uint64(t.obstruction >> 2), uint64(member), t.number}
		if key[0] == uint64(state.Freeze) {
			key[1] = t.bond
		}
		if t.obstruction>>i&1 != 0 && !yield(key) {
			return
		}
	}
}

// firstObstructed returns the number of an obstacle's first trade from a key on.
func (q *Queues) firstObstructed(from obstructedKey) (number uint64, found bool) {
	if q.obstructed.Len() == 0 {
		return 0, false
	}
	key, found := q.obstructed.Seek(from)
	return key[2], found && key[0] == from[0] && key[1] == from[1]
}

func (t *trade) isDebt() bool { return t.closing || t.kind == instruction.Claim }

// outlastsObstacles reports whether a trade may end only by being paid, or cancelled by all who have agreed to it.
func (x *Run) outlastsObstacles(t *trade) bool { return t.isDebt() && x.Protocol >= 3 }

func (t *trade) waitsForObstacles() bool { return t.isDebt() || t.wait && t.isAgreedByTwo() }

// awaitObstacle takes a trade that has been refused out of its queue, with a step.
func (x *Run) awaitObstacle(t *trade, refusal, step instruction.Outcome) {
	deferredTo := t.deferredTo
	t.leaveQueue()
	switch t.step, t.deferredTo = step, deferredTo; {
	case deferredTo != 0: // The clock has yet to try it.
	case refusal == instruction.MemberSuspended, refusal == instruction.AccountFrozen:
		t.obstruction = obstructionOf(state.Suspension, instruction.BothSides)
	case refusal == instruction.BeingRepaid, refusal == instruction.BondFrozen:
		t.obstruction = obstructionOf(state.Freeze, instruction.BothSides)
	case refusal == instruction.Overflow:
		t.obstruction = obstructionOf(state.FullPosition, instruction.BothSides)
	default:
		t.obstruction = t.quotasOf(func(member uint32) bool { return !x.HasRoom(member, 2*instruction.MaxGroup) })
	}
}

// noteLeftOut files a trade that netting has left out. It keeps its step, and its place in its queue.
func (x *Run) noteLeftOut(old *trade, met obstruction) {
	if met != 0 && met != old.obstruction && old.wakes == 0 && x.Protocol >= 3 {
		t := new(*old)
		t.obstruction = met
		x.replace(old, t)
	}
}

// Lift has the clock wake the trades of an obstacle that may have gone.
func (x *Run) Lift(kind state.Obstacle, subject uint64) {
	if _, found := x.queues.firstObstructed(obstructedKey{uint64(kind), subject}); found {
		x.register.lifted.Put([2]uint64{uint64(kind), subject}, 0)
	}
}

// wakeNext sees to one more trade of the first obstacle that has been lifted.
func (x *Run) wakeNext() {
	x.Charge(state.SeekWork)
	obstacle, next, _ := x.register.lifted.First()
	if number, found := x.queues.firstObstructed(obstructedKey{obstacle[0], obstacle[1], next}); found {
		x.register.lifted.Put(obstacle, number+1)
		x.wake(x.register.trade(number), state.Obstacle(obstacle[0]))
	} else {
		x.register.lifted.Remove(obstacle)
	}
}

func (x *Run) wake(old *trade, lifted state.Obstacle) {
	t := new(*old)
	if t.lacking == 0 {
		t.awaitDate()
	}
	t.step, t.fresh, t.obstruction = old.step, true, 0
	// A member can lift those two at will. But a rest would put off the ending of a trade that is past its time.
	if (lifted == state.FullQuota || lifted == state.FullPosition) && (x.Now <= t.lapse || x.Protocol < 4) {
		x.countMiss(t)
	}
	if !t.hasLinks() {
		x.replace(old, t)
		x.register.stir(t.lacks(), t.urgency())
		return
	}
	t.lacking, t.need, t.fresh = 0, 0, false
	if x.replace(old, t); t.wakes == 0 {
		x.consider(t, false)
	}
}

// refuse returns the outcome of a try that has met anything but a shortage.
func (x *Run) refuse(t *trade, refusal instruction.Outcome) (instruction.Outcome, instruction.Progress) {
	if x.Protocol < 3 || !t.waitsForObstacles() {
		return refusal, t.progress()
	}
	x.awaitObstacle(t, refusal, instruction.Failing)
	return t.step, t.progress()
}

// refuseInGroup is refuse for a trade whose group is covered.
func (x *Run) refuseInGroup(refused *trade, group []*trade, refusal instruction.Outcome) {
	if x.Protocol < 3 || !refused.waitsForObstacles() {
		x.end(refused, refusal)
		return
	}
	for _, old := range group {
		if !old.is(refused) {
			x.park(old)
			continue
		}
		t := *old
		x.awaitObstacle(&t, refusal, instruction.AwaitingLink)
		x.reportIfNew(old, &t, t.step, t.progress())
	}
}

// barOn returns the suspension or the freeze that is in a trade's way, or zero.
func (x *Run) barOn(t *trade) obstruction {
	switch freeze := x.freezeOn(t); {
	case x.isSuspended(t), freeze == instruction.AccountFrozen:
		return obstructionOf(state.Suspension, instruction.BothSides)
	case freeze == instruction.BondFrozen, t.remaining().Quantity > 0 && x.BondWatcher.IsFrozen(x.Assets.Index(t.bond)):
		return obstructionOf(state.Freeze, instruction.BothSides)
	}
	return 0
}
