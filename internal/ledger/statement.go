package ledger

import (
	"crypto/sha256"
	"maps"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/ledger/codec"
	"github.com/tidewater-clearing/tidewater/internal/ledger/rowlog"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// A statement is proven by the hash of the member's whole list of positions. Hashing every list at every checkpoint would
// cost more than all else together, so a long list that keeps changing is hashed only at every few. Between those, the
// member's statement is as of the last.
const (
	// A list of n positions is hashed at one checkpoint in 1 + n/positionsPerTurn, and at least in one of MostTurns.
	positionsPerTurn, MostTurns = 4096, 16
	// markEvery is how many positions lie between two marks.
	markEvery = 16384
)

// A BookSummary is the hash of a member's positions, as package portfolio lists them.
type BookSummary struct {
	Member uint64
	List   [32]byte
	// Height and Time are those of the last checkpoint at which that list is known to have been the member's.
	Height, Time uint64
	positions    int
	// marks let a reader start within the list. The nth is the last of its first n times markEvery positions.
	marks []state.Figure
}

func (s *Snapshot) summarise(previous Saved) []BookSummary {
	logs, books := s.undoSince(previous.Snapshot), make([]BookSummary, len(s.at.Members.List))
	copy(books, previous.Books)
	for member := range uint32(len(books)) {
		book := &books[member]
		changed := int(member) >= len(previous.Books) || book.Height != previous.Height ||
			slices.ContainsFunc(logs, func(log state.UndoLog) bool { return log.HasWritten(member) })
		if !changed {
			book.Height, book.Time = s.at.Height, uint64(s.at.Time)
		} else if turns := min(1+book.positions/positionsPerTurn, MostTurns); (previous.number+uint64(member))%uint64(turns) == 0 {
			*book = s.hashList(member)
		}
	}
	return books
}

func (s *Snapshot) hashList(member uint32) BookSummary {
	book := BookSummary{Member: s.at.Members.List[member].ID, Height: s.at.Height, Time: uint64(s.at.Time)}
	sum, l := sha256.New(), state.Lister{Accounts: new(s.accounts(member)), Codes: s.at.Assets.Codes}
	var list []byte
	for entries := range s.positions(member, state.Position{}) {
		for some := range slices.Chunk(entries, state.EntriesAtOnce) {
			list = l.AppendAll(list[:0], some)
			sum.Write(list)
		}
		for next := markEvery*(len(book.marks)+1) - book.positions; next <= len(entries); next += markEvery {
			book.marks = append(book.marks, state.Place{Member: member, Position: entries[next-1].Position}.Figure())
		}
		book.positions += len(entries)
	}
	sum.Sum(book.List[:0])
	return book
}

// encodeSummaries gives the same bytes for as long as no list changes.
func encodeSummaries(books []BookSummary, height uint64) []byte {
	e := codec.NewEncoder()
	for _, book := range books {
		e.Write(book.List[:])
		if e.Numbers(book.Member, uint64(book.positions), height-book.Height); book.Height != height {
			e.Numbers(book.Time)
		}
		for _, mark := range book.marks {
			e.Numbers(uint64(mark))
		}
	}
	return e.Bytes()
}

// Summaries reads the summaries of the members' books, given the time of the checkpoint's block.
func (c *Checkpoint) Summaries(time uint64, fetch rowlog.Fetch) (books []BookSummary, _ error) {
	data, err := rowlog.Join(c.books, fetch)
	if err != nil {
		return nil, err
	}
	d := codec.DecoderOf(data)
	for len(d.Window) > 0 {
		book := BookSummary{List: [32]byte(d.Take(sha256.Size)), Member: d.Number(), positions: int(d.Number()), Height: c.Height - d.Number(), Time: time}
		if book.Height != c.Height {
			book.Time = d.Number()
		}
		for len(book.marks) < book.positions/markEvery && d.Err == nil {
			book.marks = append(book.marks, state.Figure(d.Number()))
		}
		books = append(books, book)
	}
	return books, d.Err
}

// List returns part of a book's list of positions: at most limit of them, after the first skip. It says whether more
// follow. The checkpoint must be that of the book's height, and the ledger must have committed that. It reads only the
// rows between two marks, so a page takes no longer for being late in a long list.
func (l *Ledger) List(c *Checkpoint, book BookSummary, skip, limit int, fetch rowlog.Fetch) (list []byte, more bool, _ error) {
	l.mutex.Lock()
	final := l.layers[l.final]
	member, _ := final.Members.Index(book.Member)
	lister := state.Lister{Accounts: new(l.store.Books[member].Accounts.Names()), Codes: final.Assets.Codes}
	l.mutex.Unlock()

	skip = min(skip, book.positions)
	end, passed := skip+min(limit, book.positions-skip), skip/markEvery
	span := rowlog.Span{First: uint64(state.Place{Member: member}.Figure()), Last: uint64(state.Place{Member: member + 1}.Figure()) - 1}
	if passed > 0 {
		span.First, lister.Account = uint64(book.marks[passed-1])+1, book.marks[passed-1].Place().Account+1
	}
	if next := (end - 1) / markEvery; next < len(book.marks) {
		span.Last = uint64(book.marks[next])
	}
	held := map[uint64]uint64{}
	err := rowlog.Take(c.logs[positionsTable].Whole(span), fetch, func(key uint64, value []byte) (err error) {
		if held[key], err = state.ReadQuantity(value); held[key] == 0 {
			delete(held, key)
		}
		return err
	})
	for i, key := range slices.Sorted(maps.Keys(held)) {
		if at, index := state.Figure(key).Place(), passed*markEvery+i; index < skip {
			lister.Account = at.Account + 1
		} else if index < end {
			list = lister.Append(list, state.Entry{Position: at.Position, Quantity: held[key]})
		}
	}
	return list, end < book.positions, err
}
