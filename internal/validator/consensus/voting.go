package consensus

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// inspect reports whether a block builds on the tip, agrees with our ledger and
// has all its contents here. Missing means that it yet may.
func (c *Core) inspect(block *chain.Block) chain.Holding {
	expected, ready := c.childHeader(block.Iteration)
	switch {
	case !ready || block.Parent != expected.Parent:
		return chain.Missing
	case c.network.IsEmergency(block.Iteration) && block.Header != expected,
		block.ParentIteration != expected.ParentIteration, block.Results != expected.Results, block.Time < expected.Time:
		return chain.Invalid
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
	if holding == chain.Missing {
		return
	}
	candidate.judged = true
	candidate.refused = holding == chain.Invalid || c.isBenched(candidate.Iteration) || c.runsAhead(candidate.Block) || c.censors(candidate.Block)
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
		if !c.maySign(statement) || c.inspect(offer.Block) != chain.Held {
			continue
		}
		c.save(Record{Block: offer.Block})
		offer.voted, offer.votedAt = c.vote(statement), c.now
		c.climb(&h.ratified, offer.Iteration)
	}
}

// isLevel reports whether the ledger is no staler than that of one who ratified the tip.
func (c *Core) isLevel() bool {
	f := &c.forest
	if placeOf(f.tip).Height <= max(f.final.Height, f.executed)+1 {
		return true
	}
	tip := f.tipBlock()
	if tip == nil {
		return false
	}
	_, executed := c.host.Results(tip.Parent)
	return executed
}

// attest signs for the tip whatever the rules allow. At iteration 0 attesting is
// sealing. Higher up, others may be unable to seal, so both votes are needed.
func (c *Core) attest() {
	tip := c.forest.tip
	if tip == nil || c.height.attested == tip.Block || !c.admitted(tip.Height) || !c.isLevel() {
		return
	}
	c.height.attested = tip.Block
	if tip.Iteration > 0 {
		c.vote(tip.As(chain.Attest))
	}
	c.vote(tip.As(chain.Seal))
}
