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
	return s.RepairAll([]WholeBlock{{final, batches, outcomes}})
}

// RepairAll is Repair for several blocks. Neighbours share their syncs.
func (s *Store) RepairAll(blocks []WholeBlock) error {
	for rest := blocks; len(rest) > 0; {
		height, count := rest[0].Final.Height, 1
		for count < len(rest) && heightsOfBundle(rest[count].Final.Height) == heightsOfBundle(height) {
			count++
		}
		if err := s.bundleOf(height).add(rest[:count]); err != nil {
			return err
		}
		s.noteBundle(height)
		rest = rest[count:]
	}
	if err := s.saveList(&s.bundled); err != nil {
		return err
	}
	for _, block := range blocks {
		if err := s.closeGap(storedBlock{FinalBlock: block.Final, repaired: true}); err != nil && !errors.Is(err, ErrDisowned) {
			return err
		}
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

// Append appends the block's encoding.
func (b WholeBlock) Append(out []byte) []byte {
	out = wire.AppendBytes(b.Final.Append(out), b.Outcomes)
	for _, data := range b.Batches {
		out = wire.AppendBytes(out, data)
	}
	return out
}

// DecodeWholeBlock reads what WholeBlock.Append wrote. The block shares data.
func DecodeWholeBlock(data []byte) (WholeBlock, error) {
	r := wire.NewReader(data)
	block := WholeBlock{Final: chain.ReadFinalBlock(r), Outcomes: r.Bytes(math.MaxInt)}
	for range block.Final.Batches {
		block.Batches = append(block.Batches, r.Bytes(math.MaxInt))
	}
	return block, finish(r)
}

func decodeRepaired(data []byte) (storedBlock, [][]byte, error) {
	block, err := DecodeWholeBlock(data)
	return storedBlock{FinalBlock: block.Final, outcomes: block.Outcomes, repaired: true}, block.Batches, err
}

// pruneRepaired removes the bundles whose heights have all been pruned.
func (s *Store) pruneRepaired() error {
	firsts, err := s.prepare(repairedFolder)
	for _, first := range firsts {
		if first+bundleHeights <= s.Oldest() {
			err = errors.Join(err, s.bundleOf(first).remove())
		}
	}
	return err
}
