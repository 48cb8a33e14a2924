package store

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/storage/record"
)

const (
	defaultSegmentSize = 16 << 20
	// writeBackSize is how many bytes are appended before we ask the system to start writing them to disk, so that a
	// later sync has little left to do.
	writeBackSize = 256 << 10

	// pendingHeights is for how many heights a batch that is in no final block can be found by its digest.
	pendingHeights = 512
	// finalHeights is for how many heights a batch can still be found by its digest once a final block has named it.
	finalHeights = 32
	// maxHeldBatches bounds the batches that can be found by digest, beside those that have been vouched for.
	maxHeldBatches = 1 << 16
)

// tail is the last segment, and what is known from reading it.
type tail struct {
	segmentHeader
	segment uint64
	file    disk.File
	limit   int64
	blocks  []int64 // the offset of each height from first on
	held    map[chain.Hash]heldBatch
	spared  int // how many batches the last eviction passed over, because they had been vouched for
	// descendants are blocks above the last: see descendants.go.
	descendants []*chain.Block

	// These are set by scanSegment. whole says that the header and the list of held batches were sound,
	// and damaged has the offsets of the records that were not. unreadable says that the disk can read neither end.
	whole, unreadable bool
	damaged           []int64

	buffer          []byte
	started, synced int64 // the file's size when write-back was last started, and when it was last synced
}

func (t *tail) height() uint64 { return t.first + uint64(len(t.blocks)) - 1 }
func (t *tail) full() bool     { return t.file.Size() > t.limit }

func (t *tail) write(kind byte, parts ...[]byte) (location, error) {
	at := location{t.segment, t.file.Size()}
	t.buffer = record.Append(t.buffer[:0], kind, parts...)
	_, err := t.file.Write(t.buffer)
	return at, err
}

// putBatch writes a batch, unless the store can already find it by its digest. It returns where the batch is.
func (t *tail) putBatch(digest chain.Hash, data []byte) (location, error) {
	if batch, held := t.held[digest]; held {
		return batch.location, nil
	}
	return t.writeBatch(digest, data)
}

func (t *tail) writeBatch(digest chain.Hash, data []byte) (location, error) {
	at, err := t.write(kindBatch, digest[:], data)
	if err == nil {
		t.noteBatch(digest, at)
	}
	return at, err
}

func (t *tail) writeBlock(block WholeBlock) (stored storedBlock, offset int64, err error) {
	stored = storedBlock{FinalBlock: block.Final, outcomes: block.Outcomes}
	for i, digest := range block.Final.Batches {
		at, err := t.putBatch(digest, block.Batches[i])
		if err != nil {
			return stored, 0, err
		}
		stored.locations = append(stored.locations, at)
	}
	at, err := t.write(kindBlock, stored.encodeHead(), stored.outcomes)
	return stored, at.offset, err
}

func (t *tail) noteBatch(digest chain.Hash, at location) {
	if len(t.held) >= maxHeldBatches+t.spared {
		t.evict()
	}
	t.held[digest] = heldBatch{location: at, since: t.height(), vouchedAt: t.held[digest].vouchedAt}
}

// evict forgets the oldest batches that no vote depends on.
func (t *tail) evict() {
	loose := slices.DeleteFunc(oldestFirst(t.held), func(digest chain.Hash) bool { return t.held[digest].isOwed(t.height()) })
	t.spared = len(t.held) - len(loose)
	for _, old := range loose[:min(len(loose), maxHeldBatches/4)] {
		delete(t.held, old)
	}
}

func oldestFirst(held map[chain.Hash]heldBatch) []chain.Hash {
	type place struct {
		location
		index int
	}
	places, digests := make([]place, 0, len(held)), make([]chain.Hash, 0, len(held))
	for digest, batch := range held {
		places, digests = append(places, place{batch.location, len(digests)}), append(digests, digest)
	}
	slices.SortFunc(places, func(a, b place) int {
		if a.segment != b.segment {
			return cmp.Compare(a.segment, b.segment)
		}
		return cmp.Compare(a.offset, b.offset)
	})
	sorted := make([]chain.Hash, len(places))
	for i, p := range places {
		sorted[i] = digests[p.index]
	}
	return sorted
}

func (t *tail) noteBlock(block storedBlock, offset int64) {
	t.blocks, t.descendants = append(t.blocks, offset), t.descendantsFrom(block.Height+1)
	for i, digest := range block.Batches {
		// A copy that is held stays: it may have come after the block's, with the signatures that the block's lacks.
		batch := t.held[digest]
		batch.location, batch.since, batch.final = cmp.Or(batch.location, block.locations[i]), block.Height, true
		t.held[digest] = batch
	}
	if block.Height%finalHeights == 0 {
		t.expire(block.Height)
	}
}

func (t *tail) expire(height uint64) {
	maps.DeleteFunc(t.held, func(_ chain.Hash, batch heldBatch) bool {
		return !batch.isOwed(height) && (batch.since+pendingHeights < height || batch.final && batch.since+finalHeights < height)
	})
}

// beginSegment begins a segment that sums up the one before it.
func (s *Store) beginSegment(segment uint64, h segmentHeader, before *tail) error {
	h.needs = segment
	for _, batch := range before.held {
		h.needs = min(h.needs, batch.segment)
	}
	contents := record.Append(nil, kindHeader, h.encode())
	contents = record.Append(contents, kindTable, encodeOffsets(before.blocks))
	contents = record.Append(contents, kindHeld, encodeHeld(before.held))
	descendants := before.descendantsFrom(h.first)
	for _, block := range descendants {
		contents = record.Append(contents, kindDescendant, block.Append(nil))
	}
	if err := disk.WriteFile(s.fs, s.path(segmentFolder, segment), contents); err != nil {
		return err
	}
	t := &tail{segmentHeader: h, segment: segment, held: make(map[chain.Hash]heldBatch, len(before.held)), descendants: descendants}
	maps.Copy(t.held, before.held)
	if err := s.resume(t); err != nil {
		return err
	}
	s.tail.limit += int64(len(contents))
	return nil
}

// roll syncs the last segment and begins a new one. The caller holds both syncing and mutex.
func (s *Store) roll(h segmentHeader) error {
	if err := s.Err(); err != nil {
		return err
	}
	if err := s.tail.file.Sync(); err != nil {
		return s.failSync(err)
	}
	s.tail.expire(h.first - 1)
	return s.fail(s.beginSegment(s.tail.segment+1, h, s.tail))
}

// rollIfFull begins a new segment if the tail has reached its size. If a sync is under way it does
// nothing rather than wait, and leaves that to the next caller.
func (s *Store) rollIfFull() error {
	if !s.syncing.TryLock() {
		return nil
	}
	defer s.syncing.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if t := s.tail; t.full() {
		return s.roll(segmentHeader{first: t.height() + 1, start: t.start})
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
	if err := t.file.Sync(); err != nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return s.failSync(err)
	}
	t.synced = size
	return nil
}

// failSync stops the store, and cuts off what a failed sync should have written. The system may go on showing those bytes
// though they will never reach the disk, and the next process must not append after such a hole. If the cut fails too,
// disk.DropCache shows that process the hole. The caller holds both syncing and mutex.
func (s *Store) failSync(err error) error {
	return s.fail(errors.Join(err, s.tail.file.Truncate(s.tail.synced)))
}
