package state

import (
	"math/bits"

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
	byFigure  hashtable.Map[lead]
	overflows hashtable.Map[overflow]
	// room is how many figures byFigure was last made for.
	room int
	// mayLead has a bit for the hash of each figure there, and for some that have left. The clock asks about four positions
	// of each trade, mostly in vain, and this is small enough to stay in the cache.
	mayLead []uint64
	// The events from origin up to summed have been stacked, and count unless the clock has passed them.
	origin, summed int
}

// noLeads has yet to sum up any of an agenda.
func noLeads(events *tape) leads { return leads{origin: events.first, summed: events.first} }

func (l *leads) bitOf(f Figure) (word *uint64, bit uint64) {
	at, _ := bits.Mul64(hashtable.Scramble(uint64(f)), uint64(64*len(l.mayLead)))
	return &l.mayLead[at/64], 1 << (at % 64)
}

func (l *leads) mayHave(f Figure) bool {
	if l.byFigure.Len() == 0 {
		return false
	}
	word, bit := l.bitOf(f)
	return *word&bit != 0
}

func (l *leads) of(f Figure) lead {
	if !l.mayHave(f) {
		return lead{}
	}
	return l.byFigure.Get(uint64(f))
}

func (l *leads) prefetch(f Figure) {
	if l.mayHave(f) {
		l.byFigure.Prefetch(uint64(f))
	}
}

func widened(net int64) Supply { return Supply{High: uint64(net >> 63), Low: uint64(net)} }

// wideNet returns a figure's net in two's complement. For what is owed, one word would not hold it.
func (l *leads) wideNet(f Figure) Supply {
	net := widened(l.of(f).net)
	net.High += l.overflows.Get(uint64(f)).net
	return net
}

func (l *leads) wideFallen(f Figure) Supply {
	return Supply{High: l.overflows.Get(uint64(f)).fallen, Low: l.of(f).fallen}
}

// eventsAhead is how long before its turn an event asks for its figure's lead.
const eventsAhead = 12

func (l *leads) prefetchFor(events *tape, number int) {
	if events.first <= number && number < events.end {
		if e := events.at(number); e.kind == Changed {
			l.byFigure.Prefetch(e.subject)
		}
	}
}

// catchUp sums up the events that are new.
func (l *leads) catchUp(events *tape) {
	for ; l.summed < events.end; l.summed++ {
		l.prefetchFor(events, l.summed+eventsAhead)
		if e := events.at(l.summed); e.kind == Changed {
			ahead, spot := l.count(e, 1)
			ahead.stack(events, l.summed)
			l.store(e, spot, ahead)
		}
	}
}

// pass leaves out the first event, once all have been summed up.
func (l *leads) pass(events *tape) {
	l.prefetchFor(events, events.first+eventsAhead)
	if e := events.at(events.first); e.kind == Changed {
		ahead, spot := l.count(e, -1)
		ahead.unspent -= e.left()
		l.store(e, spot, ahead)
	}
	if events.first+1 == events.end {
		if invariant.Enabled {
			invariant.Check(l.byFigure.Len() == 0, "%d figures are ahead of a clock with no agenda", l.byFigure.Len())
		}
		*l = leads{origin: l.origin, summed: l.summed}
	}
}

// revert goes back from the newest block's events to its parent's. If the block has passed all of those, it costs no more to sum
// them up afresh.
func (l *leads) revert(newest, parent *tape) {
	if newest.first > parent.end || parent.first < l.origin {
		*l = noLeads(parent)
		return
	}
	both := parent.joinedTo(newest)
	for ; l.summed > parent.end; l.summed-- {
		l.prefetchFor(&both, l.summed-1-eventsAhead)
		if e := both.at(l.summed - 1); e.kind == Changed {
			ahead, spot := l.count(e, -1)
			ahead.unstack(&both, l.summed-1, newest.first)
			l.store(e, spot, ahead)
		}
	}
	for number := parent.first; number < newest.first; number++ {
		l.prefetchFor(parent, number+eventsAhead)
		if e := parent.at(number); e.kind == Changed {
			ahead, spot := l.count(e, 1)
			if e.left() > 0 {
				ahead.unspent, ahead.latest = ahead.unspent+e.left(), max(ahead.latest, number)
			}
			l.store(e, spot, ahead)
		}
	}
}

// count returns a figure's lead with a change added to its sums, or taken off them if sign is -1. The caller must store that.
func (l *leads) count(e *entry, sign int64) (lead, hashtable.Spot) {
	if l.byFigure.Len() >= l.room {
		l.grow()
	}
	ahead, spot := l.byFigure.Seek(e.subject)
	if ahead == (lead{}) {
		word, bit := l.bitOf(Figure(e.subject))
		*word |= bit
	}
	net, fallen := widened(ahead.net).ChangedBy(sign*e.value), Supply{Low: ahead.fallen}.ChangedBy(-sign*min(e.value, 0))
	ahead.net, ahead.fallen = int64(net.Low), fallen.Low
	if more := (overflow{net.High - widened(ahead.net).High, fallen.High}); more != (overflow{}) {
		before := l.overflows.Get(e.subject)
		l.overflows.Set(e.subject, overflow{before.net + more.net, before.fallen + more.fallen})
	}
	return ahead, spot
}

func (l *leads) store(e *entry, spot hashtable.Spot, ahead lead) {
	if ahead.unspent == 0 {
		ahead.latest = 0
	}
	l.byFigure.SetAt(spot, e.subject, ahead)
}

// grow doubles the room. By itself a large table grows by a third, which would take far more fresh memory in all.
func (l *leads) grow() {
	const leastRoom, figuresPerWord = 32, 8
	l.room = max(2*l.byFigure.Len(), leastRoom)
	l.byFigure.Reserve(l.room - l.byFigure.Len())
	l.mayLead = make([]uint64, l.room/figuresPerWord)
	for f := range l.byFigure.Keys {
		word, bit := l.bitOf(Figure(f))
		*word |= bit
	}
}

// left returns what is left of an event's credit.
func (e *entry) left() uint64 {
	if e.isSpent || !e.event().IsCredit() {
		return 0
	}
	return e.amount
}

// stack puts a credit on top, or has a debit spend from the top.
func (l *lead) stack(events *tape, number int) {
	e := events.at(number)
	if e.stacking = (stacking{below: uint32(number - l.latest)}); e.event().IsCredit() {
		e.amount, l.unspent, l.latest = uint64(e.value), l.unspent+uint64(e.value), number
		return
	}
	e.amount = min(uint64(-e.value), l.unspent)
	l.unspent -= e.amount
	for debit := e.amount; debit > 0; {
		top := events.at(l.latest)
		if debit < top.amount {
			top.amount -= debit
			return
		}
		debit, top.isSpent, l.latest = debit-top.amount, true, l.latest-int(top.below)
	}
}

// unstack is the reverse, for the last event that was stacked. The credits before the first have been passed since, and don't count.
func (l *lead) unstack(events *tape, number, first int) {
	e := events.at(number)
	if l.latest = number - int(e.below); e.event().IsCredit() {
		l.unspent -= e.amount
		return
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
}
