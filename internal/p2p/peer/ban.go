package peer

import (
	"context"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/p2p/health"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// A peer that breaks the protocol loses its link for health.BanTime. That is short, since it may be repaired, and its stake
// needed. But 88 faulty relays that come back to 350 others every 7 s cost nearly as much as if they had stayed. So a peer
// that is shed stays out for ShedTime, unless there is a reason to have it back: the chain has stopped, it has a new key,
// or it says that it has just started. Nothing proves that, and yet it is always believed: a validator that has lost its
// signing record must be back while the chain still moves, and whatever a liar can use up, the faulty process before it can too.
//
// A banned peer's call is neither refused nor answered. It waits in its bearer's seat, which costs nothing and keeps it
// from calling again for handshakeTimeout. If the ban ends meanwhile, the call goes on at once.

const (
	// ShedTime is the longest that a ban lasts.
	ShedTime = time.Minute
	// StartTime is for how long a node's calls say that it has just started, by asking for the server name justStarted.
	StartTime   = 30 * time.Second
	justStarted = "started.tidewater.invalid"
)

// A Ban says for how long one peer is kept out. The zero value has never kept it out.
type Ban struct {
	// It ends at until, which can be brought forward as far as least.
	least, until time.Time
}

// Begin bans the peer for a length of time. It reports false, and does nothing, if the peer is banned already.
func (b *Ban) Begin(now time.Time, length time.Duration) bool {
	if b.Left(now) > 0 {
		return false
	}
	b.least, b.until = now.Add(health.BanTime), now.Add(length)
	return true
}

// Left returns how much longer the ban lasts, or zero.
func (b *Ban) Left(now time.Time) time.Duration { return max(0, b.until.Sub(now)) }

// Shorten has the ban end as early as any may. Like Recall, it reports whether that changes anything.
func (b *Ban) Shorten(now time.Time) bool {
	isLonger := b.Left(now) > 0 && b.until.After(b.least)
	b.until = b.least
	return isLonger
}

// Recall ends the ban if it has lasted as long as any must.
func (b *Ban) Recall(now time.Time) bool { return !now.Before(b.least) && b.Shorten(now) }

// Ban closes the link to a peer that broke the protocol, and keeps it closed for health.BanTime.
func (t *Transport) Ban(peer stake.Index, reason string) { t.ban(peer, reason, health.BanTime) }

// Shed is Ban for up to ShedTime. Whoever calls it must call Recall while it may need the peer.
func (t *Transport) Shed(peer stake.Index, reason string) { t.ban(peer, reason, ShedTime) }

func (t *Transport) ban(peer stake.Index, reason string, length time.Duration) {
	if l := t.link(peer); l != nil && l.ban(time.Now(), length) && t.banWarnings.Allow() {
		t.config.Logger.Warn("peer banned", "peer", peer, "reason", reason, "for", length)
	}
}

// Recall ends the bans that have lasted for health.BanTime.
func (t *Transport) Recall() {
	for _, l := range t.allLinks() {
		l.relent((*Ban).Recall)
	}
}

// HangUp drops a peer's connection, with all that waits to be read on it. The peer may call again at once.
func (t *Transport) HangUp(peer stake.Index) {
	if l := t.link(peer); l != nil {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.hangUpLocked()
	}
}

// HasNewKey reports whether a directory gives a peer a key that an earlier one did not.
func (d Directory) HasNewKey(peer stake.Index, earlier Directory) bool {
	if int(peer) >= min(len(d.Peers), len(earlier.Peers)) {
		return false
	}
	for _, key := range d.Peers[peer].Keys {
		if !slices.Contains(earlier.Peers[peer].Keys, key) {
			return true
		}
	}
	return false
}

// ban closes the link for a while. It reports false, and does nothing, if the peer is banned already.
func (l *link) ban(now time.Time, length time.Duration) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.banned.Begin(now, length) {
		return false
	}
	l.nextDial, l.relented = now.Add(health.BanTime), make(chan struct{})
	l.hangUpLocked()
	return true
}

func (l *link) hangUpLocked() {
	for _, c := range l.connections {
		if c != nil {
			c.close()
		}
	}
}

// relent may shorten the peer's ban, in one of a Ban's ways.
func (l *link) relent(shorten func(*Ban, time.Time) bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if shorten(&l.banned, time.Now()) {
		close(l.relented)
		l.relented = make(chan struct{})
	}
}

// outlastBan waits until the peer is not banned, and reports whether it had to. It fails if ctx ends first.
func (l *link) outlastBan(ctx context.Context) (waited bool, err error) {
	for ; ctx.Err() == nil; waited = true {
		l.mutex.Lock()
		left, relented := l.banned.Left(time.Now()), l.relented
		l.mutex.Unlock()
		if left == 0 {
			break
		}
		select {
		case <-time.After(left):
		case <-relented:
		case <-ctx.Done():
		}
	}
	return waited, ctx.Err()
}
