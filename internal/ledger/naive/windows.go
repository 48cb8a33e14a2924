package naive

import (
	"cmp"
	"math"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// A window finds the trades of a partial run. Only protocol versions 2 and 3 have strict or large ones.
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
		if w.offered = append(w.offered, t); !w.isStrict || !w.isOutranked(t) {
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
