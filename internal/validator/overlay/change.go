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

// Successor returns nil for as long as the electorates give the validator the role that this router was built for. After
// that this router routes nothing more, and the driver must put the one that is returned in its place, and call its Tick.
//
// The two share the core, so the validator keeps its signing record and its right to sign, and misses no vote.
func (r *Router) Successor() *Router {
	if r.fitsRole() {
		return nil
	}
	config := r.config
	config.Seed = r.draws.next()
	return newRouter(config, r.core, r.clock)
}

func (r *Router) fitsRole() bool { return r.core.IsRelay(r.self) == (r.relay != nil) }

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
