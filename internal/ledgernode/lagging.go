package ledgernode

import (
	"time"

	"github.com/tidewater-clearing/tidewater/internal/machine/timer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// lagging decides when final blocks should be fetched in bulk, and not one by one through the validator.
type lagging struct {
	// movedAt is when the ledger last advanced, or had no need to.
	movedAt time.Time
	// goal is the highest height that catching up has been asked to reach.
	goal uint64
}

// knownFinal is the highest height that a seal or the store shows to be final.
func (n *Node) knownFinal() uint64 {
	if n.standsBy() { // It may be shown no seals.
		return n.standing.Final
	}
	return max(max(n.forest.SealedHeight(), 1)-1, n.replica.PutOff())
}

// lags reports whether some block is known to be final that the follower hasn't finalized, and that catching up hasn't
// been asked to reach.
func (n *Node) lags() bool {
	return n.knownFinal() > max(n.forest.Final().Height, n.goal)
}

// patienceEnds is when to stop waiting for the follower to get the missing final blocks by itself. It is zero if none
// is missing.
func (n *Node) patienceEnds() time.Time {
	if !n.relay || !n.lags() { // Only a relay acts on it: see settle.
		return time.Time{}
	}
	return n.movedAt.Add(n.electorate().LongestGap())
}

// catchUpIfStuck starts to fetch final blocks in bulk if the ledger is over two heights behind the tip, or has made no
// headway for the longest gap between blocks. That is faster than the follower, which would check desks' signatures even in blocks
// that are final already, and so keep a slow ledger behind.
func (n *Node) catchUpIfStuck(now time.Time) {
	if !n.lags() {
		n.movedAt = now
	} else if n.standsBy() && !(n.isShownBlocks && n.path.Whole) || n.executed+2 < n.tipHeight() || n.catchUp.Active() || timer.HasPassed(n.patienceEnds(), now) {
		n.goal = n.knownFinal()
		n.catchUp.Reach(now, n.goal)
	}
}

func (n *Node) provenAt(height uint64) (_ chain.FinalBlock, found bool) {
	return n.forest.Proven(height, n.config.History.Latest().Number)
}

// fetched takes the blocks that catching up has made final.
func (n *Node) fetched(now time.Time, finals []chain.FinalBlock) {
	for _, final := range finals {
		n.applied(now, Final{FinalBlock: final, Fetched: true})
	}
	n.skipTo(finals[len(finals)-1])
}
