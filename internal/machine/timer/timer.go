// Package timer lets a state machine wait without a clock of its own.
//
// Its driver tells it the time with every event. Whenever the machine finds that
// something is not yet due, that time becomes a deadline, and the driver calls it
// again by the earliest one. So there are no timers to start, stop or forget.
package timer

import "time"

// A Clock holds the time of the present event, and the next deadline.
type Clock struct {
	Now, Deadline time.Time
}

// Due reports whether a time has come, and otherwise asks to be woken then.
func (c *Clock) Due(at time.Time) bool {
	if !c.Now.Before(at) {
		return true
	}
	c.WakeAt(at)
	return false
}

// After returns a time so long from now, and asks to be woken then.
func (c *Clock) After(wait time.Duration) time.Time {
	at := c.Now.Add(wait)
	c.WakeAt(at)
	return at
}

// WakeAt brings the deadline forward to a time, unless it is earlier already.
func (c *Clock) WakeAt(at time.Time) { c.Deadline = Earlier(c.Deadline, at) }

// Later returns the later of two times.
func Later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// Earlier returns the earlier of two times.
func Earlier(a, b time.Time) time.Time {
	if a.Before(b) {
		return a
	}
	return b
}

// FirstDeadline returns the earliest of some deadlines. The zero time stands for no deadline.
func FirstDeadline(deadlines ...time.Time) (first time.Time) {
	for _, deadline := range deadlines {
		if first.IsZero() || !deadline.IsZero() && deadline.Before(first) {
			first = deadline
		}
	}
	return first
}

// HasPassed reports whether a deadline has come. The zero time stands for no deadline, and never comes.
func HasPassed(deadline, now time.Time) bool { return !deadline.IsZero() && !now.Before(deadline) }

// UntilNext returns the time to the next whole period of the clock. Chores that go by it wake a thread together, which costs
// more than they do.
func UntilNext(period time.Duration, now time.Time) time.Duration {
	return period - time.Duration(now.UnixNano())%period
}
