package state

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/ledger/codec"
	"github.com/tidewater-clearing/tidewater/internal/ledger/rowlog"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// In a checkpoint each position is a row, with its figure as the key and its quantity as the value.

// A figured is a position's quantity at some moment.
type figured struct {
	at       Figure
	quantity uint64
}

// AppendQuantity appends a position's value, which is empty for zero.
func AppendQuantity(out []byte, quantity uint64) []byte {
	if quantity == 0 {
		return out
	}
	return wire.AppendUvarint(out, quantity)
}

// ReadQuantity is the reverse of AppendQuantity.
func ReadQuantity(value []byte) (uint64, error) {
	quantity, size := codec.Uvarint(value)
	if size != len(value) || quantity > MaxPosition {
		return 0, fmt.Errorf("%w: bad quantity", wire.ErrMalformed)
	}
	return quantity, nil
}

// WrittenPositions yields the rows that some blocks wrote, given their logs, oldest first. That includes a position that
// ended as it began, so the rows also bring on a ledger that is at any of the blocks between.
func WrittenPositions(logs []UndoLog) rowlog.Rows {
	return func(yield func(uint64, []byte) bool) {
		var room [binary.MaxVarintLen64]byte
		var sorter figureSorter
		for _, written := range writtenByMember(logs) {
			written = sorter.sort(written)
			for i, w := range written {
				if (i+1 == len(written) || written[i+1].at != w.at) && !yield(uint64(w.at), AppendQuantity(room[:0], w.quantity)) {
					return
				}
			}
		}
	}
}

// writtenByMember returns each member's writes, oldest first. Those of one member can be sorted within the processor's cache.
func writtenByMember(logs []UndoLog) [][]figured {
	var counts []int
	total := 0
	for i := range logs {
		counts, total = append(counts, make([]int, max(len(logs[i].newest)-len(counts), 0))...), total+len(logs[i].changes)
		for j := range logs[i].changes {
			counts[logs[i].changes[j].at.Place().Member]++
		}
	}
	lists, room := make([][]figured, len(counts)), make([]figured, total)
	for member, count := range counts {
		lists[member], room = room[:0:count], room[count:]
	}
	for i := range logs {
		for j := range logs[i].changes {
			c := &logs[i].changes[j]
			list := &lists[c.at.Place().Member]
			*list = append(*list, figured{c.at, c.after})
		}
	}
	return lists
}

// A figureSorter sorts stably, by radix, in a fifth of the library's time. It keeps its memory for the next list.
type figureSorter struct{ spare []figured }

// sort spoils the list. Its result lasts until the next call.
func (s *figureSorter) sort(all []figured) []figured {
	const fewest, mostBits = 48, 11
	if len(all) < fewest {
		slices.SortStableFunc(all, func(a, b figured) int { return cmp.Compare(a.at, b.at) })
		return all
	}
	var varying uint64
	for i := range all {
		varying |= uint64(all[i].at ^ all[0].at)
	}
	s.spare = slices.Grow(s.spare[:0], len(all))
	spare, mask := s.spare[:len(all)], uint64(1)<<min(bits.Len(uint(len(all))), mostBits)-1
	for varying != 0 {
		var next [1 << mostBits]int32
		shift := bits.TrailingZeros64(varying) & 63
		placeOf := func(at Figure) *int32 { return &next[uint64(at)>>shift&mask%(1<<mostBits)] }
		for i := range all {
			*placeOf(all[i].at)++
		}
		var sum int32
		for digit, count := range next[:mask+1] {
			next[digit], sum = sum, sum+count
		}
		for _, each := range all {
			place := placeOf(each.at)
			spare[*place] = each
			*place++
		}
		all, spare, varying = spare, all, varying&^(mask<<shift)
	}
	return all
}

// EarlierPositions is what some positions of a member's held before some blocks.
type EarlierPositions []figured

// Overwritten returns those in a span, given the blocks' logs, oldest first.
func Overwritten(member uint32, within Span, logs []UndoLog) EarlierPositions {
	var earlier []figured
	for i := range slices.Backward(logs) {
		for p, before := range logs[i].Overwritten(member) {
			if within.Contains(p) {
				earlier = append(earlier, figured{Place{Position: p}.Figure(), before})
			}
		}
	}
	return new(figureSorter).sort(earlier)
}

