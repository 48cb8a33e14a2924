package ledger

import (
	"math"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// Open trades and payouts are settled by a sequential machine with a time of its own, the settlement clock. It finishes
// one moment before it begins the next, and refuses or lapses nothing before the work that could save it is done.
// 500,000 trades that fall due at midnight thus all count as of midnight, though their outcomes fill many blocks. A
// backlog delays them, and changes no ending. docs/lifecycle.md has the rules.

// minCycleGap is the least time between two regular cycles, in milliseconds. It keeps them to a fraction of a
// processor, however short the block interval is.
const minCycleGap = 1000

// A phase is how far the clock has got with the moment in hand.
type phase uint8

const (
	idle phase = iota
	lapsing
	admitting
	nettingWindows
	draining
	phases
)

// A cycleKind says whether a moment admits and nets the trades that have fallen due.
type cycleKind uint8

const (
	noCycle cycleKind = iota
	regularCycle
	// A lastCall is a cycle between two blocks, for a trade that would otherwise be past its time before its first try.
	// Members can cause many, so it has only the work that its own trades pay for.
	lastCall
	cycleKinds
)

// A moment is where the clock stands.
type moment struct {
	clock int64
	phase phase
	cycle cycleKind
	pass  pass
}

func (r *registry) isBehind() bool { return r.register.phase != idle || len(r.agenda.events) > 0 }

// IsLongCycleDue reports whether an empty block may take a while to execute, if it follows the newest block and has the
// same time. It may if many trades are open, and the clock is behind or a cycle is due.
func (l *Ledger) IsLongCycleDue() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	tip := l.tip()
	return (tip.isBehind() || tip.time-tip.register.lastCycle >= minCycleGap) && tip.register.byNumber.size >= l.Limits.Work/16
}

// A Clock is where the settlement clock stands after a block.
type Clock struct {
	// Time is as Effects.Clock, and Lag is how many milliseconds that is before the block's time.
	Time, Lag uint64
	// Behind says that the block has left the clock work to do.
	Behind bool
}

// Clock returns where the settlement clock stands.
func (m *Membership) Clock() Clock { return m.clock }

func (at *layer) describeClock() Clock {
	return Clock{uint64(at.register.clock), uint64(max(at.time-at.register.clock, 0)), at.isBehind()}
}

// endBlock is what a block does after its instructions.
func (x *execution) endBlock() {
	x.passOnRevocations()
	if len(x.block.Bodies) > 0 {
		x.runClockTo(tick)
	} else {
		x.runClockTo(closingTick)
	}
}

// runClockTo puts the block's beginning or end on the agenda, and runs the clock as far as the budget allows.
func (x *execution) runClockTo(kind eventKind) {
	x.note(event{kind: kind, value: x.block.Time})
	x.now, x.onClock, x.overtaking = x.ownRegister().clock, true, false
	for x.isBehind() && !x.budget.isSpent() && x.stepClock() {
	}
	x.now, x.onClock, x.overtaking = x.block.Time, false, x.isBehind()
}

// stepClock does the next piece of work. It reports false if that must wait for another block.
func (x *execution) stepClock() bool {
	r := x.register
	switch r.phase {
	case idle:
		x.reach(x.agenda.events[0])
	case lapsing:
		if x.ringNextAlarm() {
			break
		}
		if r.phase = draining; r.cycle != noCycle {
			r.phase = admitting
		}
	case admitting:
		if !x.admitNext() {
			r.phase, r.pass = nettingWindows, x.firstPass()
		}
	case nettingWindows:
		// Netting goes by value, so trades with priority are first tried alone. The others are netted first, since
		// settling the easy ones would spend what a larger set could make better use of.
		return x.retryNext(instruction.High) || x.stepNetting()
	case draining:
		if !x.retryNext(instruction.Normal) && (r.cycle == noCycle || !x.answerNext()) {
			r.moment = moment{clock: r.clock}
		}
	}
	return true
}

func (x *execution) stepNetting() bool {
	switch r := x.register; {
	case !x.findWindow():
		r.phase, r.pass = draining, pass{}
	case x.budget.admits(x.expectedWindowWork()):
		x.netWindow()
	default:
		return false
	}
	return true
}

