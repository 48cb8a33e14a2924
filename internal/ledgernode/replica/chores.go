package replica

import (
	"sync/atomic"

	"github.com/tidewater-clearing/tidewater/internal/ledger"
)

// A pause is a time in which chores are put off, with what readers have wanted since it began.
type pause struct {
	isOn, wantsAllRefs atomic.Bool
	// missedRef is the last ref whose place was sought in vain.
	missedRef atomic.Pointer[ledger.RefKey]
}

// PutOffChores says whether to leave for later the mending of members' histories, the recalling of refs and an archive's index.
// Each goes on as soon as a reader lacks what it would make. Checkpoints never wait: a block needs each one's root, and the
// relays that are furthest behind need its pieces. Only the loop may call it.
func (r *Replica) PutOffChores(putOff bool) {
	if putOff != r.pause.isOn.Load() {
		r.pause.missedRef.Store(nil)
		r.pause.wantsAllRefs.Store(false)
		r.pause.isOn.Store(putOff)
		r.shelves.entries.PutOffMending(putOff)
	}
}

// mayRefsWait lets refs be recalled as far back as one that was missed. That is usually a retry's, and seconds old.
func (r *Replica) mayRefsWait() bool {
	missed := r.pause.missedRef.Load()
	return r.pause.isOn.Load() && !r.pause.wantsAllRefs.Load() && (missed == nil || len(r.view.Load().places.Find(*missed)) > 0)
}

// WantAllRefs is for a reader that may need leaves of any age. It reports whether
// any are yet to be recalled in a pause, and has that go on.
func (r *Replica) WantAllRefs() (mustWait bool) {
	r.pause.wantsAllRefs.Store(true)
	return r.pause.isOn.Load() && r.recallingDue()
}
