package store

import (
	"errors"
	"math"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// Repair stores a sound copy of a block that is in a gap, or a copy with the desks' signatures that the stored block
// lacks. The log is never rewritten, so the copy goes into a bundle, which is read when reading from the log fails.
func (s *Store) Repair(final chain.FinalBlock, batches [][]byte, outcomes []byte) error {
	contents := wire.AppendBytes(final.Append(nil), outcomes)
	for _, data := range batches {
		contents = wire.AppendBytes(contents, data)
	}
	if err := s.bundleOf(final.Height).add(final.Height, contents); err != nil {
		return err
	}
	if err := s.closeGap(storedBlock{FinalBlock: final, repaired: true}); err != nil && !errors.Is(err, ErrDisowned) {
		return err
	}
	return s.saveGaps()
}

// RepairedBatches returns the batches that Repair stored for a height, even if the log's are sound.
func (s *Store) RepairedBatches(height uint64) ([][]byte, error) {
	_, batches, err := s.bundleOf(height).read(height)
	if IsGap(err) {
		return nil, ErrNotFound
	}
	return batches, err
}

// readInstead reads the copy that Repair stored of a block that the log can't give, for the reason given. If there is no
// sound copy, it adds the height to the gaps.
func (s *Store) readInstead(height uint64, reason error) (storedBlock, [][]byte, error) {
	block, batches, err := s.bundleOf(height).read(height)
	if IsGap(err) {
		s.gaps.add(Gap{height, height})
	}
	if errors.Is(err, ErrMissing) {
		err = reason
	}
	return block, batches, err
}

func decodeRepaired(data []byte) (block storedBlock, batches [][]byte, err error) {
	r := wire.NewReader(data)
	block = storedBlock{FinalBlock: chain.ReadFinalBlock(r), outcomes: r.Bytes(math.MaxInt), repaired: true}
	for range block.Batches {
		batches = append(batches, r.Bytes(math.MaxInt))
	}
	return block, batches, finish(r)
}

// pruneRepaired removes the bundles whose heights have all been pruned. Repairs are so rare that it is enough to do this
// at each start.
func (s *Store) pruneRepaired() error {
	firsts, err := s.prepare(repairedFolder)
	for _, first := range firsts {
		if first+bundleHeights <= s.oldest.height {
			err = errors.Join(err, s.bundleOf(first).remove())
		}
	}
	return err
}
