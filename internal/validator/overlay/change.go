package overlay

import (
	"errors"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// changes is what a validator keeps for following changes of the stake table.
//
// Ready votes travel as any other votes do. But their number matters even when they are too few for a certificate, so
// collectors report their sum in a Roll message. Relays pass the sum on to their leaves once in a block interval.
type changes struct {
	// readyAt is when each peer's last sum of Ready votes was verified.
	readyAt map[stake.Index]time.Time
	// readyShown is the last sum that was sent to this relay's leaves.
	readyShown *chain.Certificate
	// stage is the latest epoch and the proposed change, as followStage last saw them.
	stage stage
}

type stage struct {
	latest   chain.Electorate
	proposed chain.Hash
}

// followStage resets two limits whenever the latest epoch or the proposed change differs from last time. Each peer
// may again fetch the change or the handovers once without waiting for the shared bandwidth limit. And each validator
// may be accused again, because the earlier evidence may name a key that is no longer in the table.
func (r *Router) followStage() {
	now := stage{r.core.Latest().Electorate, r.core.Proposed()}
	if now == r.changes.stage {
		return
	}
	r.changes.stage, r.allowances.served = now, nil
	if r.relay != nil {
		r.relay.accused, r.relay.suspected = nil, nil
	}
}

// Successor returns a new router if the validator has changed from a leaf to a relay or back, and otherwise nil.
// After such a change this router routes nothing more. The caller must put the new router in its place, and call Tick
// on it.
//
// The two routers share the core, so the validator keeps its signing record and its right to sign, and misses no
// vote.
func (r *Router) Successor() *Router {
	if r.fitsRole() {
		return nil
	}
	config := r.config
	config.Seed = r.seeds.Next()
	return newRouter(config, r.core, r.clock)
}

func (r *Router) fitsRole() bool { return r.core.IsRelay(r.self) == (r.relay != nil) }

// reportReady has a collector tell every relay the sum of a tally's Ready votes, and again whenever more have come.
// It usually waits waits.Roll for late votes. On a fast chain it doesn't wait, since a proposer can use the sum only
// within three heights.
func (r *Router) reportReady(t *tally) {
	if t.Signers().Len() <= t.reported || !r.core.Knows(t.statement) {
		return
	}
	if t.reportAt.IsZero() {
		t.reportAt = r.clock.Now.Add(r.waits.Roll())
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
	if expelled { // Add up again without the liar, or one wrong vote would spoil the round.
		votes, _ = r.addUp(t)
		t.reported = t.Signers().Len()
	}
	if votes != nil && r.core.NeedsReady(votes) {
		r.broadcast(&Roll{votes})
		r.core.AdoptReady(votes)
	}
}

// receiveReady takes a sum of Ready votes. It verifies the sum only if that is news, and at most once in
// waits.LazyBundle for each sender.
func (r *Router) receiveReady(from stake.Index, votes *chain.Certificate) error {
	if r.clock.Now.Sub(r.changes.readyAt[from]) < r.waits.LazyBundle() || !r.core.NeedsReady(votes) {
		return nil
	}
	r.changes.readyAt[from] = r.clock.Now
	if !r.network().VerifySigners(votes) {
		return errors.New("a roll with a wrong signature")
	}
	r.core.AdoptReady(votes)
	return nil
}

// showReady sends the leaves the sum of the last round of Ready votes. It does so just after a closing block's seal,
// as the next round begins, when leaves have nothing else to check.
func (r *Router) showReady() {
	votes, attempt := r.core.Ready(), r.core.Attempt()
	if votes != nil && votes != r.changes.readyShown && votes.Height+1 < attempt.Height && r.core.Progress().Sealed+1 == attempt.Height &&
		!chain.IsClosing(attempt.Height) {
		r.changes.readyShown = votes
		r.send(&Roll{votes}, r.relay.subscribers.list...)
	}
}