// reach acts on the agenda's first event.
func (x *execution) reach(e event) {
	switch e.kind {
	case blockBegins:
		if call := x.nextLastCall(e.value); call < e.value {
			x.beginMoment(call, lastCall)
			return // The event stays, since there may be another last call before it.
		}
	case tick:
		x.beginMoment(e.value, noCycle)
	case closingTick:
		x.beginMoment(e.value, x.register.cycleAt(e.value))
		x.sweepHolders()
	case changed:
		if x.charge(eventWork); e.isCredit() {
			x.noteCredit(e.place())
		}
	case tradeDeferred:
		x.setClock(e.value)
		x.tryDeferred(e.subject, e.value)
	case payoutDeferred:
		x.setClock(e.value)
		x.tryDeferredPayout(e.subject)
	}
	x.passEvent()
}

func (x *execution) setClock(time int64) {
	x.now = max(x.now, time)
	x.register.clock = x.now
}

func (r *register) cycleAt(time int64) cycleKind {
	if time-r.lastCycle < minCycleGap {
		return noCycle
	}
	return regularCycle
}

func (x *execution) beginMoment(time int64, cycle cycleKind) {
	r := x.register
	x.setClock(time)
	if r.phase, r.cycle = lapsing, cycle; cycle == regularCycle {
		r.lastCycle = time
		for member := range r.shares {
			r.shares[member].misses, r.shares[member].places = 0, 0
		}
	}
	x.tryDuePayouts()
}

// nextLastCall returns the earliest last moment of any trade or payout that awaits its date, if that is before a time.
func (x *execution) nextLastCall(before int64) int64 {
	call := min(before, x.payouts.nextLastCall())
	for key, dated := range x.queues.dated.all() {
		if key.time() >= call {
			break
		}
		x.charge(scanWork)
		call = min(call, dated.lapse)
	}
	return call
}

func (all *payouts) nextLastCall() int64 {
	call := int64(math.MaxInt64)
	for _, p := range all.byKey {
		if p.step == instruction.AwaitingDate {
			call = min(call, p.lapse)
		}
	}
	return call
}

// ringNextAlarm lapses the next trade whose time is up, or wakes one that has rested. It reports false if there is none.
func (x *execution) ringNextAlarm() bool {
	next, _, found := x.queues.alarms.first()
	if !found || next.time() > x.now {
		return false
	}
	if old := x.register.trade(next.number()); !x.stopUnlessLive(old) {
		t := new(*old)
		t.wakes = 0
		x.replace(old, t)
		x.register.stir(t.lacks(), t.priority)
	}
	return true
}

// admitNext puts the next due trade in its queue, without trying it. It reports false if there is none. The trade itself
// doesn't change, which saves copying it: the register only notes how far the clock has come.
func (x *execution) admitNext() bool {
	next, dated, found := x.queues.dated.first()
	if !found || next.time() > x.now {
		return false
	}
	if t := dated.trade; !x.stopUnlessLive(t) {
		x.charge(admitWork)
		x.register.admitted = next
		x.refile(filing{t, false}, filing{t, true})
		x.register.stir(t.lacks(), t.priority)
	}
	return true
}

// answerNext ends a cycle for its next fresh trade, and reports false if there is none. If the trade has fallen due and
// has had no outcome since, it gets its last try. Nothing else refuses such a trade for a shortage.
func (x *execution) answerNext() bool {
	_, old, found := x.queues.fresh.first()
	if !found {
		return false
	}
	t := *old
	if t.fresh = false; old.step != instruction.AwaitingDate {
		x.replace(old, new(t))
	} else if !x.stopUnlessLive(old) {
		x.tryInEarnest(old, &t)
	}
	return true
}

// tryDeferred gives a trade the try that an instruction of some time has left to the clock.
func (x *execution) tryDeferred(number uint64, time int64) {
	if old := x.register.trade(number); old != nil && old.deferredTo == time && !x.stopUnlessLive(old) {
		t := *old
		t.deferredTo, t.fresh = 0, true
		x.tryInEarnest(old, &t)
	}
}

func (x *execution) tryInEarnest(old, t *trade) {
	outcome, progress := x.try(t, x.deliverable(t), hints{}, t.wait)
	x.reportIfNew(old, t, outcome, progress)
}
