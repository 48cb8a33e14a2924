package observer

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/p2p/roster"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
)

// An observer that is behind may not know that a table has retired. A relay with that table's keys would not tell it, and
// could forge both blocks and handovers. So before the observer believes either, it surveys the relays of every table from
// its own on for their handovers. One honest answer is enough, so it waits for all: a quorum of an old table proves nothing.

var errRivalHandovers = errors.New("relays show rival handovers after it, of which retired keys may have forged either")

type surveys struct {
	mutex sync.Mutex
	// endedAt is when the last one ended, by the wall clock, which alone counts the time for which a machine was paused.
	endedAt time.Time
}

// surveyIfBehind surveys the relays and any other addresses, if that has not been done since the start, or if both that
// and the observer's final block are long ago. Call it only with something to believe. Otherwise an observer that is cut
// off would rely on a survey that reached nobody.
func (o *Observer) surveyIfBehind(ctx context.Context, others ...string) error {
	o.surveys.mutex.Lock()
	defer o.surveys.mutex.Unlock()
	isRecent := func(then time.Time) bool { return o.clock().Sub(then).Abs() < surveyLife }
	if at := o.surveys.endedAt; isRecent(at) || !at.IsZero() && isRecent(time.UnixMilli(int64(o.replica.Final().Time))) {
		return nil
	}
	err := o.survey(ctx, others...)
	if err == nil {
		o.surveys.endedAt = o.clock().Round(0)
	}
	return err
}

// survey adds the handovers that relays have to the observer's history. If they contradict each other, it takes none,
// and raises the alarm: by each succession of tables, the keys that sealed the other may have retired.
func (o *Observer) survey(ctx context.Context, others ...string) error {
	asking, end := context.WithCancel(ctx)
	defer end()
	history := o.history.Fork()
	s := &survey{
		history: history, from: history.Latest().Number, relays: newRelays(roster.New(history, o.config.Founders), nil),
		asked: map[string]bool{}, end: end, overdue: time.AfterFunc(handoverTime, end),
	}
	defer s.overdue.Stop()
	s.mutex.Lock()
	s.ask(asking, append(s.relays.addresses(), others...))
	s.mutex.Unlock()
	switch s.answers.Wait(); {
	case ctx.Err() != nil:
		return ctx.Err()
	case s.fork != nil: // It holds by the succession that came first, which may be the forger's. Relays judge it by their own.
		return o.raiseAlarm(ctx, o.replica.Final().Block, fmt.Errorf("%w, or else %w", errRivalHandovers, s.fork))
	case s.hasRivals:
		return o.raiseAlarm(ctx, o.replica.Final().Block, errRivalHandovers)
	}
	for _, handover := range history.Handovers(s.from, math.MaxInt) {
		if err := o.history.Recall(handover); err != nil {
			return err
		}
	}
	return nil
}

// A survey gathers the handovers after the epoch from, in a history of its own.
type survey struct {
	history *epoch.History
	from    uint32
	answers sync.WaitGroup
	end     func()
	// overdue calls end once no answer has brought news for a while.
	overdue *time.Timer

	// mutex is held while a handover is checked, so that a hundred copies of it cost one check.
	mutex     sync.Mutex
	relays    *relays
	asked     map[string]bool
	hasRivals bool
	// fork is set if two rivals make a proof that others may believe.
	fork *chain.Fork
}

// ask asks those who have not been asked yet. The caller holds mutex.
func (s *survey) ask(ctx context.Context, addresses []string) {
	for _, address := range addresses {
		if !s.asked[address] {
			s.asked[address] = true
			s.answers.Go(func() {
				for !s.hear(ctx, address) && pause(ctx, surveyPause) {
				}
			})
		}
	}
}

// hear reports whether an address has answered. A call that fails is no answer, since an honest relay may be restarting.
// A handover that is refused is one, so that a liar gets only one checked in vain.
func (s *survey) hear(ctx context.Context, address string) bool {
	var refusal error
	err := listHandovers(ctx, address, s.from, func(handover *epoch.Handover) error {
		refusal = s.take(ctx, handover)
		return refusal
	})
	return err == nil || refusal != nil || errors.Is(err, errLie)
}

func (s *survey) take(ctx context.Context, handover *epoch.Handover) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	known := s.history.Latest()
	err := s.history.Extend(handover)
	switch {
	case s.history.Latest() != known:
		s.overdue.Reset(handoverTime)
		s.relays.follow(chain.Alone(s.history.Latest().Number))
		s.ask(ctx, s.relays.addresses())
	case errors.Is(err, epoch.ErrConflict):
		s.noteRival(s.history.ForkWith(handover))
	case errors.Is(err, epoch.ErrOutOfOrder) && known.Number > s.from:
		s.hasRivals = true // The handover before it may be of the true change, but at a forged height.
	}
	if s.hasRivals { // A forger could go on for ever.
		s.end()
	}
	return err
}

// noteRival ignores the rival of a handover that was known before the survey, and one that lacks a quorum.
func (s *survey) noteRival(fork *chain.Fork) {
	if fork.Lower.Electorate.Epoch() <= s.from {
		return
	}
	switch err := fork.Verify(s.history.First()); {
	case err == nil:
		s.hasRivals, s.fork = true, fork
	case errors.Is(err, chain.ErrRetiredKeys):
		s.hasRivals = true
	}
}
