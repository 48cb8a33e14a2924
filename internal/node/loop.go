package node

import (
	"context"
	"sync"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/machine/job"
	"github.com/tidewater-clearing/tidewater/internal/p2p/peer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// A machine is a state machine with peers: a validator's engine, or a ledger node.
type machine interface {
	Receive(now time.Time, from stake.Index, channel peer.Channel, payload []byte)
	Link(now time.Time, other stake.Index, up bool)
	Tick(now time.Time)
	Deadline() time.Time
}

// loop lets one goroutine at a time call a machine. It has no goroutine of its own: whoever has an event
// takes a lock and makes the call, which saves waking another thread for every message.
type loop struct {
	machine machine
	// review follows each call, and says whether the machine has halted or failed.
	review func() (halted bool, failure error)
	now    func() time.Time
	lanes  lanes
	// outgoing holds what the machine sends until its call has ended.
	outgoing peer.Bundler
	// alarm is closed once the machine has halted, and failed once failure has been set.
	alarm, failed chan struct{}
	failure       error
	// begun is closed by start or stop. A job that the machine starts while it is being opened can't report its end
	// until then.
	begun chan struct{}
	begin func()

	// Events that no vote waits for take bulk before they take mutex. So a vote, which takes only mutex, never has more
	// than one such event ahead of it.
	bulk  sync.Mutex
	mutex sync.Mutex
	// running is false before start, and after stop or a failure.
	running, halted bool
	timer           *time.Timer
	deadline        time.Time
}

func newLoop(now func() time.Time) *loop {
	l := &loop{now: now, alarm: make(chan struct{}), failed: make(chan struct{})}
	l.begun = make(chan struct{})
	l.begin, l.lanes.finish = sync.OnceFunc(func() { close(l.begun) }), l.finish
	return l
}

// start gives a machine its first tick.
func (l *loop) start(opened machine, review func() (halted bool, failure error)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.machine, l.review, l.running, l.timer = opened, review, true, time.AfterFunc(0, l.tick)
	l.begin()
}

// stop returns once nothing uses the machine any more.
func (l *loop) stop() {
	l.mutex.Lock()
	l.running = false
	l.mutex.Unlock()
	l.begin()
	l.lanes.stop()
}

// urgently makes a call of the machine as soon as the lock is free, and reports false if the machine has stopped.
func (l *loop) urgently(call func(now time.Time)) bool {
	sent, ran := l.call(call)
	sent.Flush()
	return ran
}

// call makes a call of the machine under the lock, and returns the messages that the machine sent. The caller writes
// them once it holds no lock, so that nobody waits for the system calls.
func (l *loop) call(call func(now time.Time)) (sent peer.Bundle, ran bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.running {
		return nil, false
	}
	call(l.now())
	if deadline := l.machine.Deadline(); !deadline.IsZero() && !deadline.Equal(l.deadline) {
		l.deadline = deadline
		l.timer.Reset(deadline.Sub(l.now()))
	}
	if halted, failure := l.review(); failure != nil && l.running {
		l.fail(failure)
	} else if halted && !l.halted {
		l.halted = true
		close(l.alarm)
	}
	return l.outgoing.Release(), true
}

func (l *loop) fail(err error) {
	l.running, l.failure = false, err
	close(l.failed)
}

// wait returns when the machine has halted or failed, or when ctx ends.
func (l *loop) wait(ctx context.Context) (halted bool, failure error) {
	select {
	case <-l.failed:
		return false, l.failure
	case <-l.alarm:
		return true, nil
	case <-ctx.Done():
		return false, nil
	}
}

// inTurn is like urgently, but for an event that no vote waits for. It queues behind other such events first: see bulk.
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
		l.machine.Tick(now)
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

// connect has a transport deliver to the machine.
func (l *loop) connect(transport *peer.Transport) {
	for channel, enter := range map[peer.Channel]func(func(time.Time)) bool{peer.Consensus: l.urgently, peer.Batch: l.inTurn, peer.CatchUp: l.inTurn} {
		transport.Handle(channel, func(from stake.Index, payload []byte) {
			enter(func(now time.Time) { l.machine.Receive(now, from, channel, payload) })
		})
	}
	transport.OnLink(func(other stake.Index, up bool) {
		l.urgently(func(now time.Time) { l.machine.Link(now, other, up) })
	})
}
