package store

import (
	"cmp"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/validator/store/disk"
	"github.com/tidewater-clearing/tidewater/internal/validator/store/record"
)

const (
	defaultSegmentSize = 16 << 20
	// writeBackSize is how much is written before write-back is started.
	writeBackSize = 256 << 10

	// pendingHeights is for how many heights a batch in no final block is held.
	pendingHeights = 256
	// finalHeights is for how many heights a final batch can be found by digest.
	finalHeights = 16
	// maxHeldBatches bounds the batches that can be found by digest.
	maxHeldBatches = 1 << 16
)

// tail is the last segment, and what is known from reading it.
type tail struct {
	opening
	segment uint64
	file    disk.File
	limit   int64
	blocks  []int64 // the offset of each height from first on
	held    map[chain.Hash]heldBatch

	buffer          []byte
	started, synced int64 // how far write-back has been started, and finished
}

func (t *tail) height() uint64 { return t.first + uint64(len(t.blocks)) - 1 }
func (t *tail) full() bool     { return t.file.Size() > t.limit }

func (t *tail) write(kind byte, parts ...[]byte) (location, error) {
	at := location{t.segment, t.file.Size()}
	t.buffer = record.Append(t.buffer[:0], kind, parts...)
	_, err := t.file.Write(t.buffer)
	return at, err
}

// putBatch writes a batch unless it is held.
func (t *tail) putBatch(digest chain.Hash, data []byte) (location, error) {
	if batch, held := t.held[digest]; held {
		batch.since = t.height()
		t.held[digest] = batch
		return batch.location, nil
	}
	at, err := t.write(kindBatch, digest[:], data)
	if err == nil {
		t.noteBatch(digest, at)
	}
	return at, err
}

func (t *tail) noteBatch(digest chain.Hash, at location) {
	if len(t.held) >= maxHeldBatches {
		for _, old := range t.oldestFirst()[:maxHeldBatches/4] {
			delete(t.held, old)
		}
	}
	t.held[digest] = heldBatch{location: at, since: t.height()}
}

func (t *tail) oldestFirst() []chain.Hash {
	return slices.SortedFunc(maps.Keys(t.held), func(a, b chain.Hash) int {
		x, y := t.held[a], t.held[b]
		return cmp.Or(cmp.Compare(x.segment, y.segment), cmp.Compare(x.offset, y.offset))
	})
}

func (t *tail) noteBlock(block storedBlock, offset int64) {
	for range block.differences {
		t.blocks = append(t.blocks, offset)
	}
	for i, at := range block.locations {
		t.held[block.Batches[i]] = heldBatch{location: at, since: block.Height, final: true}
	}
	if block.Height%finalHeights == 0 {
		t.expire(block.Height)
	}
}

func (t *tail) expire(height uint64) {
	maps.DeleteFunc(t.held, func(_ chain.Hash, batch heldBatch) bool {
		return batch.since+pendingHeights < height || batch.final && batch.since+finalHeights < height
	})
}

// replay takes in one record of the segment.
func (t *tail) replay(offset int64, kind byte, payload []byte) (err error) {
	switch {
	case offset == 0 && kind == kindOpening:
		t.opening, err = decodeOpening(payload)
	case t.first != 0 && t.held == nil && kind == kindTable:
	case t.first != 0 && t.held == nil && kind == kindHeld:
		if t.held, err = decodeHeld(payload); err != nil {
			t.held = nil
		}
	case t.held != nil && kind == kindBatch && len(payload) >= len(chain.Hash{}):
		t.noteBatch(chain.Hash(payload), location{t.segment, offset})
	case t.held != nil && kind == kindDifference:
	case t.held != nil && kind == kindBlock:
		block, err := decodeBlock(payload)
		if err != nil || block.first() != t.height()+1 {
			return ErrCorrupt
		}
		t.noteBlock(block, offset)
	default:
		return ErrCorrupt
	}
	return err
}

// recoverLog finds the last segment that begins soundly, and makes it the tail.
func (s *Store) recoverLog() error {
	segments, err := s.prepare(segmentShelf)
	if err != nil {
		return err
	}
	for _, segment := range slices.Backward(segments) {
		if err := s.openTail(segment); err == nil {
			return s.findOldest(segments[0])
		} else if !errors.Is(err, ErrCorrupt) {
			return err
		}
		if err := s.remove(segmentShelf, segment); err != nil {
			return err
		}
	}
	s.oldest.segment, s.oldest.height = 1, 1
	return s.beginSegment(1, opening{first: 1, start: 1}, nil, nil)
}

// openTail reads a segment and cuts it at the first unsound record. Torn or
// corrupt makes no difference: what follows is fetched again.
func (s *Store) openTail(segment uint64) error {
	file, err := s.fs.Open(s.path(segmentShelf, segment))
	if err != nil {
		return err
	}
	t := &tail{segment: segment, file: file}
	end, err := record.Scan(file, 0, t.replay)
	if err == nil && t.held == nil {
		err = ErrCorrupt
	}
	if err == nil && end < file.Size() {
		err = file.Truncate(end)
	}
	if err == nil {
		err = file.Sync()
	}
	if err != nil {
		return errors.Join(err, file.Close())
	}
	// Sizes differ so that validators don't all begin a segment at the same moment.
	size := cmp.Or(s.options.SegmentSize, defaultSegmentSize)
	t.limit, t.started, t.synced = size-rand.Int64N(size/4+1), end, end
	old := s.tail
	if s.tail = t; old != nil {
		return old.file.Close()
	}
	return nil
}

func (s *Store) beginSegment(segment uint64, o opening, blocks []int64, held map[chain.Hash]heldBatch) error {
	o.needs = segment
	for _, batch := range held {
		o.needs = min(o.needs, batch.segment)
	}
	contents := record.Append(nil, kindOpening, o.encode())
	contents = record.Append(contents, kindTable, encodeOffsets(blocks))
	contents = record.Append(contents, kindHeld, encodeHeld(held))
	if err := disk.WriteFile(s.fs, s.path(segmentShelf, segment), contents); err != nil {
		return err
	}
	if err := s.openTail(segment); err != nil {
		return err
	}
	s.tail.limit += int64(len(contents))
	return nil
}

// roll ends the tail and begins another. Both locks must be held.
func (s *Store) roll(o opening, blocks []int64) error {
	if err := s.Err(); err != nil {
		return err
	}
	if err := s.tail.file.Sync(); err != nil {
		return s.fail(err)
	}
	s.tail.expire(o.first - 1)
	return s.fail(s.beginSegment(s.tail.segment+1, o, blocks, s.tail.held))
}

// rollIfFull doesn't wait for a sync that is under way: the next caller will do it.
func (s *Store) rollIfFull() error {
	if !s.syncing.TryLock() {
		return nil
	}
	defer s.syncing.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if t := s.tail; t.full() {
		return s.roll(opening{first: t.height() + 1, start: t.start}, t.blocks)
	}
	return nil
}

// Sync makes all batches that have been put durable.
func (s *Store) Sync() error {
	s.syncing.Lock()
	defer s.syncing.Unlock()
	return s.sync()
}

func (s *Store) sync() error {
	t := s.tail
	size := t.file.Size()
	if err := s.Err(); err != nil || size == t.synced {
		return err
	}
	t.synced = size
	return s.fail(t.file.Sync())
}
