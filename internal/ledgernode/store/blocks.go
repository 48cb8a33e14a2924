package store

import (
	"errors"
	"fmt"
	"math"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// Height returns the height of the last final block, or the height that SkipTo or LeaveGapTo has moved the log to.
func (s *Store) Height() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.tail.height()
}

// Oldest returns the lowest height that is not pruned: Height()+1 if there is none.
func (s *Store) Oldest() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.oldest.height
}

// A WholeBlock is all that the store keeps of a height.
type WholeBlock struct {
	Final    chain.FinalBlock
	Batches  [][]byte // in the block's order
	Outcomes []byte
}

// Append durably adds the next final blocks, with one sync for all of them. A batch that PutBatch has written lately is
// not written again.
//
// After damage the ledger may restart below the store's height. It then appends some blocks a second time, and each of
// those is written only if the stored copy needs repair.
func (s *Store) Append(blocks ...WholeBlock) error {
	for _, block := range blocks {
		if final := block.Final; len(block.Batches) != len(final.Batches) {
			return fmt.Errorf("height %d names %d batches but came with %d", final.Height, len(final.Batches), len(block.Batches))
		}
	}
	for ; len(blocks) > 0 && blocks[0].Final.Height <= s.Height(); blocks = blocks[1:] {
		if err := s.appendAgain(blocks[0]); err != nil {
			return err
		}
	}
	if err := s.rollIfFull(); err != nil || len(blocks) == 0 {
		return err
	}
	s.syncing.Lock()
	defer s.syncing.Unlock()
	written, offsets, err := s.writeBlocks(blocks)
	if err != nil {
		return err
	}
	// Nobody may see the blocks until they are durable.
	if err := s.sync(); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for i, block := range written {
		s.tail.noteBlock(block, offsets[i])
	}
	return nil
}

func (s *Store) appendAgain(block WholeBlock) error {
	final := block.Final
	stored, _, err := s.readBlock(final.Height, 0, math.MaxInt, anyBatch)
	switch {
	case IsGap(err):
		return s.Repair(final, block.Batches, block.Outcomes)
	case errors.Is(err, ErrPruned):
		return nil
	case err == nil && stored.Hash() != final.Hash():
		return fmt.Errorf("height %d: the store holds another final block", final.Height)
	}
	return err
}

func (s *Store) writeBlocks(blocks []WholeBlock) (written []storedBlock, offsets []int64, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.Err(); err != nil {
		return nil, nil, err
	}
	for i, block := range blocks {
		if last := s.tail.height() + uint64(i); block.Final.Height != last+1 {
			return nil, nil, fmt.Errorf("height %d does not follow the store's %d", block.Final.Height, last)
		}
	}
	for _, block := range blocks {
		stored, offset, err := s.tail.writeBlock(block)
		if err != nil {
			return nil, nil, s.fail(err)
		}
		written, offsets = append(written, stored), append(offsets, offset)
	}
	return written, offsets, nil
}

// Block returns a final block.
func (s *Store) Block(height uint64) (chain.FinalBlock, error) {
	block, _, err := s.readBlock(height, 0, 0, anyBatch)
	return block.FinalBlock, err
}

// Outcomes returns a final block's outcomes.
func (s *Store) Outcomes(height uint64) ([]byte, error) {
	block, _, err := s.readBlock(height, 0, 0, anyBatch)
	return block.outcomes, err
}

// A Listing is a final block and its outcomes, which are one record of the log, with the locations of the block's
// batches.
type Listing struct {
	Final    chain.FinalBlock
	Outcomes []byte

	store     *Store
	locations []location
}

// Listing returns a final block with its outcomes, and lets its batches be read. It reads the block's
// record once, where Block, Outcomes and Batches would each read it again.
func (s *Store) Listing(height uint64) (Listing, error) {
	block, _, err := s.readBlock(height, 0, 0, anyBatch)
	return Listing{block.FinalBlock, block.outcomes, s, block.locations}, err
}

// Batches returns the block's batches from one index up to another.
func (l Listing) Batches(first, end int) (batches [][]byte, err error) {
	reader := l.store.newReader()
	defer reader.close()
	for i := first; i < min(end, len(l.locations)) && err == nil; i++ {
		batches = append(batches, nil)
		batches[i-first], err = reader.batch(l.locations[i], l.Final.Batches[i])
	}
	if err == nil && len(batches) == end-first {
		return batches, nil
	}
	// The block is damaged or pruned, or its sound copy is in a file of repairs. Store.Batches deals with all three.
	batches, err = l.store.Batches(l.Final.Height)
	if err != nil {
		return nil, err
	}
	return batches[first:end], nil
}

