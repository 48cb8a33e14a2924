package catchup

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-clearing/tidewater/internal/validator/replica"
	"github.com/tidewater-clearing/tidewater/internal/validator/store"
)

// manifestsCompared keeps one peer's stale manifest from sending us after pieces that are gone.
const manifestsCompared = 3

// Rough costs, in bytes of a checkpoint that would take as long to fetch and take in.
const (
	pieceCost = 1 << 20
	// An instruction's changes to positions are fetched, hashed, applied and written.
	instructionCost = 60
	// A height takes a request, and its share of a leg's proof and sync.
	blockCost = 256 << 10
)

// jumpIfBetter imports a checkpoint if no peer has the next block, or if that saves much work.
func (s *Service) jumpIfBetter(ctx context.Context, from *sources, target uint64) error {
	height := s.height()
	gone := s.stuckAt == height+1 || !from.offer(holding(height+1))
	if !gone && target-height <= uint64(s.Network.Parameters.CheckpointInterval) {
		return nil
	}
	manifest := from.newestManifest(ctx, height)
	if manifest == nil || manifest.Height <= height {
		return nil
	}
	lacking := s.Replica.Lacks(manifest)
	missed := max(float64(from.medianRefs(height))-float64(s.Store.Refs().Len()), 0)
	perHeight := blockCost + instructionCost*missed/float64(target-height)
	if !gone && float64(len(lacking))*pieceCost > perHeight*float64(manifest.Height-height) {
		return nil
	}
	s.Logger.Info("fetching a checkpoint", "height", manifest.Height, "pieces", len(lacking))
	if err := s.stagePieces(ctx, from, manifest, lacking); err != nil {
		return fmt.Errorf("checkpoint %d: %w", manifest.Height, err)
	}
	return s.jump(manifest)
}

// newestManifest returns nil if the peers have none to give.
func (s *sources) newestManifest(ctx context.Context, above uint64) (newest *replica.Manifest) {
	ctx, cancel := context.WithTimeout(ctx, 2*s.timing.answer)
	defer cancel()
	var group sync.WaitGroup
	var mutex sync.Mutex
	for range manifestsCompared {
		group.Go(func() {
			// Blocks are the alternative if this fails.
			_ = s.fetch(ctx, beyond(above), message{kind: askManifest}, func(body []byte) error {
				if len(body) == 0 {
					return nil
				}
				manifest, err := replica.CheckManifest(s.Network, body)
				mutex.Lock()
				defer mutex.Unlock()
				if err == nil && (newest == nil || manifest.Height > newest.Height) {
					newest = manifest
				}
				return err
			})
		})
	}
	group.Wait()
	return newest
}

// stagePieces puts the pieces on disk. They are named by their hashes, so those
// of an earlier attempt count too, even if it was at another checkpoint.
func (s *Service) stagePieces(ctx context.Context, from *sources, manifest *replica.Manifest, lacking []int) error {
	err := manifest.Complete(func(index int) ([]byte, error) {
		if err := s.stagePiece(ctx, from, manifest, index); err != nil {
			return nil, err
		}
		return s.Store.StagedPiece(manifest.Pieces[index])
	})
	if errors.Is(err, store.ErrCorrupt) {
		return fmt.Errorf("%w: %w", ErrUnfinished, err)
	} else if err != nil {
		return err
	}
	if err := s.Store.DiscardPieces(manifest.Pieces); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxRequests)
	for _, index := range lacking {
		group.Go(func() error { return s.stagePiece(ctx, from, manifest, index) })
	}
	return group.Wait()
}

func (s *Service) stagePiece(ctx context.Context, from *sources, manifest *replica.Manifest, index int) error {
	hash := manifest.Pieces[index]
	if _, err := s.Store.StagedPiece(hash); err == nil {
		return nil
	}
	var piece []byte
	request := message{kind: askPiece, height: manifest.Height, index: uint32(index)}
	err := from.fetch(ctx, beyond(manifest.Height), request, func(body []byte) error {
		if piece = body; sha256.Sum256(body) != hash {
			return errors.New("it sent a piece that is not the checkpoint's")
		}
		return nil
	})
	if err != nil {
		return err
	}
	return s.Store.StagePiece(hash, piece)
}

func (s *Service) jump(manifest *replica.Manifest) error {
	err := s.Replica.Import(manifest, func(index int) ([]byte, error) { return s.Store.StagedPiece(manifest.Pieces[index]) })
	switch {
	case err == nil:
		s.Applied(s.Replica.Final())
	case s.Store.Err() != nil:
		return s.Store.Err()
	case errors.Is(err, store.ErrCorrupt):
		return fmt.Errorf("%w: %w", ErrUnfinished, err)
	case s.height() < manifest.Height:
		return err
	}
	return s.Store.DiscardPieces(nil)
}
