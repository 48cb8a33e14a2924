package node

import (
	"context"
	"os"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/api"
	"github.com/tidewater-clearing/tidewater/internal/batch"
	"github.com/tidewater-clearing/tidewater/internal/chain"
	"github.com/tidewater-clearing/tidewater/internal/rotor"
	"github.com/tidewater-clearing/tidewater/internal/stake"
)

// pool is either way of spreading instructions. batch.Pool documents the methods.
type pool interface {
	api.Pool
	Run(ctx context.Context) error
	Announce(nonce batch.Nonce)
	SetUplinks(uplinks []stake.Index)
	SetNextOpening(at time.Time, proposer stake.Index)
	SetProposing(proposing bool)
	SetBehind(behind bool)
	Holds(digests []chain.Hash) batch.Holding
	Changed() <-chan struct{}
	Fetch(digests []chain.Hash, from stake.Index)
	Select(exclude map[chain.Hash]bool) []chain.Hash
	Censors(named []chain.Hash, exclude map[chain.Hash]bool, heldBefore time.Time) bool
	Get(digest chain.Hash) *batch.Batch
	Retire(height uint64, digests []chain.Hash)
	Ages(digests []chain.Hash) (oldest, mean time.Duration)
	Stats() batch.Stats
}

// newPool makes the rival, for a comparison, if TIDEWATER_SPREADING is "rotor".
// All of a network's validators must use the same.
func (n *node) newPool(config batch.Config) (pool, error) {
	if os.Getenv("TIDEWATER_SPREADING") != "rotor" {
		return batch.New(config)
	}
	return rotor.New(config, func() (uint64, time.Time) {
		status := n.status.get()
		return status.Ratified + 1, n.realTime(status.Opening)
	})
}
