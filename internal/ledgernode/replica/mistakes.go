package replica

import (
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// Mistakes make a replica compute wrong results, for rehearsing a bad upgrade. No released program has any.
type Mistakes interface {
	// Limits returns the limits under which the ledger is to execute a block, in place of the right ones.
	Limits(block *chain.Block, right ledger.Limits) ledger.Limits
	// AlsoCovers returns further bytes to mix into the running hash, or nil.
	AlsoCovers(*chain.Block) []byte
}
