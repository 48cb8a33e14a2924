package state

import (
	"iter"
	"math/bits"
	"slices"
	"sort"
)

// Position names a quantity within a book.
type Position struct {
	Account uint64 // its number in the directory
	Asset   uint32
}

// Precedes returns -1 (all bits set) if p sorts before other, and else 0. A binary
// search can use that as a mask and so needs no branch, which the processor would
// mispredict half of the time.
func (p Position) Precedes(other Position) int {
	_, borrow := bits.Sub64(uint64(p.Asset), uint64(other.Asset), 0)
	_, borrow = bits.Sub64(p.Account, other.Account, borrow)
	return -int(borrow)
}

// Book is one member's accounts, and their non-zero positions in order.
//
// Positions are most of a validator's memory, and a checkpoint needs them in
// order, so a Go map would be both too large and too slow to write out. A book is
// instead like a B-tree of two levels: packed pages of about 30 positions each,
// and one sorted index with an entry for each page. To find a position we search
// the index for its page, and then the page.
//
// Where pages begin depends on the order of past changes, so it may differ between
// validators. It must never affect an outcome or a snapshot.
type Book struct {
	Accounts Directory

	// Each index entry's page holds the positions from that entry's floor up to the
	// next one's. The first floor is zero.
	index []indexEntry
	Size  int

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

func (e *indexEntry) floor() Position { return Position{e.account, e.asset} }

func NewBook() *Book {
	b := new(Book)
	b.index = []indexEntry{{page: b.takePage()}}
	return b
}

func (b *Book) page(e *indexEntry) *page { return &b.slabs[e.page/slabPages][e.page%slabPages] }

func (b *Book) takePage() uint32 {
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
	wanted     Position
	page, rest int
}

func (b *Book) bisect(p Position) bisection { return bisection{b.index, p, 0, len(b.index)} }

// step halves the part of the index that is left to search. Once rest is 1, further steps change nothing.
func (s *bisection) step() {
	half := s.rest >> 1
	s.page += half &^ s.wanted.Precedes(s.index[s.page+half].floor())
	s.rest -= half
}

// A Hint is where a position was last seen: its page's place in the index, and its own place in the page. A hint is
// checked before use, so a wrong hint only costs time.
type Hint struct{ page, entry int }

func (b *Book) covers(page int, p Position) bool {
	return page < len(b.index) && p.Precedes(b.index[page].floor()) == 0 && (page+1 == len(b.index) || p.Precedes(b.index[page+1].floor()) != 0)
}

// seek corrects a hint to where a position is, or belongs.
func (b *Book) seek(p Position, h *Hint) (_ *page, found bool) {
	if !b.covers(h.page, p) {
		search := b.bisect(p)
		for search.rest > 1 {
			search.step()
		}
		h.page = search.page
	}
	page := b.page(&b.index[h.page])
	p.Account -= b.index[h.page].account
	if h.entry < int(page.count) && page.position(h.entry) == p {
		return page, true
	}
	h.entry = page.find(p)
	return page, h.entry < int(page.count) && page.position(h.entry) == p
}

func (b *Book) get(p Position, h *Hint) uint64 {
	if page, found := b.seek(p, h); found {
		return page.quantity(h.entry)
	}
	return 0
}

// set changes a position's quantity, and returns the quantity that was there. Zero removes the position.
func (b *Book) set(p Position, h Hint, quantity uint64) (before uint64) {
	page, found := b.seek(p, &h)
	if found {
		before = page.quantity(h.entry)
		if quantity != 0 && page.replace(h.entry, quantity) {
			return before
		}
		page.remove(h.entry)
		b.Size--
	}
	if quantity != 0 {
		b.Size++
		if !page.insert(h.entry, b.index[h.page].account, Entry{p, quantity}) {
			b.rebalance(h.page, Entry{p, quantity})
		}
	} else if found && page.used() < pageRoom/4 {
		b.rebalance(h.page)
	}
	return before
}

// rebalance spreads the entries of a page and a neighbour, and any that are added, evenly over as few pages as it can.
// So two full pages become three, which leaves pages fuller than splitting one page into two would.
func (b *Book) rebalance(page int, added ...Entry) {
	first, end := max(min(page, len(b.index)-2), 0), min(page+2, len(b.index))
	entries := make([]Entry, 0, 64)
	for i := first; i < end; i++ {
		entries = b.page(&b.index[i]).appendTo(entries, b.index[i].account)
		b.free = append(b.free, b.index[i].page)
	}
	for _, e := range added {
		at := sort.Search(len(entries), func(i int) bool { return e.Precedes(entries[i].Position) != 0 })
		entries = slices.Insert(entries, at, e)
	}
	b.distribute(first, end, b.index[first].floor(), entries)
}

// distribute replaces the pages from first up to end by new ones that hold entries.
func (b *Book) distribute(first, end int, floor Position, entries []Entry) {
	count := 1
	for !fitIn(count, floor.Account, entries) {
		count++
	}
	index := make([]indexEntry, 0, 4)
	for i := range count {
		share := entries[len(entries)*i/count : len(entries)*(i+1)/count]
		if i > 0 {
			floor = share[0].Position
		}
		index = append(index, indexEntry{floor.Account, floor.Asset, b.takePage()})
		b.page(&index[i]).pack(floor.Account, share)
	}
	b.index = slices.Replace(b.index, first, end, index...)
}

// fitIn reports whether entries fit in so many pages, with room left in each.
// Without that room, the next few insertions would each rebalance them again.
func fitIn(count int, floor uint64, entries []Entry) bool {
	for i := range count {
		share := entries[len(entries)*i/count : len(entries)*(i+1)/count]
		if i > 0 {
			floor = share[0].Account
		}
		if roomFor(floor, share) > pageRoom*15/16 {
			return false
		}
	}
	return true
}

// Extend adds entries that sort after every position in the book.
func (b *Book) Extend(entries []Entry) {
	if b.Size == 0 {
		b.rebalance(0, entries...)
	} else {
		b.distribute(len(b.index), len(b.index), entries[0].Position, entries)
	}
	b.Size += len(entries)
}

// CopyTo overwrites another book, in the memory that it has already.
func (b *Book) CopyTo(other *Book) {
	b.Accounts.copyTo(&other.Accounts)
	other.index, other.free, other.Size = append(other.index[:0], b.index...), append(other.free[:0], b.free...), b.Size
	other.slabs = slices.Grow(other.slabs[:0], len(b.slabs))[:len(b.slabs)]
	for i, slab := range b.slabs {
		if other.slabs[i] == nil {
			other.slabs[i] = make([]page, slabPages)
		}
		copy(other.slabs[i], slab)
	}
}

// All yields the positions in order, a page at a time.
func (b *Book) All() iter.Seq[[]Entry] { return b.From(Position{}) }

// From yields the positions in order, a page at a time, starting at first or the next position after it.
func (b *Book) From(first Position) iter.Seq[[]Entry] {
	return func(yield func([]Entry) bool) {
		var start Hint
		b.seek(first, &start)
		buffer := make([]Entry, 0, maxPageEntries)
		for i := start.page; i < len(b.index); i, start.entry = i+1, 0 {
			if !yield(b.page(&b.index[i]).appendTo(buffer, b.index[i].account)[start.entry:]) {
				return
			}
		}
	}
}

// Read returns a span's entries in order. It stops once it has more than limit.
func (b *Book) Read(within Span, limit int) (entries []Entry) {
	for some := range b.From(within.From) {
		for _, e := range some {
			if !within.Contains(e.Position) || len(entries) > limit {
				return entries
			}
			entries = append(entries, e)
		}
	}
	return entries
}

// A Span is the positions from one up to, but not including, another.
type Span struct{ From, End Position }

func (s Span) Contains(p Position) bool { return p.Precedes(s.From) == 0 && p.Precedes(s.End) != 0 }

// Cut keeps at most limit of the entries. If there were more, it shortens the span to end at the first entry that it
// drops.
func (s *Span) Cut(entries []Entry, limit int) []Entry {
	if len(entries) > limit {
		s.End, entries = entries[limit].Position, entries[:limit]
	}
	return entries
}