// Batches returns a final block's batches, in its order.
func (s *Store) Batches(height uint64) ([][]byte, error) {
	return s.SomeBatches(height, 0, math.MaxInt)
}

// SomeBatches returns a final block's batches from an index on, until they add up to enough bytes.
func (s *Store) SomeBatches(height uint64, first, enough int) ([][]byte, error) {
	return s.ChosenBatches(height, first, enough, anyBatch)
}

func anyBatch(int) bool { return true }

// ChosenBatches is like SomeBatches, but reads only the wanted batches, and returns nil in place of the others.
func (s *Store) ChosenBatches(height uint64, first, enough int, wanted func(index int) bool) ([][]byte, error) {
	_, batches, err := s.readBlock(height, first, enough, wanted)
	return batches, err
}

func (s *Store) readBlock(height uint64, first, enough int, wanted func(int) bool) (storedBlock, [][]byte, error) {
	reader := s.newReader()
	defer reader.close()
	block, err := reader.block(height)
	var batches [][]byte
	if err == nil {
		batches, err = takeBatches(block, first, enough, wanted, func(i int) ([]byte, error) {
			return reader.batch(block.locations[i], block.Batches[i])
		})
	}
	if IsGap(err) && height < s.Oldest() {
		err = ErrPruned // while we were reading
	}
	if offloaded := s.options.Origin < height && height <= s.Offloaded(); IsGap(err) || offloaded && errors.Is(err, ErrPruned) {
		var all [][]byte
		if offloaded {
			block, all, err = s.readOffloaded(height)
		} else {
			block, all, err = s.readInstead(height, err)
		}
		if err == nil {
			batches = WholeBlock{Final: block.FinalBlock, Batches: all}.ChosenBatches(first, enough, wanted)
		}
	}
	if err != nil {
		return storedBlock{}, nil, fmt.Errorf("height %d: %w", height, err)
	}
	return block, batches, nil
}

// ChosenBatches is like Store.ChosenBatches.
func (b WholeBlock) ChosenBatches(first, enough int, wanted func(index int) bool) [][]byte {
	batches, _ := takeBatches(storedBlock{FinalBlock: b.Final}, first, enough, wanted, b.Batch) // Batch can't fail.
	return batches
}

func takeBatches(block storedBlock, first, enough int, wanted func(int) bool, read func(index int) ([]byte, error)) (batches [][]byte, err error) {
	for i := max(first, 0); i < len(block.Batches) && enough > 0; i++ {
		if !wanted(i) {
			batches = append(batches, nil)
			continue
		}
		data, err := read(i)
		if err != nil {
			return nil, err
		}
		batches, enough = append(batches, data), enough-len(data)
	}
	return batches, nil
}

func (r *segmentReader) block(height uint64) (storedBlock, error) {
	block, _, err := r.uncheckedBlock(height)
	if err == nil {
		err = r.store.checkOutcomes(block.FinalBlock, block.outcomes)
	}
	return block, err
}

func (r *segmentReader) uncheckedBlock(height uint64) (storedBlock, location, error) {
	at, err := r.locate(height)
	if err != nil {
		return storedBlock{}, at, err
	}
	payload, err := r.read(at, kindBlock)
	if err != nil {
		return storedBlock{}, at, err
	}
	block, err := decodeBlock(payload)
	if err == nil && block.Height != height {
		err = ErrCorrupt
	}
	return block, at, err
}

// CheckOutcomesWith sets a check for every block that is read from now on. The check returns ErrCorrupt if the stored
// outcomes are not the block's, which a checksum can't tell: that shows only that the bytes are as they were written. A
// block that fails the check becomes a gap, just as if it had failed its checksum. Call this before the store is
// shared.
func (s *Store) CheckOutcomesWith(check func(final chain.FinalBlock, outcomes []byte) error) {
	s.checkOutcomes = check
}

// TellUnsignedWith says how to tell a batch that lacks desks' signatures, so that an archive's Check and Scrub notice
// when they are lost. Call this before the store is shared.
func (s *Store) TellUnsignedWith(isUnsigned func(batch []byte) bool) { s.isUnsigned = isUnsigned }
