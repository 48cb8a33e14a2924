package client

import (
	"slices"
	"time"
)

// Relays don't ration holds, and a hold that waited behind its sender's backlog could come after its trade had settled. So it
// goes ahead, in an envelope of holds alone. But it never passes its own trade, or an earlier request about that.

// subjectsLife is for how long the set of subjects is used, so that a file of holds doesn't search the backlog for each row.
const subjectsLife = time.Second

// overtaking knows which trades the outstanding instructions are about.
type overtaking struct {
	// unsealed are the gatherings whose items are in no submission yet.
	unsealed []*gathering
	// subjects is nil until a hold needs it. It may still have some that have been answered since listedAt.
	subjects map[uint64]bool
	listedAt time.Time
}

func (o *overtaking) noteGathered(g *gathering, it *item) {
	if it.isHold {
		return
	}
	if g.subjects = append(g.subjects, it.subject); o.subjects != nil {
		o.subjects[it.subject] = true
	}
}

func (o *overtaking) noteSealed(g *gathering, now time.Time) {
	o.unsealed = slices.DeleteFunc(o.unsealed, func(other *gathering) bool { return other == g })
	o.forgetIfOld(now)
}

func (o *overtaking) forgetIfOld(now time.Time) {
	if now.Sub(o.listedAt) > subjectsLife {
		o.subjects = nil
	}
}

// isPending reports whether anything but a hold is still on its way that is about a trade.
func (o *overtaking) isPending(subject uint64, queue []*submission, now time.Time) bool {
	if o.forgetIfOld(now); o.subjects == nil {
		o.subjects, o.listedAt = map[uint64]bool{}, now
		for _, g := range o.unsealed {
			for _, subject := range g.subjects {
				o.subjects[subject] = true
			}
		}
		for _, s := range queue {
			for _, it := range s.items {
				if !it.isHold && !it.awaitingSettlement && !it.answered.Load() {
					o.subjects[it.subject] = true
				}
			}
		}
	}
	return o.subjects[subject]
}

// overtakes reports whether a submission has only holds that go ahead, and few enough to be express.
func (s *submission) overtakes() bool {
	return len(s.items) < quietLimit && !slices.ContainsFunc(s.items, func(it *item) bool { return !it.goesAhead })
}
