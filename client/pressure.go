package client

import (
	"slices"
	"time"

	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// A relay refuses what it has no room for. If a desk with a backlog found that out by sending, it would offer each of its
// relays a large envelope twice a second, and they would read as much that they refuse as they take. So once a relay has
// refused a busy member's submission, the client asks first, in a few bytes. While the relay stays nearly full it gets one
// submission at a time, each with the same question for the next.

// pressure is what a relay has said of its room.
type pressure struct {
	// full is about busy members' submissions. askAt is when the relay, which last said so, wants to be asked again.
	full  bool
	askAt time.Time
	// A relay that refuses any other is left alone for as long as it asks, and then gets one at a time until it takes one.
	// Copies of what is replicated add nothing to what waits for a block, so it usually takes those all the same.
	pausedUntil, copiesPausedUntil time.Time
	// tookAt is when the relay began to serve, or last took a busy member's submission.
	tookAt time.Time
}

// backOff is how much longer to leave a full relay alone in a stall. One that has just returned starts slowly, and has more
// room with each cut. So this grows only from when it last had some.
func (p *pressure) backOff(stall time.Duration, now time.Time) time.Duration {
	return min(stall, now.Sub(p.tookAt)/2)
}

func (p *pressure) pauseFor(isReplicated bool) *time.Time {
	if isReplicated {
		return &p.copiesPausedUntil
	}
	return &p.pausedUntil
}

// endPause is for when a block has made room.
func (p *pressure) endPause(now time.Time) {
	if p.pausedUntil.After(now) {
		p.pausedUntil = now
	}
}

func (p *pressure) hasJustRefused(now time.Time) bool {
	return p.full && now.Sub(p.askAt) < pressureMemory/2 || now.Before(p.pausedUntil)
}

func (p *pressure) note(full bool, afterMs uint32, now time.Time) {
	if p.full = full; full {
		p.askAt = now.Add(min(max(time.Duration(afterMs)*time.Millisecond, roomInterval), maxPause))
	}
}

func (p *pressure) isRecent(now time.Time) bool { return now.Sub(p.askAt) < pressureMemory }

// isBulk reports whether a submission is a busy member's, and would take room at a relay.
func (s *submission) isBulk() bool { return !s.express && !s.isReplicated }

func (l *link) admits(isReplicated, isBulk bool, now time.Time) bool {
	if until := *l.pressure.pauseFor(isReplicated); now.Before(until) || now.Sub(until) < pressureMemory && len(l.unacknowledged) > 0 {
		return false
	}
	return !isBulk || !l.pressure.isRecent(now) || !l.pressure.full && !l.owesRoom()
}

func (l *link) owesRoom() bool {
	return slices.ContainsFunc(l.unacknowledged, func(r request) bool { return r.asksRoom })
}

func (s *submission) roomRequest() *v1.RoomRequest {
	return &v1.RoomRequest{Member: s.sender, Bytes: uint32(s.bytes())}
}

// askForRoom asks the relays that were full about the oldest submission that has no copy.
func (c *Client) askForRoom(now time.Time) {
	at := slices.IndexFunc(c.queue, func(s *submission) bool { return s.isBulk() && s.isOverdue() })
	for _, l := range c.links {
		switch {
		case !l.pressure.full || now.Sub(l.pressure.askAt) <= l.pressure.backOff(c.cadence.stall(now), now)/2 || l.owesRoom() || len(l.unacknowledged) >= maxUnacknowledged:
		case at >= 0:
			l.enqueue(nil, outgoing{SettleRequest: &v1.SettleRequest{Room: c.queue[at].roomRequest()}}, now)
		case len(c.heldUp) > 0: // A large envelope is being gathered, so the relay must be asked first however long that takes.
			l.pressure.askAt = now
		}
	}
}
