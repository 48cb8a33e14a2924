package api

import (
	"context"
	"runtime"

	"golang.org/x/sync/semaphore"
)

// A task is something that only a few calls may do at once.
type task int

const (
	// checking signatures has one place for every two cores. That leaves the other half of the cores to voting.
	checking task = iota
	// usingPool has one place. The pool is on the ledger node's loop, where every message from a peer waits behind all
	// the calls that are there before it.
	usingPool
	tasks
)

// queues has one queue for each task. The server has such queues, and so has each address.
type queues [tasks]*semaphore.Weighted

func newQueues() queues {
	return queues{checking: semaphore.NewWeighted(int64(max(runtime.GOMAXPROCS(0)/2, 1))), usingPool: semaphore.NewWeighted(1)}
}

// inTurn waits for a turn, and then does the work. An address's calls first queue among themselves, and only a few of
// them at a time join the common queue. So a thousand submissions from one address delay a desk no more than a few
// submissions would.
func (s *Server) inTurn(ctx context.Context, of task, work func()) error {
	for _, queue := range []*semaphore.Weighted{connectionOf(ctx).queues[of], s.queues[of]} {
		if err := queue.Acquire(ctx, 1); err != nil {
			return err
		}
		defer queue.Release(1)
	}
	work()
	return nil
}
