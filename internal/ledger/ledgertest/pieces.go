package ledgertest

import (
	"io/fs"

	"github.com/tidewater-clearing/tidewater/internal/ledger/rowlog"
)

// Pieces keeps the pieces of checkpoints in memory.
type Pieces map[rowlog.Hash][]byte

// Keep is a rowlog.Keep.
func (p Pieces) Keep(hash rowlog.Hash, data []byte) { p[hash] = data }

// Fetch is a rowlog.Fetch.
func (p Pieces) Fetch(hash rowlog.Hash, room []byte) ([]byte, error) {
	if data, kept := p[hash]; kept {
		return append(room[:0], data...), nil
	}
	return nil, fs.ErrNotExist
}
