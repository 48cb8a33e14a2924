package store

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/validator/store/record"
)

const maxCachedTables = 8

// A blockTable locates the blocks of one segment.
type blockTable struct {
	segment, first uint64
	offsets        []int64
}

func (t blockTable) holds(height uint64) bool {
	return height >= t.first && height-t.first < uint64(len(t.offsets))
}

// table returns the table that holds a height.
func (r *segmentReader) table(height uint64) (blockTable, error) {
	s := r.store
	s.mutex.Lock()
	oldest, newest := s.oldest, s.tail.segment
	known := append([]blockTable{{newest, s.tail.first, s.tail.blocks}}, s.tables...)
	last := s.tail.height()
	s.mutex.Unlock()
	if height < oldest.height {
		return blockTable{}, ErrPruned
	} else if height > last {
		return blockTable{}, ErrNotFound
	}
	for _, table := range known {
		if table.holds(height) {
			return table, nil
		}
	}
	table, err := r.findTable(height, oldest.segment, newest)
	if err != nil {
		return blockTable{}, err
	}
	if !table.holds(height) {
		return blockTable{}, ErrCorrupt
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.tables = slices.Insert(s.tables[:min(len(s.tables), maxCachedTables-1)], 0, table)
	return table, nil
}

// findTable reads the table at the head of the first segment that begins above a height.
func (r *segmentReader) findTable(height, oldest, newest uint64) (blockTable, error) {
	segment, o, err := r.firstAbove(height, oldest, newest)
	if err != nil {
		return blockTable{}, err
	}
	payload, err := r.read(location{segment, int64(record.HeaderSize + len(o.encode()))}, kindTable)
	if err != nil {
		return blockTable{}, err
	}
	offsets, err := decodeOffsets(payload)
	return blockTable{segment - 1, o.first - uint64(len(offsets)), offsets}, err
}

// firstAbove bisects for the first sound segment that begins above a height,
// which must be below the newest segment's first.
func (r *segmentReader) firstAbove(height, low, high uint64) (uint64, opening, error) {
	newest := high
	for low < high {
		middle := low + (high-low)/2
		_, o, err := r.nextOpening(middle, newest)
		if err != nil {
			return 0, opening{}, err
		}
		if o.first > height {
			high = middle
		} else {
			low = middle + 1
		}
	}
	return r.nextOpening(low, newest)
}

// nextOpening steps over damaged segments, so that one doesn't hide the others.
func (r *segmentReader) nextOpening(segment, newest uint64) (uint64, opening, error) {
	for ; segment <= newest; segment++ {
		payload, err := r.read(location{segment: segment}, kindOpening)
		if err == nil {
			o, err := decodeOpening(payload)
			return segment, o, err
		} else if !errors.Is(err, ErrCorrupt) {
			return 0, opening{}, err
		}
	}
	return 0, opening{}, ErrCorrupt
}

// findOldest works out where history begins, given the oldest segment. The
// first few segments may be left only for batches that later ones point to.
func (s *Store) findOldest(oldest uint64) error {
	reader := segmentReader{store: s}
	defer reader.close()
	s.oldest.segment, s.oldest.height = oldest, s.tail.first
	for next := oldest; next < s.tail.segment; {
		segment, o, err := reader.nextOpening(next, s.tail.segment)
		if err != nil {
			return err
		}
		if o.needs >= oldest {
			s.oldest.height = max(o.first, s.tail.start)
			break
		}
		next = segment + 1
	}
	return nil
}

// prune removes the segments that no block from a height on needs.
func (s *Store) prune(keepFrom uint64) error {
	s.mutex.Lock()
	oldest, keep := s.oldest.segment, s.tail.needs
	tailFirst, newest := s.tail.first, s.tail.segment
	s.mutex.Unlock()
	if keepFrom < tailFirst {
		reader := segmentReader{store: s}
		defer reader.close()
		above, _, err := reader.firstAbove(keepFrom, oldest, newest)
		if err != nil || above == oldest {
			return err
		}
		holder, o, err := reader.nextOpening(above-1, newest)
		if err != nil || holder == above {
			return err
		}
		keep = o.needs
	}
	if keep <= oldest {
		return nil
	}
	s.mutex.Lock()
	err := s.findOldest(keep)
	s.mutex.Unlock()
	for segment := oldest; segment < keep && err == nil; segment++ {
		err = s.remove(segmentShelf, segment)
	}
	return err
}

// SkipTo gives up all history, because the ledger has jumped to a checkpoint.
// The next block to be appended is the one after height.
func (s *Store) SkipTo(height uint64) error {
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
	if err := s.roll(opening{first: height + 1, start: height + 1}, nil); err != nil {
		return err
	}
	s.oldest.height = height + 1
	return nil
}

// DropFrom removes the blocks from a height on, so that they can be fetched
// again, and forgets all held batches, which may be what was corrupt. The next
// block to be appended is at that height. Nothing else may use the store meanwhile.
func (s *Store) DropFrom(height uint64) error {
	if height == 0 {
		return errors.New("the origin can't be dropped")
	}
	if err := s.Err(); err != nil || height > s.Height() {
		return err
	}
	reader := segmentReader{store: s}
	defer reader.close()
	kept, err := reader.table(height - 1)
	defer s.lockAll()()
	next := opening{first: height, start: s.tail.start}
	if errors.Is(err, ErrPruned) || errors.Is(err, ErrCorrupt) {
		kept, next.start = blockTable{segment: s.oldest.segment - 1, first: height}, height
		s.oldest.height = height
	} else if err != nil {
		return err
	}
	// Newest first, so that a crash leaves no gap.
	for segment := s.tail.segment; segment > kept.segment; segment-- {
		if err := s.remove(segmentShelf, segment); err != nil {
			return s.fail(err)
		}
	}
	s.tables = nil
	return s.fail(s.beginSegment(kept.segment+1, next, kept.offsets[:height-kept.first], nil))
}
