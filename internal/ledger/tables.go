package ledger

import (
	"encoding/binary"

	"github.com/tidewater-clearing/tidewater/internal/ledger/rowlog"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// A table is a part of the state that can be too large to save whole at each checkpoint. To make one of a tree, use
// rowlog's RowsOf, ChangedRows and PutInTree.
type table struct {
	// from yields its rows from a key on, and changed those that the blocks since an earlier snapshot have changed.
	from    func(s *Snapshot, key uint64) rowlog.Rows
	changed func(s, since *Snapshot) rowlog.Rows
	// load starts from the table of l.base or l.tip, and takes the rows that read puts.
	load func(l *loading, read func(rowlog.Put) error) error
}

// A table needs only those before it to have been loaded. The accounts need none, and the last needs only the accounts.
var tables = [...]table{{
	from:    func(s *Snapshot, key uint64) rowlog.Rows { return s.at.AssetsFrom(key) },
	changed: func(s, since *Snapshot) rowlog.Rows { return s.at.ChangedAssets(&since.at.Version) },
	load:    func(l *loading, read func(rowlog.Put) error) error { return l.LoadAssets(read, &l.base.Version) },
}, accountsTable: {
	from: func(s *Snapshot, key uint64) rowlog.Rows {
		return state.AccountsFrom(key, len(s.at.Members.List), s.accounts)
	},
	changed: func(s, since *Snapshot) rowlog.Rows { return state.WrittenAccounts(s.undoSince(since), s.accounts) },
	load: func(l *loading, read func(rowlog.Put) error) error {
		return state.LoadAccounts(read, l.books, l.record)
	},
}, positionsTable: {
	from:    (*Snapshot).positionsFrom,
	changed: func(s, since *Snapshot) rowlog.Rows { return state.WrittenPositions(s.undoSince(since)) },
	load: func(l *loading, read func(rowlog.Put) error) error {
		return state.LoadPositions(read, l.books, len(l.Assets.Codes), l.record)
	},
}, {
	from:    func(s *Snapshot, key uint64) rowlog.Rows { return s.at.refs.From(key) },
	changed: func(s, since *Snapshot) rowlog.Rows { return s.at.refs.Changed(since.at.refs) },
	load: func(l *loading, read func(rowlog.Put) error) (err error) {
		l.refs, err = l.remembered.Load(read)
		return err
	},
}, {
	from:    func(s *Snapshot, key uint64) rowlog.Rows { return s.at.Terms.From(key) },
	changed: func(s, since *Snapshot) rowlog.Rows { return s.at.Terms.Changed(&since.at.Terms) },
	load:    func(l *loading, read func(rowlog.Put) error) error { return l.Terms.Load(read, &l.base.Terms) },
}, {
	from:    func(s *Snapshot, key uint64) rowlog.Rows { return s.at.Pledges.Rows(key) },
	changed: func(s, since *Snapshot) rowlog.Rows { return s.at.Pledges.Changed(&since.at.Pledges) },
	load:    func(l *loading, read func(rowlog.Put) error) error { return l.Pledges.Load(read, &l.base.Pledges) },
}, {
	from:    func(s *Snapshot, key uint64) rowlog.Rows { return s.at.CashAccounts.Rows(key) },
	changed: func(s, since *Snapshot) rowlog.Rows { return s.at.CashAccounts.Changed(&since.at.CashAccounts) },
	load: func(l *loading, read func(rowlog.Put) error) error {
		return l.CashAccounts.Load(read, &l.base.CashAccounts)
	},
}, {
	from:    func(s *Snapshot, key uint64) rowlog.Rows { return s.at.register.From(key) },
	changed: func(s, since *Snapshot) rowlog.Rows { return s.at.register.Changed(since.at.register) },
	load: func(l *loading, read func(rowlog.Put) error) (err error) {
		if err = l.register.Load(read, l.Members, l.books, l.calendar, l.beside); err == nil && l.record == nil {
			l.queues = l.register.Index(l.Time, l.beside)
		}
		return err
	},
}}

const accountsTable, positionsTable = 1, 2

func (s *Snapshot) positionsFrom(key uint64) rowlog.Rows {
	return func(yield func(uint64, []byte) bool) {
		var room [binary.MaxVarintLen64]byte
		for at := state.Figure(key).Place(); int(at.Member) < len(s.at.Members.List); at = (state.Place{Member: at.Member + 1}) {
			for entries := range s.positions(at.Member, at.Position) {
				for _, held := range entries {
					if at.Position = held.Position; !yield(uint64(at.Figure()), state.AppendQuantity(room[:0], held.Quantity)) {
						return
					}
				}
			}
		}
	}
}
