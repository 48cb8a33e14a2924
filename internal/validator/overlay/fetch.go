package overlay

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// askAtOnce is the number of peers that a relay asks for one block.
const askAtOnce = 8

// A want is a block that a certificate or a ratified child has named, or the change that a header has.
type want struct {
	block    chain.Hash
	attempts int
	askAt    time.Time
}

// requestBlocks asks the peer that named a missing block, and then others.
func (r *Router) requestBlocks() {
	missing, source := r.core.Missing()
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
		if w.attempts == 0 && source != r.self && r.core.IsRelay(source) {
			r.send(&BlockRequest{w.block}, source)
		} else {
			r.send(&BlockRequest{w.block}, r.holders(max(0, w.attempts-1))...)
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

func (r *Router) serveBlock(to stake.Index, hash chain.Hash) {
	if block := r.core.Block(hash); block != nil && r.mayAnswer(r.allowances.blocks, to) {
		r.sendBlock(block, to)
	} else if change := r.core.Change(hash); change != nil && r.maySendBulk(to) && r.mayAnswer(r.allowances.blocks, to) {
		r.sendBulk(&Proposed{change}, to)
	}
}
