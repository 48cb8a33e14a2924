package node

import (
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// host answers the core's questions about contents from the pool and the executor.
type host struct{ *node }

func (h host) Results(block chain.Hash) (chain.Results, bool) { return h.executor.resultsOf(block) }

func (h host) Holds(block *chain.Block) chain.Holding { return h.pool.Holds(block.Batches) }

func (h host) Select(branch []*chain.Block) []chain.Hash { return h.pool.Select(h.ordered(branch)) }

func (h host) Censors(candidate *chain.Block, branch []*chain.Block, heldBefore time.Time) bool {
	return h.pool.Censors(candidate.Batches, h.ordered(branch), h.realTime(heldBefore))
}

// ordered returns the batches that the chain has ordered and the pool doesn't
// yet know to be final. It takes in every executed block up to the branch, since
// the core sees a block final a moment before the pool hears of it.
func (h host) ordered(branch []*chain.Block) map[chain.Hash]bool {
	digests := map[chain.Hash]bool{}
	for _, block := range h.executor.withAncestors(branch) {
		for _, digest := range block.Batches {
			digests[digest] = true
		}
	}
	return digests
}
