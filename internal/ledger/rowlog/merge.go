package rowlog

import (
	"cmp"
	"math"
	"slices"
)

// TakeNewest is Take, but puts each key once, in order, with the value of the last step that has it. So nobody decodes a row only
// to replace it, and a table that starts empty is built from one end to the other. For that it holds a piece of each run at once.
func TakeNewest(steps []Step, fetch Fetch, put Put) error {
	m := merger{fetch: fetch, put: put}
	for age := 0; len(steps) > 0; age-- {
		rising := 1
		for rising < len(steps) && steps[rising].span().First > steps[rising-1].span().Last {
			rising++
		}
		m.heap = append(m.heap, head{steps[0].span().First, age, &strand{steps: steps[:rising]}})
		steps = steps[rising:]
	}
	slices.SortFunc(m.heap, func(a, b head) int { return cmp.Or(cmp.Compare(a.key, b.key), cmp.Compare(a.age, b.age)) })
	for len(m.heap) > 0 {
		if err := m.advance(&m.heap[0]); err != nil {
			return err
		}
		m.sink()
	}
	return nil
}

// span bounds the step's keys.
func (s *Step) span() Span { return s.keys.within(s.wanted) }

// A strand is successive steps whose keys rise.
type strand struct {
	// steps are those that have yet to be fetched. Of the one before, it may have a row in hand.
	steps  []Step
	rows   rowReader
	value  []byte
	hasRow bool
}

// A head is a strand's place in the heap.
type head struct {
	// key is that of the row in hand. If there is none, the next row has at least that key, and its piece need not be fetched yet.
	key uint64
	// age is lower for later strands.
	age int
	*strand
}

func (h *head) precedes(other *head) bool {
	return h.key < other.key || h.key == other.key && h.age < other.age
}

type merger struct {
	fetch Fetch
	put   Put
	// heap has the lowest key first, and of equal keys the newest.
	heap []head
	// last is the last key that has been put, if any has.
	last   uint64
	hasPut bool
	// spare are the buffers of pieces that have been read.
	spare [][]byte
}

// advance puts the first strand's rows until another strand's turn may have come, or its piece ends.
func (m *merger) advance(first *head) error {
	s := first.strand
	if !s.hasRow {
		if err := m.begin(s); err != nil {
			return err
		}
	} else if err := m.putUpTo(m.runnerUp(), s); err != nil {
		return err
	}
	if s.hasRow {
		first.key = s.rows.key
	} else if m.spare = append(m.spare, s.rows.data); len(s.steps) > 0 {
		first.key = s.steps[0].span().First
	} else {
		*first, m.heap = m.heap[len(m.heap)-1], m.heap[:len(m.heap)-1]
	}
	return s.rows.err
}

// begin fetches a strand's next piece.
func (m *merger) begin(s *strand) error {
	var room []byte
	if last := len(m.spare) - 1; last >= 0 {
		room, m.spare = m.spare[last], m.spare[:last]
	}
	data, err := m.fetch(s.steps[0].Hash, room)
	s.rows, s.steps = rowReader{data: data, wanted: s.steps[0].wanted}, s.steps[1:]
	s.value, s.hasRow = s.rows.next()
	return err
}

// putUpTo puts the row in hand, unless a newer one has had its key, and then those below some key.
func (m *merger) putUpTo(end uint64, s *strand) error {
	if m.hasPut && s.rows.key <= m.last {
		if s.rows.key < m.last { // Its piece has other keys than the log says.
			return errBadRow
		}
		s.value, s.hasRow = s.rows.next()
		return nil
	}
	for m.hasPut = true; ; {
		m.last = s.rows.key
		if err := m.put(s.rows.key, s.value); err != nil {
			return err
		}
		if s.value, s.hasRow = s.rows.next(); !s.hasRow || s.rows.key >= end {
			return nil
		}
	}
}

// runnerUp returns the lowest key of the other strands.
func (m *merger) runnerUp() uint64 {
	key := uint64(math.MaxUint64)
	for i := 1; i < min(3, len(m.heap)); i++ {
		key = min(key, m.heap[i].key)
	}
	return key
}

// sink moves the first strand down to its place.
func (m *merger) sink() {
	heap := m.heap
	for at, child := 0, 1; child < len(heap); at, child = child, 2*child+1 {
		if child+1 < len(heap) && heap[child+1].precedes(&heap[child]) {
			child++
		}
		if !heap[child].precedes(&heap[at]) {
			return
		}
		heap[at], heap[child] = heap[child], heap[at]
	}
}
