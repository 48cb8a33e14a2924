package store

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/storage/record"
)

const maxCachedTables = 8

// lostBlock is the offset that a blockTable has for a block that was damaged when the table was made. No real block has
// this offset, since a segment begins with its header.
const lostBlock = 0

// A blockTable locates the blocks of one segment. It covers the heights from first up to end, where the next segment
// begins. If the log skipped some of those heights, the table has no offsets for them, and reports them as missing.
type blockTable struct {
	segment, first, end uint64
	offsets             []int64
}

func (t blockTable) covers(height uint64) bool { return t.first <= height && height < t.end }

func (t blockTable) locate(height uint64) (location, error) {
	switch index := height - t.first; {
	case index >= uint64(len(t.offsets)):
		return location{}, ErrMissing
	case t.offsets[index] == lostBlock:
		return location{}, ErrCorrupt
	default:
		return location{t.segment, t.offsets[index]}, nil
	}
}

// locate returns where a height's block is.
func (r *segmentReader) locate(height uint64) (location, error) {
	if height < r.oldest.height {
		return location{}, ErrPruned
	} else if height >= r.tail.end {
		return location{}, ErrNotFound
	}
	s := r.store
	s.mutex.Lock()
	known := append([]blockTable{r.tail}, s.tables...)
	s.mutex.Unlock()
	for _, table := range known {
		if table.covers(height) {
			return table.locate(height)
		}
	}
	table, err := r.findTable(height)
	if err != nil {
		return location{}, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.tables = slices.Insert(s.tables[:min(len(s.tables), maxCachedTables-1)], 0, table)
	return table.locate(height)
}

// forgetTablesLacking drops the cached tables that have no place for a height. They may have been made while the disk could
// not be read, and that may have passed.
func (s *Store) forgetTablesLacking(height uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.tables = slices.DeleteFunc(s.tables, func(table blockTable) bool {
		_, err := table.locate(height)
		return table.covers(height) && err != nil
	})
}

// findTable returns the table that covers a height below the tail's first.
func (r *segmentReader) findTable(height uint64) (blockTable, error) {
	above, err := r.firstAbove(height)
	if err != nil {
		return blockTable{}, err
	}
	_, next, err := r.nextHeader(above)
	if err != nil || above == r.oldest.segment {
		return blockTable{end: next.first}, err
	}
	table := blockTable{segment: above - 1, end: next.first}
	table.first, table.offsets, err = r.readTable(table.segment)
	if !errors.Is(err, ErrCorrupt) {
		return table, err
	}
	// The stored table is damaged, but it can be made again by reading the segment's own records.
	scanned, err := r.store.scanSegment(table.segment)
	if err != nil {
		return blockTable{}, err
	}
	table.first, table.offsets = scanned.first, scanned.blocks
	return table, nil
}

// readTable reads a segment's first height from its header, and the offsets of
// its blocks from the head of the next segment.
func (r *segmentReader) readTable(segment uint64) (first uint64, offsets []int64, err error) {
	own, err := r.readHeader(segment)
	if err != nil {
		return 0, nil, err
	}
	next, err := r.readHeader(segment + 1)
	if err != nil {
		return 0, nil, err
	}
	payload, err := r.read(location{segment + 1, int64(record.HeaderSize + len(next.encode()))}, kindTable)
	if err != nil {
		return 0, nil, err
	}
	offsets, err = decodeOffsets(payload)
	return own.first, offsets, err
}

// firstAbove bisects for the segment after the last one that begins at or below
// a height, which must be below the tail's first.
func (r *segmentReader) firstAbove(height uint64) (uint64, error) {
	low, high := r.oldest.segment, r.tail.segment
	for low < high {
		middle := low + (high-low)/2
		_, h, err := r.nextHeader(middle)
		if err != nil {
			return 0, err
		}
		if h.first > height {
			high = middle
		} else {
			low = middle + 1
		}
	}
	return low, nil
}

func (r *segmentReader) readHeader(segment uint64) (segmentHeader, error) {
	payload, err := r.read(location{segment: segment}, kindHeader)
	if err != nil {
		return segmentHeader{}, err
	}
	return decodeHeader(payload)
}

// nextHeader returns the header of a segment or, if nothing in that segment can be read, of the next segment in which
// something can. If only the header's record is damaged, the first height is taken from the segment's blocks, and the
// header's other fields are 0.
func (r *segmentReader) nextHeader(segment uint64) (uint64, segmentHeader, error) {
	for ; segment < r.tail.segment; segment++ {
		if h, err := r.readHeader(segment); !errors.Is(err, ErrCorrupt) {
			return segment, h, err
		}
		scanned, err := r.store.scanSegment(segment)
		if err != nil {
			return 0, segmentHeader{}, err
		} else if scanned.first != 0 {
			return segment, scanned.segmentHeader, nil
		}
	}
	return segment, r.tailHeader, nil
}

// findOldest works out where history begins, given the oldest segment. History may begin a few segments later, since
// pruning keeps a segment just for the batches in it that later blocks point to.
func (s *Store) findOldest(oldest uint64) error {
	reader := s.newReader()
	defer reader.close()
	for next := oldest; ; {
		segment, h, err := reader.nextHeader(next)
		if err != nil {
			return err
		}
		if h.needs >= oldest || h.needs == 0 || segment == reader.tail.segment {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.oldest = boundary{oldest, max(h.first, s.tail.start)}
			return nil
		}
		next = segment + 1
	}
}

// prune removes the old segments that are not needed by any block at keepFrom or above.
func (s *Store) prune(keepFrom uint64) error {
	reader := s.newReader()
	defer reader.close()
	oldest := reader.oldest.segment
	keep, err := reader.firstNeededFrom(keepFrom)
	if err != nil || keep == oldest {
		return err
	}
	err = s.findOldest(keep)
	for segment := oldest; segment < keep && err == nil; segment++ {
		err = s.remove(segmentFolder, segment)
	}
	return err
}

// firstNeededFrom returns the oldest segment that a block at some height or above may need.
func (r *segmentReader) firstNeededFrom(height uint64) (uint64, error) {
	oldest := r.oldest.segment
	if height >= r.tail.first {
		return max(oldest, r.tailHeader.needs), nil
	}
	above, err := r.firstAbove(height)
	if err != nil || above == oldest {
		return oldest, err
	}
	_, holder, err := r.nextHeader(above - 1)
	return max(oldest, min(holder.needs, above-1)), err
}

// SkipTo moves the end of the log up, because a snapshot sync has taken the ledger to another relay's checkpoint. The
// next block to be appended is the one after height. An archive keeps its blocks, and marks the skipped heights as a
// gap to repair. So does a store that has blocks too recent to be pruned. Any other store drops its blocks, and begins
// its history afresh.
func (s *Store) SkipTo(height uint64) error {
	if last := s.Height(); s.options.Archive || s.Oldest() <= last && last+s.options.KeepHeights > height {
		return s.LeaveGapTo(height)
	}
	s.checkpointing.Lock()
	defer s.checkpointing.Unlock()
	if err := s.skipTo(height); err != nil {
		return err
	}
	return s.fail(s.prune(height + 1))
}

func (s *Store) skipTo(height uint64) error {
	defer s.lockAll()()
	if height < s.tail.height() {
		return fmt.Errorf("can't skip back to height %d from %d", height, s.tail.height())
	}
	if err := s.roll(segmentHeader{first: height + 1, start: height + 1}); err != nil {
		return err
	}
	s.oldest.height = height + 1
	return nil
}

// LeaveGapTo moves the end of the log up to a height, such as the height that the log had reached before it was
// damaged. The stored blocks stay, and the heights in between become a gap.
func (s *Store) LeaveGapTo(height uint64) error {
	defer s.lockAll()()
	if height < s.tail.height() {
		return fmt.Errorf("can't skip back to height %d from %d", height, s.tail.height())
	}
	s.gaps.add(Gap{s.tail.height() + 1, height})
	if err := s.saveGaps(); err != nil {
		return err
	}
	return s.roll(segmentHeader{first: height + 1, start: s.tail.start})
}
