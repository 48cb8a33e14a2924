package ledger

import (
	"iter"
	"math/bits"
	"slices"
	"sort"
)

// position names a quantity within a book.
type position struct {
	account uint64 // its number in the directory
	asset   uint32
}

// precedes returns -1 (all bits set) if p sorts before other, and else 0. A binary
// search can use that as a mask and so needs no branch, which the processor would
// mispredict half of the time.
func (p position) precedes(other position) int {
	_, borrow := bits.Sub64(uint64(p.asset), uint64(other.asset), 0)
	_, borrow = bits.Sub64(p.account, other.account, borrow)
	return -int(borrow)
}

// book is one member's accounts, and their non-zero positions in order.
//
// Positions are most of a validator's memory, and a checkpoint needs them in
// order, so a Go map would be both too large and too slow to write out. A book is
// instead like a B-tree of two levels: packed pages of about 30 positions each,
// and one sorted index with an entry for each page. To find a position we search
// the index for its page, and then the page.
//
// Where pages begin depends on the order of past changes, so it may differ between
// validators. It must never affect an outcome or a snapshot.
type book struct {
	accounts directory

	// Each index entry's page holds the positions from that entry's floor up to the
	// next one's. The first floor is zero.
	index []indexEntry
	size  int

	// Pages are allocated in slabs. They never move and hold no pointers, so the
	// garbage collector has nothing to scan. A slab is a slice, because the check that a pointer
	// to an array is not nil would read the slab's start, which is one more cache miss.
	slabs [][]page
	free  []uint32 // the numbers of the pages that are not in the index
}

// slabPages is how many pages are allocated together.
const slabPages = 8

// An indexEntry names a page, and the lowest position that may be in it: its floor.
type indexEntry struct {
	account     uint64
	asset, page uint32
}

func (e *indexEntry) floor() position { return position{e.account, e.asset} }

func newBook() *book {
	b := new(book)
	b.index = []indexEntry{{page: b.takePage()}}
	return b
}

func (b *book) page(e *indexEntry) *page { return &b.slabs[e.page/slabPages][e.page%slabPages] }

func (b *book) takePage() uint32 {
	if len(b.free) == 0 {
		for i := range slabPages {
			b.free = append(b.free, uint32(len(b.slabs)*slabPages+i))
		}
		b.slabs = append(b.slabs, make([]page, slabPages))
	}
	taken := b.free[len(b.free)-1]
	b.free = b.free[:len(b.free)-1]
	return taken
}

// A bisection searches the index for a position's page. It goes one step at a time,
// so that prefetch can run many side by side.
type bisection struct {
	index      []indexEntry
	wanted     position
	page, rest int
}

func (b *book) bisect(p position) bisection { return bisection{b.index, p, 0, len(b.index)} }

// step halves the part of the index that is left to search. Once rest is 1, further steps change nothing.
func (s *bisection) step() {
	half := s.rest >> 1
	s.page += half &^ s.wanted.precedes(s.index[s.page+half].floor())
	s.rest -= half
}

// A hint is where a position was last seen: its page's place in the index, and its own place in the page. A hint is
// checked before use, so a wrong hint only costs time.
type hint struct{ page, entry int }

func (b *book) covers(page int, p position) bool {
	return page < len(b.index) && p.precedes(b.index[page].floor()) == 0 && (page+1 == len(b.index) || p.precedes(b.index[page+1].floor()) != 0)
}

// seek corrects a hint to where a position is, or belongs.
func (b *book) seek(p position, h *hint) (_ *page, found bool) {
	if !b.covers(h.page, p) {
		search := b.bisect(p)
		for search.rest > 1 {
			search.step()
		}
		h.page = search.page
	}
	page := b.page(&b.index[h.page])
	p.account -= b.index[h.page].account
	if h.entry < int(page.count) && page.position(h.entry) == p {
		return page, true
	}
	h.entry = page.find(p)
	return page, h.entry < int(page.count) && page.position(h.entry) == p
}

func (b *book) get(p position, h *hint) uint64 {
	if page, found := b.seek(p, h); found {
		return page.quantity(h.entry)
	}
	return 0
}

