package mempool

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// A relay that is catching up can't vote on the batches that arrive meanwhile. Nearly all of them are final
// before it is level, and a final block has a quorum's word for its signatures. Checking them would cost several
// times as much as replaying them, and the slower the relay, the more of them there would be.
//
// So while catching up makes progress, the pool asks for no batch and checks none. Those that are sent to it wait,
// within the usual quotas. Catching up borrows them, to save fetching them again, and they are dropped once they
// are final. The rest are checked when the relay is level, or as soon as catching up is stuck. An unchecked batch
// never counts as held, so no vote rests on one.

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

// dropUnchecked forgets the waiting batches that have become final. After a jump, any of them may have.
func (p *Pool) dropUnchecked(jumped bool) {
	p.intake.waiting = slices.DeleteFunc(p.intake.waiting, func(a *arrival) bool {
		if !jumped && !p.chain.retired[a.Digest] {
			return false
		}
		p.untrack(a.heldBatch)
		p.endCheck(a.heldBatch)
		p.giveUpOn(a.heldBatch, anyMember)
		return true
	})
}
