package overlay

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

const (
	// A relay that seeks a block asks askSigners of the relays that signed for it, and askAnyone drawn from all
	// relays. Four-fifths of a Check certificate's stake may be faulty, and then one try in fifty reaches nobody who
	// has the block and will send it.
	askSigners, askAnyone = 12, 8
	// A block names only its parent, so a relay that was cut off would need a round trip for each block that it
	// missed. So the block that it asks for comes with up to maxAncestors of its ancestors, or as many as bring the
	// answer to maxAncestryBytes.
	maxAncestors     = 15
	maxAncestryBytes = 64 << 10
)

// A want is the search for a missing block or change, by its hash. A certificate or a ratified child named the block,
// or a header named the change.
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
			r.send(request, r.holders(w.block)...)
		}
		w.attempts++
		w.askAt = r.clock.After(r.waits.AskAgain(w.attempts))
	}
}

// holders returns whom to ask for a block. A leaf asks its uplinks, and a relay draws other relays in secret. If
// relays were asked in a public order, a faulty proposer could show the whole of its block only to those that come
// last, and stall the closing height.
func (r *Router) holders(block chain.Hash) []stake.Index {
	if r.leaf != nil {
		return r.leaf.uplinks.List()
	}
	table, signers := r.network().Table, r.core.Signers(block)
	// During a change, a relay of the new table may have no stake to be drawn by.
	relays := slices.DeleteFunc(slices.Clone(r.network().Relays()), func(relay stake.Index) bool { return table.Of(relay) == 0 })
	relays = table.Order(r.seeds.Next(), relays)
	first := min(askAnyone, len(relays))
	others := slices.DeleteFunc(relays[first:], func(relay stake.Index) bool { return !signers.Has(relay) })
	return relays[:first+min(askSigners, len(others))]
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
