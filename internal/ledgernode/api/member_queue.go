package api

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

// A memberQueue lets one call at a time do some slow work. A member's calls first queue among themselves, so only one
// of them is in the common queue. A call therefore waits for at most one call from each other member, however many
// calls those members make.
type memberQueue struct {
	queue    *semaphore.Weighted
	byMember sync.Map // of *semaphore.Weighted
	// older is a queue of their own for the calls that wait for the bucket, so that they delay no other.
	older *memberQueue
}

// olderWidth is how many calls may wait for the bucket at once.
const olderWidth = 4

func newMemberQueue() *memberQueue {
	return &memberQueue{queue: semaphore.NewWeighted(1), older: &memberQueue{queue: semaphore.NewWeighted(olderWidth)}}
}

// orOlder returns the queue for a call, given whether that will wait for the bucket.
func (q *memberQueue) orOlder(inBucket bool) *memberQueue {
	if inBucket {
		return q.older
	}
	return q
}

func (q *memberQueue) take(ctx context.Context, member uint64) (release func(), _ error) {
	stored, _ := q.byMember.LoadOrStore(member, semaphore.NewWeighted(1))
	own := stored.(*semaphore.Weighted)
	if err := own.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	if err := q.queue.Acquire(ctx, 1); err != nil {
		own.Release(1)
		return nil, err
	}
	return func() {
		q.queue.Release(1)
		own.Release(1)
	}, nil
}