// set changes a position's quantity, and returns the quantity that was there. Zero removes the position.
func (b *book) set(p position, h hint, quantity uint64) (before uint64) {
	page, found := b.seek(p, &h)
	if found {
		before = page.quantity(h.entry)
		if quantity != 0 && page.replace(h.entry, quantity) {
			return before
		}
		page.remove(h.entry)
		b.size--
	}
	if quantity != 0 {
		b.size++
		if !page.insert(h.entry, b.index[h.page].account, entry{p, quantity}) {
			b.rebalance(h.page, entry{p, quantity})
		}
	} else if found && page.used() < pageRoom/4 {
		b.rebalance(h.page)
	}
	return before
}

// rebalance spreads the entries of a page and a neighbour, and any that are added, evenly over as few pages as it can.
// So two full pages become three, which leaves pages fuller than splitting one page into two would.
func (b *book) rebalance(page int, added ...entry) {
	first, end := max(min(page, len(b.index)-2), 0), min(page+2, len(b.index))
	entries := make([]entry, 0, 64)
	for i := first; i < end; i++ {
		entries = b.page(&b.index[i]).appendTo(entries, b.index[i].account)
		b.free = append(b.free, b.index[i].page)
	}
	for _, e := range added {
		at := sort.Search(len(entries), func(i int) bool { return e.precedes(entries[i].position) != 0 })
		entries = slices.Insert(entries, at, e)
	}
	b.distribute(first, end, b.index[first].floor(), entries)
}

// distribute replaces the pages from first up to end by new ones that hold entries.
func (b *book) distribute(first, end int, floor position, entries []entry) {
	count := 1
	for !fitIn(count, floor.account, entries) {
		count++
	}
	index := make([]indexEntry, 0, 4)
	for i := range count {
		share := entries[len(entries)*i/count : len(entries)*(i+1)/count]
		if i > 0 {
			floor = share[0].position
		}
		index = append(index, indexEntry{floor.account, floor.asset, b.takePage()})
		b.page(&index[i]).pack(floor.account, share)
	}
	b.index = slices.Replace(b.index, first, end, index...)
}

// fitIn reports whether entries fit in so many pages, with room left in each.
// Without that room, the next few insertions would each rebalance them again.
func fitIn(count int, floor uint64, entries []entry) bool {
	for i := range count {
		share := entries[len(entries)*i/count : len(entries)*(i+1)/count]
		if i > 0 {
			floor = share[0].account
		}
		if roomFor(floor, share) > pageRoom*15/16 {
			return false
		}
	}
	return true
}

// extend adds entries that sort after every position in the book.
func (b *book) extend(entries []entry) {
	if b.size == 0 {
		b.rebalance(0, entries...)
	} else {
		b.distribute(len(b.index), len(b.index), entries[0].position, entries)
	}
	b.size += len(entries)
}

// copyTo overwrites another book, in the memory that it has already.
func (b *book) copyTo(other *book) {
	b.accounts.copyTo(&other.accounts)
	other.index, other.free, other.size = append(other.index[:0], b.index...), append(other.free[:0], b.free...), b.size
	other.slabs = slices.Grow(other.slabs[:0], len(b.slabs))[:len(b.slabs)]
	for i, slab := range b.slabs {
		if other.slabs[i] == nil {
			other.slabs[i] = make([]page, slabPages)
		}
		copy(other.slabs[i], slab)
	}
}

// all yields the positions in order, a page at a time.
func (b *book) all() iter.Seq[[]entry] { return b.from(position{}) }

// from yields the positions in order, a page at a time, starting at first or the next position after it.
func (b *book) from(first position) iter.Seq[[]entry] {
	return func(yield func([]entry) bool) {
		var start hint
		b.seek(first, &start)
		buffer := make([]entry, 0, maxPageEntries)
		for i := start.page; i < len(b.index); i, start.entry = i+1, 0 {
			if !yield(b.page(&b.index[i]).appendTo(buffer, b.index[i].account)[start.entry:]) {
				return
			}
		}
	}
}

// read returns a span's entries in order. It stops once it has more than limit.
func (b *book) read(within span, limit int) (entries []entry) {
	for some := range b.from(within.from) {
		for _, e := range some {
			if !within.contains(e.position) || len(entries) > limit {
				return entries
			}
			entries = append(entries, e)
		}
	}
	return entries
}
