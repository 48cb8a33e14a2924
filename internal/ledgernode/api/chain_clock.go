package api

import (
	"sync/atomic"
	"time"
)

// A chainClock counts on from the time of the newest final block. A node whose own clock is slow, as an observer's is on the
// machine of a desk with a slow clock, can still tell by it that no block has come for too long. So can any node while the
// chain's time is ahead. A nil one notes nothing.
type chainClock struct {
	now func() time.Time
	// tolerance is how far ahead a block may be dated while all clocks are right.
	tolerance func() time.Duration
	last      atomic.Pointer[chainReading]
}

// A chainReading is the earliest that it can have been when a block came, and what the machine's clock said then.
type chainReading struct{ least, at time.Time }

// note takes the time of a block that has just become final.
func (c *chainClock) note(dated uint64) {
	if c != nil {
		c.last.Store(&chainReading{time.UnixMilli(int64(dated)).Add(-c.tolerance()), c.now()})
	}
}

// latest returns the later of this clock and the machine's.
func (c *chainClock) latest() time.Time {
	now := c.now()
	if last := c.last.Load(); last != nil {
		if counted := last.least.Add(now.Sub(last.at)); counted.After(now) {
			return counted
		}
	}
	return now
}
