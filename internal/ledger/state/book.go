package state

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/ledger/prefetch"
)

// Position names a quantity within a book.
type Position struct {
	Account uint64 // its number in the directory
	Asset   uint32
}

// Compare orders positions by account, and then by asset.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Account, other.Account), cmp.Compare(p.Asset, other.Asset))
}

// Entry is a position and its quantity.
type Entry struct {
	Position
	Quantity uint64
}

// Book is one member's accounts, and their non-zero positions.
//
// Positions are most of a ledger node's memory. A transfer must find one in a cache miss or two, and a checkpoint needs
// them all in order. So each account has a small table of its own, which is found by the account's number. The tables lie
// in one array, which holds no pointers. One that outgrows its place moves to the array's end, and when the array is
// full, all are copied to a new one without the gaps.
//
// Where a position lies depends on the order of past changes, so it differs between nodes. It must never affect an
// outcome or a snapshot.
type Book struct {
	Accounts Directory
	Size     int

	// extents is by account. It may be shorter than the directory.
	extents []extent
	cells   []cell
	// gaps counts the cells that are in no account's table.
	gaps int
}

// An extent is where an account's table is among the cells, and how many positions it has.
type extent struct{ start, size, count uint32 }

func NewBook() *Book { return new(Book) }

func (b *Book) table(account uint64) table {
	if account >= uint64(len(b.extents)) {
		return nil
	}
	at := &b.extents[account]
	return b.cells[at.start : at.start+at.size]
}

func (b *Book) get(p Position) uint64 { return b.table(p.Account).get(p.Asset) }

// look is get, and also returns where in its table the position is, if it exists.
func (b *Book) look(p Position) (quantity uint64, at uint32) {
	t := b.table(p.Account)
	if at, found := t.find(p.Asset); found {
		return t[at].quantity(), uint32(at)
	}
	return 0, 0
}

// setAt is set, with a guess from look.
func (b *Book) setAt(p Position, guess uint32, quantity uint64) (before uint64) {
	if t := b.table(p.Account); quantity != 0 && int(guess) < len(t) && t[guess].key == p.Asset+1 {
		before, t[guess] = t[guess].quantity(), cellOf(p.Asset, quantity)
		return before
	}
	return b.set(p, quantity)
}

// set changes a position's quantity, and returns the quantity that was there. Zero removes the position.
func (b *Book) set(p Position, quantity uint64) (before uint64) {
	t := b.table(p.Account)
	at, found := t.find(p.Asset)
	switch {
	case found && quantity != 0:
		before, t[at] = t[at].quantity(), cellOf(p.Asset, quantity)
	case found:
		before = t[at].quantity()
		b.remove(p.Account, at)
	case quantity != 0:
		const spare = 1 // An account that has got one new position is likely to get another.
		b.add(p.Account, 1, spare).put(cellOf(p.Asset, quantity))
	}
	return before
}

// add counts more positions for an account, and returns its table, which has room for them.
func (b *Book) add(account uint64, more, spare int) table {
	for uint64(len(b.extents)) <= account {
		b.extents = append(b.extents, extent{})
	}
	at := &b.extents[account]
	at.count, b.Size = at.count+uint32(more), b.Size+more
	if int(at.count) > capacityOf(int(at.size)) {
		b.move(account, sizeFor(int(at.count)+spare))
	}
	return b.table(account)
}

// remove shrinks a table that is mostly empty, so that a member's quotas bound its memory.
func (b *Book) remove(account uint64, cell int) {
	b.table(account).remove(cell)
	at := &b.extents[account]
	at.count, b.Size = at.count-1, b.Size-1
	if enough := sizeFor(int(at.count) + 2); int(at.size) > 2*enough {
		b.move(account, enough)
	}
}

// move gives an account a table of another size.
func (b *Book) move(account uint64, size int) {
	b.reserve(size)
	old, at := b.table(account), &b.extents[account]
	at.start, at.size, b.gaps = uint32(len(b.cells)), uint32(size), b.gaps+len(old)
	b.cells = b.cells[:len(b.cells)+size]
	moved := b.table(account)
	clear(moved)
	for _, c := range old {
		if !c.isEmpty() {
			moved.put(c)
		}
	}
}

// reserve makes room for more cells at the array's end. A new array has enough to spare to pay for the copying.
func (b *Book) reserve(more int) {
	if len(b.cells)+more > cap(b.cells) {
		const mostForGrowth = 1 << 15 // Beyond that, memory is dearer than copying.
		needed := len(b.cells) - b.gaps + more
		b.compact(needed + min(2*b.gaps, mostForGrowth))
	}
}

// compact copies the tables to a new array, without the gaps.
func (b *Book) compact(needed int) {
	cells := make([]cell, 0, needed+(needed+len(b.extents))/6)
	for account := range b.extents {
		t := b.table(uint64(account))
		b.extents[account].start, cells = uint32(len(cells)), append(cells, t...)
	}
	b.cells, b.gaps = cells, 0
}

// Extend adds entries that are in order, and that the book doesn't have.
func (b *Book) Extend(entries []Entry) {
	for len(entries) > 0 {
		same := 1
		for same < len(entries) && entries[same].Account == entries[0].Account {
			same++
		}
		t := b.add(entries[0].Account, same, 0)
		for _, e := range entries[:same] {
			t.put(cellOf(e.Asset, e.Quantity))
		}
		entries = entries[same:]
	}
}

// All yields the positions in order, some at a time.
func (b *Book) All() iter.Seq[[]Entry] { return b.From(Position{}) }

// From yields the positions in order, more and more at a time, starting at first or the next position after it.
func (b *Book) From(first Position) iter.Seq[[]Entry] {
	return func(yield func([]Entry) bool) {
		var some []Entry
		for rest, count := (Span{first, Position{Account: math.MaxUint64}}), 128; ; count = min(2*count, 1<<15) {
			if some = b.Read(some[:0], rest, count); len(some) == 0 || !yield(some[:min(len(some), count)]) || len(some) <= count {
				return
			}
			rest.From = some[count].Position
		}
	}
}

// Read appends a span's entries in order. It stops once it has more than limit.
func (b *Book) Read(entries []Entry, within Span, limit int) []Entry {
	const mostSorted, ahead = 128, 8
	var marked []uint64
	entries = slices.Grow(entries, min(limit, b.Size, 1<<15)+mostSorted)
	end := min(uint64(len(b.extents)), max(within.End.Account, within.End.Account+1))
	for at := within.From; at.Account < end && len(entries) <= limit; at = (Position{Account: at.Account + 1}) {
		if later := b.table(at.Account + ahead); len(later) > 0 { // A table that has grown has moved out of order.
			prefetch.Start(&later[0])
		}
		if t := b.table(at.Account); b.extents[at.Account].count <= mostSorted {
			entries = t.appendSorted(entries, at)
		} else {
			marked = t.mark(marked[:0], at.Asset)
			entries = t.appendMarked(entries, at.Account, marked, limit)
		}
	}
	for len(entries) > 0 && !within.Contains(entries[len(entries)-1].Position) {
		entries = entries[:len(entries)-1]
	}
	return entries
}

// A Span is the positions from one up to, but not including, another.
type Span struct{ From, End Position }

func (s Span) Contains(p Position) bool { return p.Compare(s.From) >= 0 && p.Compare(s.End) < 0 }

// Cut keeps at most limit of the entries. If there were more, it shortens the span to end at the first entry that it
// drops.
func (s *Span) Cut(entries []Entry, limit int) []Entry {
	if len(entries) > limit {
		s.End, entries = entries[limit].Position, entries[:limit]
	}
	return entries
}
