package netting

import "cmp"

// A worklist has the units that a check must look at. One that is short sleeps until the position that it lacks changes, so the
// check's work follows the changes, and not the size of the book.
type worklist struct {
	*meter
	// batch is being looked at, in order. next is for the batch after it.
	batch, next []int32
	isListed    []bool
	// sleepers has the units that wait for each position, and stirred the positions that have changed since.
	sleepers  [][]int32
	stirred   []int32
	isStirred []bool
}

func newWorklist(units, positions int, m *meter) *worklist {
	return &worklist{meter: m, isListed: make([]bool, units), sleepers: make([][]int32, positions), isStirred: make([]bool, positions)}
}

func (w *worklist) add(number int32) {
	if w.spend(1); !w.isListed[number] {
		w.isListed[number], w.next = true, append(w.next, number)
	}
}

func (w *worklist) sleep(number, at int32) { w.sleepers[at] = append(w.sleepers[at], number) }

func (w *worklist) stir(at int32) {
	if w.spend(1); !w.isStirred[at] && len(w.sleepers[at]) > 0 {
		w.isStirred[at], w.stirred = true, append(w.stirred, at)
	}
}

// pop returns the next unit, or none. Sleepers wake only between batches, so many changes to a position wake them once.
func (w *worklist) pop() int32 {
	if len(w.batch) == 0 {
		for _, at := range w.stirred {
			for _, number := range w.sleepers[at] {
				w.add(number)
			}
			w.sleepers[at], w.isStirred[at] = w.sleepers[at][:0], false
		}
		w.batch, w.next, w.stirred = w.next, nil, w.stirred[:0]
		sortMetered(w.meter, w.batch, cmp.Compare)
	}
	if len(w.batch) == 0 {
		return none
	}
	number := w.batch[0]
	w.batch, w.isListed[number] = w.batch[1:], false
	return number
}
