package naive

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// This file, run.go and windows.go are docs/specification/settlement.md. There is no budget, so the clock is never behind.

// cycles is what one cycle leaves to the next.
type cycles struct {
	lastRegular, lastCall int64
	wasMadeUp             bool
	// isStirred says that a position which a queued trade lacks has been credited since the last moment.
	isStirred bool
	// owesCycle says that any has, beside a queued trade, since a cycle that was made up began.
	owesCycle bool
	// These two are false between moments, and from protocol version 4 on.
	keptForSeniors, seniorsTried bool
	// judged is the last due time whose funded trades have settled.
	judged int64
	// missed and placed count each member's misses and sure places since the last regular cycle began.
	missed, placed map[uint64]int
	nextSweep      int64
	// swept is a copy of the last trade that a sweep of part of the queues offered, or nil.
	swept *trade
}

func newCycles() cycles { return cycles{missed: map[uint64]int{}, placed: map[uint64]int{}} }

func (c cycles) clone() cycles {
	c.missed, c.placed = maps.Clone(c.missed), maps.Clone(c.placed)
	return c
}

// An occasion says what a moment does.
type occasion struct{ isCycle, isRegular, isLastCall, isCutOff, paysHolders bool }

// lastCalls begins a block.
func (n *Ledger) lastCalls(parentTime int64) {
	blockTime := n.now
	for n.now = parentTime; n.refs.height > 1; {
		cutOff, change := n.hours().NextCutOff(n.now), n.nextChangeOfHours(n.now)
		if change <= min(cutOff, blockTime) {
			n.lastCallsBefore(change-1, change-1)
			for n.isLastCall() && n.hasStalledBy(n.now) {
				n.makeUpCycle()
			}
			if n.isLastCall() {
				n.moment(occasion{isCycle: true, isLastCall: true})
			}
			n.inForce = n.cutOffs[n.file.Calendar().DateAt(change)]
			n.lastCallsBefore(change, change-1)
			n.followNewHours()
			continue
		}
		if cutOff > blockTime {
			break
		}
		for n.lastCallsBefore(cutOff-1, cutOff-1); n.hasStalledBy(n.now); n.lastCallsBefore(cutOff-1, cutOff-1) {
			n.makeUpCycle()
		}
		if n.protocol >= 3 {
			n.lastCall = n.now
		}
		n.moment(occasion{isCycle: true, paysHolders: n.protocol >= 3})
		n.now = cutOff
		n.moment(occasion{isCutOff: true})
	}
	n.lastCallsBefore(blockTime, blockTime)
}

func (n *Ledger) isLastCall() bool {
	return slices.ContainsFunc(n.trades, func(t *trade) bool { return n.getsLastCall(t, n.now) && n.lapse(t) == n.now }) ||
		slices.ContainsFunc(n.payouts, func(p *payout) bool { return n.callsFor(p, n.now) && p.lapse == n.now })
}

func (t *trade) isDueAndWaits() bool {
	return t.step == instruction.AwaitingSecurities || t.step == instruction.AwaitingCash || t.step == instruction.AwaitingLink || t.step == instruction.Failing
}

func (n *Ledger) getsLastCall(t *trade, reached int64) bool {
	return t.step == instruction.AwaitingDate || t.isDueAndWaits() && n.lapse(t) > n.lastCall && n.lapse(t) >= reached && n.protocol >= 3
}

// lastCallsBefore moves the time on to an end. On the way it sees to the due times up to lastDue.
func (n *Ledger) lastCallsBefore(end, lastDue int64) {
	for reached := n.now; ; {
		n.now = end
		for _, t := range n.where(func(t *trade) bool { return n.getsLastCall(t, reached) }) {
			n.now = min(n.now, n.lapse(t))
		}
		for _, p := range n.payouts {
			if n.callsFor(p, reached) {
				n.now = min(n.now, p.lapse)
			}
		}
		n.now = min(n.now, n.nextMissedCycle(reached))
		due, isDue := n.nextDue(reached, min(n.now, lastDue))
		if isDue {
			n.now = due
		}
		switch recorded := n.recordUntil(n.now); {
		case slices.ContainsFunc(recorded, func(p *payout) bool { return p.Kind == instruction.Coupon }):
		case len(recorded) > 0: // The clock doesn't stop at a repayment's record time, so that puts no cycle off.
			continue
		case isDue:
			n.settleFunded()
		case n.now == end:
			return
		case n.hasStalledBy(n.now):
			n.makeUpCycle()
		default:
			n.moment(occasion{isCycle: true, isLastCall: true})
		}
		reached = n.now
	}
}

