package catchup

import (
	"context"
	"errors"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/validator/replica"
	"github.com/tidewater-clearing/tidewater/internal/validator/store"
)

// Mend fetches again each old block that the store finds corrupt, until the
// context ends or the store fails.
func (s *Service) Mend(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.Store.Failed():
			return
		case height := <-s.Store.Damaged():
			if _, err := s.Store.Batches(height); !errors.Is(err, store.ErrCorrupt) {
				continue // reported twice, or pruned since
			}
			// If this fails, the next read of the block reports it again.
			began := time.Now()
			from := s.newSources(ctx)
			err := s.mend(ctx, from, height)
			from.close()
			s.Logger.Warn("fetched a corrupt block again", "height", height, "took", time.Since(began), "error", err)
		}
	}
}

// Fill fetches the blocks that catching up by differences left out, until the
// context ends or the store fails. It takes one for each block interval, so a
// crowd that has returned together costs its peers no more than its feed does.
func (s *Service) Fill(ctx context.Context) {
	for s.pause(ctx) {
		if first := s.Store.UnfilledFrom(); first > 0 {
			s.fillFrom(ctx, first)
		}
	}
}

func (s *Service) fillFrom(ctx context.Context, first uint64) {
	from := s.newSources(ctx)
	defer from.close()
	whole, height := true, max(first, s.Store.Oldest())
	for ; height <= s.Store.Height(); height++ {
		if _, err := s.Store.Block(height); !errors.Is(err, store.ErrUnfilled) {
			continue
		}
		if !s.pause(ctx) {
			return
		}
		whole = s.mend(ctx, from, height) == nil && whole
	}
	if whole {
		_ = s.Store.FilledUpTo(height - 1) // The store reports its own failure.
	}
}

// pause waits for a block interval, and reports whether to go on.
func (s *Service) pause(ctx context.Context) bool {
	select {
	case <-time.After(s.Network.Parameters.BlockInterval.Duration()):
		return true
	case <-ctx.Done():
	case <-s.Store.Failed():
	}
	return false
}

func (s *Service) mend(ctx context.Context, from *sources, height uint64) error {
	finals, err := from.fetchFinals(ctx, height, 1)
	if err != nil {
		return err
	}
	final, atOnce := finals[0], make(chan struct{})
	close(atOnce)
	batches, err := from.fetchBatches(ctx, final, atOnce)
	if err != nil {
		return err
	}
	var outcomes []byte
	err = from.fetch(ctx, holding(height), message{kind: askOutcomes, height: height}, func(body []byte) error {
		outcomes = body
		return replica.CheckOutcomes(final, batches, outcomes)
	})
	if err != nil {
		return err
	}
	return s.Store.Mend(final, batches, outcomes)
}
