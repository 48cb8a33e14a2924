package store

import (
	"bytes"
	"errors"
	"io/fs"
	"maps"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/storage/record"
)

// PutBatch writes a batch, signed or unsigned, unless it is already held in either
// form. It is durable after the next Sync. PutBatch waits for the disk only when
// it begins a new segment.
func (s *Store) PutBatch(digest chain.Hash, data []byte) error {
	if err := s.rollIfFull(); err != nil {
		return err
	}
	due, err := s.putBatch(digest, data)
	if due != nil {
		due.StartSync()
	}
	return err
}

// putBatch appends a batch to the last segment. Once enough has been written since the last write-back, it returns the
// segment's file, so that the caller can start another write-back outside the lock.
func (s *Store) putBatch(digest chain.Hash, data []byte) (due disk.File, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.Err(); err != nil {
		return nil, err
	}
	t := s.tail
	if _, err := t.putBatch(digest, data); err != nil {
		return nil, s.fail(err)
	}
	if size := t.file.Size(); size-t.started >= writeBackSize {
		t.started = size
		return t.file, nil
	}
	return nil, nil
}

// Vouch makes the batches of a candidate for a height durable. Batch finds each of them, just as it is given here, until
// that height is final: across restarts, and however many other batches come.
//
// The store nearly always has the batches already, and then writes only a list of their places. But a copy that it has
// may be damaged, or lack desks' signatures, so each is read back first.
func (s *Store) Vouch(height uint64, batches map[chain.Hash][]byte) error {
	if err := s.rollIfFull(); err != nil {
		return err
	}
	digests := inOrder(batches)
	if err := s.writeVouched(height, digests, batches, s.findCopies(digests, batches)); err != nil {
		return err
	}
	return s.Sync()
}

// findCopies returns the places of those of the batches that the store can read, byte for byte.
func (s *Store) findCopies(digests []chain.Hash, batches map[chain.Hash][]byte) map[chain.Hash]location {
	reader := s.newReader()
	defer reader.close()
	copies := make(map[chain.Hash]location, len(digests))
	for _, digest := range digests {
		reader.buffer = slices.Grow(reader.buffer, len(digest)+len(batches[digest]))
		if batch, held := s.lookUp(digest); held {
			if stored, err := reader.batch(batch.location, digest); err == nil && bytes.Equal(stored, batches[digest]) {
				copies[digest] = batch.location
			}
		}
	}
	return copies
}

func (s *Store) writeVouched(height uint64, digests []chain.Hash, batches map[chain.Hash][]byte, copies map[chain.Hash]location) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.Err(); err != nil {
		return err
	}
	t, vouched := s.tail, make(map[chain.Hash]heldBatch, len(digests))
	for _, digest := range digests {
		if batch, held := t.held[digest]; !held || batch.location != copies[digest] {
			if _, err := t.writeBatch(digest, batches[digest]); err != nil {
				return s.fail(err)
			}
		}
		batch := t.held[digest]
		batch.vouchedAt = max(batch.vouchedAt, height)
		t.held[digest], vouched[digest] = batch, batch
	}
	_, err := t.write(kindVouched, encodeHeld(vouched))
	return s.fail(err)
}

// inOrder returns the digests of some batches, sorted, so that the simulator's disks are the same in every run.
func inOrder(batches map[chain.Hash][]byte) []chain.Hash {
	return slices.SortedFunc(maps.Keys(batches), func(a, b chain.Hash) int { return bytes.Compare(a[:], b[:]) })
}

func (s *Store) lookUp(digest chain.Hash) (batch heldBatch, held bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	batch, held = s.tail.held[digest]
	return batch, held
}

// Batch returns a batch by its digest. It finds only a batch that is in no final block yet, or in a recent one.
func (s *Store) Batch(digest chain.Hash) ([]byte, error) {
	batch, held := s.lookUp(digest)
	if !held {
		return nil, ErrNotFound
	}
	reader := s.newReader()
	defer reader.close()
	data, err := reader.batch(batch.location, digest)
	if errors.Is(err, ErrCorrupt) {
		// Forget the damaged copy, so that the batch is written afresh when it comes again.
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.tail.held[digest].location == batch.location {
			delete(s.tail.held, digest)
		}
	}
	return data, err
}

// PendingBatches returns the batches that are in no final block, or have been vouched for at a height that is not final
// yet, oldest first.
func (s *Store) PendingBatches() []chain.Hash {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.DeleteFunc(oldestFirst(s.tail.held), func(digest chain.Hash) bool {
		batch := s.tail.held[digest]
		return batch.final && !batch.isOwed(s.tail.height())
	})
}

// A segmentReader reads the log as it was when the reader was made. It opens
// files of its own, so that reading takes no lock.
type segmentReader struct {
	store      *Store
	oldest     boundary
	tail       blockTable
	tailHeader segmentHeader

	segment uint64
	file    disk.File
	// buffer, unless it is nil, is used for each record that fits it, which is then valid only until the next is read.
	buffer []byte
}

func (s *Store) newReader() *segmentReader {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	t := s.tail
	return &segmentReader{store: s, oldest: s.oldest, tail: blockTable{t.segment, t.first, t.height() + 1, t.blocks}, tailHeader: t.segmentHeader}
}

// abandonSegment is called when a read has found a segment damaged. If that is the segment being written, the next
// write begins a new one, since the file may have been cut or removed behind our back.
func (s *Store) abandonSegment(segment uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.tail.segment == segment {
		s.tail.limit = 0
	}
}

func (r *segmentReader) close() {
	if r.file != nil {
		r.file.Close()
		r.file = nil
	}
}

func (r *segmentReader) read(at location, want byte) ([]byte, error) {
	payload, err := r.readRecord(at, want)
	if errors.Is(err, ErrCorrupt) {
		r.store.abandonSegment(at.segment)
	}
	return payload, err
}

func (r *segmentReader) open(segment uint64) error {
	if r.file != nil && r.segment == segment {
		return nil
	}
	r.close()
	file, err := r.store.fs.Open(r.store.path(segmentFolder, segment))
	if errors.Is(err, fs.ErrNotExist) {
		return ErrCorrupt
	} else if err != nil {
		return record.AsUnreadable(err)
	}
	r.segment, r.file = segment, file
	return nil
}

func (r *segmentReader) readRecord(at location, want byte) ([]byte, error) {
	if err := r.open(at.segment); err != nil {
		return nil, err
	}
	kind, payload, err := record.Read(r.file, at.offset, r.buffer)
	if err == nil && kind != want {
		return nil, ErrCorrupt
	}
	return payload, err
}

func (r *segmentReader) batch(at location, digest chain.Hash) ([]byte, error) {
	payload, err := r.read(at, kindBatch)
	if err != nil {
		return nil, err
	}
	if len(payload) < len(digest) || chain.Hash(payload) != digest {
		return nil, ErrCorrupt
	}
	return payload[len(digest):], nil
}
