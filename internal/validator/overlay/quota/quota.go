// Package quota bounds how much a validator reads from each peer.
//
// Nothing can stop a faulty peer from sending. But a validator can leave its link unread, and once the sockets'
// buffers are full, TCP holds the peer back. So each peer has a token bucket, which holds more than an honest one
// ever sends. A peer that empties it loses nothing and is accused of nothing: its next message only has to wait.
// Only one that stays beyond its quota is judged: see Verdict.
//
// A bucket fills both with time and with the chain. Honest traffic grows with the number of heights, which may come
// as fast as the network allows, and a height that lasts is full of repeats.
package quota

import (
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

const (
	// messageSize is how many bytes cost a small machine as much as a message does.
	messageSize = 4 << 10
	// deafTimeouts without a message from anyone show that this validator was paused or cut off. Peers repeat themselves sooner, even in a stall.
	deafTimeouts = 10
)

// A Quota is a bucket's size, AtOnce, and what it regains with each height and each timeout. All are counted in
// messages. A large message counts once more for each messageSize.
type Quota struct{ AtOnce, PerHeight, PerTimeout float64 }

// A Moment is how far time and the chain have got. Timeout is the unit of Quota.PerTimeout.
type Moment struct {
	Now     time.Time
	Height  uint64
	Timeout time.Duration
}

// Buckets holds each peer to its quota. The zero value is ready.
type Buckets struct {
	byPeer  map[stake.Index]bucket
	heardAt time.Time
	// deafFor is how long the last silence of all peers lasted. What the peers sent meanwhile comes all at once, so
	// every bucket is deeper by what it would have regained in that time. That lasts for as long as the silence did,
	// until deepUntil.
	deafFor   time.Duration
	deepUntil time.Time
}

// A bucket says how much had been taken out of it, and not yet put back, at a time and a height.
type bucket struct {
	used   float64
	at     time.Time
	height uint64
	// atOnce is the largest that the peer has had. A lesser quota fills the bucket more slowly but makes it no smaller,
	// since the peer may not know of it yet. A relay that has been paused may send 120 messages at once, which is more
	// than a stranger may, before it reads the handover that retired it.
	atOnce float64
	overdraft
}

// Charge counts a message of so many bytes, and returns how long the peer's next must wait.
func (b *Buckets) Charge(peer stake.Index, size int, quota Quota, moment Moment) time.Duration {
	b.hear(moment)
	last := b.byPeer[peer]
	atOnce, perSecond := max(quota.AtOnce, last.atOnce), quota.PerTimeout/moment.Timeout.Seconds()
	depth := atOnce + perSecond*b.deafFor.Seconds()
	earned := perSecond*max(0, moment.Now.Sub(last.at).Seconds()) + quota.PerHeight*float64(moment.Height-min(last.height, moment.Height))
	cost := 1 + float64(size)/messageSize
	used := max(0, last.used-earned) + cost
	b.byPeer[peer] = bucket{used, moment.Now, moment.Height, atOnce, last.overdraft.after(used, depth, moment.Now)}
	// The wait is capped at what this message cost. So a bucket that has just become shallower leaves no large debt
	// to be waited out.
	return time.Duration(min(max(0, used-depth), cost) / perSecond * float64(time.Second))
}

func (b *Buckets) hear(moment Moment) {
	switch silence := moment.Now.Sub(b.heardAt); {
	case b.byPeer == nil:
		b.byPeer = map[stake.Index]bucket{}
	case silence > deafTimeouts*moment.Timeout:
		b.deafFor, b.deepUntil = silence, moment.Now.Add(silence)
	case moment.Now.After(b.deepUntil):
		b.deafFor = 0
	}
	b.heardAt = moment.Now
}
