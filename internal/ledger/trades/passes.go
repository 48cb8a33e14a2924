package trades

import (
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// Netting takes one window of trades at a time. A cycle with few fresh trades has one window. A larger one goes through
// them in passes, by bond, so that a chain of deliveries shares a window.

const (
	// A pass of several windows is repeated if it has ended at least one in so many of its trades. So all repeats
	// together cost at most that many times the first.
	repeatIfOneIn = 4
	// A single window is netted again at most so often, if it has put trades off.
	mostRepeats = 2
)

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

// freshPerWindow is the most fresh trades that a window starts with.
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

// netWindow nets the pass's next window.
func (x *Run) netWindow() {
	p, w := &x.register.pass, x.newWindow()
	var fresh []*trade
	for key, t := range x.queues.fresh.From(p.next) {
		if fresh, p.next = append(fresh, t), key.successor(); len(fresh) == x.freshPerWindow() {
			break
		}
	}
	for _, t := range x.warmed(&fresh, x.prefetchLacked) {
		w.offer(t)
	}
	w.fill()
	p.begun, p.putOff = true, len(w.trades) > 0 && x.net(w.trades)
}
