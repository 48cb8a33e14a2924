package consensus

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

const (
	// maxWanted bounds the blocks being asked for; the oldest request gives way.
	maxWanted = 16
	// askAtOnce is the number of peers that a relay asks for one block.
	askAtOnce = 8
)

// A want is a block that a certificate or a ratified child has named.
type want struct {
	block    chain.Hash
	height   uint64
	from     stake.Index
	attempts int
	askAt    time.Time
}

func (c *Core) want(block chain.Hash, height uint64, from stake.Index) {
	f := &c.forest
	if !slices.ContainsFunc(f.wanted, func(w want) bool { return w.block == block }) {
		f.wanted = appendBounded(f.wanted, maxWanted, want{block: block, height: height, from: from})
	}
}

// holders returns whom to ask for a block. A relay goes through all its peers a
// few at a time: of those who ratified it, only leaves may be left.
func (c *Core) holders(attempt int) []stake.Index {
	if c.leaf != nil {
		return c.leaf.relays
	}
	peers := slices.Concat(c.network.Collectors(c.height.number), c.relay.subscribers)
	first := attempt % ((len(peers) + askAtOnce - 1) / askAtOnce) * askAtOnce
	return peers[first:min(first+askAtOnce, len(peers))]
}

// requestBlocks asks the peer that named a block, and then others.
func (c *Core) requestBlocks() {
	f := &c.forest
	f.wanted = slices.DeleteFunc(f.wanted, func(w want) bool {
		return f.blocks[w.block] != nil || w.height <= f.final.Height
	})
	for i := range f.wanted {
		w := &f.wanted[i]
		if !c.due(w.askAt) {
			continue
		}
		if request := (&BlockRequest{w.block}); w.attempts == 0 && w.from != c.self {
			c.send(request, w.from)
		} else {
			c.send(request, c.holders(max(0, w.attempts-1))...)
		}
		w.attempts++
		w.askAt = c.after(c.pace.askAgainWait(w.attempts))
	}
}

func (c *Core) serveBlock(to stake.Index, hash chain.Hash) {
	block := c.forest.blocks[hash]
	for _, recent := range c.forest.recent {
		if block == nil && recent.Warrant != nil && recent.Hash() == hash {
			block = recent
		}
	}
	if block != nil {
		c.send(&Warranted{block}, to)
	}
}
