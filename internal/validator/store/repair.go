package store

import (
	"errors"
	"io/fs"
	"math"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/internal/validator/store/disk"
	"github.com/tidewater-clearing/tidewater/internal/validator/store/record"
)

// Repair stores a sound copy of a block that is in a gap, or a copy with the desks' signatures that the stored block
// lacks. The log is never rewritten, so the copy gets a file of its own, which is read when reading from the log fails.
func (s *Store) Repair(final chain.FinalBlock, batches [][]byte, outcomes []byte) error {
	s.repairing.Lock()
	defer s.repairing.Unlock()
	if err := s.Err(); err != nil {
		return err
	}
	contents := wire.AppendBytes(final.Append(nil), outcomes)
	for _, data := range batches {
		contents = wire.AppendBytes(contents, data)
	}
	if err := disk.WriteFile(s.fs, s.path(repairedFolder, final.Height), record.Append(nil, kindRepaired, contents)); err != nil {
		return s.fail(err)
	}
	s.gaps.remove(Gap{final.Height, final.Height})
	return s.saveGaps()
}

// RepairedBatches returns the batches that Repair stored for a height, even if the log's are sound.
func (s *Store) RepairedBatches(height uint64) ([][]byte, error) {
	contents, err := s.readSingleRecord(s.path(repairedFolder, height))
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrCorrupt) {
		return nil, ErrNotFound
	} else if err != nil {
		return nil, err
	}
	_, batches, err := decodeRepaired(contents)
	return batches, err
}

// readRepaired reads the copy of a block that Repair stored. If there is no sound copy, it adds the height to the gaps
// and returns ErrCorrupt.
func (s *Store) readRepaired(height uint64) (block storedBlock, batches [][]byte, err error) {
	contents, err := s.readSingleRecord(s.path(repairedFolder, height))
	if err == nil {
		block, batches, err = decodeRepaired(contents)
	}
	if err == nil {
		err = s.checkOutcomes(block.FinalBlock, block.outcomes)
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrCorrupt) {
		s.gaps.add(Gap{height, height})
		err = ErrCorrupt
	}
	return block, batches, err
}

func decodeRepaired(data []byte) (block storedBlock, batches [][]byte, err error) {
	r := wire.NewReader(data)
	block = storedBlock{FinalBlock: chain.ReadFinalBlock(r), outcomes: r.Bytes(math.MaxInt)}
	for range block.Batches {
		batches = append(batches, r.Bytes(math.MaxInt))
	}
	return block, batches, finish(r)
}

// pruneRepaired removes the repaired copies of blocks that have been pruned. Repairs are so rare that it is enough to
// do this at each start.
func (s *Store) pruneRepaired() error {
	heights, err := s.prepare(repairedFolder)
	for _, height := range heights {
		if height < s.oldest.height {
			err = errors.Join(err, s.remove(repairedFolder, height))
		}
	}
	return err
}
