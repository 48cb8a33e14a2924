package catchup

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-clearing/tidewater/internal/validator/replica"
	"github.com/tidewater-clearing/tidewater/internal/validator/store"
)

const (
	// repairInterval is how often the gaps are looked at, and a little more history is scrubbed.
	repairInterval = time.Second
	// scrubRest keeps a short history from being read over and over.
	scrubRest = time.Hour
)

// Repair looks for damage in the store's history and fetches each gap again,
// until the context ends or the store fails.
func (s *Service) Repair(ctx context.Context) {
	var nextScrub time.Time
	for {
		if time.Now().After(nextScrub) {
			finished, err := s.Store.Scrub()
			if err != nil {
				s.Logger.Error("can't read the history", "error", err)
			}
			if finished {
				nextScrub = time.Now().Add(scrubRest)
			}
		}
		for _, gap := range slices.Backward(s.Store.Gaps()) {
			err := s.repairGap(ctx, gap)
			s.Logger.Warn("fetched damaged or missing blocks again", "first", gap.First, "last", gap.Last, "error", err)
		}
		select {
		case <-ctx.Done():
			return
		case <-s.Store.Failed():
			return
		case <-time.After(repairInterval):
		}
	}
}

// repairGap works downwards and stops at the first block that nobody delivers,
// since peers who have pruned that one have pruned the older ones too.
func (s *Service) repairGap(ctx context.Context, gap store.Gap) error {
	from := s.newSources(ctx)
	defer from.close()
	group, failed := errgroup.WithContext(ctx)
	group.SetLimit(maxRequests / 2)
	for height := gap.Last; height >= gap.First && failed.Err() == nil; height-- {
		group.Go(func() error { return s.repairBlock(ctx, from, height) })
	}
	return group.Wait()
}

func (s *Service) repairBlock(ctx context.Context, from *sources, height uint64) error {
	if err := s.Store.Check(height); !errors.Is(err, store.ErrCorrupt) {
		return err
	}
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
	return s.Store.Repair(final, batches, outcomes)
}
