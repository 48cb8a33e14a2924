package overlay

import (
	"errors"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/waits"
)

// readiness carries the sums of Ready votes for a change of the stake table.
//
// Ready votes travel as any other votes do. But their number matters even when they are too few for a certificate, so
// collectors report their sum in a Roll message. Relays pass the sum on to their leaves once in a block interval.
type readiness struct {
	*station

	// readyAt is when each peer's last sum of Ready votes was verified.
	readyAt map[stake.Index]time.Time
	// readyShown is the last sum that was sent to this relay's leaves.
	readyShown *chain.Certificate
}

type stage struct {
	latest   chain.Electorate
	proposed chain.Hash
}

// followStage resets two limits whenever the latest epoch or the proposed change differs from last time. Each peer
// may again fetch the change or the handovers once without waiting for the shared bandwidth limit. And each validator
// may be accused again, because the earlier evidence may name a key that is no longer in the table.
func (r *Router) followStage() {
	now := stage{r.core.Latest().Electorate, r.core.Changes().Proposed()}
	if now == r.stage {
		return
	}
	r.stage, r.allowances.served = now, nil
	if r.relay != nil {
		r.relay.accuser.accused, r.relay.accuser.suspected = nil, nil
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
	r.waits.SetCores(waits.Cores{}) // A leaf would never look again.
	config := r.config
	config.Seed = r.seeds.Next()
	return newRouter(config, r.core, r.clock)
}

func (r *Router) fitsRole() bool { return r.core.IsRelay(r.self) == (r.relay != nil) }

// receiveReady takes a sum of Ready votes. It verifies the sum only if that is news, and at most once in
// waits.LazyBundle for each sender.
func (r *readiness) receiveReady(from stake.Index, votes *chain.Certificate) error {
	if r.clock.Now.Sub(r.readyAt[from]) < r.waits.LazyBundle() || !r.core.Changes().NeedsReady(votes) {
		return nil
	}
	r.readyAt[from] = r.clock.Now
	if !r.network().VerifySigners(votes) {
		return errors.New("a roll with a wrong signature")
	}
	r.core.Changes().AdoptReady(votes)
	return nil
}

// showReady sends the leaves the sum of the last round of Ready votes. It does so just after a closing block's seal,
// as the next round begins, when leaves have nothing else to check.
func (r *readiness) showReady() {
	votes, attempt := r.core.Changes().Ready(), r.core.Attempt()
	if votes != nil && votes != r.readyShown && votes.Height+1 < attempt.Height && r.core.Progress().Sealed+1 == attempt.Height &&
		!chain.IsClosing(attempt.Height) {
		r.readyShown = votes
		r.send(&Roll{votes}, r.subscribers.list...)
	}
}
