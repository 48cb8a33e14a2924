package client

import (
	"slices"
	"time"
)

// After a stall every node is busy, so every node is soon suspected of being slow.
// Moving the whole backlog on to new ones would only make them check it again, and
// a leaf has to pass it to a relay anyway. So a backlog stays with the relays.
const (
	// backlogIntervals is how many block intervals half the parcels must have waited.
	backlogIntervals = 3
	// busyPatience is how long a relay may be silent or lag, and keep its share.
	busyPatience = 1500 * time.Millisecond
	// busyReceipts new ones in a message show that a node is at work, though the
	// chain may have moved on while it sends a large block's.
	busyReceipts = 64
	// maxBacklogLapses is how many of a parcel's copies may lapse before any node gets a turn.
	maxBacklogLapses = 2
)

func (c *Client) hasBacklog(now time.Time) bool {
	return len(c.queue) > 0 && now.Sub(c.queue[len(c.queue)/2].created) > backlogIntervals*c.network.Parameters.BlockInterval.Duration()
}

// steady reports whether a link is to a relay that works, however slowly.
func (l *link) steady(now time.Time) bool {
	return l.node.relay && !l.overloaded && now.Sub(l.workedAt) < busyPatience
}

// placeInBacklog is place for the steady relays alone. It leaves the parcel
// undecided if they are too few for the copies that it needs.
func (c *Client) placeInBacklog(p *parcel, now time.Time) (placed, decided bool) {
	held, spread := p.held(func(l *link) bool { return l.standing == trusted || l.steady(now) })
	free := func(l *link) bool { return l.steady(now) && !p.heldBy(l) }
	for enough := c.enough(p, spread, now); held < enough; held++ {
		l := c.choose(p, func(l *link) bool { return l.standing > failing && l.steady(now) }, now)
		if l == nil {
			return false, slices.ContainsFunc(c.links, free)
		}
		c.sendCopy(p, l, now)
	}
	c.reachQuorum(p, now)
	return true, true
}

// anyRoom leaves out the nodes that a backlog is kept from.
func (c *Client) anyRoom(now time.Time) bool {
	anyNode := !c.backlogged || !slices.ContainsFunc(c.links, func(l *link) bool { return l.steady(now) })
	return slices.ContainsFunc(c.links, func(l *link) bool {
		return l.standing > failing && l.hasRoom(now) && (anyNode || l.steady(now))
	})
}
