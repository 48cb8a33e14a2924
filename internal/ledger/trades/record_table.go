package trades

import (
	"iter"
	"math/bits"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/ledger/btree"
	"github.com/tidewater-clearing/tidewater/internal/ledger/prefetch"
)

// A recordTable has the records by their trades' numbers. A night looks each trade up three or four times, in no order. Numbers
// are given out one after another, so this is a tree of their digits, in which a look compares no keys and misses the cache once.
//
// The zero value is empty. Like a btree.Tree, a fork shares its nodes with the original, and copies each before it first changes it.
type recordTable struct {
	root digitNode
	// shift is where the root's digit is in a number.
	shift      uint
	size       int
	generation uint64
}

const digitBits, digitMask = 6, 1<<6 - 1

// A digitNode has an entry for each digit that is present: a record in a leaf, and otherwise a child. So a trade that outlasts
// all its neighbours keeps no room for them.
type digitNode struct {
	present uint64
	// live are those digits but for the records that have been removed. These stay until they are a quarter of a leaf's, so
	// most removals needn't copy or even read it.
	live uint64
	// generation is that of the table which may change the entries in place.
	generation uint64
	children   []digitNode
	records    []*record
}

func bitOf(digit uint64) uint64 { return 1 << (digit & digitMask) }

// find returns where a digit's entry is, or belongs.
func (n *digitNode) find(digit uint64) (at int, isLive bool) {
	return bits.OnesCount64(n.present & (bitOf(digit) - 1)), n.live&bitOf(digit) != 0
}

// fork returns a table that may be changed. The original must never change again.
func (t recordTable) fork() recordTable {
	t.generation++
	return t
}

func (t *recordTable) get(number uint64) *record { return t.leafOf(number).record(number) }

// leafOf returns the leaf that would have a number, without reading it.
func (t *recordTable) leafOf(number uint64) *digitNode {
	if number>>t.shift > digitMask {
		return &noDigits
	}
	n := &t.root
	for shift := t.shift; shift > 0; shift -= digitBits {
		n = n.child(number >> (shift & 63))
	}
	return n
}

// fetchedAtOnce is how many misses of the cache are made to overlap.
const fetchedAtOnce = 32

// getAll is get for up to fetchedAtOnce numbers, and also asks for the records' memory.
func (t *recordTable) getAll(numbers []uint64) (records [fetchedAtOnce]*record) {
	var leaves [fetchedAtOnce]*digitNode
	for i, number := range numbers {
		leaves[i] = t.leafOf(number)
		prefetch.Start(leaves[i])
	}
	for i, number := range numbers {
		if at, isLive := leaves[i].find(number); isLive {
			prefetch.Start(&leaves[i].records[at])
		}
	}
	for i, number := range numbers {
		records[i] = leaves[i].record(number)
		records[i].prefetch()
	}
	return records
}

// raise gives the table a new root, above the old.
func (t *recordTable) raise() {
	if t.shift += digitBits; t.root.live != 0 {
		t.root = digitNode{present: 1, live: 1, generation: t.generation, children: []digitNode{t.root}}
	}
}

func (t *recordTable) own(n *digitNode) {
	if n.generation != t.generation {
		n.generation, n.children, n.records = t.generation, slices.Clone(n.children), slices.Clone(n.records)
	}
}

// set gives a number its record. Nil removes it.
func (t *recordTable) set(number uint64, r *record) {
	if r == nil {
		if number>>t.shift <= digitMask {
			t.removeUnder(&t.root, t.shift, number)
		}
		return
	}
	for number>>t.shift > digitMask {
		t.raise()
	}
	n := &t.root
	for shift := t.shift; shift > 0; shift -= digitBits {
		t.own(n)
		at, isLive := n.find(number >> shift)
		if !isLive {
			n.present |= bitOf(number >> shift)
			n.live, n.children = n.present, slices.Insert(n.children, at, digitNode{generation: t.generation})
		}
		n = &n.children[at]
	}
	if t.own(n); cap(n.records) == 0 { // The next numbers are about to follow.
		n.records = make([]*record, 0, 1+digitMask-number&digitMask)
	}
	at, isLive := n.find(number)
	if n.present&bitOf(number) == 0 {
		n.present, n.records = n.present|bitOf(number), slices.Insert(n.records, at, nil)
	}
	if n.records[at] = r; !isLive {
		n.live, t.size = n.live|bitOf(number), t.size+1
	}
}

