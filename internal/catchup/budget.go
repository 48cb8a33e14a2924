package catchup

import (
	"sync"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/stake"
)

const (
	// servingRate, in bytes a second, is twice what the chain grows by at 50,000 transfers a second.
	servingRate = 16 << 20
	// relayServingRate applies where there are leaves enough to do the serving.
	relayServingRate = 2 << 20
	// burstTime is how much of the rate can be saved up.
	burstTime = 500 * time.Millisecond
	// requestCost, in bytes, stands for the work of any request, however small its answer.
	requestCost = 32 << 10
	// maxServing bounds the requests that are worked on at once. None waits.
	maxServing = 4
	// reserveTime is how long a peer must not have asked, to draw on the second half of the savings.
	reserveTime = 100 * time.Millisecond
	// yieldTime is about what checking a block and voting on it takes.
	yieldTime = 40 * time.Millisecond
)

// budget decides whether a request is served or told "busy". An answer's size
// isn't known beforehand, so the balance may go below zero.
type budget struct {
	rate float64

	mutex      sync.Mutex
	balance    float64
	updated    time.Time
	serving    int
	quietUntil time.Time
	lastAsked  map[stake.Index]time.Time // at most one for each validator
}

func newBudget(rate float64) *budget {
	return &budget{rate: rate, lastAsked: map[stake.Index]time.Time{}}
}

// admit must, if it returns true, be followed by settle.
func (b *budget) admit(now time.Time, from stake.Index) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	full := b.rate * burstTime.Seconds()
	if now.After(b.updated) {
		b.balance, b.updated = min(full, b.balance+b.rate*now.Sub(b.updated).Seconds()), now
	}
	// A peer that asks without pause can't starve those that wait their turn.
	floor, places := 0.0, maxServing
	if now.Sub(b.lastAsked[from]) < reserveTime {
		floor, places = full/2, maxServing-1
	}
	b.lastAsked[from] = now
	if b.balance <= floor || b.serving >= places || now.Before(b.quietUntil) {
		return false
	}
	b.serving++
	b.balance -= requestCost
	return true
}

func (b *budget) settle(bytes int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.serving--
	b.balance -= float64(bytes)
}

// yield leaves half of the time for serving, however often it is called: a
// stalled chain may be waiting for the very validators who ask.
func (b *budget) yield(now time.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if now.Sub(b.quietUntil) >= yieldTime {
		b.quietUntil = now.Add(yieldTime)
	}
}
