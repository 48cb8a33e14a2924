package overlay

import (
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// returnerMemory is ample for a validator in a stall to repeat itself.
const returnerMemory = 15 * time.Second

// returnerPatience is ample for one that has its signing record to begin to vote.
const returnerPatience = 5 * time.Second

// A returner is the largest validator that has lately said, in a stall, that it may not vote. One with a signing record
// says so only as it starts. Nothing but the status relies on this, since it is only that validator's word.
type returner struct {
	index  stake.Index
	height uint64
	// since and heardAt are when it first said so, and when last.
	since, heardAt time.Time
}

func (r *returner) hear(from stake.Index, height uint64, now time.Time) {
	if from != r.index || !r.isRecent(height, now) {
		*r = returner{index: from, height: height, since: now}
	}
	r.heardAt = now
}

func (r *returner) isRecent(height uint64, now time.Time) bool {
	return now.Sub(r.heardAt) < returnerMemory && r.height == height
}

func (r *returner) isStuck(height uint64, now time.Time) bool {
	return r.isRecent(height, now) && r.heardAt.Sub(r.since) >= returnerPatience
}

func (r *Router) noteReturner(from stake.Index, isReturning bool) {
	table, height := r.network().Table, r.core.Attempt().Height
	switch {
	case !isReturning:
		if from == r.returner.index {
			r.returner = returner{}
		}
	case !table.Has(from) || !table.Votes(from) || !r.core.Status().Stalled:
	case from == r.returner.index || !r.returner.isRecent(height, r.clock.Now) || table.Of(from) > table.Of(r.returner.index):
		r.returner.hear(from, height, r.clock.Now)
	}
}

func (r *Router) hasReturner() bool { return r.returner.isStuck(r.core.Attempt().Height, r.clock.Now) }
