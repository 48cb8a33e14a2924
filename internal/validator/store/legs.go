package store

import (
	"fmt"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/validator/store/disk"
)

// Every height is stored with its difference: what its block did to the ledger.
// A validator that caught up by differences has at first nothing else for those
// heights, and the proof of only the last in each leg. The blocks are filled in
// later, through Mend.

// ErrUnfilled means that the store has a height's difference but not yet its block.
var ErrUnfilled = fmt.Errorf("%w, or not yet fetched", ErrPruned)

// A Leg is one or more heights that were stored together.
type Leg struct {
	// Last is the block of its last height.
	Last chain.FinalBlock
	// Outline is what the caller needs to check the differences.
	Outline []byte
}

// Differences are what the blocks of a leg did, oldest first.
type Differences struct {
	Outline []byte
	Each    [][]byte
}

// AppendLeg durably adds the heights up to last, without their blocks.
func (s *Store) AppendLeg(last chain.FinalBlock, differences Differences) error {
	s.filling.Lock()
	defer s.filling.Unlock()
	if s.unfilledFrom == 0 {
		s.unfilledFrom = s.Height() + 1
		if err := s.fail(disk.WriteFile(s.fs, s.path(unfilledShelf, s.unfilledFrom), nil)); err != nil {
			return err
		}
	}
	return s.append(storedBlock{FinalBlock: last, unfilled: true}, nil, differences)
}

// Leg returns the leg that includes a height.
func (s *Store) Leg(height uint64) (Leg, error) {
	reader := segmentReader{store: s}
	defer reader.close()
	block, err := reader.block(height)
	if err != nil {
		return Leg{}, fmt.Errorf("height %d: %w", height, err)
	}
	return Leg{block.FinalBlock, block.outline}, nil
}

// Difference returns what the block of a height did.
func (s *Store) Difference(height uint64) (difference []byte, err error) {
	reader := segmentReader{store: s}
	defer reader.close()
	block, err := reader.block(height)
	if err == nil {
		difference, err = reader.read(block.differences[height-block.first()], kindDifference)
	}
	if err != nil {
		return nil, fmt.Errorf("height %d: %w", height, err)
	}
	return difference, nil
}

// UnfilledFrom returns the lowest height whose block may be missing, or 0.
func (s *Store) UnfilledFrom() uint64 {
	s.filling.Lock()
	defer s.filling.Unlock()
	return s.unfilledFrom
}

// FilledUpTo notes that no block is missing up to a height. It does nothing
// unless that is the newest.
func (s *Store) FilledUpTo(height uint64) error {
	s.filling.Lock()
	defer s.filling.Unlock()
	if s.unfilledFrom == 0 || height < s.Height() {
		return nil
	}
	marker := s.unfilledFrom
	s.unfilledFrom = 0
	return s.fail(s.remove(unfilledShelf, marker))
}

func (s *Store) findUnfilled() error {
	markers, err := s.prepare(unfilledShelf)
	if len(markers) > 0 {
		s.unfilledFrom = markers[0]
	}
	return err
}
