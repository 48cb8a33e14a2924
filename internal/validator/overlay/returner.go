package overlay

import (
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// returnerMemory is ample for a validator in a stall to repeat itself.
const returnerMemory = 15 * time.Second

// A returner is the largest validator that has lately said, in a stall, that it may not vote. One with a signing record
// votes by then. Nothing but the status relies on this, since it is only that validator's word.
type returner struct {
	index   stake.Index
	height  uint64
	heardAt time.Time
}

func (r *Router) noteReturner(from stake.Index, isReturning bool) {
	table := r.network().Table
	switch {
	case !isReturning:
		if from == r.returner.index {
			r.returner = returner{}
		}
	case !table.Has(from) || !table.Votes(from) || !r.core.Status().Stalled:
	case !r.hasReturner() || table.Of(from) >= table.Of(r.returner.index):
		r.returner = returner{from, r.core.Attempt().Height, r.clock.Now}
	}
}

func (r *Router) hasReturner() bool {
	return r.clock.Now.Sub(r.returner.heardAt) < returnerMemory && r.returner.height == r.core.Attempt().Height
}
