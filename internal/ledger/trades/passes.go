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
	for _, t := range x.queues.fresh.From(p.next) {
		if fresh = append(fresh, t); len(fresh) == usual+last {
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
