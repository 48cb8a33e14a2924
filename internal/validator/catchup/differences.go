package catchup

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-clearing/tidewater/internal/validator/replica"
)

// A legDownload is a verified leg whose differences are on their way.
type legDownload struct {
	*replica.Leg
	pieces  [][][]byte // by height, then in order
	fetches errgroup.Group
}

// fetchDifferences advances the ledger to target or beyond, a leg at a time,
// while the next two arrive.
func (s *Service) fetchDifferences(ctx context.Context, from *sources, target uint64) error {
	ctx, cancel := context.WithCancel(ctx)
	downloads := make(chan *legDownload, 1)
	var unlisted error
	go func() {
		defer close(downloads)
		unlisted = from.listLegs(ctx, target, downloads)
	}()
	var failure error
	for download := range downloads {
		err := download.fetches.Wait()
		if err == nil && failure == nil {
			err = s.advance(download)
		}
		if err != nil && failure == nil {
			failure = fmt.Errorf("heights %d to %d: %w", download.First(), download.Last.Height, err)
			cancel()
		}
	}
	if cancel(); failure != nil {
		return failure
	}
	return unlisted
}

func (s *sources) listLegs(ctx context.Context, target uint64, downloads chan<- *legDownload) error {
	for leg := s.Replica.Origin(); leg.Last.Height < target; {
		first := leg.Last.Height + 1
		err := s.fetch(ctx, holding(first), message{kind: askLeg, height: first}, func(body []byte) error {
			next, err := s.Replica.CheckLeg(leg, body)
			if err == nil {
				leg = next
			}
			return err
		})
		if err != nil {
			return fmt.Errorf("height %d: %w", first, err)
		}
		downloads <- s.startDownload(ctx, leg)
	}
	return nil
}

func (s *sources) startDownload(ctx context.Context, leg *replica.Leg) *legDownload {
	download := &legDownload{Leg: leg, pieces: make([][][]byte, len(leg.Summaries))}
	download.fetches.SetLimit(maxRequests)
	for i, summary := range leg.Summaries {
		height := leg.First() + uint64(i)
		download.pieces[i] = make([][]byte, len(summary.Pieces))
		for index, hash := range summary.Pieces {
			request := message{kind: askDifference, height: height, index: uint32(index)}
			// The leg's proof may be newer than what its peers last said of themselves.
			need := holding(min(height, s.target()))
			download.fetches.Go(func() error {
				return s.fetch(ctx, need, request, func(body []byte) error {
					if sha256.Sum256(body) != hash {
						return errors.New("it sent a difference that is not the block's")
					}
					download.pieces[i][index] = body
					return nil
				})
			})
		}
	}
	return download
}

func (s *Service) advance(download *legDownload) error {
	differences := make([][]byte, len(download.pieces))
	for i, pieces := range download.pieces {
		if differences[i] = pieces[0]; len(pieces) > 1 {
			differences[i] = slices.Concat(pieces...)
		}
	}
	if err := s.Replica.Advance(download.Leg, differences); err != nil {
		return err
	}
	for i, difference := range differences {
		s.Passed(download.First()+uint64(i), replica.Nonces(difference))
	}
	s.Applied(download.Last)
	return nil
}
