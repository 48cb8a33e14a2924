package catchup

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/machine/job"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

const (
	// linkRate, in bytes a second, is each machine's in each direction.
	linkRate = 125e6
	// byteCost is the processor's time to send or receive a byte.
	byteCost = 2 * time.Nanosecond
	// firstWindow is what TCP sends in its first round trip. It doubles with each that is filled.
	firstWindow = 14_000
)

type clock struct {
	now    time.Time
	events []event // soonest first
	// stopwatch, if set, says how long a job takes, whatever its Cost.
	stopwatch func() time.Duration
}

type event struct {
	at     time.Time
	happen func()
}

func (c *clock) schedule(at time.Time, happen func()) {
	after, _ := slices.BinarySearchFunc(c.events, at.Add(1), func(e event, at time.Time) int { return e.at.Compare(at) })
	c.events = slices.Insert(c.events, after, event{at, happen})
}

// runUntil reports whether a condition came true within a time.
func (c *clock) runUntil(limit time.Duration, condition func() bool) bool {
	end := c.now.Add(limit)
	for !condition() {
		if len(c.events) == 0 || c.events[0].at.After(end) {
			c.now = end
			return false
		}
		next := c.events[0]
		c.events, c.now = c.events[1:], later(c.now, next.at)
		next.happen()
	}
	return true
}

func (c *clock) run(duration time.Duration) { c.runUntil(duration, func() bool { return false }) }

func (c *clock) timed(cost time.Duration, work func()) time.Duration {
	if c.stopwatch == nil {
		work()
		return cost
	}
	began := c.stopwatch()
	work()
	return c.stopwatch() - began
}

func later(a, b time.Time) time.Time { return a.Add(max(b.Sub(a), 0)) }

// machine runs a node on one core, a job at a time, in one of three regions.
type machine struct {
	up bool
	// life counts its starts, so that nothing reaches it from an earlier one.
	life    int
	failure error
	tickAt  time.Time

	// receiveTime, if not zero, is what each byte takes to come in.
	receiveTime time.Duration
	// price, if set, says how long a job takes here.
	price func(job.Job) time.Duration

	coreFreeAt, sendFreeAt, receiveFreeAt time.Time
	windows                               map[stake.Index]int
	busy                                  time.Duration
	sent, received                        int
}

func (n *node) roundTrip(other *node) time.Duration {
	return [...]time.Duration{80, 120, 160}[(n.index+other.index)%3] * time.Millisecond
}

// post has something happen on the node's loop.
func (n *node) post(at time.Time, happen func(now time.Time)) {
	c, life := n.cluster, n.life
	c.schedule(at, func() {
		if !n.up || n.life != life {
			return
		}
		happen(c.now)
		if deadline := later(n.Deadline(), c.now); deadline.Before(n.tickAt) || !n.tickAt.After(c.now) {
			n.tickAt = deadline
			n.post(deadline, func(now time.Time) {
				if !now.Before(n.Deadline()) {
					n.Tick(now)
				}
			})
		}
	})
}

func (n *node) compute(duration time.Duration) (doneAt time.Time) {
	n.coreFreeAt, n.busy = later(n.coreFreeAt, n.cluster.now).Add(duration), n.busy+duration
	return n.coreFreeAt
}

// Start implements job.Runner.
func (n *node) Start(next job.Job) {
	n.post(n.cluster.now, func(time.Time) {
		var err error
		if n.price != nil {
			next.Cost = n.price(next)
		}
		cost := n.cluster.timed(next.Cost, func() { err = next.Work() })
		if doneAt := n.compute(cost); err != nil {
			n.failure = err
			n.disconnect()
		} else if next.Done != nil {
			n.post(doneAt, next.Done)
		}
	})
}

// Send implements Peers.
func (n *node) Send(to stake.Index, payload []byte) bool {
	other, now := n.cluster.nodes[to], n.cluster.now
	if n.windows[to] == 0 || n.banned.Has(to) {
		return false
	}
	onWire, delay := time.Duration(float64(len(payload))/linkRate*float64(time.Second)), n.roundTrip(other)/2
	for rest := len(payload); rest > n.windows[to]; n.windows[to] *= 2 {
		rest, delay = rest-n.windows[to], delay+n.roundTrip(other)
	}
	n.sent, n.sendFreeAt = n.sent+len(payload), later(n.sendFreeAt, now).Add(onWire)
	n.compute(time.Duration(len(payload)) * byteCost)
	other.post(n.sendFreeAt.Add(delay), func(now time.Time) {
		other.received, other.receiveFreeAt = other.received+len(payload), later(other.receiveFreeAt.Add(onWire), now).Add(time.Duration(len(payload))*other.receiveTime)
		other.compute(time.Duration(len(payload)) * byteCost)
		other.post(other.receiveFreeAt, func(now time.Time) {
			if !other.banned.Has(n.index) {
				other.receive(now, n.index, payload)
			}
		})
	})
	return true
}

// connect starts the node's loop. A handshake takes two round trips.
func (n *node) connect() {
	c := n.cluster
	n.machine = machine{up: true, life: n.life + 1, windows: map[stake.Index]int{}}
	n.post(c.now, n.Tick)
	for _, other := range c.nodes {
		if other == n || !other.up {
			continue
		}
		n.post(c.now.Add(2*n.roundTrip(other)), func(now time.Time) {
			if other.up {
				n.link(other, firstWindow)
				other.link(n, firstWindow)
			}
		})
	}
}

func (n *node) disconnect() {
	n.up = false
	for _, other := range n.cluster.nodes {
		if other.up && other.windows[n.index] > 0 {
			other.link(n, 0)
		}
	}
}

func (n *node) link(other *node, window int) {
	n.windows[other.index] = window
	n.post(n.cluster.now, func(now time.Time) {
		n.Health.LinkChanged(other.index, window > 0, now)
		n.Link(now, other.index, window > 0)
	})
}
