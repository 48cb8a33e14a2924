package ledger

import (
	"iter"
	"math/bits"
	"slices"
	"sort"
)

// position names a quantity within a book.
type position struct {
	account uint64
	asset   uint32
}

// precedes returns all ones or zero. Bisecting by it takes no branch, and half
// of those would be guessed wrong.
func (p position) precedes(other position) int {
	_, borrow := bits.Sub64(uint64(p.asset), uint64(other.asset), 0)
	_, borrow = bits.Sub64(p.account, other.account, borrow)
	return -int(borrow)
}

// book is one member's non-zero positions, in order, cut into pages. Positions
// are most of a validator's memory, and a checkpoint wants them in order. Where
// pages begin depends on the validator's past, and never reaches an outcome or a
// snapshot.
type book struct {
	// Each tab's page holds the positions from its floor up to the next tab's.
	// The first floor is zero.
	tabs []tab
	size int

	// Pages never move and hold no pointers, so they make no work for the collector.
	quires []*[quirePages]page
	free   []uint32 // the numbers of the pages that no tab has
}

// quirePages are allocated together.
const quirePages = 8

type tab struct {
	account     uint64
	asset, page uint32
}

func (t *tab) floor() position { return position{t.account, t.asset} }

func newBook() *book {
	b := new(book)
	b.tabs = []tab{{page: b.takePage()}}
	return b
}

func (b *book) page(t *tab) *page { return &b.quires[t.page/quirePages][t.page%quirePages] }

func (b *book) takePage() uint32 {
	if len(b.free) == 0 {
		for i := range quirePages {
			b.free = append(b.free, uint32(len(b.quires)*quirePages+i))
		}
		b.quires = append(b.quires, new([quirePages]page))
	}
	taken := b.free[len(b.free)-1]
	b.free = b.free[:len(b.free)-1]
	return taken
}

// A bisection looks for the tab of a position, one step at a time.
type bisection struct {
	tabs      []tab
	wanted    position
	tab, rest int
}

func (b *book) bisect(p position) bisection { return bisection{b.tabs, p, 0, len(b.tabs)} }

// step does no harm once rest is 1.
func (s *bisection) step() {
	half := s.rest >> 1
	s.tab += half &^ s.wanted.precedes(s.tabs[s.tab+half].floor())
	s.rest -= half
}

// A hint is where a position was last seen. A wrong one only costs time.
type hint struct{ tab, entry int }

func (b *book) covers(tab int, p position) bool {
	return tab < len(b.tabs) && p.precedes(b.tabs[tab].floor()) == 0 && (tab+1 == len(b.tabs) || p.precedes(b.tabs[tab+1].floor()) != 0)
}

// seek corrects a hint to where a position is, or belongs.
func (b *book) seek(p position, h *hint) (_ *page, found bool) {
	if !b.covers(h.tab, p) {
		search := b.bisect(p)
		for search.rest > 1 {
			search.step()
		}
		h.tab = search.tab
	}
	page := b.page(&b.tabs[h.tab])
	p.account -= b.tabs[h.tab].account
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

// set returns the quantity that was there.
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
		if b.size++; !page.insert(h.entry, b.tabs[h.tab].account, entry{p, quantity}) {
			b.rebalance(h.tab, entry{p, quantity})
		}
	} else if found && page.used() < pageRoom/4 {
		b.rebalance(h.tab)
	}
	return before
}

// rebalance deals the entries of a page and a neighbour, and any that are added,
// evenly over as few pages as it can. Two full pages become three, and so pages
// stay fuller than if one became two.
func (b *book) rebalance(index int, added ...entry) {
	first, end := max(min(index, len(b.tabs)-2), 0), min(index+2, len(b.tabs))
	entries := make([]entry, 0, 64)
	for i := first; i < end; i++ {
		entries = b.page(&b.tabs[i]).appendTo(entries, b.tabs[i].account)
		b.free = append(b.free, b.tabs[i].page)
	}
	for _, e := range added {
		at := sort.Search(len(entries), func(i int) bool { return e.precedes(entries[i].position) != 0 })
		entries = slices.Insert(entries, at, e)
	}
	b.deal(first, end, b.tabs[first].floor(), entries)
}

// deal replaces some tabs by new ones for entries, from floor on.
func (b *book) deal(first, end int, floor position, entries []entry) {
	count := 1
	for !fitIn(count, floor.account, entries) {
		count++
	}
	tabs := make([]tab, 0, 4)
	for i := range count {
		share := entries[len(entries)*i/count : len(entries)*(i+1)/count]
		if i > 0 {
			floor = share[0].position
		}
		tabs = append(tabs, tab{floor.account, floor.asset, b.takePage()})
		b.page(&tabs[i]).pack(floor.account, share)
	}
	b.tabs = slices.Replace(b.tabs, first, end, tabs...)
}

// fitIn reports whether entries fit in so many pages, with room left in each, or
// the next few insertions would each deal them again.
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

// extend adds entries that follow all others.
func (b *book) extend(entries []entry) {
	if b.size == 0 {
		b.rebalance(0, entries...)
	} else {
		b.deal(len(b.tabs), len(b.tabs), entries[0].position, entries)
	}
	b.size += len(entries)
}

// copyTo overwrites another book, in the memory that it has already.
func (b *book) copyTo(other *book) {
	other.tabs, other.free, other.size = append(other.tabs[:0], b.tabs...), append(other.free[:0], b.free...), b.size
	other.quires = slices.Grow(other.quires[:0], len(b.quires))[:len(b.quires)]
	for i, quire := range b.quires {
		if other.quires[i] == nil {
			other.quires[i] = new([quirePages]page)
		}
		*other.quires[i] = *quire
	}
}

// all yields the positions in order, a page at a time.
func (b *book) all() iter.Seq[[]entry] {
	return func(yield func([]entry) bool) {
		buffer := make([]entry, 0, maxPageEntries)
		for i := range b.tabs {
			if !yield(b.page(&b.tabs[i]).appendTo(buffer, b.tabs[i].account)) {
				return
			}
		}
	}
}

// read returns a span's entries in order. It stops once it has more than limit.
func (b *book) read(within span, limit int) (entries []entry) {
	var start hint
	b.seek(within.from, &start)
	buffer := make([]entry, 0, maxPageEntries)
	for i := start.tab; i < len(b.tabs) && b.tabs[i].floor().precedes(within.end) != 0 && len(entries) <= limit; i++ {
		for _, e := range b.page(&b.tabs[i]).appendTo(buffer, b.tabs[i].account) {
			if within.contains(e.position) {
				entries = append(entries, e)
			}
		}
	}
	return entries
}
