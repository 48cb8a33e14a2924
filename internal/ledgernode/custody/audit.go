package custody

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

const (
	// ClaimLife is how long an archive counts after it was last heard from. It outlasts a restart.
	ClaimLife = 5 * time.Minute
	// ProofLife is how long an archive counts after it last showed a block. It is asked for the next after renewal.
	ProofLife, renewal = 15 * time.Minute, 10 * time.Minute
	// retryPause is how long a claimant that owes a block is left alone.
	retryPause = time.Minute
)

// An Audit is one relay's count of the archives among its peers.
//
// A peer that says it is an archive counts only once it has shown a block that the relay drew at random from the whole
// history. It is asked for that same block until it does, so it gains nothing by silence. One that lacks a tenth of the
// history is therefore found out after ten draws on average, and stays uncounted until it has fetched that block.
type Audit struct {
	claimants map[stake.Index]*claimant
}

type claimant struct {
	claimedAt, askedAt, provedAt time.Time
	// owes is the height that it has been asked for and has yet to show, or 0.
	owes uint64
}

// NewAudit returns an audit that has heard of no archive.
func NewAudit() *Audit { return &Audit{claimants: map[stake.Index]*claimant{}} }

// Claimed notes that a peer says it is an archive.
func (a *Audit) Claimed(now time.Time, peer stake.Index) {
	if a.claimants[peer] == nil {
		a.claimants[peer] = new(claimant)
	}
	a.claimants[peer].claimedAt = now
}

func (c *claimant) isPresent(now time.Time) bool { return now.Sub(c.claimedAt) < ClaimLife }

// Next returns whom to ask now, and for which height. The height is 0 if nobody need be asked. Only the largest
// claimants are asked, until they hold the stake that is wanted, so the work doesn't grow with the number of archives.
func (a *Audit) Next(now time.Time, table *stake.Table, wanted uint64, draw func() uint64) (peer stake.Index, height uint64) {
	largestFirst := func(x, y stake.Index) int { return cmp.Or(cmp.Compare(table.Of(y), table.Of(x)), cmp.Compare(x, y)) }
	var next *claimant
	for _, each := range slices.SortedFunc(maps.Keys(a.claimants), largestFirst) {
		c := a.claimants[each]
		if wanted == 0 || !c.isPresent(now) {
			continue
		}
		if c.owes == 0 {
			wanted -= min(wanted, table.Of(each))
		}
		// Whoever has waited longest goes first, or large claimants that never answer would take every turn.
		if now.Sub(c.provedAt) >= renewal && now.Sub(c.askedAt) >= retryPause && (next == nil || c.askedAt.Before(next.askedAt)) {
			peer, next = each, c
		}
	}
	if next == nil {
		return 0, 0
	}
	if next.askedAt = now; next.owes == 0 {
		next.owes = draw()
	}
	return peer, next.owes
}

// Proved notes that a peer has shown the block that Next named.
func (a *Audit) Proved(now time.Time, peer stake.Index) {
	a.claimants[peer].provedAt, a.claimants[peer].owes = now, 0
}

// Stake returns the stake of the peers that count as archives.
func (a *Audit) Stake(now time.Time, table *stake.Table) (proved uint64) {
	for peer, c := range a.claimants {
		if c.isPresent(now) && now.Sub(c.provedAt) < ProofLife {
			proved += table.Of(peer)
		}
	}
	return proved
}
