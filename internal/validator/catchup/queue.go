package catchup

import (
	"slices"
	"sync"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

const (
	// maxServing bounds the requests that are worked on at once.
	maxServing = 2
	// maxQueuedPerPeer is twice what an honest peer has under way.
	maxQueuedPerPeer = 2 * maxPerSource
	// maxQueued bounds the requests that wait. They are a few bytes each.
	maxQueued = 1024
	// maxQueueTime is short enough for "busy" to arrive before the asker gives up.
	maxQueueTime = 1500 * time.Millisecond
)

// A turn is a request that waits to be served.
type turn struct {
	from    stake.Index
	request message
	arrived time.Time
	due     float64
}

// queue serves the most stake first, by weighted fair queueing: each request
// moves its sender's next turn back by the inverse of its stake. So a crowd gets
// its quorum back soonest, and yet no flood from a large validator can take more
// than its stake's share.
type queue struct {
	table *stake.Table

	mutex   sync.Mutex
	turns   []turn // by due
	clock   float64
	peers   map[stake.Index]asker // at most one for each validator
	workers int
}

type asker struct {
	waiting int
	lastDue float64
}

// add reports whether there was room, and whether the caller must start a worker,
// which then calls next until that has nothing.
func (q *queue) add(now time.Time, from stake.Index, request message) (added, start bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	peer := q.peers[from]
	if peer.waiting >= maxQueuedPerPeer || len(q.turns) >= maxQueued {
		return false, false
	}
	due := max(q.clock, peer.lastDue) + float64(q.table.Total())/float64(q.table.Of(from))
	q.peers[from] = asker{peer.waiting + 1, due}
	at := slices.IndexFunc(q.turns, func(t turn) bool { return t.due > due })
	if at < 0 {
		at = len(q.turns)
	}
	q.turns = slices.Insert(q.turns, at, turn{from, request, now, due})
	if q.workers == maxServing {
		return true, false
	}
	q.workers++
	return true, true
}

// next returns a turn that has waited too long, to be refused, or else the one that is due.
func (q *queue) next(now time.Time) (t turn, overdue, found bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.turns) == 0 {
		q.workers--
		return t, false, false
	}
	at := slices.IndexFunc(q.turns, func(t turn) bool { return now.Sub(t.arrived) > maxQueueTime })
	overdue, at = at >= 0, max(at, 0)
	t = q.turns[at]
	q.turns = slices.Delete(q.turns, at, at+1)
	peer := q.peers[t.from]
	if peer.waiting--; overdue {
		peer.lastDue = q.clock // It keeps no debt for what it was never given.
	} else {
		q.clock = max(q.clock, t.due)
	}
	q.peers[t.from] = peer
	return t, overdue, true
}
