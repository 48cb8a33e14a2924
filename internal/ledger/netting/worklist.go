package netting

import (
	"cmp"
	"slices"
)

// A worklist has the units that a check must look at. One that is short sleeps until its position could cover it, so the
// check's work follows the changes, and not the size of the book.
type worklist struct {
	*set
	heaps heaps
	// batch is being looked at, in order. next is for the batch after it.
	batch, next []int32
	// stirred has the positions that have changed since their sleepers were looked at, and again those that may cover more.
	stirred, again []int32
}

func (w *worklist) list(number int32) {
	if w.spend(1); !w.entries[number].isListed {
		w.entries[number].isListed, w.next = true, append(w.next, number)
	}
}

// sleep has a unit wait until the position of one of its debits holds so much, with what its juniors take.
func (w *worklist) sleep(number int32, m *move, need int64) {
	w.places[m.at].isWatched = true
	w.heaps.push(&w.tiers[m.tier].sleepers, need, number)
}

// watch has it wait for any change there.
func (w *worklist) watch(number int32, m *move) {
	w.places[m.at].isWatched = true
	w.heaps.push(&w.tiers[m.tier].watchers, 0, number)
}

func (w *worklist) stir(at int32) {
	if p := &w.places[at]; p.isWatched && !p.isStirred {
		p.isStirred, w.stirred = true, append(w.stirred, at)
	}
}

// wake lists only as many sleepers as a position could cover together. It reports whether that has left any that it could cover.
func (w *worklist) wake(at int32, hasChanged bool) (hasMore bool) {
	holds := w.places[at].net
	for i := w.places[at].lastTier; i != none; i = w.tiers[i].senior {
		tier, left := &w.tiers[i], holds.clamped()
		for w.spend(2); hasChanged && tier.watchers != 0; {
			w.list(w.heaps.pop(&tier.watchers))
		}
		for tier.sleepers != 0 && w.heaps.least(tier.sleepers) <= left {
			left -= w.heaps.least(tier.sleepers)
			w.list(w.heaps.pop(&tier.sleepers))
		}
		hasMore = hasMore || tier.sleepers != 0 && w.heaps.least(tier.sleepers) <= holds.clamped()
		holds = holds.add(tier.taken)
	}
	return hasMore
}

// pop returns the next unit, or none. Sleepers wake only between batches, so many changes to a position wake them once.
func (w *worklist) pop() int32 {
	if len(w.batch) == 0 {
		again := w.again[:0]
		for _, at := range w.again {
			if !w.places[at].isStirred && w.wake(at, false) {
				again = append(again, at)
			}
		}
		for _, at := range w.stirred {
			if w.places[at].isStirred = false; w.wake(at, true) {
				again = append(again, at)
			}
		}
		w.batch, w.next, w.stirred, w.again = w.next, nil, w.stirred[:0], again
		sortNumbers(w.meter, w.batch)
	}
	if len(w.batch) == 0 {
		return none
	}
	number := w.batch[0]
	w.batch, w.entries[number].isListed = w.batch[1:], false
	return number
}

func sortNumbers(m *meter, numbers []int32) {
	if m.spend(len(numbers) / 8); !slices.IsSorted(numbers) {
		sortMetered(m, numbers, cmp.Compare)
	}
}
