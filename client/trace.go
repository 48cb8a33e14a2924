package client

import "time"

// An Event is one thing that the client has done or seen. It is for people to read: see Options.Trace.
type Event struct {
	// What is sealed, sent, taken, refused, replicated or answered for a submission. For a relay it is shown, asked
	// or read, which are about a block, or else the state that the relay is now in.
	What string `json:"what"`
	// Submission numbers the client's messages of instructions, and Count is how many this one has.
	Submission uint64 `json:"submission,omitempty"`
	Count      int    `json:"count,omitempty"`
	// Relay is a node's address, and TripMs the shortest round trip to it.
	Relay  string `json:"relay,omitempty"`
	TripMs int64  `json:"trip_ms,omitempty"`
	// Height is that of the newest block which the relay has shown.
	Height uint64 `json:"height,omitempty"`
}

// trace reports an event of a submission, a relay or both.
func (c *Client) trace(what string, s *submission, l *link) {
	if c.options.Trace == nil {
		return
	}
	event := Event{What: what}
	if s != nil {
		event.Submission, event.Count = s.number, len(s.items)
	}
	if l != nil {
		event.Relay, event.TripMs, event.Height = l.node.Address, l.shortestTrip.Milliseconds(), l.height
	}
	c.options.Trace(event)
}

// traceState reports what the client thinks of a relay, if that has changed.
func (c *Client) traceState(l *link, now time.Time) {
	state := "sound"
	switch judged := c.judging(now); {
	case c.options.Trace == nil || !l.serving:
		return
	case l.dropped:
		state = "dropped"
	case l.silence(judged) > silenceTime:
		state = "silent"
	case l.stuck(c.replicationTime(now), judged):
		state = "stuck"
	case l.height < c.level():
		state = "behind"
	case l.missedAt.After(c.cadence.learnedAt):
		state = "passed over"
	case l.pressure.hasJustRefused(now):
		state = "full"
	}
	if state != l.tracedState {
		l.tracedState = state
		c.trace(state, nil, l)
	}
}
