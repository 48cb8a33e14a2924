package overlay

import (
	"errors"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// changes is what a validator keeps for following changes of the stake table.
//
// Ready votes travel as any others do. But how many there are matters even when they are too few,
// so collectors report their sum as a Roll. Relays pass that on to their leaves once in an interval.
type changes struct {
	// readyAt is when each peer's last sum of Ready votes was verified.
	readyAt map[stake.Index]time.Time
	// readyShown is the last that went to the leaves.
	readyShown *chain.Certificate
	// stage is the latest epoch and the proposed change, as they last were.
	stage stage
}

type stage struct {
	latest   chain.Electorate
	proposed chain.Hash
}

// followStage renews what each peer gets once: a change or handovers that don't have to wait, and an accusation,
// since the last may rest on a key that has been replaced or withdrawn.
func (r *Router) followStage() {
	now := stage{r.core.Latest().Electorate, r.core.Proposed()}
	if now == r.changes.stage {
		return
	}
	r.changes.stage, r.allowances.served = now, nil
	if r.relay != nil {
		r.relay.accused = nil
	}
}

// followRole makes a leaf a relay, or a relay a leaf, as soon as the electorates say so. It reports whether it did.
func (r *Router) followRole() (changed bool) {
	switch isRelay := r.core.IsRelay(r.self); {
	case isRelay == (r.relay != nil):
		return false
	case isRelay:
		r.becomeRelay()
	default:
		r.resign()
	}
	return true
}

// resign keeps the relay's own votes, as becomeRelay does the leaf's. The core won't sign them again, and a stall may yet need them.
func (r *Router) resign() {
	tallies := r.relay.tallies
	r.becomeLeaf()
	for _, t := range tallies {
		if own := t.SentBy(r.self); len(own) > 0 && !t.statement.Kind.NeedsLedger() {
			r.leaf.votes = appendBounded(r.leaf.votes, maxOwnVotes, t.votes(own))
		}
	}
}

func (r *Router) becomeRelay() {
	was := r.leaf
	r.relay, r.leaf = newRelay(), nil
	r.send(r.sync(false), was.uplinks...)
	for _, votes := range was.votes {
		if r.awaitsCertificate(votes.Statement) {
			r.count(r.self, votes)
		}
	}
}

// reportReady has a collector report the sum of some Ready votes, and again if more have come since.
// On a fast chain it can't wait, since a proposer needs the sum within three heights.
func (r *Router) reportReady(t *tally) {
	if t.Signers().Len() <= t.reported || !r.core.Knows(t.statement) {
		return
	}
	if t.reportAt.IsZero() {
		t.reportAt = r.clock.Now.Add(r.rollWait())
	}
	height := r.core.Attempt().Height
	urgent := height >= t.statement.Height+2 && height > t.reportedIn
	if !urgent && !r.clock.Due(t.reportAt) {
		return
	}
	t.reported, t.reportedIn, t.reportAt = t.Signers().Len(), height, time.Time{}
	if !r.collects(t.statement, nil) || !r.core.NeedsReady(&chain.Certificate{Statement: t.statement, Signers: t.Signers()}) {
		return
	}
	votes, expelled := r.addUp(t)
	if expelled { // Otherwise one wrong vote would spoil the round.
		votes, _ = r.addUp(t)
		t.reported = t.Signers().Len()
	}
	if votes != nil && r.core.NeedsReady(votes) {
		r.broadcast(&Roll{votes})
		r.core.AdoptReady(votes)
	}
}

// receiveReady verifies a sum only if it is news, and seldom for any one sender.
func (r *Router) receiveReady(from stake.Index, votes *chain.Certificate) error {
	if r.clock.Now.Sub(r.changes.readyAt[from]) < r.lazyBundleWait() || !r.core.NeedsReady(votes) {
		return nil
	}
	r.changes.readyAt[from] = r.clock.Now
	if !r.network().VerifySigners(votes) {
		return errors.New("a roll with a wrong signature")
	}
	r.core.AdoptReady(votes)
	return nil
}

// showReady tells the leaves of the last round of Ready votes as the next begins, when they have nothing else to check.
func (r *Router) showReady() {
	votes, attempt := r.core.Ready(), r.core.Attempt()
	if votes != nil && votes != r.changes.readyShown && votes.Height+1 < attempt.Height && r.core.Progress().Sealed+1 == attempt.Height &&
		!chain.IsClosing(attempt.Height) {
		r.changes.readyShown = votes
		r.send(&Roll{votes}, r.relay.subscribers...)
	}
}
