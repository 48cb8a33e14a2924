package ledger

import (
	"bufio"
	"encoding/binary"
	"io"

	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// A snapshot is its block's time, the pending amendments, the members, what the ledger remembers of refs, the assets,
// their owners, the books, the open trades, the payouts and its table of contents, in that order. The file of opening
// positions has the assets and the books alone. A book is a member's accounts, and then its positions. Equal states
// have equal bytes, since validators agree on their hash.

const bufferSize = 64 << 10

// Snapshot is the state after one block, held still while later blocks run.
type Snapshot struct {
	ledger *Ledger
	at     *layer
	// Contents is set by Write.
	Contents Contents
}

// Snapshot holds the state after the newest block. Until Release is called, the ledger keeps the undo log of every
// later block, so that this state can still be read.
func (l *Ledger) Snapshot() *Snapshot {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.tip().snapshots++
	return &Snapshot{ledger: l, at: l.tip()}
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
	out := &countingWriter{Writer: w}
	e := encoder{bufio.NewWriterSize(out, bufferSize)}
	offset := func() uint64 { return out.count + uint64(e.Buffered()) }
	e.numbers(uint64(s.at.time))
	e.sized(s.at.amendments.Append(nil))
	e.members(s.at.members)
	e.refs(s.at.refs)
	s.Contents = Contents{assets: offset()}
	e.assets(s.at.assets)
	e.numbers(s.at.assets.owners...)
	e.number(len(s.at.members.list))
	book := newBook()
	for index, holder := range s.at.members.list {
		s.ledger.mutex.Lock()
		s.ledger.copyBook(book, s.at, uint32(index))
		s.ledger.mutex.Unlock()
		summary := BookSummary{Member: holder.id, List: hashList(book, s.at.assets), offset: offset()}
		var err error
		if summary.marks, err = e.book(holder.id, book); err != nil {
			return err
		}
		s.Contents.Books = append(s.Contents.Books, summary)
	}
	e.register(s.at.register)
	e.payouts(s.at.payouts)
	e.agenda(s.at.agenda)
	e.contents(s.Contents, offset())
	return e.Flush()
}

// encoder writes the parts of a snapshot. Its methods needn't check each write, since a bufio.Writer remembers its
// first error and returns it from Flush.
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
		e.numbers(member.id, uint64(member.assetsMade), uint64(member.extraRoom), member.suspendedAt, uint64(len(member.keys)))
		e.Write(wire.AppendBool(e.AvailableBuffer(), member.suspended))
		e.Write(wire.AppendBytes(e.AvailableBuffer(), member.bic))
		for _, version := range member.keys {
			e.Write(version.key[:])
			e.Write(version.origin[:])
			e.numbers(version.height)
		}
		e.notice(member.notice)
	}
	e.roles(m.roles)
}

func (e encoder) assets(a *assets) {
	e.number(len(a.codes))
	e.numbers(a.codes...)
}

// book returns the marks from which what it has written can be read.
func (e encoder) book(member uint64, b *book) (marks []mark, _ error) {
	var account, count, written uint64
	out := make([]byte, 0, maxPageEntries*3*binary.MaxVarintLen64)
	e.numbers(member)
	e.accounts(&b.accounts)
	e.number(b.size)
	for entries := range b.all() {
		out = out[:0]
		for _, held := range entries {
			if count%markEvery == 0 && count > 0 {
				marks = append(marks, mark{account, uint64(b.accounts.starts[account/groupSize]), written + uint64(len(out))})
			}
			out = binary.AppendUvarint(out, held.account-account)
			out = binary.AppendUvarint(out, uint64(held.asset))
			out, account, count = binary.AppendUvarint(out, held.quantity), held.account, count+1
		}
		if _, err := e.Write(out); err != nil {
			return nil, err
		}
		written += uint64(len(out))
	}
	return marks, nil
}
