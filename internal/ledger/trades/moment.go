package trades

import (
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// minCycleGap is the least time between two regular cycles, in milliseconds. It keeps them to a fraction of a
// processor, however short the block interval is.
const minCycleGap = 1000

// A phase is how far the clock has got with the moment in hand.
type phase uint8

const (
	idle phase = iota
	lapsing
	// These two are in place of running and admitting, in protocol versions 2 and 3.
	admittingForWindows
	nettingWindows
	draining
	// These two are all that a due time has.
	judging
	settlingFunded
	// These two come after lapsing, in a cycle.
	running
	admitting
	phases
)

// A CycleKind says whether a moment admits and nets the trades that have fallen due.
type CycleKind uint8

const (
	NoCycle CycleKind = iota
	RegularCycle
	// A LastCall is a cycle between two blocks, for a trade that would otherwise be past its time before its next try.
	// Members can cause many, so it has only the work that its own trades pay for.
	LastCall
	// BeforeCutOff is the last call a millisecond before a cut-off. The moment of the cut-off follows by itself.
	BeforeCutOff
	cycleKinds
)

// A moment is the work in hand, at the clock's time.
type moment struct {
	phase phase
	cycle CycleKind
	// run is nil unless the phase is running.
	run *nettingRun
	windowing
	// funded has the senders and numbers of the trades that have yet to be settled as funded. Successive versions share an
	// array, in which a block only ever writes beyond its parent's.
	funded []uint64
	// reviewing is the number from which a review goes on, or 0 if there is none.
	reviewing uint64
	// recording says that the review is that of a record time. rolling says that it is for new cut-offs, and follows that.
	recording, rolling bool
	// repayments has the bodies of those that any other review is for.
	repayments [][]byte
}

// IsIdle reports whether the last moment's work for open trades is done.
func (r *Register) IsIdle() bool { return r.phase == idle && r.reviewing == 0 }

// BeginMoment starts the work for open trades at the clock's time. The last moment's must be done.
func (x *Run) BeginMoment(cycle CycleKind) {
	r := x.register
	if r.phase, r.cycle = lapsing, cycle; cycle == RegularCycle {
		r.lastCycle, r.wasMadeUp, r.owesCycle = x.Now, false, false
		for member := range r.shares {
			r.shares[member].misses, r.shares[member].places = 0, 0
		}
	}
}

// NextLastCall returns the earliest last moment of any trade that may yet settle, but at most some time. If NextDue
// is no later, it may return that instead, which spares each due time a search through the trades of the earlier ones.
func (x *Run) NextLastCall(latest int64) int64 {
	if next, found := x.queues.lastMoments.Seek(alarmKey{uint64(max(x.register.called+1, x.Clock))}); found && x.Protocol >= 3 {
		latest = min(latest, next.time())
	}
	if due := x.NextDue(); due <= min(latest, x.register.noCallBefore) {
		return due
	}
	for key, dated := range x.queues.dated.All() {
		if key.time() >= latest {
			break
		}
		x.Charge(state.ScanWork)
		latest = min(latest, dated.lapse())
	}
	x.register.noCallBefore = latest
	return latest
}

// NoteLastCall notes that the moment in hand is one, and reports whether it is the first of its second.
func (x *Run) NoteLastCall() (isFirst bool) {
	isFirst, x.register.called = x.register.called/1000 != x.Now/1000, x.Now
	return isFirst
}

// mostMadeUp is how many missed cycles the clock makes up for at one time. A stall may last for days.
const mostMadeUp = 8

// MissesCycleFrom returns the time from which a regular cycle is overdue, if blocks should come at some interval.
func (r *Register) MissesCycleFrom(interval int64) int64 {
	const jitter = 250
	return r.lastCycle + max(interval, minCycleGap) + jitter
}

// CycleTimeFrom rounds a time up to a whole number of gaps. So trades that fall due close together share a cycle in a stall too.
func CycleTimeFrom(time, interval int64) int64 {
	gap := max(interval, minCycleGap)
	return (time + gap - 1) / gap * gap
}

// AwaitsCycle reports whether anything has happened to the open trades that no cycle has seen.
func (x *Run) AwaitsCycle() bool {
	due, _, isDated := x.queues.dated.First()
	return isDated && due.time() <= x.Now || x.hasNews() || x.register.owesCycle || x.queues.fresh.Len()+x.register.stirred.Len()+x.register.lifted.Len() > 0
}

// NextWaking returns the first alarm that may give a trade another chance: the end of a rest, or that of a last day which
// an added holiday may have put off.
func (x *Run) NextWaking() (time int64, found bool) {
	time = instruction.MaxTime
	if rest, _, found := x.queues.rests.First(); found {
		time = rest.time()
	}
	if last, _, found := x.queues.lastMoments.First(); found && len(x.Holidays) > 0 && x.Calendar.Start(x.Holidays[0]) <= last.time() {
		time = min(time, last.time()+1)
	}
	return time, time < instruction.MaxTime
}

// MakeUpCycle is BeginMoment for a regular cycle that a stall has left out.
func (x *Run) MakeUpCycle(interval int64) {
	gap := max(interval, minCycleGap)
	missed := max(x.register.lastCycle, x.Now-mostMadeUp*gap) + gap
	x.BeginMoment(RegularCycle)
	x.register.lastCycle, x.register.wasMadeUp = missed, true
}

func (r *Register) CycleAt(time int64) CycleKind {
	if time-r.lastCycle < minCycleGap && !r.wasMadeUp {
		return NoCycle
	}
	return RegularCycle
}

// HasWork reports whether a cycle at some time would find at least so many trades queued or due.
func (q *Queues) HasWork(time int64, trades int) bool { return q.HasDue(time, trades-q.short.Len()) }

// HasDue reports whether at least so many trades have fallen due by some time, which the clock has neither settled nor queued.
func (q *Queues) HasDue(time int64, trades int) bool {
	for key := range q.dated.All() {
		if trades <= 0 || key.time() > time {
			break
		}
		trades--
	}
	return trades <= 0
}

// Step does the next piece of work. It reports false if that must wait for another block.
func (x *Run) Step() bool {
	r := x.register
	if r.reviewing != 0 {
		x.reviewNext()
		return true
	}
	if x.passOnNews() {
		return true
	}
	switch r.phase {
	case judging:
		if !x.judgeNext() {
			return x.endJudging()
		}
	case settlingFunded:
		if !x.settleNextFunded() {
			x.endMoment()
		}
	case lapsing:
		switch {
		case x.ringNextAlarm():
		case r.cycle == NoCycle:
			r.phase = draining
		case x.Protocol < 4:
			r.phase = admittingForWindows
		default:
			r.phase, r.run = running, new(nettingRun)
		}
	case admittingForWindows, nettingWindows:
		return x.stepWindows()
	case running:
		return x.stepRun()
	case admitting:
		if !x.admitNext() {
			r.phase = draining
		}
	case draining:
		if !x.retryNext(instruction.Normal) && !x.tellNextCarrier() && !x.netAfterSeniors() && (r.cycle == NoCycle || !x.answerNext()) {
			x.endMoment()
		}
	}
	return true
}

// passOnNews tells one more trade that its obstacle has gone, or that a link has ended. It reports false if there is none to
// tell. A run is never interrupted so, or its endings would depend on how its set is sliced.
func (x *Run) passOnNews() bool {
	switch r := x.register; {
	case r.phase == judging || r.phase == settlingFunded || r.phase == running:
		return false
	case r.lifted.Len() > 0:
		x.wakeNext()
		return true
	default:
		return r.notices.Len() > 0 && x.passNotice()
	}
}

func (x *Run) endMoment() {
	cycle := x.register.cycle
	if x.register.moment = (moment{}); cycle == BeforeCutOff {
		x.SetClock(x.Now + 1)
		x.BeginMoment(NoCycle)
	}
}

// ringNextAlarm lapses the next trade whose time is up, fails one at its cut-off, or wakes one that has rested. It
// reports false if there is none.
func (x *Run) ringNextAlarm() bool {
	next, found := x.nextAlarm()
	if !found {
		return false
	}
	switch old := x.register.trade(next.number()); {
	case x.stopUnlessLive(old):
	case x.Now > old.lapse:
		t := new(*old)
		x.discountHolidays(t)
		x.replace(old, t)
	case old.kind == instruction.Sweep:
		x.sweep(old)
	case old.cutOff != 0 && old.cutOff <= x.Now:
		x.fail(old)
	case old.hasLinks() || old.step == instruction.AwaitingLink:
		x.consider(old, false)
	default:
		t := new(*old)
		t.wakes = 0
		x.ChargeNew(2 * state.QueueWork) // The alarms have it anywhere.
		x.replace(old, t)
		x.register.stir(t.lacks(), t.urgency())
	}
	return true
}

// admitNext puts the next due trade in its queue, without trying it. It reports false if there is none. The trade itself
// doesn't change, which saves copying it: the register only notes how far the clock has come.
func (x *Run) admitNext() bool {
	next, _, found := x.queues.dated.First()
	if !found || next.time() > x.Now {
		return false
	}
	if x.queues.dated.Len()%fetchedAtOnce == 0 {
		x.prefetchDue()
	}
	switch t := x.register.trade(next.number()); {
	case x.stopUnlessLive(t) || x.postpone(t):
	case t.hasLinks():
		x.consider(t, false)
	default:
		x.Charge(state.AdmitWork + x.surchargeOf(t))
		x.ChargeNew(state.QueueWork)
		x.register.admitted = next
		x.refile(filing{t, false}, filing{t, true})
		x.register.stir(t.lacks(), t.urgency())
	}
	return true
}

// answerNext ends a cycle for its next fresh trade, and reports false if there is none. If the trade has fallen due and
// has had no outcome since, it gets its last try. Nothing else refuses such a trade for a shortage.
func (x *Run) answerNext() bool {
	key, _, found := x.queues.fresh.First()
	if !found {
		return false
	}
	old := x.register.trade(key.number())
	t := *old
	if t.fresh = false; old.step != instruction.AwaitingDate {
		x.replace(old, &t)
	} else if !x.stopUnlessLive(old) {
		x.tryInEarnest(old, &t)
	}
	return true
}

// TryDeferred gives a trade the try or the turn that an instruction of some time has left to the clock. It reports false
// if it must be called again.
func (x *Run) TryDeferred(number uint64, time int64) bool {
	switch old := x.register.trade(number); {
	case old == nil || old.deferredTo != time:
	case old.awaitsTurn():
		return x.takeTurn(old)
	case !x.stopUnlessLive(old):
		t := *old
		t.deferredTo, t.fresh = 0, true
		x.tryInEarnest(old, &t)
	}
	return true
}

func (x *Run) tryInEarnest(old, t *trade) {
	outcome, progress := x.try(t, x.deliverable(t), t.wait)
	x.reportIfNew(old, t, outcome, progress)
}
