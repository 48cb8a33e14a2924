package replica

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/validator/mempool"
	"github.com/tidewater-clearing/tidewater/internal/validator/store"
)

// ErrUnsigned means that this validator fetched a block once it was final, without desks'
// signatures. An archive goes on to fetch those too.
var ErrUnsigned = errors.New("this validator doesn't have the block's signatures")

// SignedBatches returns a final block's batches with desks' signatures.
func (r *Replica) SignedBatches(height uint64) ([][]byte, error) {
	batches, err := r.store.Batches(height)
	if err != nil || !slices.ContainsFunc(batches, isUnsigned) {
		return batches, err
	}
	batches, err = r.store.RepairedBatches(height)
	if errors.Is(err, store.ErrNotFound) || slices.ContainsFunc(batches, isUnsigned) {
		return nil, fmt.Errorf("height %d: %w", height, ErrUnsigned)
	}
	return batches, err
}

func isUnsigned(encoded []byte) bool {
	batch, err := mempool.Decode(encoded)
	return err != nil || len(encoded) < batch.Size
}
