package consensus

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/chain"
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
func (c *Core) mayJump(iteration uint32) bool {
	parameters := c.network.Parameters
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

// inspect reports whether a block builds on the tip, agrees with our ledger and
// has all its contents here. Missing means that it yet may.
func (c *Core) inspect(block *chain.Block) Holding {
	expected, ready := c.childHeader(block.Iteration)
	switch {
	case !ready || block.Parent != expected.Parent:
		return Missing
	case c.network.IsEmergency(block.Iteration) && block.Header != expected,
		block.ParentIteration != expected.ParentIteration, block.Results != expected.Results, block.Time < expected.Time:
		return Invalid
	}
	return c.host.Holds(block)
}

// validate judges the candidates of open iterations, and votes if we have seats.
func (c *Core) validate() {
	h := c.height
	for _, candidate := range h.candidates {
		if candidate.Iteration >= h.open {
			return
		}
		if !candidate.judged {
			c.judge(candidate)
		}
		if !candidate.judged || candidate.refused || !c.hasSeatToUse(candidate.Iteration) {
			continue
		}
		if statement := candidate.Statement(chain.Validate); c.needs(statement) && c.mayClimb(h.ratified, candidate.Iteration) {
			candidate.voted = c.vote(statement)
		}
	}
}

// hasSeatToUse reports whether we sit on an iteration's committee and have yet to vote in it.
func (c *Core) hasSeatToUse(iteration uint32) bool {
	return c.network.Committee(c.height.number, iteration).Of(c.self) > 0 &&
		!slices.ContainsFunc(c.height.candidates.at(iteration), func(candidate *offer) bool { return candidate.voted })
}

// judge adds to inspect the checks that depend on this validator's own clock
// and view. They belong to the committee, so that Ratify can be unanimous.
func (c *Core) judge(candidate *offer) {
	holding := c.inspect(candidate.Block)
	if holding == Missing {
		return
	}
	candidate.judged = true
	candidate.refused = holding == Invalid || c.isBenched(candidate.Iteration) || c.runsAhead(candidate.Block) || c.censors(candidate.Block)
	if candidate.refused {
		c.wakeAt(c.now) // The next iteration may open at once.
	}
}

func (c *Core) runsAhead(block *chain.Block) bool {
	return block.Time > max(c.nextOnGrid(), uint64(max(0, c.now.Add(c.network.Parameters.ClockTolerance.Duration()).UnixMilli())))
}

// censors applies in the first wave only, and not after an emergency block, so
// that a disagreement about what was waiting can't keep every block empty.
func (c *Core) censors(block *chain.Block) bool {
	return c.height.wave == 0 && !c.network.IsEmergency(block.ParentIteration) &&
		c.host.Censors(block, c.forest.branch, c.height.opening.Add(-c.pace.timeout))
}

func (c *Core) ratify() {
	h := c.height
	for _, offer := range h.validated {
		if offer.voted || !c.mayClimb(h.ratified, offer.Iteration) {
			continue
		}
		statement := offer.Statement(chain.Ratify)
		if !c.maySign(statement) || c.inspect(offer.Block) != Held {
			continue
		}
		c.save(Record{Block: offer.Block})
		offer.voted, offer.votedAt = c.vote(statement), c.now
		c.climb(&h.ratified, offer.Iteration)
	}
}

// attest signs for the tip whatever the rules allow. At iteration 0 attesting is
// sealing. Higher up, others may be unable to seal, so both votes are needed.
func (c *Core) attest() {
	tip := c.forest.tip
	if tip == nil || c.height.attested == tip.Block || !c.admitted(tip.Height) {
		return
	}
	c.height.attested = tip.Block
	if tip.Iteration > 0 {
		c.vote(tip.As(chain.Attest))
	}
	c.vote(tip.As(chain.Seal))
}
