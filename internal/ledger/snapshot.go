package ledger

import (
	"encoding/binary"
	"io"
	"iter"
	"math"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/ledger/codec"
	"github.com/tidewater-clearing/tidewater/internal/ledger/payouts"
	"github.com/tidewater-clearing/tidewater/internal/ledger/rowlog"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
	"github.com/tidewater-clearing/tidewater/internal/ledger/trades"
	"github.com/tidewater-clearing/tidewater/internal/ledger/users"
)

// The state is saved as a head and some tables. The head is all that is small, and is saved whole. What can be large is
// in a table: see tables.go. Equal states have equal bytes, since validators agree on their hash.

// Snapshot is the state after one block, held still while later blocks run. Only one goroutine may read it at a time.
type Snapshot struct {
	ledger *Ledger
	at     *layer
	// room and list are memory that one reading leaves to the next.
	room entryRoom
	list []byte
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

// Write writes the whole state as one stream, for Restore: the head's sections, and then each table's pieces and an empty
// one, all with their lengths. It holds up execution only for moments, so w may be as slow as it likes.
func (s *Snapshot) Write(w io.Writer) (err error) {
	write := func(data []byte) {
		for _, part := range [...][]byte{binary.AppendUvarint(nil, uint64(len(data))), data} {
			if err == nil {
				_, err = w.Write(part)
			}
		}
	}
	for _, section := range s.head() {
		write(section)
	}
	for _, t := range tables {
		for _, piece := range rowlog.Pack(t.from(s, 0)) {
			write(piece)
		}
		write(nil)
	}
	return err
}

// A head has three sections, so that one which hasn't changed needn't be stored again: the times, which always have, the
// memory of refs, and the rest. loading.load reads them.
type head [3][]byte

// restSection is the last. It ends with the agenda's events, of which a backlog makes millions.
const restSection = len(head{}) - 1

func (s *Snapshot) head() head {
	h := s.headBeforeEvents()
	h[restSection] = s.at.Agenda.AppendEvents(h[restSection], 0, s.at.Agenda.Len())
	return h
}

func (s *Snapshot) headBeforeEvents() head {
	times, remembered, rest := codec.NewEncoder(), codec.NewEncoder(), codec.NewEncoder()
	times.Numbers(uint64(s.at.Time), uint64(s.at.Clock))
	trades.Encode(times, s.at.register)
	encodeRefs(remembered, s.at.refs)
	rest.Sized(s.at.amendments.Append(nil))
	state.EncodeMembers(rest, s.at.Members)
	payouts.Encode(rest, s.at.payouts)
	users.Encode(rest, s.at.users)
	state.EncodeHolidays(rest, s.at.Holidays, s.at.HolidayHeights)
	state.EncodeCutOffs(rest, s.at.CutOffs)
	state.EncodeAgenda(rest, s.at.Agenda)
	return head{times.Bytes(), remembered.Bytes(), rest.Bytes()}
}

// undoBetween returns the logs of the blocks after one layer, up to another. The mutex must be held.
func (l *Ledger) undoBetween(after, last *layer) (logs []state.UndoLog) {
	for _, each := range l.layers[slices.Index(l.layers, after)+1 : slices.Index(l.layers, last)+1] {
		logs = append(logs, each.undo)
	}
	return logs
}

// undoSince returns the logs of the blocks that lead from an earlier snapshot to this one.
func (s *Snapshot) undoSince(earlier *Snapshot) (logs []state.UndoLog) {
	s.locked(func() { logs = s.ledger.undoBetween(earlier.at, s.at) })
	return logs
}

// accounts returns a directory that can't look an account up.
func (s *Snapshot) accounts(member uint32) (accounts state.Directory) {
	s.locked(func() {
		l := s.ledger
		accounts = l.store.Books[member].Accounts.Copy()
		for _, undo := range slices.Backward(l.undoBetween(s.at, l.tip())) {
			undo.RevertAccounts(member, &accounts)
		}
	})
	return accounts
}

// positions yields a member's positions in order, from the first on, some at a time.
func (s *Snapshot) positions(member uint32, first state.Position) iter.Seq[[]state.Entry] {
	const atOnce = 1 << 15 // Execution waits a millisecond for so many.
	end := state.Position{Account: math.MaxUint64}
	return func(yield func([]state.Entry) bool) {
		for read := (state.Span{End: first}); read.End != end; {
			var entries []state.Entry
			entries, read = s.ledger.entriesAt(s.locked, &s.room, s.at, s.at.Members.List[member].ID, state.Span{From: read.End, End: end}, atOnce)
			if !yield(entries) {
				return
			}
		}
	}
}
