package client

import (
	"slices"
	"time"
)

// Relays don't ration holds, and a hold that waited behind its sender's backlog could come after its trade had settled. So it
// goes ahead, in an envelope of holds alone. But it never passes its own trade, or an earlier request about that.
//
// Two envelopes may arrive in either order. So until there is a backlog a hold stays with the rows around it, and is taken out
// only if they turn out to be held up.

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
	return len(s.items) < quietLimit && !slices.ContainsFunc(s.items, staysInLine)
}

func staysInLine(it *item) bool { return !it.goesAhead }

// takeHoldsFromGathering sends ahead the holds that were gathered just before their sender was held up.
func (c *Client) takeHoldsFromGathering(g *gathering) {
	if !g.hasHolds {
		return
	}
	items := g.items
	g.items, g.hasHolds = nil, false
	for _, it := range items {
		if it.goesAhead {
			c.gather(it, g.route)
		} else {
			g.items = append(g.items, it)
		}
	}
	if len(g.items) == 0 {
		c.gatherings.end(g)
		c.overtaking.noteSealed(g, c.now())
	}
}

// takeHoldsFromEnvelopes sends ahead the holds whose submissions have found no room. A shared envelope keeps its copy, so the rows
// behind a hold there still can't come before it. Whichever copy comes second is a repeat, and does nothing.
func (c *Client) takeHoldsFromEnvelopes() {
	for _, s := range c.queue {
		if !s.foundNoRoom || s.isReplicated || s.holdsAreOut {
			continue
		}
		if s.holdsAreOut = true; !slices.ContainsFunc(s.items, staysInLine) {
			continue
		}
		for _, it := range s.items {
			switch {
			case !it.goesAhead || it.answered.Load() || it.steppedAt != 0:
			case it.envelope.count == 1:
				c.gather(c.takeOut(s, it), s.route)
			case !it.fixed:
				c.signAgain(s, it)
			}
		}
	}
}
