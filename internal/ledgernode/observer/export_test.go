package observer

import (
	"context"
	"errors"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/mempool"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// Checks returns how many checks of batches the observer remembers.
func (o *Observer) Checks() int {
	o.checks.mutex.Lock()
	defer o.checks.mutex.Unlock()
	return len(o.checks.byDigest)
}

// Restore takes a block as if a relay had sent it for a repair, and reports whether it was stored.
func (o *Observer) Restore(final chain.FinalBlock) bool {
	block := &wholeBlock{FinalBlock: final, outcomes: must.Get(o.replica.StoredOutcomes(final.Height))}
	for _, data := range must.Get(o.replica.SignedBatches(final.Height)) {
		block.batches = append(block.batches, must.Get(mempool.Decode(data)))
	}
	return errors.Is(o.restore(block), errRepaired)
}

// Repair makes one try at a gap.
func (o *Observer) Repair(ctx context.Context, gap store.Gap) { o.repair(ctx, gap) }

// FindNonceAt acts as if that block held the observer's nonce.
func (o *Observer) FindNonceAt(height uint64) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.freshAt = height
}
