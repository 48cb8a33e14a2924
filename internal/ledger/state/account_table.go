package state

import (
	"github.com/tidewater-clearing/tidewater/internal/ledger/btree"
	"github.com/tidewater-clearing/tidewater/internal/ledger/codec"
	"github.com/tidewater-clearing/tidewater/internal/ledger/rowlog"
)

// An AccountTable has a number other than zero for each of a few accounts. Each block has its own fork.
type AccountTable struct {
	btree.Tree[[1]uint64, uint32]
}

// Fork returns a table that may be changed. The original must never change again.
func (t *AccountTable) Fork() AccountTable { return AccountTable{t.Tree.Fork()} }

// Rows yields the rows from a key on.
func (t *AccountTable) Rows(key uint64) rowlog.Rows {
	return rowlog.RowsOf(t.From([1]uint64{key}), encodeAccountRow)
}

// Changed yields the rows that differ from an earlier version's.
func (t *AccountTable) Changed(since *AccountTable) rowlog.Rows {
	return rowlog.ChangedRows(btree.Changes(&since.Tree, &t.Tree), encodeAccountRow)
}

// Load makes the table from an earlier version, and the rows that read puts.
func (t *AccountTable) Load(read func(rowlog.Put) error, earlier *AccountTable) error {
	*t = earlier.Fork()
	return read(rowlog.PutInTree(&t.Tree, func(d *codec.Decoder, _ uint64) uint32 { return uint32(d.Number()) }))
}

func encodeAccountRow(e codec.Encoder, value uint32) { e.Numbers(uint64(value)) }
