package ledger

import (
	"bufio"
	"io"

	"github.com/tidewater-clearing/tidewater/internal/ledger/codec"
	"github.com/tidewater-clearing/tidewater/internal/ledger/payouts"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
	"github.com/tidewater-clearing/tidewater/internal/ledger/trades"
	"github.com/tidewater-clearing/tidewater/internal/ledger/users"
)

// A snapshot is its block's time, the pending amendments, the members, what the ledger remembers of refs, the assets,
// their owners, the books, the open trades, the payouts, the users and its table of contents, in that order. The file of opening
// positions has the assets and the books alone. A book is a member's accounts, and then its positions. Equal states
// have equal bytes, since validators agree on their hash.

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
	e := codec.Encoder{Writer: bufio.NewWriterSize(out, codec.BufferSize)}
	offset := func() uint64 { return out.count + uint64(e.Buffered()) }
	e.Numbers(uint64(s.at.Time), uint64(s.at.Clock))
	e.Sized(s.at.amendments.Append(nil))
	state.EncodeMembers(e, s.at.Members)
	encodeRefs(e, s.at.refs)
	s.Contents = Contents{assets: offset()}
	state.EncodeAssets(e, s.at.Assets)
	e.Numbers(s.at.Assets.Owners...)
	e.Number(len(s.at.Members.List))
	book := state.NewBook()
	for index, holder := range s.at.Members.List {
		s.ledger.mutex.Lock()
		s.ledger.copyBook(book, s.at, uint32(index))
		s.ledger.mutex.Unlock()
		summary := BookSummary{Member: holder.ID, List: state.HashList(book, s.at.Assets), offset: offset()}
		var err error
		if summary.marks, err = state.EncodeBook(e, holder.ID, book); err != nil {
			return err
		}
		s.Contents.Books = append(s.Contents.Books, summary)
	}
	trades.Encode(e, s.at.register)
	payouts.Encode(e, s.at.payouts)
	users.Encode(e, s.at.users)
	state.EncodeTerms(e, &s.at.Terms)
	state.EncodeAgenda(e, s.at.Agenda)
	encodeContents(e, s.Contents, offset())
	return e.Flush()
}
