package ledger

import "github.com/tidewater-clearing/tidewater/internal/invariant"

// Instructions don't wait for the settlement clock. While it is behind, what they do is noted on its agenda, and it
// comes to each of those events in the order of the chain.

type eventKind uint8

const (
	// blockBegins comes before a block's instructions, and tick or closingTick after them. The value is the block's time.
	blockBegins eventKind = iota
	tick
	closingTick
	// changed says that an instruction has changed a figure, the subject, by the value.
	changed
	// tradeDeferred and payoutDeferred say that an instruction has left its first try to the clock. The value is the
	// block's time.
	tradeDeferred
	payoutDeferred
	eventKinds
)

type event struct {
	kind    eventKind
	subject uint64
	value   int64
}

// An agenda is the events that the clock has yet to reach. The agendas of successive blocks share an array, in which a
// block only ever writes beyond its parent's events.
type agenda struct {
	events []event
	// reached counts the events that have left the agenda since the ledger was opened or restored.
	reached int
}

// A figure names a number that instructions change and the clock reads: a position, or one of the three below.
type figure uint64

const (
	// unsolicitedFigure is 1 if an account takes unsolicited bonds, accountsFigure counts a member's accounts, and
	// assetsFigure the assets. A position's figure leaves these bits free.
	unsolicitedFigure figure = (iota + 1) << 60
	accountsFigure
	assetsFigure
)

func (at place) figure() figure {
	return figure(party{at.member, at.account}.word()<<assetBits | uint64(at.asset))
}

// A lead is how far instructions have taken one figure ahead of the clock.
type lead struct {
	// net is the sum of their changes.
	net int64
	// unspent is what is left of their credits, if each debit spends the latest credits before it. The position without
	// that much is the least that it holds at any point from the clock's time to the present. So the clock may take
	// that, without using what came later or leaving a later instruction overdrawn.
	unspent uint64
	// latest is the number of the last event whose credit may have something left. Events count from 1.
	latest int
}

// A credit is what is left of one event's change, and the number of the credit to the same figure before it.
type credit struct {
	left     uint64
	previous int
}

// leads sums up an agenda by figure. It follows from the agenda alone, so it is made afresh when a block is undone.
type leads struct {
	byFigure map[figure]lead
	// credits has an entry for each event of the agenda, and reached is as in the agenda.
	credits []credit
	reached int
}

func leadsOf(a agenda) leads {
	l := leads{reached: a.reached}
	for _, e := range a.events {
		l.push(e)
	}
	return l
}

func (l *leads) push(e event) {
	l.credits = append(l.credits, credit{})
	if e.kind != changed {
		return
	}
	ahead := l.byFigure[figure(e.subject)]
	if ahead.net += e.value; e.value > 0 {
		l.credits[len(l.credits)-1] = credit{uint64(e.value), ahead.latest}
		ahead.unspent, ahead.latest = ahead.unspent+uint64(e.value), l.reached+len(l.credits)
	} else {
		l.spend(&ahead, uint64(-e.value))
	}
	l.store(figure(e.subject), ahead)
}

func (l *leads) spend(ahead *lead, debit uint64) {
	for debit > 0 && ahead.unspent > 0 {
		latest := &l.credits[ahead.latest-l.reached-1]
		spent := min(debit, latest.left)
		debit, ahead.unspent, latest.left = debit-spent, ahead.unspent-spent, latest.left-spent
		if latest.left == 0 {
			ahead.latest = latest.previous
		}
	}
}

func (l *leads) pop(e event) {
	if e.kind == changed {
		ahead := l.byFigure[figure(e.subject)]
		ahead.net, ahead.unspent = ahead.net-e.value, ahead.unspent-l.credits[0].left
		l.store(figure(e.subject), ahead)
	}
	if l.credits, l.reached = l.credits[1:], l.reached+1; len(l.credits) == 0 {
		if invariant.Enabled {
			invariant.Check(len(l.byFigure) == 0, "%d figures are ahead of a clock with no agenda", len(l.byFigure))
		}
		*l = leads{reached: l.reached} // A map never gives its memory back.
	}
}

func (l *leads) store(f figure, ahead lead) {
	switch {
	case ahead.net == 0 && ahead.unspent == 0:
		delete(l.byFigure, f)
	case l.byFigure == nil:
		l.byFigure = map[figure]lead{f: ahead}
	default:
		l.byFigure[f] = ahead
	}
}

// note puts an event on the agenda.
func (x *execution) note(e event) {
	x.agenda.events = append(x.agenda.events, e)
	x.ledger.leads.push(e)
}

// passEvent takes the first event off the agenda.
func (x *execution) passEvent() {
	x.ledger.leads.pop(x.agenda.events[0])
	if x.agenda = (agenda{x.agenda.events[1:], x.agenda.reached + 1}); len(x.agenda.events) == 0 {
		x.agenda.events = nil
	}
}

// noteChange puts a change on the agenda if an instruction has made it ahead of the clock, and reports whether it did.
func (x *execution) noteChange(f figure, by int64) bool {
	if x.overtaking && by != 0 {
		x.note(event{changed, uint64(f), by})
	}
	return x.overtaking
}

// leadOf returns how far a figure is ahead of whoever asks. Nothing is ahead of an instruction.
func (x *execution) leadOf(f figure) lead {
	if !x.onClock {
		return lead{}
	}
	return x.ledger.leads.byFigure[f]
}

// usable returns how much of what a position holds may be taken now.
func (x *execution) usable(at place, held uint64) uint64 { return held - x.leadOf(at.figure()).unspent }

// asOfNow returns a figure as it was at the time of whoever asks, given its present value.
func (x *execution) asOfNow(f figure, present int) int { return present - int(x.leadOf(f).net) }

func (e encoder) agenda(a agenda) {
	e.number(len(a.events))
	for _, event := range a.events {
		e.numbers(uint64(event.kind), event.subject, uint64(event.value))
	}
}

func (d *decoder) agenda(state *registry) (a agenda) {
	for count := d.count(unlimited); count > 0 && d.err == nil; count-- {
		kind := d.number()
		e := event{eventKind(kind), d.number(), int64(d.number())}
		if kind >= uint64(eventKinds) || e.isCredit() && int(e.subject&unknownAsset) >= len(state.assets.codes) {
			d.fail("bad event on the agenda")
		}
		a.events = append(a.events, e)
	}
	return a
}

// isCredit reports whether the event has raised a position.
func (e event) isCredit() bool {
	return e.kind == changed && e.value > 0 && figure(e.subject) < unsolicitedFigure
}

// place returns the position that a credit has raised.
func (e event) place() place {
	owner := partyOf(e.subject >> assetBits)
	return place{member: owner.member, position: position{owner.account, uint32(e.subject & unknownAsset)}}
}
