package observer

import (
	"context"
	"errors"
	"fmt"
	"sync"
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

// findFork returns the proof, if any, that a block from an address is of another chain. It prefers one that rests on no table
// which only the observer's chain has had, so that the other chain's relays can check it too.
func (o *Observer) findFork(ctx context.Context, address string, other chain.FinalBlock) *chain.Fork {
	holds := func(fork *chain.Fork) bool { return fork != nil && fork.Verify(o.history.First()) == nil }
	if fork := o.history.ForkPast(other.Seal()); holds(fork) {
		return fork
	}
	if fork := o.findRival(ctx, address); holds(fork) {
		return fork
	}
	if fork := chain.FindFork(o.replica.Final().Lineage(), other.Lineage()); holds(fork) {
		return fork
	}
	return nil
}

// findRival returns the fork that the first rival handover at an address shows if its seal is true, or nil.
func (o *Observer) findRival(ctx context.Context, address string) (fork *chain.Fork) {
	ctx, cancel := context.WithTimeout(ctx, handoverTime)
	defer cancel()
	history := o.history.Fork()
	_ = listHandovers(ctx, address, 0, func(handover *epoch.Handover) error { // If it fails, nothing is proven.
		err := history.Extend(handover)
		if errors.Is(err, epoch.ErrConflict) {
			fork = history.ForkWith(handover)
		}
		return err
	})
	return fork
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
