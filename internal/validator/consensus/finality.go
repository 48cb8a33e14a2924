package consensus

import (
	"fmt"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// finalize reports the blocks that are attested, and then those that are irrevocable
// and have an attested descendant. A relay waits until it has executed them.
func (c *Core) finalize() {
	c.reportAttested()
	before := c.forest.final.Height
	for proof := c.nextFinality(); proof != nil && c.hasExecuted(proof.Header().Hash()); proof = c.nextFinality() {
		final := chain.FinalBlock{Block: c.forest.blocks[proof.Header().Hash()], Finality: proof}
		c.effects.Final = append(c.effects.Final, final)
		c.forest.setFinal(final)
	}
	// A leaf has no chain on disk, and its final height must not fall when it restarts.
	if final := c.forest.final; !c.relay && final.Height > before {
		c.save(Record{Final: &final})
	}
}

func (c *Core) reportAttested() {
	f := &c.forest
	for len(f.unreported) > 0 {
		arrived := slices.IndexFunc(f.unreported, func(hash chain.Hash) bool { return f.blocks[hash] != nil })
		if arrived < 0 {
			return
		}
		c.effects.Attested = append(c.effects.Attested, f.blocks[f.unreported[arrived]].Header)
		f.unreported = f.unreported[arrived+1:]
	}
}

func (c *Core) hasExecuted(block chain.Hash) bool {
	if !c.relay {
		return true
	}
	_, executed := c.host.Results(block)
	return executed
}

// nextFinality proves the child of the final block final, if it can. A leaf that lacks
// that block skips to the lowest one that it can prove final.
//
// A proof must stay good for anyone who has the handovers. So an attestation serves only if it is of the sealed
// block's own child, and of a table that is proven. Any other may be of a fork whose table never takes over.
func (c *Core) nextFinality() *chain.Finality {
	f := &c.forest
	next := f.final.Height + 1
	proof := chain.Finality{Seal: f.seal}
	switch sealed := f.sealedHeight(); {
	case sealed == next && f.attested.Height == next+1 && f.attested.Electorate.Epoch() <= c.history.Latest().Number:
		proof.Attestation = f.attested
	case sealed <= next:
		return nil
	}
	path, whole := f.path(proof.Latest().Block, proof.Latest().Height)
	if len(path) < 2 || !whole && c.relay || proof.Attestation != nil && path[0].Hash() != f.seal.Block {
		return nil
	}
	proof.Validation = path[0].Validation
	for _, block := range path {
		proof.Headers = append(proof.Headers, block.Header)
	}
	return &proof
}

func (f *forest) setFinal(final chain.FinalBlock) {
	f.final, f.finalHash = final, final.Hash()
	f.recent = appendBounded(f.recent, maxRecent, final.Block)
	f.whole = f.whole && len(f.branch) > 0 && f.branch[0] == final.Block
	if f.whole {
		f.branch = f.branch[1:]
	}
	f.missing = nil
	f.prune()
}

// CaughtUp says that the driver has verified and applied the chain up to a
// final block that it fetched by itself.
func (c *Core) CaughtUp(final chain.FinalBlock) {
	if final.Height > c.forest.final.Height {
		c.forest.setFinal(final)
		c.adoptFinality(final.Finality)
	}
}

func (c *Core) adoptFinality(finality *chain.Finality) {
	c.adoptRatified(c.self, finality.Seal)
	c.adoptRatified(c.self, finality.Latest())
}

// checkClosingBlock catches false results from their certificate alone, since whoever has
// enough stake to forge them can also keep the block itself from honest relays. At most one block is
// ratified in an iteration, and its closing block follows from it, so a relay can tell what the hash must be.
func (c *Core) checkClosingBlock() {
	f := &c.forest
	if f.closed == nil || f.blocks[f.closed.Block] == nil {
		return
	}
	results, executed := c.host.Results(f.closed.Block)
	if !executed {
		return
	}
	if right := f.blocks[f.closed.Block].Closing(results); right.Hash() != f.closing.Block {
		c.effects.Forgery = fmt.Errorf("ratified block %d.%d (%v) does not have the results that its parent gives here", right.Height, right.Iteration, f.closing.Block)
	}
	f.closed, f.closing = nil, nil
}
