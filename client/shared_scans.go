package client

import (
	"context"
	"sync"
	"sync/atomic"
)

// A scan of a history costs the same for one inquiry as for a million. So a key has only a few at once, and the inquiries
// that come meanwhile share the next.

// maxScans lets a short scan go on beside a long one.
const maxScans = 2

type sharedScans struct {
	mutex   sync.Mutex
	waiting []*scanRequest
	running int
}

// A scanRequest has copies of its inquiries, since its caller may leave during the scan.
type scanRequest struct {
	ctx       context.Context
	inquiries []inquiry
	done      chan struct{}
}

// join has scan called for some inquiries, perhaps among others, and waits for that. The scan begins after the call.
func (s *sharedScans) join(ctx context.Context, all []*inquiry, scan func(context.Context, []*inquiry)) {
	if len(all) == 0 {
		return
	}
	request := &scanRequest{ctx, make([]inquiry, len(all)), make(chan struct{})}
	for i, q := range all {
		request.inquiries[i] = *q
	}
	s.mutex.Lock()
	if s.waiting = append(s.waiting, request); s.running < maxScans {
		s.running++
		go s.serve(scan)
	}
	s.mutex.Unlock()
	select {
	case <-request.done:
		for i, q := range all {
			*q = request.inquiries[i]
		}
	case <-ctx.Done():
		for _, q := range all {
			q.failure = ctx.Err()
		}
	}
}

func (s *sharedScans) serve(scan func(context.Context, []*inquiry)) {
	for requests := s.take(); len(requests) > 0; requests = s.take() {
		scanFor(requests, scan)
	}
}

// take returns all that wait. If there are none, the caller no longer counts as running.
func (s *sharedScans) take() (requests []*scanRequest) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if requests, s.waiting = s.waiting, nil; len(requests) == 0 {
		s.running--
	}
	return requests
}

// scanFor ends early once every caller has left.
func scanFor(requests []*scanRequest, scan func(context.Context, []*inquiry)) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	var all []*inquiry
	var left atomic.Int64
	for _, request := range requests {
		defer close(request.done)
		defer context.AfterFunc(request.ctx, func() {
			if left.Add(1) == int64(len(requests)) {
				cancel()
			}
		})()
		for i := range request.inquiries {
			all = append(all, &request.inquiries[i])
		}
	}
	scan(ctx, all)
}