// Overlay appends the entries as they were earlier, given the present ones.
func Overlay(entries, present []Entry, earlier EarlierPositions) []Entry {
	entries = slices.Grow(entries, len(present)+len(earlier))
	for i, was := range earlier {
		if i+1 < len(earlier) && earlier[i+1].at == was.at {
			continue
		}
		p, same := was.at.Place().Position, 0
		for same < len(present) && (Place{Position: present[same].Position}).Figure() < was.at {
			same++
		}
		if entries, present = append(entries, present[:same]...), present[same:]; len(present) > 0 && present[0].Position == p {
			present = present[1:]
		}
		if was.quantity != 0 {
			entries = append(entries, Entry{p, was.quantity})
		}
	}
	return append(entries, present...)
}

// LoadPositions takes the rows that read puts, once the books have their accounts. If undo is nil, the books must have
// no positions yet. Otherwise it records the changes there, as a block would.
func LoadPositions(read func(rowlog.Put) error, books []*Book, assets int, undo *UndoLog) error {
	var filler bookFiller
	defer filler.end()
	setter := positionSetter{books: books, undo: undo}
	defer setter.flush()
	var least uint64
	return read(func(key uint64, value []byte) error {
		at := Figure(key).Place()
		quantity, err := ReadQuantity(value)
		if key>>(AccountBits+AssetBits) >= uint64(len(books)) || at.Account >= uint64(books[at.Member].Accounts.Size()) || int(at.Asset) >= assets || err != nil {
			return fmt.Errorf("%w: bad position", wire.ErrMalformed)
		}
		if undo != nil {
			setter.add(Figure(key), quantity)
		} else if key < least {
			return fmt.Errorf("%w: a position is out of order", wire.ErrMalformed)
		} else if least = key + 1; quantity != 0 {
			filler.add(books[at.Member], Entry{at.Position, quantity})
		}
		return nil
	})
}

// A positionSetter sets scattered positions some at a time, so that their cache misses overlap.
type positionSetter struct {
	books   []*Book
	undo    *UndoLog
	waiting []figured
}

func (s *positionSetter) add(figure Figure, quantity uint64) {
	const atOnce = 64
	at := figure.Place()
	s.books[at.Member].prefetchExtent(at.Account)
	if s.waiting = append(s.waiting, figured{figure, quantity}); len(s.waiting) == atOnce {
		s.flush()
	}
}

func (s *positionSetter) flush() {
	for _, each := range s.waiting {
		at := each.at.Place()
		s.books[at.Member].table(at.Account).prefetch(at.Asset, at.Asset)
	}
	for _, each := range s.waiting {
		at := each.at.Place()
		if before := s.books[at.Member].set(at.Position, each.quantity); before != each.quantity {
			s.undo.record(at, before, each.quantity)
		}
	}
	s.waiting = s.waiting[:0]
}

// A bookFiller gives books that have no positions all of them, in order. It fills each in the same large array, and then
// copies it to one of the right size. So a ledger that is being loaded leaves no garbage.
type bookFiller struct {
	book *Book
	// cells ends with a plain list of account's positions, from start on.
	cells, spare []cell
	account      uint64
	start        int
}

func (f *bookFiller) add(to *Book, e Entry) {
	if to != f.book || e.Account != f.account {
		f.begin(to, e.Account)
	}
	f.cells = append(f.cells, cellOf(e.Asset, e.Quantity))
}

func (f *bookFiller) begin(to *Book, account uint64) {
	if to == f.book {
		f.endAccount()
	} else {
		f.end()
		f.book, to.extents = to, make([]extent, to.Accounts.Size())
	}
	f.account, f.start = account, len(f.cells)
}

func (f *bookFiller) endAccount() {
	count := len(f.cells) - f.start
	if count > listSize {
		f.spare = append(f.spare[:0], f.cells[f.start:]...)
		f.cells = append(f.cells[:f.start], make([]cell, sizeFor(count))...)
		for _, c := range f.spare {
			table(f.cells[f.start:]).put(c)
		}
	}
	f.book.extents[f.account], f.book.Size = extent{uint32(f.start), uint32(sizeFor(count)), uint32(count)}, f.book.Size+count
}

func (f *bookFiller) end() {
	if b := f.book; b != nil {
		f.endAccount()
		f.book, f.cells, b.cells = nil, f.cells[:0], f.cells
		b.compact(len(b.cells))
	}
}
