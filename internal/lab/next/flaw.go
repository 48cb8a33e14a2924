package next

import (
	"encoding/binary"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// Flawed returns the mistakes of a bad build, in those blocks with instructions that its current flaw affects.
//
// It refuses every transfer that would open a position, so its receipts and its positions are really wrong.
// It also spoils the state's hash, so that even a block without such a transfer has wrong results.
func Flawed(current func() workload.Flaw) replica.Mistakes { return flawed(current) }

type flawed func() workload.Flaw

func (f flawed) affects(block *chain.Block) bool {
	return len(block.Batches) > 0 && f().Affects(time.UnixMilli(int64(block.Time)))
}

func (f flawed) Limits(block *chain.Block, right ledger.Limits) ledger.Limits {
	if f.affects(block) {
		right.Positions = 0
	}
	return right
}

func (f flawed) AlsoCovers(block *chain.Block) []byte {
	if !f.affects(block) {
		return nil
	}
	return binary.AppendVarint(nil, int64(f().Variant))
}
