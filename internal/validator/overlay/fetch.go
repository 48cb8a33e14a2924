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

// A fetcher asks for the blocks that the core lacks, and serves those that peers ask for.
type fetcher struct {
	*station
	allowances *allowances

	wants []want
}

// A want is the search for a missing block or change, by its hash. A certificate or a ratified child named the block,
// or a header named the change.
type want struct {
	block    chain.Hash
	attempts int
	askAt    time.Time
}

// requestBlocks asks the peer that named a missing block, and then others.
func (f *fetcher) requestBlocks() {
	missing := f.core.Missing()
	f.wants = slices.DeleteFunc(f.wants, func(w want) bool { return !slices.Contains(missing, w.block) })
	for _, block := range missing {
		if !slices.ContainsFunc(f.wants, func(w want) bool { return w.block == block }) {
			f.wants = append(f.wants, want{block: block})
		}
	}
	for i := range f.wants {
		w := &f.wants[i]
		if !f.clock.Due(w.askAt) {
			continue
		}
		source, ancestors := f.core.Lead(w.block)
		request := &BlockRequest{w.block, uint8(min(ancestors, maxAncestors))}
		if w.attempts == 0 && source != f.self && f.core.IsRelay(source) {
			f.send(request, source)
		} else {
			f.send(request, f.holders(w.block)...)
		}
		w.attempts++
		w.askAt = f.clock.After(f.waits.AskAgain(w.attempts))
	}
}

// holders returns whom to ask for a block. A leaf asks its uplinks, and a relay draws other relays in secret. If
// relays were asked in a public order, a faulty proposer could show the whole of its block only to those that come
// last, and stall the closing height.
func (f *fetcher) holders(block chain.Hash) []stake.Index {
	if !f.isRelay() {
		return f.uplinks.List()
	}
	table, signers := f.network().Table, f.core.Signers(block)
	// During a change, a relay of the new table may have no stake to be drawn by.
	relays := slices.DeleteFunc(slices.Clone(f.network().Relays()), func(relay stake.Index) bool { return table.Of(relay) == 0 })
	relays = table.Order(f.seeds.Next(), relays)
	first := min(askAnyone, len(relays))
	others := slices.DeleteFunc(relays[first:], func(relay stake.Index) bool { return !signers.Has(relay) })
	return relays[:first+min(askSigners, len(others))]
}

// serveBlock sends a relay the whole of a block, and a leaf its outline.
func (f *fetcher) serveBlock(to stake.Index, request *BlockRequest) {
	block, candidate := f.core.Block(request.Block), f.core.Candidate(request.Block)
	switch {
	case block == nil && candidate == nil:
		f.serveChange(to, request.Block)
	case !f.allowances.mayAnswer(f.allowances.blocks, to):
	case block == nil && f.core.IsRelay(to):
		f.send(&Candidate{Candidate: *candidate}, to)
	case block == nil:
	case !f.core.IsRelay(to):
		f.send(&Validated{block.Outline()}, to)
	case request.Ancestors > 0 && f.allowances.maySendBulk(to):
		f.allowances.sendBulk(f.ancestry(block, min(int(request.Ancestors), maxAncestors)), to)
	default:
		f.send(&Validated{block}, to)
	}
}

func (f *fetcher) serveChange(to stake.Index, hash chain.Hash) {
	if change := f.core.Changes().Change(hash); change != nil && f.allowances.maySendBulk(to) && f.allowances.mayAnswer(f.allowances.blocks, to) {
		f.allowances.sendBulk(&Proposed{change}, to)
	}
}

func (f *fetcher) ancestry(block *chain.Block, ancestors int) *Ancestry {
	var blocks []*chain.Block
	for size := 0; block != nil && len(blocks) <= ancestors && size < maxAncestryBytes; block = f.core.Block(block.Parent) {
		blocks, size = append(blocks, block), size+len(block.Append(nil))
	}
	return &Ancestry{blocks}
}
