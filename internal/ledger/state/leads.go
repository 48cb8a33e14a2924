package state

import (
	"github.com/tidewater-clearing/tidewater/internal/invariant"
	"github.com/tidewater-clearing/tidewater/internal/ledger/hashtable"
)

// The clock must see each figure as it was at its own time, so the agenda is summed up by figure. Instructions never read those
// sums. So a block's instructions only add to the agenda, and whoever next asks sums up all that is new, with its memory fetched
// ahead. Every step can be taken back from the agenda alone, so undoing a block costs no more than the block did.
// journal/a-long-agenda.md has the measurements.

// A lead is how far instructions have taken one figure ahead of the clock. It is zero if no event has changed that.
type lead struct {
	// net is the sum of their changes, and fallen that of the decreases alone. See also overflow.
	net    int64
	fallen uint64
	// unspent is what is left of their credits, if each debit spends the latest credits before it. The position without
	// that much is the least that it holds at any point from the clock's time to the present. So the clock may take
	// that, without using what came later or leaving a later instruction overdrawn. Only a position has credits, and it
	// bounds their sum.
	unspent uint64
	// latest is the number of the last credit that has something left, and zero if none has.
	latest int
}

// An overflow counts the times that a lead's two sums have gone round, which next to none ever do.
type overflow struct{ net, fallen uint64 }

// stacking makes a stack of the credits to one position that have something left.
type stacking struct {
	// isSpent says that a debit has taken a credit off the stack.
	isSpent bool
	// below is how many events earlier the credit is that was on top when this event came.
	below uint32
	// amount is what a credit has left, or had as it was taken off. For a debit it is how much that has spent.
	amount uint64
}

// leads sums up the newest block's agenda.
type leads struct {
	byFigure  leadTable
	overflows hashtable.Map[overflow]
	// The events from origin up to summed have been stacked, and count unless the clock has passed them.
	origin, summed int
}

// noLeads has yet to sum up any of an agenda.
func noLeads(events *tape) leads { return leads{origin: events.first, summed: events.first} }

// summedLeads are leads that have been brought up to date with their events.
type summedLeads struct {
	*leads
	events *tape
}

func (l summedLeads) of(f Figure) lead { return l.byFigure.get(f, l.events) }

func widened(net int64) Supply { return Supply{High: uint64(net >> 63), Low: uint64(net)} }

// wideNet returns a figure's net in two's complement. For what is owed, one word would not hold it.
func (l summedLeads) wideNet(f Figure) Supply {
	net := widened(l.of(f).net)
	net.High += l.overflows.Get(uint64(f)).net
	return net
}

func (l summedLeads) wideFallen(f Figure) Supply {
	return Supply{High: l.overflows.Get(uint64(f)).fallen, Low: l.of(f).fallen}
}

// eventsApart is how many events are seen to between two steps that fetch a lead, and its use.
const eventsApart = 8

// fetchAhead takes the event in hand, and the direction in which the next are.
func (l *leads) fetchAhead(events *tape, number, direction int) {
	if f, is := events.changeAt(number + 2*eventsApart*direction); is {
		l.byFigure.aim(f)
	}
	if f, is := events.changeAt(number + eventsApart*direction); is {
		l.byFigure.reach(f, events)
	}
}

// catchUp sums up the events that are new.
func (l *leads) catchUp(events *tape) {
	for ; l.summed < events.end; l.summed++ {
		l.fetchAhead(events, l.summed, 1)
		l.count(events, l.summed, 1, func(ahead lead, _ *entry) lead { return ahead.stacked(events, l.summed) })
	}
}

// pass leaves out the first event.
func (l summedLeads) pass() {
	l.fetchAhead(l.events, l.events.first, 1)
	l.count(l.events, l.events.first, -1, lead.without)
	if l.events.first+1 == l.events.end {
		if invariant.Enabled {
			invariant.Check(l.byFigure.refs.Len() == 0, "%d figures are ahead of a clock with no agenda", l.byFigure.refs.Len())
		}
		*l.leads = leads{origin: l.origin, summed: l.summed}
	}
}

