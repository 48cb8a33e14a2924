package overlay

import (
	"slices"
	"time"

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
//
// If blocks are short, the first proposer has deputies. One checks in if all before it have missed the roll call, or
// none has checked in when the last closing block is certified. The turn is the first's that has checked in, and relays
// take no candidate from a later one. So that they agree on it, none checks in once it has heard another.

// checkIns knows which proposers are ready.
type checkIns struct {
	*station
	presence *presence

	// heights has the height at which each relay last checked in.
	heights map[stake.Index]uint64
	// claimedAt is when this relay first checked in for its latest turn.
	claimedAt time.Time
}

// skipsProposer reports whether an iteration's proposer has failed to check in, has lost its link or is banned. The
// first check-in is enough if the height opened too soon for the second.
func (c *checkIns) skipsProposer(height uint64, iteration uint32) bool {
	proposer, attempt := c.proposer(height, iteration), c.core.Attempt()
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
		if c.heights[c.self]+1 < reached|1 {
			c.claimedAt = c.clock.Now
		}
		c.heights[c.self] = reached
		c.broadcast(&CheckIn{reached})
	}
}

// isProposer reports whether this relay should check in for a height.
func (c *checkIns) isProposer(height uint64) bool {
	if first := c.network().FirstProposers(height); len(first) > 1 {
		if deputy, isReady := c.firstTurn(height); isReady {
			return first[deputy] == c.self
		}
		place := slices.Index(first, c.self)
		isThere := func(relay stake.Index) bool { return !c.presence.isAbsent(relay) && c.state(relay) < health.Broken }
		return place >= 0 && (c.core.Attempt().Closing || !slices.ContainsFunc(first[:place], isThere))
	}
	for iteration := range c.network().Parameters.SequentialIterations {
		if c.network().Proposer(height, iteration) == c.self {
			return true
		}
	}
	return false
}

// isReady reports whether a relay has checked in for a height, and may still be there.
func (c *checkIns) isReady(relay stake.Index, height uint64) bool {
	return c.heights[relay]+1 >= height && (relay == c.self || c.state(relay) < health.Broken)
}

// firstTurn returns the first of a height's first proposer and its deputies that is ready, or else the proposer.
func (c *checkIns) firstTurn(height uint64) (deputy uint8, isReady bool) {
	at := slices.IndexFunc(c.network().FirstProposers(height), func(relay stake.Index) bool { return c.isReady(relay, height) })
	return uint8(max(at, 0)), at >= 0
}

// settledTurn is firstTurn, but gives this relay a deputy's turn only once a check-in that crossed its own would have
// arrived. Two candidates would split the relays, and cost the whole timeout.
func (c *checkIns) settledTurn(height uint64) (deputy uint8) {
	if deputy, _ = c.firstTurn(height); deputy > 0 && c.proposer(height, 0) == c.self && !c.clock.Due(c.claimedAt.Add(c.waits.Claim())) {
		return 0
	}
	return deputy
}

// isOutOfTurn reports whether a candidate is a deputy's, though a relay before it is ready.
func (c *checkIns) isOutOfTurn(candidate *chain.Block) bool {
	deputy, isReady := c.firstTurn(c.core.Attempt().Height)
	return isReady && deputy < candidate.Deputy && !slices.Contains(c.core.Missing(), candidate.Hash())
}

// proposer returns whose turn a sequential iteration is.
func (c *checkIns) proposer(height uint64, iteration uint32) stake.Index {
	if iteration == 0 {
		deputy, _ := c.firstTurn(height)
		iteration = uint32(deputy)
	}
	return c.network().Proposer(height, iteration)
}

// likelyProposer returns the first proposer of the next block of transfers that has checked in, or else the very first.
func (c *checkIns) likelyProposer() stake.Index {
	height := c.core.Attempt().NextTransfers()
	for iteration := range c.network().Parameters.SequentialIterations {
		if proposer := c.proposer(height, iteration); c.heights[proposer]+1 >= height {
			return proposer
		}
	}
	return c.network().Proposer(height, 0)
}
