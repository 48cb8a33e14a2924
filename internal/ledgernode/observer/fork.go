package observer

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
)

// heedFork raises the alarm if a relay has ended its stream with the true proof of a fork. It then returns only once the
// observer has been told to stop.
//
// An observer that is behind may not know that the proof's table has retired, or may not know that table yet. So it first
// surveys the relays.
func (o *Observer) heedFork(ctx context.Context, source *relay, ended error) error {
	fork, shown := errors.AsType[*chain.Fork](ended)
	if !shown {
		return nil
	}
	err := fork.Verify(o.history.First())
	if errors.Is(err, chain.ErrUnknownElectorate) && o.fetchHandovers(ctx, source.api) == nil {
		err = fork.Verify(o.history.First())
	}
	if err != nil {
		return nil
	}
	if err := o.survey(ctx); err != nil || fork.Verify(o.history.First()) != nil {
		return err
	}
	return o.haltFor(ctx, fork)
}

// findFork returns the proof, if any, that some lineages from an address are of another chain. It prefers one that rests on no
// table which only the observer's chain has had, so that the other chain's relays can check it too.
//
// The proof is a *chain.Fork. Any other error says that the search was cut short, and so doesn't show that there is no fork.
func (o *Observer) findFork(ctx context.Context, address string, others ...chain.Lineage) error {
	holds := func(fork *chain.Fork) bool { return fork != nil && fork.Verify(o.history.First()) == nil }
	for _, other := range others {
		if fork := o.history.ForkPast(other.Seal); holds(fork) {
			return fork
		}
	}
	rival, cutShort := o.findRival(ctx, address)
	if holds(rival) {
		return rival
	}
	for _, own := range []chain.Lineage{o.replica.Final().Lineage(), o.latestHandover()} {
		for _, other := range others {
			if fork := chain.FindFork(own, other); holds(fork) {
				return fork
			}
		}
	}
	return cutShort
}

// latestHandover returns the seal and the header of the latest handover, or nothing in the first epoch.
func (o *Observer) latestHandover() chain.Lineage {
	latest := o.history.Latest().Number
	if latest == 0 {
		return chain.Lineage{}
	}
	handover := o.history.Handovers(latest-1, 1)[0]
	return chain.Lineage{Seal: handover.Seal, Headers: []chain.Header{handover.Header}}
}

// findRival returns the fork that the first rival handover at an address shows if its seal is true, or nil. It fails
// if it runs out of time.
//
// Years of handovers would take too long to list. So it starts with the latest, and goes twice as far back each time, until
// it comes to one that the two chains share. That may take a dozen calls, so it doesn't wait for one that is slow,
// except before it asks for all handovers.
func (o *Observer) findRival(ctx context.Context, address string) (*chain.Fork, error) {
	ctx, end := context.WithTimeout(ctx, handoverTime)
	defer end()
	var calls sync.WaitGroup
	var rival atomic.Pointer[chain.Fork]
	history, goBack := o.history.Fork(), true
	for after, back := history.Latest().Number, uint32(1); after > 0 && goBack && ctx.Err() == nil; back *= 2 {
		if after -= min(after, back); after == 0 {
			calls.Wait() // If one of them has ended the search, this call is never sent.
		}
		tooRecent := make(chan bool, 1)
		calls.Go(func() {
			fork, err := rivalAfter(ctx, history, address, after)
			if err == nil {
				rival.CompareAndSwap(nil, fork)
				end()
			}
			tooRecent <- errors.Is(err, epoch.ErrOtherBase)
		})
		select {
		case goBack = <-tooRecent:
		case <-time.After(rivalStagger):
		}
	}
	calls.Wait()
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return rival.Load(), fmt.Errorf("%w: %w", errUnvouched, ctx.Err())
	}
	return rival.Load(), nil
}

// rivalAfter returns the fork that the first rival among an address's handovers after an epoch shows, or nil if it has
// none. The error is ErrOtherBase if the chains may have parted earlier. It checks no signature, and adds nothing to the history.
func rivalAfter(ctx context.Context, history *epoch.History, address string, after uint32) (fork *chain.Fork, _ error) {
	shared, errEnough := false, errors.New("no later handover matters")
	err := listHandovers(ctx, address, after, func(handover *epoch.Handover) error {
		if handover.Change.Base == history.Latest().ID {
			return errEnough
		}
		err := history.Extend(handover)
		if shared = shared || err == nil; errors.Is(err, epoch.ErrConflict) {
			fork, err = history.ForkWith(handover), errEnough
		}
		return err
	})
	switch {
	case errors.Is(err, errEnough):
		return fork, nil
	case err == nil && !shared:
		return nil, epoch.ErrOtherBase
	}
	return nil, err
}

// haltFor is raiseAlarm for a proof that has been verified.
func (o *Observer) haltFor(ctx context.Context, fork *chain.Fork) error {
	o.config.OnLoop(func(now time.Time) { o.node.FoundFork(now, fork) })
	<-ctx.Done()
	return ctx.Err()
}

// haltForConflict raises the alarm for a block that is of another chain than one of the observer's own, with a proof if
// their seals make one.
func (o *Observer) haltForConflict(ctx context.Context, own, other chain.FinalBlock) error {
	if fork := chain.FindFork(own.Lineage(), other.Lineage()); fork != nil && fork.Verify(o.history.First()) == nil {
		return o.haltFor(ctx, fork)
	}
	return o.raiseAlarm(ctx, other.Block, fmt.Errorf("it conflicts with the final block of height %d", own.Height))
}

// passOn shows a proof to all the relays, since observers may be all that is left of one of the chains.
func (o *Observer) passOn(ctx context.Context, fork *chain.Fork) {
	ctx, cancel := context.WithTimeout(ctx, showTime)
	defer cancel()
	var showing sync.WaitGroup
	for _, each := range o.relays.copies() {
		showing.Go(func() {
			s := &stream{Observer: o, relay: &each, fork: fork.Append(nil)}
			if answers, err := s.open(ctx); err == nil {
				answers.Receive()
				answers.Close()
			}
		})
	}
	showing.Wait()
}
