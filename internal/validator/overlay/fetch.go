package overlay

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

const (
	// askAtOnce is the number of peers that a relay asks for one block.
	askAtOnce = 8
	// A block names only its parent, so a relay that was cut off would need a round trip for each that it missed. It is
	// sent up to maxAncestors more with the one that it asks for, or as many as bring the answer to maxAncestryBytes.
	maxAncestors     = 15
	maxAncestryBytes = 64 << 10
)

// A want is a block that a certificate or a ratified child has named, or the change that a header has.
type want struct {
	block    chain.Hash
	attempts int
	askAt    time.Time
}

// requestBlocks asks the peer that named a missing block, and then others.
func (r *Router) requestBlocks() {
	missing := r.core.Missing()
	r.wants = slices.DeleteFunc(r.wants, func(w want) bool { return !slices.Contains(missing, w.block) })
	for _, block := range missing {
		if !slices.ContainsFunc(r.wants, func(w want) bool { return w.block == block }) {
			r.wants = append(r.wants, want{block: block})
		}
	}
	for i := range r.wants {
		w := &r.wants[i]
		if !r.clock.Due(w.askAt) {
			continue
		}
		source, ancestors := r.core.Lead(w.block)
		request := &BlockRequest{w.block, uint8(min(ancestors, maxAncestors))}
		if w.attempts == 0 && source != r.self && r.core.IsRelay(source) {
			r.send(request, source)
		} else {
			r.send(request, r.holders(max(0, w.attempts-1))...)
		}
		w.attempts++
		w.askAt = r.clock.After(r.askAgainWait(w.attempts))
	}
}

// holders returns whom to ask for a block. A relay goes through all the others, a few at a time.
func (r *Router) holders(attempt int) []stake.Index {
	if r.leaf != nil {
		return r.leaf.uplinks
	}
	relays := r.network().Collectors(r.core.Attempt().Height)
	first := attempt % ((len(relays) + askAtOnce - 1) / askAtOnce) * askAtOnce
	return relays[first:min(first+askAtOnce, len(relays))]
}

// serveBlock sends a relay the whole of a block, and a leaf its outline.
func (r *Router) serveBlock(to stake.Index, request *BlockRequest) {
	block, candidate := r.core.Block(request.Block), r.core.Candidate(request.Block)
	switch {
	case block == nil && candidate == nil:
		r.serveChange(to, request.Block)
	case !r.mayAnswer(r.allowances.blocks, to):
	case block == nil && r.core.IsRelay(to):
		r.send(&Candidate{Candidate: *candidate}, to)
	case block == nil:
	case !r.core.IsRelay(to):
		r.send(&Validated{block.Outline()}, to)
	case request.Ancestors > 0 && r.maySendBulk(to):
		r.sendBulk(r.ancestry(block, min(int(request.Ancestors), maxAncestors)), to)
	default:
		r.send(&Validated{block}, to)
	}
}

func (r *Router) serveChange(to stake.Index, hash chain.Hash) {
	if change := r.core.Change(hash); change != nil && r.maySendBulk(to) && r.mayAnswer(r.allowances.blocks, to) {
		r.sendBulk(&Proposed{change}, to)
	}
}

func (r *Router) ancestry(block *chain.Block, ancestors int) *Ancestry {
	var blocks []*chain.Block
	for size := 0; block != nil && len(blocks) <= ancestors && size < maxAncestryBytes; block = r.core.Block(block.Parent) {
		blocks, size = append(blocks, block), size+len(block.Append(nil))
	}
	return &Ancestry{blocks}
}
