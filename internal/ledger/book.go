package ledger

import (
	"cmp"
	"iter"
	"math"
	"math/bits"
	"slices"
	"strings"

	"github.com/tidewater-clearing/tidewater/instruction"
)

const (
	// MaxPosition is the most of one asset that one account can hold.
	MaxPosition = math.MaxInt64
	// maxPositions bounds one member's non-zero positions.
	maxPositions = 1 << 24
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
	// Page i holds the positions from floors[i] up to floors[i+1]. The first floor is zero.
	floors []position
	pages  []page
	size   int
}

func newBook() *book { return &book{floors: []position{{}}, pages: []page{pack(0, nil)}} }

// A bisection looks for the page of a position, one step at a time.
type bisection struct {
	book       *book
	wanted     position
	page, rest int
}

func (b *book) bisect(p position) bisection { return bisection{b, p, 0, len(b.floors)} }

// step does no harm once rest is 1.
func (s *bisection) step() {
	half := s.rest >> 1
	s.page += half &^ s.wanted.precedes(s.book.floors[s.page+half])
	s.rest -= half
}

// A hint is where a position was last seen. A wrong one only costs time.
type hint struct{ page, entry int }

// seek corrects a hint to where a position is, or belongs.
func (b *book) seek(p position, h *hint) (found bool) {
	if h.page >= len(b.floors) || p.precedes(b.floors[h.page]) != 0 || h.page+1 < len(b.floors) && p.precedes(b.floors[h.page+1]) == 0 {
		search := b.bisect(p)
		for search.rest > 1 {
			search.step()
		}
		h.page = search.page
	}
	page, floor := &b.pages[h.page], b.floors[h.page].account
	if h.entry < int(page.count) && page.position(h.entry, floor) == p {
		return true
	}
	h.entry, found = page.find(floor, p)
	return found
}

func (b *book) get(p position, h *hint) uint64 {
	if !b.seek(p, h) {
		return 0
	}
	return b.pages[h.page].quantity(h.entry)
}

// set returns the quantity that was there.
func (b *book) set(p position, h hint, quantity uint64) (before uint64) {
	found := b.seek(p, &h)
	if page := &b.pages[h.page]; found {
		before = page.quantity(h.entry)
		if quantity != 0 && page.replace(h.entry, quantity) {
			return before
		}
		page.remove(h.entry)
		b.size--
	}
	if quantity != 0 {
		b.insert(h.page, h.entry, entry{p, quantity})
	} else if found {
		b.shrink(h.page)
	}
	return before
}

// insert widens or splits the page if it must.
func (b *book) insert(index, at int, added entry) {
	b.size++
	page, floor := &b.pages[index], b.floors[index].account
	if page.count < maxPageEntries && page.fits(floor, added) {
		page.insert(at, floor, added)
		return
	}
	entries := slices.Insert(page.appendTo(make([]entry, 0, maxPageEntries+1), floor), at, added)
	if len(entries) <= maxPageEntries {
		*page = pack(floor, entries)
		return
	}
	lower, upper := entries[:len(entries)/2], entries[len(entries)/2:]
	*page = pack(floor, lower)
	b.floors = slices.Insert(b.floors, index+1, upper[0].position)
	b.pages = slices.Insert(b.pages, index+1, pack(upper[0].account, upper))
}

// shrink joins a page with its neighbours while two would only half fill one,
// so that memory follows the positions down as well as up.
func (b *book) shrink(index int) {
	for lower := max(index-1, 0); lower <= index && lower+1 < len(b.pages); {
		if b.pages[lower].count+b.pages[lower+1].count > maxPageEntries/2 {
			lower++
			continue
		}
		entries := b.pages[lower].appendTo(make([]entry, 0, maxPageEntries/2), b.floors[lower].account)
		b.pages[lower] = pack(b.floors[lower].account, b.pages[lower+1].appendTo(entries, b.floors[lower+1].account))
		b.floors, b.pages = slices.Delete(b.floors, lower+1, lower+2), slices.Delete(b.pages, lower+1, lower+2)
	}
}

// extend adds a page of entries that follow all others.
func (b *book) extend(entries []entry) {
	if b.size == 0 {
		b.pages[0] = pack(0, entries)
	} else {
		b.floors, b.pages = append(b.floors, entries[0].position), append(b.pages, pack(entries[0].account, entries))
	}
	b.size += len(entries)
}

// copyTo overwrites another book, in the memory that it has already.
func (b *book) copyTo(other *book) {
	other.floors, other.size = append(other.floors[:0], b.floors...), b.size
	other.pages = slices.Grow(other.pages[:0], len(b.pages))[:len(b.pages)]
	for i, page := range b.pages {
		page.data = append(other.pages[i].data[:0], page.data...)
		other.pages[i] = page
	}
}

// all yields the positions in order, a page at a time.
func (b *book) all() iter.Seq[[]entry] {
	return func(yield func([]entry) bool) {
		buffer := make([]entry, 0, maxPageEntries)
		for i := range b.pages {
			if !yield(b.pages[i].appendTo(buffer, b.floors[i].account)) {
				return
			}
		}
	}
}

func (b *book) holdings(member uint64, known *assets) []Holding {
	holdings := make([]Holding, 0, b.size)
	names := map[uint32]string{}
	for entries := range b.all() {
		for _, e := range entries {
			if names[e.asset] == "" {
				names[e.asset] = assetName(known.codes[e.asset])
			}
			holdings = append(holdings, Holding{instruction.Account{Member: member, Number: e.account}, names[e.asset], e.quantity})
		}
	}
	slices.SortFunc(holdings, func(a, b Holding) int {
		if a.Account != b.Account {
			return cmp.Compare(a.Account.Number, b.Account.Number)
		}
		return strings.Compare(a.Asset, b.Asset)
	})
	return holdings
}

// undoLog is the quantities that one block overwrote. Each member's changes are
// chained, newest first, so one book can be taken back without reading the rest.
type undoLog struct {
	changes []change
	newest  []uint32 // by member index; counts from 1, and 0 is none
}

type change struct {
	account, before uint64
	asset, previous uint32
}

func (u *undoLog) record(member uint32, p position, before uint64) {
	for int(member) >= len(u.newest) {
		u.newest = append(u.newest, 0)
	}
	u.changes = append(u.changes, change{p.account, before, p.asset, u.newest[member]})
	u.newest[member] = uint32(len(u.changes))
}

func (u *undoLog) revert(member uint32, b *book) {
	if int(member) >= len(u.newest) {
		return
	}
	for at := u.newest[member]; at != 0; at = u.changes[at-1].previous {
		c := &u.changes[at-1]
		b.set(position{c.account, c.asset}, hint{}, c.before)
	}
}
