package naive

import (
	"cmp"
	"math"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// netInPasses is step 4 of a cycle.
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

type window struct {
	*Ledger
	isRegular, isStrict, isLarge bool
	offered, candidates          []*trade
	size                         int
}

func (w *window) offer(trades ...*trade) {
	for _, t := range trades {
		if slices.Contains(w.offered, t) {
			continue
		}
		w.offered = append(w.offered, t)
		outranks := func(other *trade) bool {
			return other.queued && other.priority() > t.priority() && slices.ContainsFunc(other.debits(), t.wouldDebit)
		}
		if !w.isStrict || !slices.ContainsFunc(w.trades, outranks) {
			w.candidates = append(w.candidates, t)
		}
	}
}

func (t *trade) wouldDebit(at position) bool { return slices.Contains(t.debits(), at) }

func (w *window) room() int {
	room := len(w.candidates)
	if w.isRegular {
		room += w.size / 8
	}
	return min(room, w.size-len(w.candidates))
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

func (n *Ledger) byQueue(a, b *trade) int {
	return cmp.Or(byAsset(a.lacks().asset, b.lacks().asset), n.byAccount(a.lacks().account, b.lacks().account), byPlaceInQueue(a, b))
}

func (n *Ledger) byAccount(a, b instruction.Account) int {
	return cmp.Or(slices.Index(n.admitted, a.Member)-slices.Index(n.admitted, b.Member), slices.Index(n.opened, a)-slices.Index(n.opened, b))
}

func (w *window) sweep(queued []*trade) {
	if len(queued) <= w.limits.Window {
		w.offer(queued...)
		return
	}
	next := max(0, slices.IndexFunc(queued, func(t *trade) bool { return w.swept == nil || w.byQueue(t, w.swept) > 0 }))
	for _, t := range slices.Concat(queued[next:], queued[:next])[:w.limits.Window/8] {
		w.offer(t)
		w.swept = new(*t)
	}
	w.search(queued)
}

func (w *window) search(queued []*trade) {
	room := w.room()
	offerFor := func(at position, t *trade) {
		switch member := at.account.Member; {
		case slices.Contains(w.offered, t):
		case room > 0:
			room--
			w.offer(t)
		case w.placed[member] < w.limits.Places:
			w.placed[member]++
			w.offer(t)
		}
	}
	for at := range w.credited {
		reach := w.positions[at] + w.creditTo(at)
		for _, t := range queued {
			if t.lacks() == at && t.need <= reach {
				offerFor(at, t)
			}
		}
	}
	for at := range w.credited {
		for _, t := range w.debiting(at) {
			offerFor(at, t)
		}
	}
}

// debiting returns a position's queue, and then the other queued trades that would debit it.
func (n *Ledger) debiting(at position) []*trade {
	queue := n.sorted(byPlaceInQueue, func(t *trade) bool { return t.queued && t.lacks() == at })
	others := n.where(func(t *trade) bool { return t.queued && t.lacks() != at && t.wouldDebit(at) })
	slices.SortStableFunc(others, byUrgency)
	return append(queue, others...)
}

// credited yields each position of an existing asset that a candidate credits, even one that is added meanwhile.
func (w *window) credited(yield func(position) bool) {
	seen := map[position]bool{}
	for i := 0; i < len(w.candidates); i++ {
		for _, leg := range w.candidates[i].legs() {
			if _, exists := w.owners[leg.to.asset]; !exists || leg.quantity == 0 || seen[leg.to] {
				continue
			}
			if seen[leg.to] = true; !yield(leg.to) {
				return
			}
		}
	}
}

func (w *window) creditTo(at position) (sum uint64) {
	for _, t := range w.candidates {
		for _, leg := range t.legs() {
			if leg.to == at {
				sum = min(sum+leg.quantity, math.MaxInt64)
			}
		}
	}
	return sum
}
