package consensus

import (
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// childHeader starts the header of a block on the tip, at the tip's time. It
// fails until the tip has arrived and been executed.
func (c *Core) childHeader(iteration uint32) (chain.Header, bool) {
	f := &c.forest
	if !f.whole {
		return chain.Header{}, false
	}
	parent := f.tipBlock()
	results, executed := c.host.Results(f.tipHash())
	return chain.Header{
		Height: parent.Height + 1, Iteration: iteration, Parent: f.tipHash(), ParentIteration: parent.Iteration,
		Time: parent.Time, Contents: chain.ContentsHash(nil), Results: results,
	}, executed
}

// propose makes a candidate for the lowest of our iterations that have just
// opened. If its time jumps, it makes another that keeps to the grid.
func (c *Core) propose() {
	h := c.height
	if !c.admitted(h.number) {
		return
	}
	jumped := false
	for iteration := max(h.proposedBelow, h.wave*c.network.WaveLength()); iteration < h.open; iteration++ {
		if c.network.Proposer(h.number, iteration) != c.self || c.isBenched(iteration) || jumped && c.mayJump(iteration) {
			continue
		}
		header, ready := c.childHeader(iteration)
		if !ready {
			return
		}
		block := &chain.Block{Header: header, Batches: c.host.Select(c.forest.branch)}
		block.Time, block.Contents = c.blockTime(header.Time, iteration), chain.ContentsHash(block.Batches)
		if proposal, signed := c.sign(block.Statement(chain.Propose)); signed {
			c.adoptCandidate(c.self, block, proposal)
			if jumped = block.Time > c.nextOnGrid(); !jumped {
				break
			}
		}
	}
	h.proposedBelow = h.open
}

// blockTime keeps to the grid, so that the height after a late one opens sooner
// and nobody's wait adds up two delays. After a stall it jumps ahead, so as not
// to owe more than one block.
func (c *Core) blockTime(parent uint64, iteration uint32) uint64 {
	now := c.now.UnixMilli()
	onGrid := max(int64(parent), min(int64(c.nextOnGrid()), now))
	if !c.mayJump(iteration) {
		return uint64(onGrid)
	}
	return uint64(max(onGrid, now-c.pace.interval.Milliseconds()))
}

// nextOnGrid is the latest time that a committee accepts whatever its clocks say.
func (c *Core) nextOnGrid() uint64 {
	return c.forest.tipBlock().Time + uint64(c.network.Parameters.BlockInterval)
}

// mayJump is false in the higher half of emergency mode. A committee whose clocks
// are slow refuses every jump, and would otherwise leave nothing but empty blocks.
// Where waves are short that half may fail too, height after height, so after two
// emergency blocks in a row no iteration is risked on a jump.
func (c *Core) mayJump(iteration uint32) bool {
	parameters, parent := c.network.Parameters, c.forest.tipBlock()
	if c.network.IsEmergency(parent.Iteration) && c.network.IsEmergency(parent.ParentIteration) {
		return false
	}
	return iteration%c.network.WaveLength() < parameters.SequentialIterations+parameters.ParallelIterations/2
}

// buildEmergencyBlock needs no proposer: the block follows from its parent.
func (c *Core) buildEmergencyBlock() {
	h := c.height
	if h.request == nil || h.emergency.iteration == h.request.Iteration && h.emergency.parent == c.forest.tipHash() {
		return
	}
	if header, ready := c.childHeader(h.request.Iteration); ready {
		h.emergency.iteration, h.emergency.parent = header.Iteration, header.Parent
		c.adoptBlock(c.self, &chain.Block{Header: header, Warrant: h.request}, false)
	}
}
