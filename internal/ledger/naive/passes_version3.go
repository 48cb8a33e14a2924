package naive

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// netInWindows is how a cycle of protocol version 2 or 3 admits and nets.
func (n *Ledger) netInWindows(isRegular bool) {
	n.admit()
	n.netInPasses(isRegular)
	if n.drainAll(); n.keptForSeniors {
		n.seniorsTried = true
		n.netInPasses(isRegular)
		n.keptForSeniors, n.seniorsTried = false, false
	}
}

func (n *Ledger) netInPasses(isRegular bool) {
	size, repeats := n.limits.Window*3/4, 0
	hasPriority := func(t *trade) bool { return t.queued && t.priority() != instruction.Normal }
	began := len(n.where((*trade).isFresh))
	isStrict := began > size && slices.ContainsFunc(n.trades, hasPriority)
	n.drain(instruction.High)
	for {
		isLarge := began > size
		putOff := n.pass(window{Ledger: n, isRegular: isRegular, isStrict: isStrict, isLarge: isLarge}, size)
		fresh := len(n.where((*trade).isFresh))
		switch {
		case fresh == 0:
			return
		case isLarge && fresh <= size:
			isStrict = false
		case isLarge && 4*fresh <= 3*began:
		case isStrict:
			isStrict = false
		case fresh <= size && putOff && repeats < 2:
			repeats++
		default:
			return
		}
		began = fresh
	}
}

// pass nets the fresh trades in windows like this one. It reports whether the last put a trade off.
func (n *Ledger) pass(like window, size int) (putOff bool) {
	var last *trade
	for left := n.sorted(byBond, (*trade).isFresh); ; {
		w, count := like, len(left)
		if inLast := size * 3 / 2; count > inLast {
			count = min(size, count-inLast)
		}
		w.size = max(n.limits.Window, count*4/3)
		w.fill(left[:count])
		if count > 0 {
			last = left[count-1]
		}
		putOff = n.net(w.candidates, w.isRegular)
		n.drain(instruction.High)
		// A notice can make a trade fresh meanwhile.
		if left = n.sorted(byBond, func(t *trade) bool { return t.fresh && (last == nil || byBond(t, last) > 0) }); len(left) == 0 {
			return putOff
		}
	}
}

func (w *window) fill(fresh []*trade) {
	w.offer(fresh...)
	queued, first := w.sorted(w.byQueue, (*trade).isQueued), len(w.candidates)
	switch {
	case len(queued) <= first+w.room():
		w.offer(queued...)
	case w.isRegular && !w.isLarge && w.now >= w.nextSweep:
		w.sweep(queued)
		w.nextSweep = w.now + int64(len(w.candidates)-first)/5
	default:
		w.search(queued)
	}
}

func (n *Ledger) isOutranked(t *trade) bool {
	return slices.ContainsFunc(n.trades, func(other *trade) bool {
		return other.queued && other.priority() > t.priority() && slices.ContainsFunc(other.debits(), t.wouldDebit)
	})
}
