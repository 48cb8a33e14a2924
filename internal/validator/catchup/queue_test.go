package catchup

import (
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/must"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

func newQueue(stakes ...uint64) *queue {
	return &queue{table: must.Get(stake.NewTable(stakes)), peers: map[stake.Index]asker{}}
}

func TestTheMostStakeIsServedFirstAndAFloodStarvesNobody(t *testing.T) {
	q, now := newQueue(1, 10, 89), time.Unix(1000, 0)
	var served [3]int
	for step := range 1000 {
		for peer := range stake.Index(3) {
			for added := true; added; {
				added, _ = q.add(now, peer, message{})
			}
		}
		turn, _, _ := q.next(now)
		if served[turn.from]++; step == 0 && turn.from != 2 {
			t.Fatalf("validator %d went first", turn.from)
		}
	}
	if served[0] < 9 || served[1] < 99 || served[2] < 880 || len(q.turns) > 3*maxQueuedPerPeer {
		t.Fatalf("served %v, and %d wait", served, len(q.turns))
	}
}

func TestARequestThatWaitsTooLongIsRefused(t *testing.T) {
	q, now := newQueue(1, 99), time.Unix(1000, 0)
	q.add(now, 0, message{})
	now = now.Add(2 * maxQueueTime)
	q.add(now, 1, message{})
	if turn, overdue, _ := q.next(now); turn.from != 0 || !overdue {
		t.Fatalf("validator %d is next, overdue: %v", turn.from, overdue)
	}
	if turn, overdue, _ := q.next(now); turn.from != 1 || overdue {
		t.Fatalf("validator %d is next, overdue: %v", turn.from, overdue)
	}
}