// revert goes back from the newest block's events to its parent's. If the block has passed all of those, it costs no more to sum
// them up afresh.
func (l *leads) revert(newest, parent *tape) {
	if newest.first > parent.end || parent.first < l.origin {
		*l = noLeads(parent)
		return
	}
	both := new(parent.joinedTo(newest))
	for l.summed > parent.end {
		l.summed--
		l.fetchAhead(both, l.summed, -1)
		l.count(both, l.summed, -1, func(ahead lead, _ *entry) lead { return ahead.unstacked(both, l.summed, newest.first) })
	}
	for number := parent.first; number < newest.first; number++ {
		l.fetchAhead(parent, number, 1)
		l.count(parent, number, 1, func(ahead lead, e *entry) lead { return ahead.with(e, number) })
	}
}

// count adds an event to its figure's sums if it is a change, or takes it off them if sign is -1. restack sees to the credits.
func (l *leads) count(events *tape, number int, sign int64, restack func(lead, *entry) lead) {
	e := events.at(number)
	if e.kind != Changed {
		return
	}
	ahead, spot := l.byFigure.seek(Figure(e.subject), events)
	net, fallen := widened(ahead.net).ChangedBy(sign*e.value), Supply{Low: ahead.fallen}.ChangedBy(-sign*min(e.value, 0))
	ahead.net, ahead.fallen = int64(net.Low), fallen.Low
	if more := (overflow{net.High - widened(ahead.net).High, fallen.High}); more != (overflow{}) {
		before := l.overflows.Get(e.subject)
		l.overflows.Set(e.subject, overflow{before.net + more.net, before.fallen + more.fallen})
	}
	if ahead = restack(ahead, e); ahead.unspent == 0 {
		ahead.latest = 0
	}
	l.byFigure.store(spot, Figure(e.subject), ahead, number, sign > 0)
}

// left returns what is left of an event's credit.
func (e *entry) left() uint64 {
	if e.isSpent || !e.event().IsCredit() {
		return 0
	}
	return e.amount
}

// without leaves out the credit of an event that the clock passes, and with is the reverse.
func (l lead) without(e *entry) lead {
	l.unspent -= e.left()
	return l
}

func (l lead) with(e *entry, number int) lead {
	if e.left() > 0 {
		l.unspent, l.latest = l.unspent+e.left(), max(l.latest, number)
	}
	return l
}

// stacked puts a credit on top, or has a debit spend from the top.
func (l lead) stacked(events *tape, number int) lead {
	e := events.at(number)
	if e.stacking = (stacking{below: uint32(number - l.latest)}); e.event().IsCredit() {
		e.amount, l.unspent, l.latest = uint64(e.value), l.unspent+uint64(e.value), number
		return l
	}
	e.amount = min(uint64(-e.value), l.unspent)
	l.unspent -= e.amount
	for debit := e.amount; debit > 0; {
		top := events.at(l.latest)
		if debit < top.amount {
			top.amount -= debit
			return l
		}
		debit, top.isSpent, l.latest = debit-top.amount, true, l.latest-int(top.below)
	}
	return l
}

// unstacked is the reverse, for the last event that was stacked. The credits before the first have been passed since, and don't count.
func (l lead) unstacked(events *tape, number, first int) lead {
	e := events.at(number)
	if l.latest = number - int(e.below); e.event().IsCredit() {
		l.unspent -= e.amount
		return l
	}
	for debit, next := e.amount, l.latest; debit > 0; {
		credit, spent := events.at(next), debit
		if credit.isSpent {
			credit.isSpent, spent = false, credit.amount
		} else {
			credit.amount += spent
		}
		if next >= first {
			l.unspent += spent
		}
		debit, next = debit-spent, next-int(credit.below)
	}
	return l
}
