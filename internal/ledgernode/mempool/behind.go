package mempool

import (
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// A relay that is catching up can't vote on the batches that arrive meanwhile. Nearly all of them are final before
// the relay has caught up, and a final block has a quorum's word for its signatures. Checking those batches would
// cost several times as much as replaying them, and the slower the relay, the more of them there would be.
//
// So while catching up makes progress, the pool requests no batch and checks none. Batches that are sent to it wait
// unchecked, within the usual quotas. The code that catches up reads them through Arrived, to save fetching them
// again, and they are dropped once they are final. Any that remain are checked when the relay has caught up, or as
// soon as catching up is stuck. An unchecked batch never counts as held, so no vote rests on such a batch.

// putsOffChecks reports whether the waiting batches should go on waiting, and if so plans to look again.
func (p *Pool) putsOffChecks() bool {
	p.intake.resumeAt = time.Time{}
	if len(p.intake.waiting) > 0 && p.config.CatchingUp(p.now) {
		p.intake.resumeAt = p.now.Add(catchUpPoll)
	}
	return !p.intake.resumeAt.IsZero()
}

// Arrived returns a batch that is in memory, whether or not its signatures have been checked, or else nil.
// Only a block that is already final may use it.
func (p *Pool) Arrived(digest chain.Hash) *Batch {
	if h := p.held.byDigest[digest]; h != nil {
		return h.Batch
	}
	return nil
}

// dropUnchecked forgets the unchecked batches that have become final. If the relay has jumped to a checkpoint, it
// forgets all that wait for a check, since a skipped block may have named any of them.
func (p *Pool) dropUnchecked(jumped bool) {
	p.dropWaiting(func(a *arrival) bool { return jumped || p.chain.retired[a.Digest] })
}
