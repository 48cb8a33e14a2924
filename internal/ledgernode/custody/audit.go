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
	owes   uint64
	bucket [16]byte
}

// A Copy is an archive's stake, with the id of its bucket or zero.
type Copy struct {
	Stake  uint64
	Bucket [16]byte
}

// A tally adds up copies. A bucket is one copy however many archives share it, so only the largest of them counts.
type tally struct {
	stake    uint64
	byBucket map[[16]byte]uint64
}

func tallyOf(own Copy) *tally {
	t := &tally{byBucket: map[[16]byte]uint64{}}
	t.add(own)
	return t
}

// gain returns what a copy would add.
func (t *tally) gain(c Copy) uint64 { return c.Stake - min(c.Stake, t.byBucket[c.Bucket]) }

func (t *tally) add(c Copy) {
	if t.stake += t.gain(c); c.Bucket != [16]byte{} {
		t.byBucket[c.Bucket] = max(t.byBucket[c.Bucket], c.Stake)
	}
}

// NewAudit returns an audit that has heard of no archive.
func NewAudit() *Audit { return &Audit{claimants: map[stake.Index]*claimant{}} }

// Claimed notes that a peer says it is an archive, and which bucket it says it has.
func (a *Audit) Claimed(now time.Time, peer stake.Index, bucket [16]byte) {
	if a.claimants[peer] == nil {
		a.claimants[peer] = new(claimant)
	}
	a.claimants[peer].claimedAt, a.claimants[peer].bucket = now, bucket
}

// Disclaimed notes that a claimant says it lacks a part of the history that is in no block. It counts again once it claims anew.
func (a *Audit) Disclaimed(peer stake.Index) { a.claimants[peer].claimedAt = time.Time{} }

func (c *claimant) isPresent(now time.Time) bool { return now.Sub(c.claimedAt) < ClaimLife }

// Next returns whom to ask now, and for which height. The height is 0 if nobody need be asked. Only the largest
// claimants are asked, until they and the relay's own copy hold the stake that is wanted, so the work doesn't grow with the
// number of archives.
func (a *Audit) Next(now time.Time, table *stake.Table, wanted uint64, own Copy, draw func() uint64) (peer stake.Index, height uint64) {
	largestFirst := func(x, y stake.Index) int { return cmp.Or(cmp.Compare(table.Of(y), table.Of(x)), cmp.Compare(x, y)) }
	var next *claimant
	counted := tallyOf(own)
	for _, each := range slices.SortedFunc(maps.Keys(a.claimants), largestFirst) {
		c := a.claimants[each]
		claimed := Copy{table.Of(each), c.bucket}
		if counted.stake >= wanted || counted.gain(claimed) == 0 || !c.isPresent(now) {
			continue
		}
		if c.owes == 0 {
			counted.add(claimed)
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

// Stake returns the stake of the copies that count, with the relay's own.
func (a *Audit) Stake(now time.Time, table *stake.Table, own Copy) uint64 {
	proved := tallyOf(own)
	for peer, c := range a.claimants {
		if c.isPresent(now) && now.Sub(c.provedAt) < ProofLife {
			proved.add(Copy{table.Of(peer), c.bucket})
		}
	}
	return proved.stake
}
