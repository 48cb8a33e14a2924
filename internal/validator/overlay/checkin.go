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

// hints is what the router tells its core.
type hints struct{ *Router }

// Preselected implements consensus.Hints.
func (h hints) Preselected() bool { return h.relay == nil }

// SkipProposer reports whether an iteration's proposer has failed to check in, has lost its link or is banned. The
// first check-in is enough if the height opened too soon for the second.
func (h hints) SkipProposer(height uint64, iteration uint32) bool {
	proposer, attempt := h.network().Proposer(height, iteration), h.core.Attempt()
	if proposer == h.self {
		return !h.core.MayPropose() || h.core.Executed()+2 < height
	}
	if attempt.Opening.Sub(attempt.EnteredAt) <= 2*h.waits.CheckInLead() {
		height--
	}
	return h.relay.checkIns[proposer] < height || h.state(proposer) >= health.Broken
}

func (r *Router) checkIn() {
	attempt := r.core.Attempt()
	reached := attempt.Height
	if attempt.Validated && !chain.IsClosing(reached) {
		reached++
	}
	if r.relay.checkIns[r.self] >= reached || !r.isProposer(reached|1) || !r.core.MayPropose() || r.core.Executed()+2 < reached|1 {
		return
	}
	if chain.IsClosing(reached) || r.clock.Due(attempt.Opening.Add(-r.waits.CheckInLead())) {
		r.relay.checkIns[r.self] = reached
		r.broadcast(&CheckIn{reached})
	}
}

func (r *Router) isProposer(height uint64) bool {
	for iteration := range r.network().Parameters.SequentialIterations {
		if r.network().Proposer(height, iteration) == r.self {
			return true
		}
	}
	return false
}

// likelyProposer returns the first proposer of the next block of transfers that has checked in, or else the very first.
func (r *Router) likelyProposer() stake.Index {
	height := r.core.Attempt().Height | 1
	for iteration := range r.network().Parameters.SequentialIterations {
		if proposer := r.network().Proposer(height, iteration); r.relay.checkIns[proposer]+1 >= height {
			return proposer
		}
	}
	return r.network().Proposer(height, 0)
}
