package store

import (
	"errors"
	"fmt"
	"math"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// Height returns the height of the last final block, or the one skipped to.
func (s *Store) Height() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.tail.height()
}

// Oldest returns the lowest height that can be read: Height()+1 if there is none.
func (s *Store) Oldest() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.oldest.height
}

// Append durably adds the next final block. Of its batches, given in the
// block's order, only those that are not held are written.
func (s *Store) Append(final chain.FinalBlock, batches [][]byte, outcomes []byte, difference Differences) error {
	if len(batches) != len(final.Batches) {
		return fmt.Errorf("height %d names %d batches but came with %d", final.Height, len(final.Batches), len(batches))
	}
	return s.append(storedBlock{FinalBlock: final, outcomes: outcomes}, batches, difference)
}

func (s *Store) append(block storedBlock, batches [][]byte, differences Differences) error {
	if err := s.rollIfFull(); err != nil {
		return err
	}
	s.syncing.Lock()
	defer s.syncing.Unlock()
	block.outline = differences.Outline
	offset, err := s.writeBlock(&block, batches, differences.Each)
	if err != nil {
		return err
	}
	// Nobody may see the block until it is durable.
	if err := s.sync(); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.tail.noteBlock(block, offset)
	return nil
}

func (s *Store) writeBlock(block *storedBlock, batches, differences [][]byte) (offset int64, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.Err(); err != nil {
		return 0, err
	}
	if len(differences) == 0 || block.Height != s.tail.height()+uint64(len(differences)) {
		return 0, fmt.Errorf("height %d does not follow the store's %d", block.Height, s.tail.height())
	}
	for _, difference := range differences {
		at, err := s.tail.write(kindDifference, difference)
		if err != nil {
			return 0, s.fail(err)
		}
		block.differences = append(block.differences, at)
	}
	for i, data := range batches {
		at, err := s.tail.putBatch(block.Batches[i], data)
		if err != nil {
			return 0, s.fail(err)
		}
		block.locations = append(block.locations, at)
	}
	at, err := s.tail.write(kindBlock, block.encode())
	return at.offset, s.fail(err)
}

// Block returns a final block.
func (s *Store) Block(height uint64) (chain.FinalBlock, error) {
	block, _, err := s.readBlock(height, 0, 0)
	return block.FinalBlock, err
}

// Outcomes returns a final block's outcomes.
func (s *Store) Outcomes(height uint64) ([]byte, error) {
	block, _, err := s.readBlock(height, 0, 0)
	return block.outcomes, err
}

// Batches returns a final block's batches, in its order.
func (s *Store) Batches(height uint64) ([][]byte, error) {
	return s.SomeBatches(height, 0, math.MaxInt)
}

// SomeBatches returns a final block's batches from an index on, until they add up to enough bytes.
func (s *Store) SomeBatches(height uint64, first, enough int) ([][]byte, error) {
	_, batches, err := s.readBlock(height, first, enough)
	return batches, err
}

func (s *Store) readBlock(height uint64, first, enough int) (storedBlock, [][]byte, error) {
	reader := segmentReader{store: s}
	defer reader.close()
	block, err := reader.block(height)
	var batches [][]byte
	if err == nil && block.unfilled {
		err = ErrUnfilled
	} else if err == nil {
		batches, err = takeBatches(block, first, enough, func(i int) ([]byte, error) {
			return reader.batch(block.locations[i], block.Batches[i])
		})
	}
	if errors.Is(err, ErrCorrupt) && height < s.Oldest() {
		err = ErrPruned // while we were reading
	} else if errors.Is(err, ErrCorrupt) || errors.Is(err, ErrUnfilled) {
		var all [][]byte
		if block, all, err = s.readMended(height, err); err == nil {
			batches, err = takeBatches(block, first, enough, func(i int) ([]byte, error) { return all[i], nil })
		}
	}
	if err != nil {
		return storedBlock{}, nil, fmt.Errorf("height %d: %w", height, err)
	}
	return block, batches, nil
}

func takeBatches(block storedBlock, first, enough int, read func(index int) ([]byte, error)) (batches [][]byte, err error) {
	for i := max(first, 0); i < len(block.Batches) && enough > 0; i++ {
		data, err := read(i)
		if err != nil {
			return nil, err
		}
		batches, enough = append(batches, data), enough-len(data)
	}
	return batches, nil
}

func (r *segmentReader) block(height uint64) (storedBlock, error) {
	table, err := r.table(height)
	if err != nil {
		return storedBlock{}, err
	}
	payload, err := r.read(location{table.segment, table.offsets[height-table.first]}, kindBlock)
	if err != nil {
		return storedBlock{}, err
	}
	block, err := decodeBlock(payload)
	if err == nil && (height < block.first() || height > block.Height) {
		err = ErrCorrupt
	}
	return block, err
}
