package catchup

import (
	"sync"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

const (
	// servingRate, in bytes a second, is twice what the chain grows by at 50,000 transfers a second.
	servingRate = 16 << 20
	// A crowd that returns together draws on every server at once. So the servers
	// of a large network share networkServingRate, down to leastServingRate each.
	networkServingRate, leastServingRate = 1 << 30, 2 << 20
	// burstTime is how much of the rate can be saved up.
	burstTime = 500 * time.Millisecond
	// requestCost, in bytes, stands for the work of any request, however small its answer.
	requestCost = 32 << 10
	// maxServing bounds the requests that are worked on at once. None waits.
	maxServing = 4
	// bulk is the size from which answers can get in the way of votes.
	bulk = 32 << 10
	// reserveTime is how long a peer must not have asked, to draw on the second half of the savings.
	reserveTime = 100 * time.Millisecond
	// nearHeights is how many of the newest blocks are fetched and served even while a
	// height is being decided. They are few, and whoever lacks only those may be what
	// the height is waiting for.
	nearHeights = 16
)

func (m message) isNear(newest uint64) bool {
	return (m.kind == askFinals || m.kind == askBatches) && m.height+nearHeights > newest
}

// budget decides whether a request is served or told "busy". An answer's size
// isn't known beforehand, so the balance may go below zero.
type budget struct {
	rate float64
	// Serving stops while a height is being decided, but for longestYield at most
	// and then goes on for shortestTurn: the chain may be waiting for those who ask.
	longestYield, shortestTurn time.Duration

	mutex   sync.Mutex
	balance float64
	updated time.Time
	serving int
	// largest is the size of the largest recent answer.
	largest int
	// yieldingSince is zero unless the last request came during voting.
	yieldingSince time.Time
	lastAsked     map[stake.Index]time.Time // at most one for each validator
}

func newBudget(rate float64, blockInterval time.Duration) *budget {
	return &budget{rate: rate, longestYield: blockInterval, shortestTurn: 2 * blockInterval, lastAsked: map[stake.Index]time.Time{}}
}

// admit must, if it returns true, be followed by settle.
func (b *budget) admit(now time.Time, from stake.Index, voting, near bool) bool {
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
	if b.yields(now, voting) && !near && b.largest >= bulk || b.balance <= floor || b.serving >= places {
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
	b.largest = max(bytes, b.largest-b.largest/8)
}

// mustYield is yields for this validator's own requests. After one pause it keeps
// asking, or its turns might never fall together with those of the servers.
func (b *budget) mustYield(now time.Time, voting bool) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.yields(now, voting) && now.Sub(b.yieldingSince) < b.longestYield
}

// yields keeps bulk traffic off the network while votes are on it. A height that
// outlasts the pause may be congested or may lack a quorum, so then both get turns.
func (b *budget) yields(now time.Time, voting bool) bool {
	if !voting {
		b.yieldingSince = time.Time{}
	} else if b.yieldingSince.IsZero() {
		b.yieldingSince = now
	}
	return voting && now.Sub(b.yieldingSince)%(b.longestYield+b.shortestTurn) < b.longestYield
}
