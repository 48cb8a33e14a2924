package api

import (
	"context"
	"slices"
	"sync"
)

// A turn takes along at most maxRiders, whose sizes add up to ridersBytes. So it is no longer than one large request makes it.
const maxRiders, ridersBytes = 32, 512 << 10

// riders lets whoever has a turn at a task do that of others too, which are waiting for theirs. On full cores each handing
// over of a turn takes milliseconds, and an equation pays for each key in it, which most envelopes share.
//
// A party has one rider in a turn. Strangers neither take nor are taken, since one forgery doubles the work.
type riders[T any] struct {
	mutex   sync.Mutex
	waiting []*rider[T]
}

type rider[T any] struct {
	item  T
	by    party
	bytes int
	// leaveQueue ends the wait for its own turn. done is closed once its work is.
	leaveQueue context.CancelFunc
	done       chan struct{}
}

// do has work done on an item, in the caller's turn or in an earlier one.
func (all *riders[T]) do(ctx context.Context, turns *queue, item T, bytes int, work func(items ...T)) error {
	own := &rider[T]{item: item, by: connectionOf(ctx).party(), bytes: bytes, done: make(chan struct{})}
	if !own.by.proved {
		return turns.do(ctx, own.by, func() { work(item) })
	}
	ctx, own.leaveQueue = context.WithCancel(ctx)
	defer own.leaveQueue()
	all.add(own)
	err := turns.do(ctx, own.by, func() {
		var items []T
		for _, r := range all.take(own) {
			defer close(r.done)
			items = append(items, r.item)
		}
		work(items...)
	})
	if all.remove(own) {
		return err
	}
	<-own.done
	return nil
}

func (all *riders[T]) add(r *rider[T]) {
	all.mutex.Lock()
	defer all.mutex.Unlock()
	all.waiting = append(all.waiting, r)
}

// remove reports whether a rider was still waiting.
func (all *riders[T]) remove(r *rider[T]) bool {
	all.mutex.Lock()
	defer all.mutex.Unlock()
	before := len(all.waiting)
	all.waiting = slices.DeleteFunc(all.waiting, func(other *rider[T]) bool { return other == r })
	return len(all.waiting) < before
}

// take returns the one whose turn it is, and the oldest others that fit. It returns nothing if that one has been taken.
func (all *riders[T]) take(own *rider[T]) (taken []*rider[T]) {
	if !all.remove(own) {
		return nil
	}
	all.mutex.Lock()
	defer all.mutex.Unlock()
	taken, room := append(taken, own), ridersBytes-own.bytes
	all.waiting = slices.DeleteFunc(all.waiting, func(r *rider[T]) bool {
		if r.bytes > room || len(taken) > maxRiders || slices.ContainsFunc(taken, func(other *rider[T]) bool { return other.by == r.by }) {
			return false
		}
		r.leaveQueue()
		taken, room = append(taken, r), room-r.bytes
		return true
	})
	return taken
}
