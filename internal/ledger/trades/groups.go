package trades

import (
	"cmp"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/invariant"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// A group is the trades that links of the kind with have joined. It settles as one, and only on the clock. One of its
// trades, the carrier, stands for it in the queue of the position that it lacks. The others are parked: they are in no
// queue. So the queues, rests and priorities need know nothing of groups.

// groupOf returns a trade's group in the order of their numbers, and whether each of its with links names an open trade.
// It stops once it has too many. The trade may be newer than the register.
func (x *Run) groupOf(t *trade) (group []*trade, whole bool) {
	group, whole = []*trade{t}, true
	for i := 0; i < len(group) && len(group) <= instruction.MaxGroup; i++ {
		for _, l := range group[i].extra().links {
			if l.after || x.isAmong(group, l.key) {
				continue
			}
			if next := x.follow(l); next != nil {
				group = append(group, next)
			} else {
				whole = false
			}
		}
	}
	slices.SortFunc(group, func(a, b *trade) int { return cmp.Compare(a.number, b.number) })
	return group, whole
}

// follow returns the open trade that a link names, or nil.
func (x *Run) follow(l link) *trade {
	x.chargeExtra(state.SeekWork)
	if next, open := x.register.findEntered(l.key); next != nil && open != next.request {
		return next
	}
	return nil
}

// isAmong reports whether a ref is that of a trade in a group. The ref of a Cancel that waits for one of them is not.
func (x *Run) isAmong(group []*trade, key instruction.RefKey) bool {
	return slices.ContainsFunc(group, func(t *trade) bool {
		open := t.named(key)
		return open != nil && (open != t.request || x.Protocol < 3)
	})
}

// contradictsItself reports whether a new trade's group would be too large, or would wait for one of its own trades,
// directly or through others.
func (x *Run) contradictsItself(t *trade) bool {
	group, _ := x.groupOf(t)
	waitsWithin := func(t *trade) bool {
		return slices.ContainsFunc(t.extra().links, func(l link) bool { return l.after && x.isAmong(group, l.key) })
	}
	return len(group) > instruction.MaxGroup || slices.ContainsFunc(group, waitsWithin) || slices.ContainsFunc(x.awaitedBy(group), waitsWithin)
}

// mostAwaited bounds the search for a circle. A longer one waits until it lapses.
const mostAwaited = 64

// awaitedBy returns the other open trades to which a group's links lead, or none if they are too many.
func (x *Run) awaitedBy(group []*trade) []*trade {
	all := slices.Clone(group)
	for i := 0; i < len(all); i++ {
		for _, l := range all[i].extra().links {
			if next := x.follow(l); next != nil && !x.isAmong(group, l.key) && !slices.ContainsFunc(all, next.is) {
				all = append(all, next)
			}
		}
		if len(all) > len(group)+mostAwaited {
			return nil
		}
	}
	return all[len(group):]
}

// isReady reports whether a trade could settle now, but for its positions and the rest of its group.
func (x *Run) isReady(t *trade) bool {
	return !slices.ContainsFunc(t.extra().links, func(l link) bool { return l.after }) && x.isReadyButForLinks(t)
}

func (x *Run) isReadyButForLinks(t *trade) bool {
	return t.step != instruction.Unmatched && t.held == 0 && max(t.due, t.wakes) <= x.Now && !x.IsAddedHoliday(t.due) && (t.cutOff == 0 || x.Now < t.cutOff) &&
		x.isLive(t)
}

func (x *Run) readyGroupOf(t *trade) (group []*trade, isReady bool) {
	group, whole := x.groupOf(t)
	if !whole || slices.ContainsFunc(group, func(t *trade) bool { return !x.isReady(t) }) {
		return nil, false
	}
	return group, true
}

func (x *Run) planOf(group []*trade) *state.Plan {
	exchanges := make([]state.Exchange, len(group))
	for i, t := range group {
		exchanges[i] = t.exchange(t.remaining())
	}
	x.Charge(len(group) * state.TryWork)
	return x.PlanTogether(exchanges)
}

// consider is the clock's way to try a live trade that has links, or is parked.
func (x *Run) consider(t *trade, isRetry bool) {
	if !t.hasLinks() {
		x.enqueueFollower(t)
		return
	}
	group, isReady := x.readyGroupOf(t)
	if !isReady {
		x.park(t)
		return
	}
	plan := x.planOf(group)
	if debit, found := plan.FirstDebit(true); found {
		x.carry(group, debit, true, isRetry)
	} else if debit, found := plan.FirstDebit(false); found && !isRetry {
		x.carry(group, debit, false, false)
	} else {
		x.settleGroup(group, plan)
	}
}

// enqueueFollower has a trade whose last link has gone tried in its turn among its rivals.
func (x *Run) enqueueFollower(old *trade) {
	t := new(*old)
	if t.leaveQueue(); x.roll(t) != 0 || t.due > x.Now || x.Protocol < 3 {
		x.advanceAgain(old, new(*old))
		return
	}
	t.awaitDate()
	t.step = instruction.AwaitingLink
	x.replace(old, t)
	x.register.stir(t.lacks(), t.urgency())
}

func (x *Run) park(old *trade) {
	t := *old
	t.leaveQueue()
	t.step = instruction.AwaitingLink
	x.reportIfNew(old, &t, t.step, t.progress())
}

// carry queues a group for one of its debits.
func (x *Run) carry(group []*trade, debit state.Debit, isShort, isMiss bool) {
	for i, old := range group {
		if i != debit.Exchange {
			x.park(old)
			continue
		}
		t := *old
		if t.leaveQueue(); debit.IsCash {
			t.lack(instruction.AwaitingCash, debit.Quantity)
		} else {
			t.lack(instruction.AwaitingSecurities, debit.Quantity)
		}
		if x.rest.IsUpgraded() {
			t.groupsPriority = priorityAmong(group)
		}
		if !isShort {
			t.step = instruction.AwaitingLink
			x.register.stir(t.lacks(), t.urgency())
		} else if isMiss {
			x.countMiss(&t)
		}
		x.reportIfNew(old, &t, t.step, t.progress())
	}
}

func priorityAmong(group []*trade) (highest instruction.Priority) {
	for _, t := range group {
		highest = max(highest, t.priority)
	}
	return highest
}

// raiseCarrier gives its group's priority to a carrier that protocol version 2 has queued, and reports whether it is one.
func (x *Run) raiseCarrier(old *trade) bool {
	if !old.isGrouped() || old.lacking == 0 || old.step == instruction.AwaitingDate {
		return false
	}
	group, _ := x.groupOf(old)
	t := new(*old)
	t.groupsPriority = priorityAmong(group)
	x.replace(old, t)
	x.register.stir(t.lacks(), t.urgency())
	return true
}

// isUntried reports whether a trade carries a group that was covered when it joined its queue, or has just been woken or lost its last link.
func (t *trade) isUntried() bool {
	return (t.step == instruction.AwaitingLink || t.step == instruction.Failing) && t.lacking != 0 && t.wakes == 0
}

// tellNextCarrier follows a drain, and tells the next such trade that others have taken what it needs. It reports false if
// there is none.
func (x *Run) tellNextCarrier() bool {
	next, _, found := x.queues.untried.First()
	if found {
		old := x.register.trade(next[0])
		t := *old
		if t.step == instruction.AwaitingLink && !t.hasLinks() { // It may not be one that waits.
			if !x.stopUnlessLive(old) {
				x.tryInEarnest(old, &t)
			}
			return true
		}
		t.step = t.lacking
		x.report(old, &t, t.step, t.progress())
	}
	return found
}

func (x *Run) settleGroup(group []*trade, plan *state.Plan) {
	for i, t := range group {
		refusal := instruction.MemberSuspended
		if !x.isSuspended(t) {
			if refusal = x.freezeOn(t); refusal == state.Unrefused {
				refusal = plan.Judge(i)
			}
		}
		if refusal != state.Unrefused {
			x.refuseInGroup(t, group, refusal)
			return
		}
	}
	netted := plan.Move()
	for _, t := range group {
		for leg := range t.moving {
			x.stirQueueOf(x.PlaceOf(leg.from)) // With less, it may offer a smaller trade that has precedence.
		}
	}
	x.bookTogether(func(yield func(*trade, instruction.Movement) bool) {
		for _, t := range group {
			if !yield(t, t.remaining()) {
				return
			}
		}
	}, netted)
	for i := 0; invariant.Enabled && i < len(group); i++ {
		x.checkGroupHasEnded(group[i])
	}
}

// checkGroupHasEnded asserts that no trade of a settled one's group is left.
func (x *Run) checkGroupHasEnded(settled *trade) {
	for _, l := range settled.extra().links {
		left, _ := x.register.find(l.key)
		invariant.Check(!l.after && (left == nil || left.closing && !left.hasLinks()), "trade %d has settled without one that it is linked to", settled.number)
	}
}
