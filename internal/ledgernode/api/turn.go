package api

import (
	"context"
	"net/netip"
	"runtime"
	"sync"

	"golang.org/x/sync/semaphore"
)

// A party is whom a connection's work is put down to: its address, and the first member whose token or signature it
// has shown. So a desk is told apart from a stranger at its address. The address stays part of it, since any relay could
// show a member's signature.
type party struct {
	address netip.Prefix
	member  uint64
	proved  bool
}

// A queue lets only a few callers do something at once. A party's callers first queue among themselves, then with the
// other parties at their address, and only a few of those at a time join the common queue. So a thousand of one party's
// delay another no more than a few would, and showing many members' signatures gets an address no more turns.
type queue struct {
	width  int64
	common *semaphore.Weighted

	mutex sync.Mutex
	// own has only the parties and the addresses that are in the queue.
	own map[any]*ownQueue
}

type ownQueue struct {
	*semaphore.Weighted
	callers int
}

func newQueue(width int) *queue {
	return &queue{width: int64(width), common: semaphore.NewWeighted(int64(width)), own: map[any]*ownQueue{}}
}

// do waits for a turn, and then does the work.
func (q *queue) do(ctx context.Context, by party, work func()) error {
	ofParty, ofAddress := q.count(by, 1), q.count(by.address, 1)
	defer q.count(by, -1)
	defer q.count(by.address, -1)
	for _, each := range []*semaphore.Weighted{ofParty, ofAddress, q.common} {
		if err := each.Acquire(ctx, 1); err != nil {
			return err
		}
		defer each.Release(1)
	}
	work()
	return nil
}

// count notes that a caller of a party or an address comes or goes, and returns its own queue.
func (q *queue) count(by any, change int) *semaphore.Weighted {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	own := q.own[by]
	if own == nil {
		own = &ownQueue{Weighted: semaphore.NewWeighted(q.width)}
		q.own[by] = own
	}
	if own.callers += change; own.callers == 0 {
		delete(q.own, by)
	}
	return own.Weighted
}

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

func newQueues() [tasks]*queue {
	return [tasks]*queue{checking: newQueue(max(cores/2, 1)), usingPool: newQueue(1)}
}

// cores is read at the start, since a ledger node then allows itself more threads than cores.
var cores = runtime.GOMAXPROCS(0)
