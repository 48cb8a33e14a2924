package overlay

import (
	"github.com/tidewater-clearing/tidewater/internal/p2p/health"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// Waiting out a timeout for an absent proposer would delay two heights in five during an outage. So a sequential
// proposer checks in with every relay, if it may sign and its ledger node keeps up. A proposer that doesn't check in
// is skipped. It checks in twice: when its ledger node has executed the block of transfers before its own, and
// again just before its height opens, if there is time. So an outage costs a timeout only if it strikes in those last moments.
//
// To skip a proposer, a relay only opens the next iteration early. It never refuses a block for a missing check-in,
// and never requests an empty block sooner.

// checkIns knows which proposers are ready.
type checkIns struct {
	*station

	// heights has the height at which each relay last checked in.
	heights map[stake.Index]uint64
}

// skipsProposer reports whether an iteration's proposer has failed to check in, has lost its link or is banned. The
// first check-in is enough if the height opened too soon for the second.
func (c *checkIns) skipsProposer(height uint64, iteration uint32) bool {
	proposer, attempt := c.network().Proposer(height, iteration), c.core.Attempt()
	if proposer == c.self {
		return !c.core.MayPropose() || c.core.Executed()+2 < height
	}
	if attempt.Opening.Sub(attempt.EnteredAt) <= 2*c.waits.CheckInLead() {
		height--
	}
	return c.heights[proposer] < height || c.state(proposer) >= health.Broken
}

func (c *checkIns) checkIn() {
	attempt := c.core.Attempt()
	reached := attempt.Height
	if attempt.Validated && !chain.IsClosing(reached) {
		reached++
	}
	if c.heights[c.self] >= reached || !c.isProposer(reached|1) || !c.core.MayPropose() || c.core.Executed()+2 < reached|1 {
		return
	}
	if chain.IsClosing(reached) || c.clock.Due(attempt.Opening.Add(-c.waits.CheckInLead())) {
		c.heights[c.self] = reached
		c.broadcast(&CheckIn{reached})
	}
}

func (c *checkIns) isProposer(height uint64) bool {
	for iteration := range c.network().Parameters.SequentialIterations {
		if c.network().Proposer(height, iteration) == c.self {
			return true
		}
	}
	return false
}

// likelyProposer returns the first proposer of the next block of transfers that has checked in, or else the very first.
func (c *checkIns) likelyProposer() stake.Index {
	height := c.core.Attempt().Height | 1
	for iteration := range c.network().Parameters.SequentialIterations {
		if proposer := c.network().Proposer(height, iteration); c.heights[proposer]+1 >= height {
			return proposer
		}
	}
	return c.network().Proposer(height, 0)
}
