package peer

import "time"

// Among hundreds of relays most links carry a message or two one way, and then nothing for a minute. A nod for each would
// be a quarter of all packets. So a nod must be asked for, by an empty frame at the end of a write. That finds
// a hung proxy later, so a node that keeps only FewLinks asks with every write, and so does one that is wary.

const (
	// The layers above repeat what matters, every 1 to 3 s. So a write asks if an unanswered one came before it by at least
	// minRepeatGap and at most maxRepeatGap.
	minRepeatGap, maxRepeatGap = 800 * time.Millisecond, 3500 * time.Millisecond
	// maxUnanswered bounds the writes that are lost on a dead link which is seldom used.
	maxUnanswered = 8
	// hindsight is how old an unanswered write may be, and still be followed by a question when the node turns wary.
	hindsight = 10 * time.Second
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
	asks := c.unanswered.Add(now) || len(frames) >= maxFrameBody || c.link.transport.isWary(now) || !c.link.transport.isThrifty()
	if c.wroteAt = now; asks && !c.saidGoodbye && !p.awaited.Swap(true) {
		frames, _ = appendFrame(frames, question, nil)
	}
	return frames
}

// withLateQuestion adds a question if the node has turned wary since a recent write that is unanswered and asked nothing.
// That write may be lost, and nothing may repeat it soon. The caller holds c.writing.
func (c *connection) withLateQuestion(frames []byte) []byte {
	p, now := &c.stream.socket.pulse, time.Now()
	if c.asks && !c.saidGoodbye && now.Sub(c.wroteAt) < hindsight && p.arrivals.Load() == c.answeredAt && c.link.transport.isWary(now) && !p.awaited.Load() {
		return c.withQuestion(frames)
	}
	return frames
}

// turnWary notes that a silent connection has been replaced, by either end.
func (t *Transport) turnWary() {
	now := time.Now()
	if before := t.foundSilentAt.Swap(&now); before == nil || now.Sub(*before) >= waryTime {
		t.askLateQuestions()
	}
}

func (t *Transport) isThrifty() bool { return t.kept.Load() > FewLinks }

// patience is how long an answer may be awaited. A thrifty node that has gone deaf has asked late, and makes up for that.
// Its peers have then asked at the same moment, and if both ends of every link called together, twice as many calls would
// queue at the proxy. So only the end with the lower number hurries.
func (c *connection) patience() time.Duration {
	if t := c.link.transport; c.asks && t.deaf.Load() && t.isThrifty() && t.directory.Load().Self < c.link.peer {
		return deafSilenceTime
	}
	return silenceTime
}

// nodsAtOnce reports whether a question may come from a node that has gone deaf only because blocks are far apart, and hurries.
func (t *Transport) nodsAtOnce() bool { return t.quiet.Load() && t.isThrifty() }

// noteDeafness is told at each pulse for how long all links have brought nothing.
func (t *Transport) noteDeafness(length time.Duration) {
	deaf := length >= deafTime
	t.quiet.Store(length >= deafTime/2)
	if was := t.deaf.Swap(deaf); deaf && !was {
		t.askLateQuestions()
	}
}

// askLateQuestions wakes the writers: see withLateQuestion.
func (t *Transport) askLateQuestions() {
	for _, l := range t.allLinks() {
		if c := l.connection(); c != nil {
			c.wake()
		}
	}
}

// isWary reports whether a connection has lately been found silent, or all are quiet now.
func (t *Transport) isWary(now time.Time) bool {
	found := t.foundSilentAt.Load()
	return t.deaf.Load() || found != nil && now.Sub(*found) < waryTime
}
