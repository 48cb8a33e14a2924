// Package store keeps a validator's copy of the chain: batches, final blocks
// with their outcomes, checkpoints and the ref index.
//
// All of it can be fetched again from other validators, so whatever is found
// corrupt is dropped. What can't, the record of a validator's own votes, is in
// package signing. An error in writing is final: nobody knows what a failed
// sync left on disk, so the node must stop, and the next Open sorts it out.
// docs/storage.md describes the files.
package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"strings"
	"sync"

	"github.com/tidewater-clearing/tidewater/internal/validator/store/disk"
	"github.com/tidewater-clearing/tidewater/internal/validator/store/record"
	"github.com/tidewater-clearing/tidewater/internal/validator/store/refindex"
)

var (
	// ErrLocked means that another process uses the directory.
	ErrLocked = disk.ErrLocked
	// ErrCorrupt means that what was read is not what was written.
	ErrCorrupt = record.ErrCorrupt
	// ErrNotFound means that the store doesn't have it, or not yet.
	ErrNotFound = errors.New("not in the store")
	// ErrPruned means that a height is older than the store's history.
	ErrPruned = errors.New("pruned from this validator's history")
)

// Options configure a Store.
type Options struct {
	// KeepHeights is how many of the newest heights pruning leaves, at least. 0 keeps all.
	KeepHeights uint64
	// SegmentSize is about how large a file of the log grows. 0 means 16 MiB.
	SegmentSize int64
}

// Store is safe for concurrent use.
type Store struct {
	fs        disk.FS
	directory string
	options   Options
	lock      io.Closer
	refs      *refindex.Index

	damaged  chan uint64
	failOnce sync.Once
	failure  error
	failed   chan struct{}

	// syncing is held while waiting for the disk, so that mutex needn't be. It is taken first.
	syncing sync.Mutex
	mutex   sync.Mutex
	tail    *tail
	oldest  struct{ segment, height uint64 }
	tables  []blockTable // of recently read segments, at most maxCachedTables

	checkpointing sync.Mutex // held while a checkpoint is written or removed; taken before syncing
	checkpoints   []uint64   // guarded by mutex

	filling      sync.Mutex // taken before syncing
	unfilledFrom uint64
}

// Open locks a directory, making it if need be, and recovers what is in it.
func Open(files disk.FS, directory string, options Options) (*Store, error) {
	s := &Store{fs: files, directory: directory, options: options, failed: make(chan struct{}), damaged: make(chan uint64, maxDamaged)}
	if err := s.open(); err != nil {
		return nil, errors.Join(fmt.Errorf("opening the store: %w", err), s.Close())
	}
	return s, nil
}

func (s *Store) open() (err error) {
	if err := s.fs.MakeDirectory(s.directory); err != nil {
		return err
	}
	if s.lock, err = s.fs.Lock(filepath.Join(s.directory, "lock")); err != nil {
		return err
	}
	if s.checkpoints, err = s.prepare(checkpointShelf); err != nil {
		return err
	}
	if err := s.recoverLog(); err != nil {
		return err
	}
	if err := errors.Join(s.pruneMended(), s.findUnfilled(), s.fs.MakeDirectory(s.shelfPath(pieceShelf))); err != nil {
		return err
	}
	s.refs, err = refindex.Open(s.fs, filepath.Join(s.directory, "refs"), func(err error) { s.fail(err) })
	return err
}

// Close releases the directory. It doesn't sync.
func (s *Store) Close() (err error) {
	s.failOnce.Do(func() {
		s.failure = fs.ErrClosed
		close(s.failed)
	})
	s.checkpointing.Lock()
	defer s.checkpointing.Unlock()
	defer s.lockAll()()
	if s.refs != nil {
		err = s.refs.Close()
	}
	if s.tail != nil {
		err = errors.Join(err, s.tail.file.Close())
	}
	if s.lock != nil {
		err = errors.Join(err, s.lock.Close())
	}
	return err
}

func (s *Store) lockAll() (unlock func()) {
	s.syncing.Lock()
	s.mutex.Lock()
	return func() {
		s.mutex.Unlock()
		s.syncing.Unlock()
	}
}

// Refs returns the ref index.
func (s *Store) Refs() *refindex.Index { return s.refs }

// Failed is closed once the store has failed or been closed.
func (s *Store) Failed() <-chan struct{} { return s.failed }

// Err returns why Failed is closed, or nil.
func (s *Store) Err() error {
	select {
	case <-s.failed:
		return s.failure
	default:
		return nil
	}
}

// fail makes an error final. It passes nil through.
func (s *Store) fail(err error) error {
	if err == nil {
		return nil
	}
	s.failOnce.Do(func() {
		s.failure = fmt.Errorf("the store in %s has failed: %w", s.directory, err)
		close(s.failed)
	})
	return s.failure
}

// A shelf is a subdirectory.
type shelf string

const (
	segmentShelf    shelf = "chain"
	checkpointShelf shelf = "checkpoints"
	mendedShelf     shelf = "mended"
	pieceShelf      shelf = "pieces"
	unfilledShelf   shelf = "unfilled"

	numberFormat = "%016d"
)

func (s *Store) shelfPath(shelf shelf) string { return filepath.Join(s.directory, string(shelf)) }

func (s *Store) path(shelf shelf, number uint64) string {
	return filepath.Join(s.shelfPath(shelf), fmt.Sprintf(numberFormat, number))
}

// prepare makes a shelf, clears it of unfinished files and returns the numbers on it, in order.
func (s *Store) prepare(shelf shelf) (numbers []uint64, err error) {
	directory := s.shelfPath(shelf)
	if err := s.fs.MakeDirectory(directory); err != nil {
		return nil, err
	}
	names, err := s.fs.List(directory)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		var number uint64
		if strings.HasSuffix(name, disk.UnfinishedSuffix) {
			if err := s.fs.Remove(filepath.Join(directory, name)); err != nil {
				return nil, err
			}
		} else if _, err := fmt.Sscanf(name, numberFormat, &number); err == nil && name == fmt.Sprintf(numberFormat, number) {
			numbers = append(numbers, number)
		}
	}
	// A killed process may have left a rename unsynced, and we are about to rely on it.
	return numbers, s.fs.SyncDirectory(directory)
}

// remove durably removes a file, if it is there.
func (s *Store) remove(shelf shelf, number uint64) error {
	if err := s.fs.Remove(s.path(shelf, number)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return s.fs.SyncDirectory(s.shelfPath(shelf))
}
