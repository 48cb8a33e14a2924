package client

import (
	"slices"
	"time"
)

// Failover takes a slow answer for the relay's fault. If the desk's own line is what is slow, each further copy makes it
// slower, and relays hang up on a request that takes 10 s: at 256 kbit/s, three large envelopes at once never arrive.
//
// So once several relays are slow to receive large requests, and no other receives any, the line counts as narrow. All
// links then share one window of unacknowledged bytes, and large envelopes are signed again as small ones. Quick
// acknowledgements double the window in each round trip, so a line that was misjudged is soon free again.

const (
	// leastWindow is also what makes a request large. It takes a second at 128 kbit/s. At mostWindow a line is no longer narrow.
	leastWindow, mostWindow = 16 << 10, 2 << 20
	// narrowEnvelope instructions make about leastWindow bytes.
	narrowEnvelope = 128
)

// An uplink is what the client knows of its own line.
type uplink struct {
	// window is 0 unless the line is narrow.
	window int
	// carriedAt is when a relay last acknowledged a large request.
	carriedAt time.Time
}

func (u *uplink) isNarrow() bool { return u.window > 0 }

func (u *uplink) review(links []*link, now time.Time) {
	if u.isNarrow() || now.Sub(u.carriedAt) <= answerTimeout {
		return
	}
	if slow := count(links, func(l *link) bool { return l.receivesSlowly(now) }); slow >= 2 || slow == 1 && len(links) == 1 {
		u.window = leastWindow
	}
}

// receivesSlowly reports whether the relay has begun on a large submission that no other has passed on, and is very late with it.
func (l *link) receivesSlowly(now time.Time) bool {
	if len(l.unacknowledged) == 0 {
		return false
	}
	oldest := l.unacknowledged[0]
	return oldest.bytes >= leastWindow && !oldest.submission.isReplicated && l.heededAt.After(oldest.sent) && now.Sub(oldest.sent) > answerTimeout
}

func (u *uplink) noteAcknowledged(r request, now time.Time) {
	if r.bytes >= leastWindow {
		u.carriedAt = now
	}
	switch {
	case !u.isNarrow():
	case now.Sub(r.sent) > promptUpload:
		u.window = max(u.window-r.bytes/2, leastWindow)
	case u.window >= mostWindow:
		u.window = 0
	default:
		u.window += r.bytes
	}
}

// hasRoom reports whether another submission may be sent. A request counts for only so long, or a relay could keep the window shut.
func (u *uplink) hasRoom(links []*link, now time.Time) bool {
	if !u.isNarrow() {
		return true
	}
	room := u.window
	for _, l := range links {
		for _, r := range l.unacknowledged {
			if now.Sub(r.sent) <= answerTimeout {
				room -= r.bytes
			}
		}
	}
	return room > 0
}

// submissionBytes is the size at which a submission is full.
func (u *uplink) submissionBytes() int {
	if u.isNarrow() {
		return leastWindow / 2
	}
	return maxSubmissionBytes
}

// cutDown has a submission signed again in small envelopes, if it is too large for the line and the client has the keys.
func (c *Client) cutDown(s *submission) bool {
	if !c.uplink.isNarrow() || s.isReplicated || s.awaitingSettlement > 0 ||
		!slices.ContainsFunc(s.envelopes, func(e *envelope) bool { return e.count > narrowEnvelope }) ||
		slices.ContainsFunc(s.items, func(it *item) bool { return it.fixed || it.steppedAt > 0 }) {
		return false
	}
	for _, it := range s.items {
		if !it.answered.Load() {
			c.signAgain(s, it).class.most = narrowEnvelope
		}
	}
	return true
}
