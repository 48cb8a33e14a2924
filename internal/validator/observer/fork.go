package observer

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// heedFork raises the alarm if a relay has ended its stream with the true proof of a fork. It then returns only once the
// observer has been told to stop.
//
// An observer that is behind may not know that the proof's table has retired, or may not know that table yet. So it first
// asks all the relays for their handovers. One honest answer is enough.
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
	var asking sync.WaitGroup
	for _, address := range o.relays.addresses() {
		asking.Go(func() { _ = o.fetchHandovers(ctx, address) }) // Most may have halted.
	}
	if asking.Wait(); ctx.Err() != nil || fork.Verify(o.history.First()) != nil {
		return nil
	}
	o.config.OnLoop(func(now time.Time) { o.node.FoundFork(now, fork) })
	<-ctx.Done()
	return ctx.Err()
}

func (r *relays) addresses() (all []string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, each := range r.all {
		all = append(all, each.api)
	}
	return all
}
