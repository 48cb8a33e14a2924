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
			err := s.mend(ctx, height)
			s.Logger.Warn("fetched a corrupt block again", "height", height, "took", time.Since(began), "error", err)
		}
	}
}

func (s *Service) mend(ctx context.Context, height uint64) error {
	from := s.newSources(ctx)
	defer from.close()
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