func (n *Ledger) callsFor(p *payout, reached int64) bool {
	return p.step == instruction.AwaitingDate || p.step == instruction.AwaitingCash && p.lapse >= reached && n.hasStalledBy(p.lapse)
}

func (n *Ledger) cycleGap() int64 {
	return max(n.Amendments.Epoch.Parameters.LongestGap(n.Amendments.Epoch.Version).Milliseconds(), 1000)
}

func (n *Ledger) hasStalledBy(time int64) bool {
	return n.protocol >= 3 && time-n.lastRegular >= n.cycleGap()+250
}

func (n *Ledger) nextMissedCycle(reached int64) int64 {
	first := int64(instruction.MaxTime)
	if n.isStirred || n.owesCycle || len(n.tidings)+len(n.lifted) > 0 ||
		slices.ContainsFunc(n.trades, func(t *trade) bool { return t.fresh || t.step == instruction.AwaitingDate && t.due <= reached }) {
		first = reached
	}
	for _, t := range n.trades {
		if t.wakes != 0 {
			first = min(first, max(t.wakes, reached))
		}
		hasBegun := func(holiday instruction.Date) bool { return n.file.Calendar().Start(holiday) <= n.lapse(t) }
		if t.isDueAndWaits() && slices.ContainsFunc(n.holidays, hasBegun) {
			first = min(first, max(n.lapse(t)+1, reached))
		}
	}
	for _, p := range n.payouts {
		if p.step != instruction.AwaitingCash || n.positions[position{p.From, p.Currency}] >= p.priceOf(p.supply()).Uint64() {
			first = min(first, max(p.due, reached))
		}
	}
	if n.protocol < 3 {
		return instruction.MaxTime
	}
	return max(first+(n.cycleGap()-first%n.cycleGap())%n.cycleGap(), n.lastRegular+n.cycleGap()+250)
}

func (n *Ledger) makeUpCycle() {
	n.lastRegular = max(n.lastRegular+n.cycleGap(), n.now-7*n.cycleGap())
	n.wasMadeUp, n.owesCycle = true, false
	clear(n.missed)
	clear(n.placed)
	n.moment(occasion{isCycle: true, isRegular: true, paysHolders: true})
}

// endBlock is the moment at the block's own time.
func (n *Ledger) endBlock(isEmpty bool) {
	isRegular := isEmpty && (n.now-n.lastRegular >= 1000 || n.wasMadeUp)
	if isRegular {
		n.lastRegular, n.wasMadeUp, n.owesCycle = n.now, false, false
		clear(n.missed)
		clear(n.placed)
	}
	n.moment(occasion{isCycle: isRegular, isRegular: isRegular, paysHolders: isEmpty})
}

func (n *Ledger) moment(at occasion) {
	before := len(n.Leaves)
	if at.isLastCall && n.protocol >= 3 {
		at.paysHolders, n.lastCall = n.lastCall/1000 != n.now/1000, n.now
	}
	if !at.isCutOff {
		n.attendToPayouts(at.paysHolders, at.isLastCall)
	}
	n.endTradesInRepaidBonds()
	n.soundAlarms()
	if at.isCycle && n.protocol < 4 {
		n.netInWindows(at.isRegular)
	} else if at.isCycle {
		n.run(at.isRegular)
		n.admit()
	}
	n.drainAll()
	for at.isCycle && n.answerFirst() {
		n.drainAll()
	}
	n.isStirred = false
	n.dateFrom(before)
}

func (t *trade) isUntried() bool {
	return t.queued && (t.step == instruction.AwaitingLink || t.step == instruction.Failing)
}

func (n *Ledger) drainAll() {
	for {
		n.drain(instruction.Normal)
		switch t := cmp.Or(n.where((*trade).isUntried)...); {
		case t == nil:
			return
		case t.step == instruction.Failing || t.hasLinks():
			n.tellWhatItLacks(t)
		case !n.catchUp(t):
			outcome, moved := n.try(t, t.allowsParts())
			n.report(t, n.answer(t, outcome), moved)
		}
	}
}

// dateFrom gives the clock's time to the leaves from one on.
func (n *Ledger) dateFrom(first int) {
	for i := first; i < len(n.Leaves); i++ {
		n.Leaves[i].Progress.Clock = n.now
	}
}

