package store

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/validator/store/disk"
	"github.com/tidewater-clearing/tidewater/internal/validator/store/record"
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

// Batch returns a batch by its digest. It finds only a batch that is in no final block yet, or in a recent one.
func (s *Store) Batch(digest chain.Hash) ([]byte, error) {
	s.mutex.Lock()
	batch, held := s.tail.held[digest]
	s.mutex.Unlock()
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
		delete(s.tail.held, digest)
	}
	return data, err
}

// PendingBatches returns the batches that are in no final block, oldest first.
func (s *Store) PendingBatches() []chain.Hash {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.DeleteFunc(oldestFirst(s.tail.held), func(digest chain.Hash) bool { return s.tail.held[digest].final })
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

func (r *segmentReader) readRecord(at location, want byte) ([]byte, error) {
	if r.file == nil || r.segment != at.segment {
		r.close()
		file, err := r.store.fs.Open(r.store.path(segmentFolder, at.segment))
		if errors.Is(err, fs.ErrNotExist) {
			return nil, ErrCorrupt
		} else if err != nil {
			return nil, err
		}
		r.segment, r.file = at.segment, file
	}
	kind, payload, err := record.Read(r.file, at.offset, nil)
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
