package devnet

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
)

// Dropping real packets takes a kernel module and root. But over TCP a loss shows only as a delay, of the message and
// of those behind it. So the devnet plays that delay.

const (
	// leastTimeout is how long TCP waits, beyond a round trip, before it sends a packet again. It doubles the wait at
	// each further loss, up to longestTimeout.
	leastTimeout, longestTimeout = 200 * time.Millisecond, 2 * time.Minute
)

// losses are the shares of packets that are lost on one validator's links.
type losses struct {
	// Own applies to all its links, and each of Peers to the link with that validator.
	Own   float64         `json:"own,omitempty"`
	Peers map[int]float64 `json:"peers,omitempty"`
}

// after returns a validator's losses once a fault has been played.
func (l losses) after(fault workload.Fault, self int) losses {
	next := losses{l.Own, map[int]float64{}}
	maps.Copy(next.Peers, l.Peers)
	for _, validator := range fault.Validators {
		next.Peers[validator] = fault.Loss
	}
	if slices.Contains(fault.Validators, self) {
		next.Own = fault.Loss
	}
	return next
}

// delay draws the time that losses add to one message.
func (l losses) delay(to int, roundTrip time.Duration) (delay time.Duration) {
	loss := max(l.Own, l.Peers[to])
	for timeout := leastTimeout + roundTrip; loss > 0 && rand.Float64() < loss; timeout = min(2*timeout, longestTimeout) {
		delay += timeout
	}
	return delay
}
