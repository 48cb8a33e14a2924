package peer

import "time"

// Among hundreds of relays most links carry a message or two one way, and then nothing for a minute. A nod for each would
// be a quarter of all packets. So a nod must be asked for, by an empty frame at the end of a write. That finds
// a hung proxy a second or two later, so a node that keeps only FewLinks asks with every write.

const (
	// The layers above repeat what matters, every 1 to 3 s. So a write asks if an unanswered one came before it by at least
	// minRepeatGap and at most maxRepeatGap.
	minRepeatGap, maxRepeatGap = 800 * time.Millisecond, 3500 * time.Millisecond
	// maxUnanswered bounds the writes that are lost on a dead link which is seldom used.
	maxUnanswered = 8
)

// Unanswered is the writes on a connection since its peer was last heard. The zero value has none.
type Unanswered struct {
	count int
	// since is when the first of the recent ones was.
	since time.Time
}

// Add counts a write, and reports whether that should ask for a nod.
func (u *Unanswered) Add(now time.Time) (asks bool) {
	if u.count++; u.count == 1 || now.Sub(u.since) > maxRepeatGap {
		u.since = now
	}
	return u.count >= maxUnanswered || now.Sub(u.since) >= minRepeatGap
}

// withQuestion returns the frames of a write, and notes whether the peer will owe an answer. The caller holds c.writing.
func (c *connection) withQuestion(frames []byte) []byte {
	p := &c.stream.socket.pulse
	if p.unacknowledged.Store(true); !c.asks {
		p.awaited.Store(c.nods) // An older build nods unasked.
		return frames
	}
	if arrivals := p.arrivals.Load(); arrivals != c.answeredAt {
		c.unanswered, c.answeredAt = Unanswered{}, arrivals
	}
	// A long write may wait for room, and that counts as silence too. And connections seldom go silent alone.
	now := time.Now()
	asks := c.unanswered.Add(now) || len(frames) >= maxFrameBody || c.link.transport.isWary(now) || c.link.transport.kept.Load() <= FewLinks
	if asks && !c.saidGoodbye && !p.awaited.Swap(true) {
		frames, _ = appendFrame(frames, question, nil)
	}
	return frames
}

// isWary reports whether a connection has lately been found silent.
func (t *Transport) isWary(now time.Time) bool {
	found := t.foundSilentAt.Load()
	return found != nil && now.Sub(*found) < waryTime
}