func (t *recordTable) removeUnder(n *digitNode, shift uint, number uint64) {
	switch at, isLive := n.find(number >> shift); {
	case !isLive:
	case shift == 0:
		if n.live, t.size = n.live&^bitOf(number), t.size-1; 4*bits.OnesCount64(n.live) < 3*len(n.records) {
			t.dropRemoved(n)
		}
	default:
		t.own(n)
		if t.removeUnder(&n.children[at], shift-digitBits, number); n.children[at].live != 0 {
			return
		}
		n.present &^= bitOf(number >> shift)
		if n.live, n.children = n.present, slices.Delete(n.children, at, at+1); 4*len(n.children) < cap(n.children) {
			n.children = append([]digitNode(nil), n.children...)
		}
	}
}

func (t *recordTable) dropRemoved(leaf *digitNode) {
	kept := make([]*record, 0, bits.OnesCount64(leaf.live))
	for left := leaf.live; left != 0; left &= left - 1 {
		kept = append(kept, leaf.record(uint64(bits.TrailingZeros64(left))))
	}
	*leaf = digitNode{present: leaf.live, live: leaf.live, generation: t.generation, records: kept}
}

// from yields the records from a number on, in order, and fetches them ahead. The table must not change meanwhile.
func (t *recordTable) from(first uint64) iter.Seq2[[1]uint64, *record] {
	return func(yield func([1]uint64, *record) bool) { t.root.ascend(&noDigits, t.shift, 0, first, yield) }
}

// ascend takes the node after this one, and the lowest number that this one could have.
func (n *digitNode) ascend(next *digitNode, shift uint, lowest, first uint64, yield func([1]uint64, *record) bool) (more bool) {
	const ahead = 12
	for at, left := 0, n.present; left != 0; at, left = at+1, left&(left-1) {
		number := lowest | uint64(bits.TrailingZeros64(left))<<shift
		switch {
		case number>>shift < first>>shift:
		case shift > 0:
			if !n.children[at].ascend(&n.children[min(at+1, len(n.children)-1)], shift-digitBits, number, first, yield) {
				return false
			}
		case n.live&left&-left != 0:
			if later := at + ahead; later < len(n.records) {
				n.records[later].prefetch()
			} else if later -= len(n.records); later < len(next.records) {
				next.records[later].prefetch()
			}
			if !yield([1]uint64{number}, n.records[at]) {
				return false
			}
		}
	}
	return true
}

// sample yields one record in so many, and reads none.
func (t *recordTable) sample(oneIn int) iter.Seq[*record] {
	return func(yield func(*record) bool) { t.root.sample(oneIn, new(0), yield) }
}

func (n *digitNode) sample(oneIn int, passed *int, yield func(*record) bool) (more bool) {
	for i := range n.children {
		if !n.children[i].sample(oneIn, passed, yield) {
			return false
		}
	}
	for left := n.live; left != 0 && len(n.records) > 0; left &= left - 1 {
		if *passed++; *passed == oneIn {
			if *passed = 0; !yield(n.record(uint64(bits.TrailingZeros64(left)))) {
				return false
			}
		}
	}
	return true
}

// changesSince is as btree.Changes.
func (t *recordTable) changesSince(earlier *recordTable) iter.Seq2[[1]uint64, btree.Change[*record]] {
	return func(yield func([1]uint64, btree.Change[*record]) bool) {
		old := *earlier
		for old.shift < t.shift {
			old.raise()
		}
		t.root.differences(&old.root, t.shift, 0, yield)
	}
}

func (n *digitNode) differences(old *digitNode, shift uint, lowest uint64, yield func([1]uint64, btree.Change[*record]) bool) (more bool) {
	if n.live == old.live && isSameMemory(n.children, old.children) && isSameMemory(n.records, old.records) {
		return true
	}
	for left := n.live | old.live; left != 0; left &= left - 1 {
		digit := uint64(bits.TrailingZeros64(left))
		if shift > 0 {
			more = n.child(digit).differences(old.child(digit), shift-digitBits, lowest|digit<<shift, yield)
		} else {
			change := btree.Change[*record]{Old: old.record(digit), New: n.record(digit)}
			more = change.Old == change.New || yield([1]uint64{lowest | digit}, change)
		}
		if !more {
			return false
		}
	}
	return true
}

func isSameMemory[T any](a, b []T) bool { return len(a) == len(b) && (len(a) == 0 || &a[0] == &b[0]) }

var noDigits digitNode

func (n *digitNode) child(digit uint64) *digitNode {
	if at, isLive := n.find(digit); isLive {
		return &n.children[at]
	}
	return &noDigits
}

func (n *digitNode) record(digit uint64) *record {
	if at, isLive := n.find(digit); isLive {
		return n.records[at]
	}
	return nil
}
