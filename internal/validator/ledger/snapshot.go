package ledger

import (
	"bufio"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// A snapshot is the members, the unmatched instructions, the assets, their
// owners and the books, in that order. An opening is the assets and the books
// alone. Equal states have equal bytes, since validators agree on their hash.

const bufferSize = 64 << 10

// Snapshot is the state after one block, held still while later blocks run.
type Snapshot struct {
	ledger *Ledger
	at     *layer
}

// Snapshot holds the state after the newest block. Until Release, the ledger
// keeps the way back to it from every later block.
func (l *Ledger) Snapshot() *Snapshot {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.tip().snapshots++
	return &Snapshot{l, l.tip()}
}

// Release ends the snapshot.
func (s *Snapshot) Release() {
	s.ledger.mutex.Lock()
	defer s.ledger.mutex.Unlock()
	s.at.snapshots--
	s.ledger.trim()
}

// Write encodes the snapshot. It holds up execution only to copy one member's
// book at a time, so w may be as slow as it likes.
func (s *Snapshot) Write(w io.Writer) error {
	e := encoder{bufio.NewWriterSize(w, bufferSize)}
	e.members(s.at.members)
	waiting := s.at.unmatched.all()
	e.number(len(waiting))
	for _, body := range waiting {
		e.Write(wire.AppendBytes(e.AvailableBuffer(), body))
	}
	e.assets(s.at.assets)
	e.numbers(s.at.assets.owners...)
	e.number(len(s.at.members.list))
	book := newBook()
	for index, holder := range s.at.members.list {
		s.ledger.mutex.Lock()
		s.ledger.copyBook(book, s.at, uint32(index))
		s.ledger.mutex.Unlock()
		if err := e.book(holder.id, book); err != nil {
			return err
		}
	}
	return e.Flush()
}

// WriteOpening encodes the positions that a chain starts from, and returns the
// hash by which its genesis file names them. Holdings of one asset in one
// account add up, and their order does not matter.
func WriteOpening(w io.Writer, holdings []Holding) ([32]byte, error) {
	known, err := assetsOf(holdings)
	if err != nil {
		return [32]byte{}, err
	}
	books, err := booksOf(holdings, known)
	if err != nil {
		return [32]byte{}, err
	}
	sum := sha256.New()
	e := encoder{bufio.NewWriterSize(io.MultiWriter(w, sum), bufferSize)}
	e.assets(known)
	e.number(len(books))
	for _, member := range slices.Sorted(maps.Keys(books)) {
		if err := e.book(member, books[member]); err != nil {
			return [32]byte{}, err
		}
	}
	err = e.Flush()
	return [32]byte(sum.Sum(nil)), err
}

func assetsOf(holdings []Holding) (*assets, error) {
	codes := map[uint64]bool{}
	for i, holding := range holdings {
		if err := instruction.CheckAsset(holding.Asset); err != nil {
			return nil, fmt.Errorf("holding %d: %w", i, err)
		}
		codes[assetCode(holding.Asset)] = true
	}
	if len(codes) > standardLimits.Assets {
		return nil, fmt.Errorf("holdings: more than %d assets", standardLimits.Assets)
	}
	known := new(assets)
	for _, code := range slices.Sorted(maps.Keys(codes)) {
		known.add(code)
	}
	return known, nil
}

func booksOf(holdings []Holding, known *assets) (map[uint64]*book, error) {
	books := map[uint64]*book{}
	for i, holding := range holdings {
		b := books[holding.Account.Member]
		if b == nil {
			b = newBook()
			books[holding.Account.Member] = b
		}
		at := position{holding.Account.Number, known.index(assetCode(holding.Asset))}
		var near hint
		held := b.get(at, &near)
		if holding.Quantity > MaxPosition-held {
			return nil, fmt.Errorf("holding %d: quantity: the position is over %d", i, uint64(MaxPosition))
		}
		b.set(at, near, held+holding.Quantity)
		if b.size > standardLimits.Positions {
			return nil, fmt.Errorf("holding %d: member %d has more than %d positions", i, holding.Account.Member, standardLimits.Positions)
		}
	}
	return books, nil
}

// encoder relies on bufio.Writer's errors being sticky.
type encoder struct{ *bufio.Writer }

func (e encoder) number(n int) { e.numbers(uint64(n)) }

func (e encoder) numbers(values ...uint64) {
	out := e.AvailableBuffer()
	for _, value := range values {
		out = binary.AppendUvarint(out, value)
	}
	e.Write(out)
}

func (e encoder) members(m *members) {
	e.number(len(m.list))
	for _, member := range m.list {
		e.numbers(member.id, uint64(len(member.keys)))
		e.Write(wire.AppendBool(e.AvailableBuffer(), member.suspended))
		e.Write(wire.AppendBytes(e.AvailableBuffer(), member.bic))
		for _, version := range member.keys {
			e.Write(version.key[:])
			e.Write(version.origin[:])
		}
		e.notice(member.notice)
	}
	e.roles(m.roles)
}

func (e encoder) assets(a *assets) {
	e.number(len(a.codes))
	e.numbers(a.codes...)
}

func (e encoder) book(member uint64, b *book) error {
	var account uint64
	out := make([]byte, 0, maxPageEntries*3*binary.MaxVarintLen64)
	e.numbers(member, uint64(b.size))
	for entries := range b.all() {
		out = out[:0]
		for _, held := range entries {
			out = binary.AppendUvarint(out, held.account-account)
			out = binary.AppendUvarint(out, uint64(held.asset))
			out, account = binary.AppendUvarint(out, held.quantity), held.account
		}
		if _, err := e.Write(out); err != nil {
			return err
		}
	}
	return nil
}
