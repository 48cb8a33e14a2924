package node

import (
	"context"
	"crypto/rand"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/catchup"
	"github.com/tidewater-clearing/tidewater/internal/validator/job"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay/health"
	"github.com/tidewater-clearing/tidewater/internal/validator/peer"
)

// catchUpLoop drives catching up, and the replica's upkeep.
type catchUpLoop struct {
	*node
	service *catchup.Service
	lanes   lanes
	events  chan func(now time.Time) error
	stopped chan struct{}
}

func newCatchUpLoop(n *node) *catchUpLoop {
	l := &catchUpLoop{node: n, events: make(chan func(time.Time) error, maxEvents), stopped: make(chan struct{})}
	l.lanes.finish = func(finished job.Job, err error) {
		l.postOrFail(func(now time.Time) error {
			if err == nil && finished.Done != nil {
				finished.Done(now)
			}
			return err
		})
	}
	config := catchup.Config{
		Network: n.network, Self: n.self, Jobs: &l.lanes, Peers: l, Health: new(health.View),
		Store: n.store, Replica: n.replica, Archive: n.Home.History.Archive, Logger: n.log,
		Applied: func(_ time.Time, finals []chain.FinalBlock) { n.executor.fetched(finals, !l.service.Active()) },
	}
	rand.Read(config.Seed[:])
	l.service = catchup.New(config)
	n.transport.Handle(peer.CatchUp, func(from stake.Index, payload []byte) {
		l.post(func(now time.Time) {
			config.Health.Heard(from, now)
			l.service.Receive(now, from, payload)
		})
	})
	n.transport.OnLink(func(other stake.Index, up bool) { l.post(func(now time.Time) { l.service.Link(now, other, up) }) })
	return l
}

func (l *catchUpLoop) Send(to stake.Index, payload []byte) bool {
	return l.transport.Send(to, peer.CatchUp, payload)
}

func (l *catchUpLoop) Ban(liar stake.Index, reason string) { go l.transport.Ban(liar, reason) }

func (l *catchUpLoop) post(event func(now time.Time)) {
	l.postOrFail(func(now time.Time) error {
		event(now)
		return nil
	})
}

func (l *catchUpLoop) postOrFail(event func(now time.Time) error) {
	select {
	case l.events <- event:
	case <-l.stopped:
	}
}

func (l *catchUpLoop) run(ctx context.Context) error {
	defer l.lanes.stop()
	defer close(l.stopped)
	for timer := time.NewTimer(0); ; timer.Reset(time.Until(l.service.Deadline())) {
		select {
		case event := <-l.events:
			if err := event(time.Now()); err != nil {
				return err
			}
		case <-timer.C:
			l.service.Tick(time.Now())
		case <-ctx.Done():
			return nil
		}
	}
}
