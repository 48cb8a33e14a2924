package consensus

import (
	"math"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/link/forest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// A block of transfers should have only one closing block. But two builds may give it different results, and both get
// an Execute certificate if enough ledger nodes sign under each in turn, as when operators take a bad upgrade back.
// The Once rule lets a validator ratify only one of the two, so with the votes split neither would ever be ratified.
//
// So a relay that has seen two closing blocks of one iteration signs Execute for a retry: the closing block that its
// ledger node now gives, in a higher iteration. The signing rules treat that as they do any other iteration. Nothing
// but two certificates leads to a retry, so neither a timeout nor a third of stake can bring one about.
//
// Early votes can be split in the same way, if two blocks of iteration 0 were validated. But a faulty proposer can get
// Execute certificates for two candidates, so closing blocks with different parents count only in a stall.

// retryStep is how far a retry's iteration is above the last. No block of transfers gets that far, since each wave is
// longer than the one before. So a retry never shares an iteration with the closing block of a rival parent.
const retryStep = 1024 * chain.WaveLength

// retried returns a closing block's header, in the iteration after the highest in which its parent has two closing
// blocks, if there is one.
func (h *height) retried(closing chain.Header) chain.Header {
	for _, block := range h.validated {
		if block.Parent == closing.Parent && h.isDisputed(block.Block) && block.Iteration <= math.MaxUint32-retryStep {
			closing.Iteration = block.Iteration + retryStep
		}
	}
	return closing
}

// mayBeDisputed reports whether a closing block is worth showing even to a peer that has one of its iteration, since
// the peer's may be another. That is so in a stall, for the blocks of the latest retry.
func (h *height) mayBeDisputed(block *offer) bool {
	return chain.IsClosing(block.Height) && block.ParentIteration == forest.PlaceOf(h.forest.Tip()).Iteration && h.isStalled() &&
		len(h.validated.at(block.Iteration+retryStep)) == 0
}

// IsDisputed reports whether a block is one of two closing blocks here that compete for one iteration.
func (c *Core) IsDisputed(block *chain.Block) bool { return c.height.isDisputed(block) }

func (h *height) isDisputed(block *chain.Block) bool {
	rivals := slices.Clone(h.validated.at(block.Iteration))
	if !h.maySplitEarly(block) {
		rivals = slices.DeleteFunc(rivals, func(rival *offer) bool { return rival.Parent != block.Parent })
	}
	return chain.IsClosing(block.Height) && len(rivals) > 1
}

func (h *height) maySplitEarly(closing *chain.Block) bool {
	return closing.Iteration == 0 && h.network.MayBePaced() && h.isStalled()
}
