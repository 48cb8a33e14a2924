package peer

import (
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// A Bundler is a Transport that holds messages back, so that all those for one peer leave in one write.
// A packet costs both ends far more than a few hundred bytes do, and a validator often has several small
// messages for a peer at the same moment.
//
// Send and Release must be called one at a time. The other methods are the transport's.
type Bundler struct {
	*Transport
	// began is when the first message since the last Release was sent.
	began time.Time
	links Bundle
}

// Send is Transport.Send, except that the message can't leave before the next Release.
func (b *Bundler) Send(to stake.Index, channel Channel, payload []byte) bool {
	if b.began.IsZero() {
		b.began = time.Now()
	}
	first, accepted := b.enqueue(to, channel, message{payload: payload, due: b.began, held: true})
	if first != nil {
		b.links = append(b.links, first)
	}
	return accepted
}

// Release lets all the messages that were sent since the last Release be written, and returns their links. It makes no
// system call, so the caller can call it under a lock, and flush the bundle after unlocking.
func (b *Bundler) Release() Bundle {
	bundle := b.links
	b.began, b.links = time.Time{}, nil
	for _, l := range bundle {
		l.release()
	}
	return bundle
}

// A Bundle is the links that have messages to write.
type Bundle []*link

// Flush writes to each peer on the caller's goroutine, which saves waking a goroutine for each peer. It never waits for
// a peer.
func (bundle Bundle) Flush() {
	for _, l := range bundle {
		l.flush()
	}
}
