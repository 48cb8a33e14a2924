package node

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/engine"
	"github.com/tidewater-clearing/tidewater/internal/validator/job"
	"github.com/tidewater-clearing/tidewater/internal/validator/peer"
)

var (
	errStopped     = errors.New("the validator has stopped")
	errRoleChanged = errors.New("the validator has gained or lost its ledger")
)

// loop lets one goroutine at a time call the engine. It has no goroutine of its own: whoever has an event
// takes a lock and makes the call, which saves waking another thread for every message.
type loop struct {
	engine *engine.Engine
	now    func() time.Time
	lanes  lanes
	// outgoing holds what the engine sends until its call has ended.
	outgoing peer.Bundler
	// alarm is closed once the engine has halted, and failed once a job has set failure.
	alarm, failed chan struct{}
	failure       error
	// begun is closed by start or stop. Jobs that the engine starts while it opens wait for that to end.
	begun chan struct{}
	begin func()
	// turned has a value when the engine may have gained or lost a ledger to serve.
	turned chan struct{}

	// Bulk events queue for their own lock first, so a vote never has more than one of them ahead of it.
	bulk  sync.Mutex
	mutex sync.Mutex
	// running is false before start, and after stop or a failure.
	running, halted, serving bool
	timer                    *time.Timer
	deadline                 time.Time
}

func newLoop(now func() time.Time) *loop {
	l := &loop{now: now, alarm: make(chan struct{}), failed: make(chan struct{})}
	l.begun, l.turned = make(chan struct{}), make(chan struct{}, 1)
	l.begin, l.lanes.finish = sync.OnceFunc(func() { close(l.begun) }), l.finish
	return l
}

// start gives an engine its first tick.
func (l *loop) start(opened *engine.Engine) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.engine, l.running, l.timer = opened, true, time.AfterFunc(0, l.tick)
	l.begin()
}

// stop returns once nothing uses the engine any more.
func (l *loop) stop() {
	l.mutex.Lock()
	l.running = false
	l.mutex.Unlock()
	l.begin()
	l.lanes.stop()
}

// urgently makes a call of the engine, and reports false if it has stopped.
func (l *loop) urgently(call func(now time.Time)) bool {
	sent, ran := l.call(call)
	sent.Flush()
	return ran
}

// call returns what the engine sent. The caller writes that once it holds no lock, so that nobody waits for the system calls.
func (l *loop) call(call func(now time.Time)) (sent peer.Bundle, ran bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.running {
		return nil, false
	}
	call(l.now())
	if deadline := l.engine.Deadline(); !deadline.IsZero() && !deadline.Equal(l.deadline) {
		l.deadline = deadline
		l.timer.Reset(deadline.Sub(l.now()))
	}
	l.review()
	return l.outgoing.Release(), true
}

// review tells whoever waits for the engine to change. The mutex is held.
func (l *loop) review() {
	status := l.engine.Status()
	if err := l.engine.Err(); err != nil && l.running {
		l.fail(fmt.Errorf("the disk has failed: %w", err))
	}
	if !l.halted && status.Condition == engine.Halted {
		l.halted = true
		close(l.alarm)
	}
	if status.Serving != l.serving {
		l.serving = status.Serving
		select {
		case l.turned <- struct{}{}:
		default:
		}
	}
}

func (l *loop) fail(err error) {
	l.running, l.failure = false, err
	close(l.failed)
}

// awaitServing returns errRoleChanged once the engine's Serving is as given, or nil when ctx ends.
func (l *loop) awaitServing(ctx context.Context, serving bool) error {
	for l.engine.Status().Serving != serving {
		select {
		case <-l.turned:
		case <-ctx.Done():
			return nil
		}
	}
	return errRoleChanged
}

// inTurn is urgently for whatever no vote waits for.
func (l *loop) inTurn(call func(now time.Time)) bool {
	l.bulk.Lock()
	sent, ran := l.call(call)
	l.bulk.Unlock()
	sent.Flush()
	return ran
}

func (l *loop) tick() {
	l.urgently(func(now time.Time) {
		l.deadline = time.Time{}
		l.engine.Tick(now)
	})
}

func (l *loop) finish(ended job.Job, err error) {
	<-l.begun
	switch {
	case err != nil:
		l.urgently(func(time.Time) { l.fail(err) })
	case ended.Done == nil:
	case ended.Lane.Urgent():
		l.urgently(ended.Done)
	default:
		l.inTurn(ended.Done)
	}
}

// connect has a transport deliver to the engine.
func (l *loop) connect(transport *peer.Transport) {
	for channel, enter := range map[peer.Channel]func(func(time.Time)) bool{peer.Consensus: l.urgently, peer.Batch: l.inTurn, peer.CatchUp: l.inTurn} {
		transport.Handle(channel, func(from stake.Index, payload []byte) {
			enter(func(now time.Time) { l.engine.Receive(now, from, channel, payload) })
		})
	}
	transport.OnLink(func(other stake.Index, up bool) {
		l.urgently(func(now time.Time) { l.engine.Link(now, other, up) })
	})
	transport.HandleIntroductions(l)
}

// Introduce and Introduced implement peer.Introducer.

func (l *loop) Introduce(question []byte) []byte { return l.engine.Introduce(question) }

func (l *loop) Introduced(address string, answer []byte) {
	l.inTurn(func(time.Time) { l.engine.Introduced(address, answer) })
}

// Submit and Flooding implement api.Pool.

func (l *loop) Submit(encoded [][]byte, spread func()) error {
	err := errStopped
	l.inTurn(func(now time.Time) { err = l.engine.Submit(now, encoded, spread) })
	return err
}

func (l *loop) Flooding(encoded [][]byte) (flooding bool) {
	l.inTurn(func(time.Time) { flooding = l.engine.Flooding(encoded) })
	return flooding
}