func (n *Ledger) soundAlarms() {
	alarm := func(t *trade) int64 { return min(cmp.Or(t.wakes, n.lapse(t)+1), n.cutOffOf(t)) }
	for {
		n.tellLinkedTrades()
		ringing := n.where(func(t *trade) bool { return t.step != instruction.AwaitingDate && alarm(t) <= n.now })
		if len(ringing) == 0 {
			return
		}
		switch t := slices.MinFunc(ringing, func(a, b *trade) int { return cmp.Compare(alarm(a), alarm(b)) }); {
		case n.catchUp(t):
		case n.now > n.lapse(t):
			n.countHolidays(t)
		case t.isSweep():
			n.sweepCash(t)
		case n.cutOffOf(t) <= n.now:
			n.fail(t)
		case t.hasLinks() || t.step == instruction.AwaitingLink:
			n.consider(t, false)
		default:
			t.wakes, t.queued = 0, true
		}
	}
}

func byDue(a, b *trade) int { return cmp.Or(cmp.Compare(a.due, b.due), byBond(a, b)) }

// hasFallenDue reports whether a trade awaits a date that has come, and has yet to be admitted.
func (n *Ledger) hasFallenDue(t *trade) bool {
	return t.step == instruction.AwaitingDate && !t.queued && t.wakes == 0 && t.due <= n.now
}

func (n *Ledger) admit() {
	for {
		n.tellLinkedTrades()
		due := n.where(n.hasFallenDue)
		if len(due) == 0 {
			return
		}
		if t := slices.MinFunc(due, byDue); !n.catchUp(t) {
			n.admitOne(t)
		}
	}
}

func (n *Ledger) admitOne(t *trade) {
	before := t.due
	switch ending := n.roll(t); {
	case ending != 0:
		n.step(t, ending)
	case t.due != before:
	case t.hasLinks():
		n.consider(t, false)
	default:
		t.joinQueue()
	}
}

func (t *trade) joinQueue() {
	if t.transfer().Quantity == 0 {
		t.queued, t.fresh, t.lacking, t.need = true, true, instruction.AwaitingCash, t.transfer().Amount
	} else {
		t.queued, t.fresh, t.lacking, t.need = true, true, instruction.AwaitingSecurities, t.least(t.allowsParts())
	}
}

// answerFirst reports whether any trade was fresh.
func (n *Ledger) answerFirst() bool {
	fresh := n.where((*trade).isFresh)
	if len(fresh) == 0 {
		return false
	}
	t := slices.MinFunc(fresh, byBond)
	t.fresh = false
	if t.step == instruction.AwaitingDate && !n.catchUp(t) {
		outcome, moved := n.try(t, t.allowsParts())
		n.report(t, n.answer(t, outcome), moved)
	}
	return true
}

// drain retries the covered trades that have at least a priority.
func (n *Ledger) drain(least instruction.Priority) {
	for {
		n.tellLinkedTrades()
		offers := map[position]*trade{}
		for _, t := range n.sorted(byPlaceInQueue, func(t *trade) bool { return t.queued && t.need <= n.positions[t.lacks()] }) {
			offers[t.lacks()] = cmp.Or(offers[t.lacks()], t)
		}
		first := slices.SortedFunc(maps.Values(offers), byPrecedence)
		if len(first) == 0 || first[0].priority() < least {
			return
		}
		n.retry(first[0])
	}
}

func (n *Ledger) retry(t *trade) {
	if n.catchUp(t) {
		return
	}
	if t.hasLinks() {
		n.consider(t, true)
		return
	}
	outcome, moved := n.try(t, t.allowsParts())
	if before := t.step; isShortage(outcome) && before == instruction.AwaitingLink && !t.waits() {
		n.miss(t)
		return
	} else if isShortage(outcome) {
		n.tellWhatItLacks(t)
	} else if answer := n.answer(t, outcome); answer != before {
		n.report(t, answer, moved)
	}
	if !outcome.Ended() || isShortage(outcome) {
		n.miss(t)
	}
}

func (n *Ledger) tellWhatItLacks(t *trade) {
	if t.step != instruction.AwaitingDate && t.step != t.lacking {
		t.step = t.lacking
		n.step(t, t.step)
	}
}

func (n *Ledger) miss(t *trade) { n.chargeMiss(t, t.lacks().account.Member) }

func (n *Ledger) chargeMiss(t *trade, member uint64) {
	const free, longestRest = 3, 16
	switch t.misses++; {
	case t.misses <= free:
	case n.missed[member] < n.limits.Misses:
		n.missed[member]++
	default:
		rest := int64(2000) << (2 * min(t.rests, longestRest))
		if n.protocol >= 3 {
			rest = min(rest, (n.cutOffOf(t)-1-n.now)/2)
		}
		t.queued, t.rests, t.wakes = false, t.rests+1, n.now+max(1, min(rest, (n.lapse(t)-n.now)/2))
	}
}
