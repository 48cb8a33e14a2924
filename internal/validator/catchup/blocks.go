package catchup

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/validator/mempool"
)

// A download is a verified block whose batches are on their way. Until its turn
// is near it takes only one answer, so at most two large blocks are in memory.
type download struct {
	chain.FinalBlock
	batches    [][]byte
	err        error
	near, done chan struct{}
}

// fetchBlocks applies the blocks up to target in order, while later ones arrive.
func (s *Service) fetchBlocks(ctx context.Context, from *sources, target uint64) error {
	var group errgroup.Group
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	downloads := make(chan *download, maxReplayed)
	var unlisted error
	group.Go(func() error {
		defer close(downloads)
		unlisted = s.listBlocks(ctx, from, target, func(d *download) {
			group.Go(func() error {
				defer close(d.done)
				d.batches, d.err = from.fetchBatches(ctx, d.FinalBlock, d.near)
				return nil
			})
			select {
			case downloads <- d:
			case <-ctx.Done():
			}
		})
		return nil
	})
	for d := nextDownload(downloads); d != nil; {
		<-d.done
		following := nextDownload(downloads)
		if err := errors.Join(d.err, ctx.Err()); err != nil {
			return fmt.Errorf("height %d: %w", d.Height, err)
		}
		if err := s.apply(d.FinalBlock, d.batches); err != nil {
			return err
		}
		d = following
	}
	return unlisted
}

func nextDownload(downloads <-chan *download) *download {
	d := <-downloads
	if d != nil {
		close(d.near)
	}
	return d
}

func (s *Service) listBlocks(ctx context.Context, from *sources, target uint64, start func(*download)) error {
	for next := s.height() + 1; next <= target; {
		finals, err := from.fetchFinals(ctx, next, min(target-next+1, maxFinalsPerAnswer))
		if err != nil {
			return fmt.Errorf("height %d: %w", next, err)
		}
		for _, final := range finals {
			start(&download{FinalBlock: final, near: make(chan struct{}), done: make(chan struct{})})
		}
		next += uint64(len(finals))
	}
	return nil
}

func (s *Service) apply(final chain.FinalBlock, batches [][]byte) error {
	// Consensus may finalize the same block, before or during this call.
	if final.Height <= s.height() {
		return nil
	}
	if err := s.Replica.Apply(final, batches); err != nil && final.Height > s.height() {
		return err
	}
	var nonces []mempool.Nonce
	for _, data := range batches {
		if b, err := mempool.Decode(data); err == nil {
			nonces = append(nonces, b.Nonces...)
		}
	}
	s.Passed(final.Height, nonces)
	s.Applied(final)
	return nil
}

// fetchFinals returns between one and count verified blocks, from a height on.
// Each is stored with its own proof and shown in receipts, so each is verified.
func (s *sources) fetchFinals(ctx context.Context, first, count uint64) (finals []chain.FinalBlock, err error) {
	request := message{kind: askFinals, height: first, index: uint32(count)}
	err = s.fetch(ctx, holding(first), request, func(body []byte) (err error) {
		if finals, err = decodeFinals(body); err != nil {
			return err
		}
		for i, final := range finals {
			if final.Height != first+uint64(i) || uint64(i) >= count {
				return errors.New("it sent blocks that were not asked for")
			}
			if err := final.Verify(s.Network); err != nil {
				return err
			}
		}
		return nil
	})
	return finals, err
}

// fetchBatches returns a block's batches. After the first answer it waits for near.
func (s *sources) fetchBatches(ctx context.Context, final chain.FinalBlock, near <-chan struct{}) (batches [][]byte, err error) {
	for len(batches) < len(final.Batches) && err == nil {
		if len(batches) > 0 {
			select {
			case <-near:
			case <-ctx.Done():
			}
		}
		// A validator that has only fallen behind has most of them from its feed.
		if held, err := s.Store.Batch(final.Batches[len(batches)]); err == nil {
			batches = append(batches, held)
			continue
		}
		request := message{kind: askBatches, height: final.Height, index: uint32(len(batches))}
		err = s.fetch(ctx, holding(final.Height), request, func(body []byte) error {
			more, err := checkBatches(body, final.Batches[len(batches):])
			batches = append(batches, more...)
			return err
		})
	}
	return batches, err
}

func checkBatches(body []byte, digests []chain.Hash) ([][]byte, error) {
	batches, err := decodeBatches(body)
	if err != nil {
		return nil, err
	}
	for i, data := range batches {
		if i >= len(digests) || sha256.Sum256(data) != digests[i] {
			return nil, errors.New("it sent a batch that is not the block's")
		}
	}
	// Or a peer could spin a block out over a thousand slow answers.
	if len(batches) < len(digests) && len(body) < fullAnswer {
		return nil, errors.New("it held back batches that had room")
	}
	return batches, nil
}
