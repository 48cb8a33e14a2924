package trades

import (
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// In protocol versions 2 and 3, netting takes one window of trades at a time. A cycle with few fresh trades has one window. A larger one goes through
// them in passes, by bond, so that a chain of deliveries shares a window.

const (
	// A pass of several windows is repeated if it has ended at least one in so many of its trades. So all repeats
	// together cost at most that many times the first.
	repeatIfOneIn = 4
	// A single window is netted again at most so often, if it has put trades off.
	mostRepeats = 2
)

// windowing is how far a moment's netting has got.
type windowing struct {
	pass pass
	// keptForSeniors says that a window with seniors has put a trade off, and seniorsTried that a whole drain has followed.
	keptForSeniors, seniorsTried bool
}

// stepWindows is Step for the phases that come before a cycle's drain.
func (x *Run) stepWindows() bool {
	r := x.register
	if r.phase == nettingWindows {
		// Netting goes by value, so trades with priority are first tried alone. The others are netted first, since
		// settling the easy ones would spend what a larger set could make better use of.
		return x.retryNext(instruction.High) || x.stepNetting()
	}
	if !x.admitNext() {
		r.phase, r.pass = nettingWindows, x.firstPass()
	}
	return true
}

// A pass is one way through a cycle's fresh trades.
type pass struct {
	// next is where its next window starts, and size how many fresh trades it began with.
	next freshKey
	size int
	// repeats counts the passes before it that were repeated for having put trades off.
	repeats int
	begun   bool
	// A strict pass leaves out each trade that debits a position which a queued trade of higher priority debits too.
	strict bool
	// putOff says that the last window has left a position to a trade with priority, at the expense of others.
	putOff bool
}

// freshPerWindow is the most fresh trades that a window starts with, unless it is the last of a large pass.
func (x *Run) freshPerWindow() int { return x.Limits.Window * 3 / 4 }

func (x *Run) firstPass() pass {
	size := x.queues.fresh.Len()
	return pass{size: size, strict: size > x.freshPerWindow() && x.queues.urgent > 0}
}

// findWindow reports whether the cycle has another window, and begins a new pass if that needs one.
func (x *Run) findWindow() bool {
	p, most, left := &x.register.pass, x.freshPerWindow(), x.queues.fresh.Len()
	switch _, more := x.queues.fresh.Seek(p.next); {
	case more || !p.begun:
	case left == 0:
		return false
	case p.size > most && (left <= most || (p.size-left)*repeatIfOneIn >= p.size):
		*p = pass{size: left, strict: p.strict && left > most}
	case p.strict:
		*p = pass{size: left}
	case p.putOff && left <= most && p.repeats < mostRepeats:
		*p = pass{size: left, repeats: p.repeats + 1}
	default:
		return false
	}
	return true
}

func (x *Run) expectedWindowWork() int {
	return min(x.queues.short.Len(), x.Limits.Window) * (state.CandidateWork + state.ChangeWork + state.LeafWork)
}

// nextFresh takes the next window's fresh trades from the pass. An account that is short for the whole day has cash until
// near the end, so the last window must choose what fails, and it is larger to give it more choice.
func (x *Run) nextFresh() (fresh []*trade) {
	p, usual := &x.register.pass, x.freshPerWindow()
	last := usual * 3 / 2
	for key := range x.queues.fresh.From(p.next) {
		if fresh = append(fresh, x.register.trade(key.number())); len(fresh) == usual+last {
			break
		}
	}
	if len(fresh) > last {
		fresh = fresh[:len(fresh)-last]
	}
	if len(fresh) > 0 {
		p.next = fresh[len(fresh)-1].freshKey().successor()
	}
	return fresh
}

// netWindow nets the pass's next window.
func (x *Run) netWindow() {
	p := &x.register.pass
	fresh := x.nextFresh()
	w := x.newWindow(max(x.Limits.Window, len(fresh)*4/3), len(fresh))
	for _, t := range x.warmed(&fresh, x.prefetchLacked) {
		w.offer(t)
	}
	w.fill()
	p.begun, p.putOff = true, len(w.trades) > 0 && x.net(w.trades)
}

func (x *Run) stepNetting() bool {
	switch r := x.register; {
	case !x.findWindow():
		r.phase, r.pass = draining, pass{}
	case x.Budget.Admits(x.expectedWindowWork()):
		x.netWindow()
	default:
		return false
	}
	return true
}

// fill adds queued trades to the fresh ones.
func (w *netWindow) fill() {
	r, queued := w.x.register, w.x.queues.short.Len()
	sweeps := r.cycle == RegularCycle && r.pass.size <= w.x.freshPerWindow() && w.x.Now >= r.nextSweep
	switch fresh := len(w.trades); {
	case queued <= fresh+w.roomForSearches():
		w.takeAll()
	case sweeps:
		w.sweep()
		r.nextSweep = w.x.Now + int64((len(w.trades)-fresh)/sweptPerMillisecond)
	default:
		w.search()
	}
}

// isOutranked reports whether a queued trade of higher priority would debit one of the same positions.
func (x *Run) isOutranked(t *trade) bool {
	if t.urgency() == instruction.Top {
		return false
	}
	for leg := range t.moving {
		if x.Charge(state.SeekWork); x.queues.isWantedAbove(leg.from, t.urgency()) {
			return true
		}
	}
	return false
}

// isWantedAbove reports whether a queued trade of more than some priority would debit a position.
func (q *Queues) isWantedAbove(key state.PositionKey, priority instruction.Priority) bool {
	if head, found := q.seekShort(queueHead(key)); found && head.priority() > priority {
		return true
	}
	head, found := q.otherLegs.Seek(otherLegsHead(key))
	return found && head.debits() == wordsOf(key) && priorityIn(head[1]) > priority
}
