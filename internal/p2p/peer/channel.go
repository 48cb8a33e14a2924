package peer

import (
	"sync/atomic"
	"time"
)

// A Channel is a kind of traffic. A channel with a lower number has priority, and overtakes another even in the middle
// of a message.
type Channel uint8

// The channels, in order of priority.
const (
	Consensus Channel = iota
	Batch
	CatchUp
	channelCount
)

var channels = [channelCount]struct {
	name       string
	maxPayload int
	// maxQueued bounds the bytes that wait for one peer.
	maxQueued int
	// maxAge is how long a message may wait before it is dropped. By then its sender has surely sent it again, or moved
	// on.
	maxAge time.Duration
}{
	Consensus: {"consensus", 256 << 10, 1 << 20, 2 * time.Second},
	Batch:     {"batch", 1 << 20, 32 << 20, 3 * time.Second},
	CatchUp:   {"catch_up", 8 << 20, 16 << 20, 10 * time.Second},
}

func (c Channel) String() string { return channels[c].name }

// MaxPayload is the size of the largest message that the channel carries.
func (c Channel) MaxPayload() int { return channels[c].maxPayload }

// MaxQueued is how many bytes may wait for one peer.
func (c Channel) MaxQueued() int { return channels[c].maxQueued }

// MaxAge is how long a message may wait before it is dropped.
func (c Channel) MaxAge() time.Duration { return channels[c].maxAge }

// Traffic counts one channel's messages since the start. Bytes include frame
// headers, but not those of TLS and TCP.
type Traffic struct {
	SentBytes, SentMessages uint64
	ReceivedBytes           uint64
	// Dropped counts messages that were stale or found no room.
	Dropped uint64
}

// Stats is a transport's state, for metrics.
type Stats struct {
	Links    int // peers connected now
	Channels [channelCount]Traffic
}

type counters struct {
	sentBytes, sentMessages, receivedBytes, dropped atomic.Uint64
}

// Stats returns the current counts.
func (t *Transport) Stats() Stats {
	var stats Stats
	for _, l := range t.allLinks() {
		if l.connected() {
			stats.Links++
		}
	}
	for channel := range t.traffic {
		c := &t.traffic[channel]
		stats.Channels[channel] = Traffic{
			SentBytes:     c.sentBytes.Load(),
			SentMessages:  c.sentMessages.Load(),
			ReceivedBytes: c.receivedBytes.Load(),
			Dropped:       c.dropped.Load(),
		}
	}
	return stats
}
