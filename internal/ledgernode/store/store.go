// Package store keeps a relay's or an observer's copy of the chain: batches, final blocks
// with their outcomes, checkpoints, and an archive's index of refs.
//
// Three rules say what happens when something is wrong:
//
//   - What fails its checksum, or can't be read, is ErrCorrupt. It becomes a gap, to be fetched
//     again from other validators, and the sound data around it stays in use.
//   - What passes its checksum but can't be understood is ErrUnusable. That is a
//     bug or another version's data, so every validator may meet it at once. It
//     is never deleted: the node stops and says why.
//   - An error in writing is final. Nobody knows what a failed sync left on
//     disk, so the node stops, and the next Open sorts it out.
//
// The one thing that can't be fetched again, the record of a validator's own
// votes, is in package signing. docs/specification/storage.md describes the files.
package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/storage/datadir"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/storage/record"
	"github.com/tidewater-clearing/tidewater/internal/storage/refindex"
)

var (
	// ErrLocked means that another process uses the directory.
	ErrLocked = disk.ErrLocked
	// ErrCorrupt means that what was read is not what was written.
	ErrCorrupt = record.ErrCorrupt
	// ErrUnreadable is the kind of ErrCorrupt that the disk reports itself.
	ErrUnreadable = record.ErrUnreadable
	// ErrMissing means that a height is within the store's history, but its block was skipped or lost.
	ErrMissing = errors.New("missing from this node's history, and being asked for")
	// ErrUnusable means that what was read is what was written, but makes no sense.
	ErrUnusable = record.ErrUnusable
	// ErrNotFound means that the store doesn't have what was asked for, or doesn't have it yet.
	ErrNotFound = errors.New("not in the store")
	// ErrPruned means that a height is older than the store's history.
	ErrPruned = errors.New("pruned from this validator's history")
)

// IsGap reports whether an error says that a block has to be fetched from others.
func IsGap(err error) bool { return errors.Is(err, ErrCorrupt) || errors.Is(err, ErrMissing) }

// Options configure a Store.
type Options struct {
	// Origin is the height before the chain's first block.
	Origin uint64
	// Archive makes the store answer for every height above Origin, and drop only what Offload allows.
	Archive bool
	// Bucket is the id of the bucket that an archive's old blocks go to, if it has one.
	Bucket BucketID
	// KeepHeights is how many of the newest heights pruning leaves, at least. 0 keeps all.
	KeepHeights uint64
	// KeepTime is how much of the chain's newest time pruning leaves too.
	KeepTime time.Duration
	// KeepCheckpoints is how many of the newest checkpoints are kept. Any number below two means two.
	KeepCheckpoints int
	// MirrorPieces keeps each piece of a checkpoint twice. It is for a node that can't fetch one that is damaged.
	MirrorPieces bool
	// SegmentSize is about how large a file of the log grows. 0 means 16 MiB.
	SegmentSize int64
	// RefTableEntries, if not 0, is how many refs the index gathers in memory before it writes them to a sorted file.
	// Tests make it small.
	RefTableEntries int
	// Seed is all of the store's randomness. It must be unpredictable to others.
	Seed [32]byte
}

// Store is safe for concurrent use.
type Store struct {
	fs           disk.FS
	directory    string
	options      Options
	lock         io.Closer
	archivedRefs atomic.Pointer[refindex.Index] // nil unless this is an archive
	isUnreadCopy bool
	gaps         gapList
	// unsigned are the heights that an archive may have stored without desks' signatures, or has not read since it was copied.
	unsigned gapList
	// bundled are the heights of an archive's bundles.
	bundled gapList
	// suspects is only for Surveys.
	suspects map[suspect]bool
	random   *rand.Rand // guarded by mutex
	// checkOutcomes tests each block that is read: see CheckOutcomesWith.
	checkOutcomes func(final chain.FinalBlock, outcomes []byte) error
	// isUnsigned tells a batch that lacks desks' signatures: see TellUnsignedWith.
	isUnsigned func(batch []byte) bool
	// spared is the height from which pruning is put off, or 0: see Spare.
	spared atomic.Uint64
	// offloaded is the height before the oldest, once an archive has left blocks to its bucket.
	offloaded atomic.Uint64

	failOnce sync.Once
	failure  error
	failed   chan struct{}

	// syncing is held while waiting for the disk, so that mutex needn't be held then. It is taken before mutex.
	syncing sync.Mutex
	mutex   sync.Mutex
	tail    *tail
	oldest  boundary
	tables  []blockTable // of recently read segments, at most maxCachedTables

	// repairing is held while a bundle is appended to, or its index is read.
	repairing sync.Mutex

	checkpointing sync.Mutex // held while a checkpoint is written or removed; taken before syncing
	checkpoints   []uint64   // guarded by mutex
	// lists has the pieces that each checkpoint lists. It is guarded by mutex.
	lists  map[uint64]*Checkpoint
	pieces pieceShelf
}

// A boundary is where the history begins.
type boundary struct{ segment, height uint64 }

// Open locks a directory, making it if need be, and recovers what is in it.
func Open(files disk.FS, directory string, options Options) (*Store, error) {
	s := &Store{fs: files, directory: directory, options: options, failed: make(chan struct{}), suspects: map[suspect]bool{}}
	s.random, s.gaps.name, s.unsigned.name, s.bundled.name = rand.New(rand.NewChaCha8(options.Seed)), "gaps", "unsigned", "repaired-heights"
	s.checkOutcomes = func(chain.FinalBlock, []byte) error { return nil }
	s.isUnsigned = func([]byte) bool { return false }
	if err := s.open(); err != nil {
		return nil, errors.Join(fmt.Errorf("opening the store: %w", err), s.Close())
	}
	return s, nil
}

// Exists reports whether a store has ever been opened in a directory.
func Exists(files disk.FS, directory string) bool {
	segments, _ := files.List(filepath.Join(directory, string(segmentFolder))) // A missing directory has none.
	return len(segments) > 0
}

// BackupDirectory is where, inside an archive's directory, an operator may put an older one to fill its gaps.
const BackupDirectory = "backup"

// HasBackup reports whether there is such a directory.
func (s *Store) HasBackup() bool { return Exists(s.fs, filepath.Join(s.directory, BackupDirectory)) }

func (s *Store) open() (err error) {
	if s.lock, err = datadir.Lock(s.fs, s.directory); err != nil {
		return err
	}
	if err := s.openCheckpoints(); err != nil {
		return err
	}
	if err := s.loadGaps(); err != nil {
		return err
	}
	if err := s.recoverLog(); err != nil {
		return err
	}
	s.gaps.remove(Gap{s.Height() + 1, EndOfTime}) // Heights beyond the log's end will be appended, not repaired.
	s.unsigned.remove(Gap{s.Height() + 1, EndOfTime})
	if !s.options.Archive {
		err = s.pruneRepaired()
	} else if err = s.openBundles(); err == nil {
		err = s.openArchivedRefs()
	}
	if err != nil {
		return err
	}
	return s.refuseAbandonedLog()
}

func (s *Store) openIndex(name string) (*refindex.Index, error) {
	return refindex.Open(s.fs, filepath.Join(s.directory, name), refindex.Options{
		Random:       rand.New(rand.NewPCG(s.random.Uint64(), s.random.Uint64())),
		TableEntries: s.options.RefTableEntries,
		OnFailure: func(err error) {
			if !errors.Is(err, ErrCorrupt) {
				s.fail(err)
			}
		},
	})
}

// ReopenArchivedRefs replaces an index that has found itself damaged. The new one lacks what was lost.
func (s *Store) ReopenArchivedRefs() error {
	s.checkpointing.Lock()
	defer s.checkpointing.Unlock()
	if err := s.Err(); err != nil {
		return err
	}
	return s.fail(errors.Join(s.ArchivedRefs().Close(), s.openArchivedRefs()))
}

func (s *Store) openArchivedRefs() error {
	index, err := s.openIndex(string(archivedRefsFolder))
	if err == nil {
		s.archivedRefs.Store(index)
	}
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
	if index := s.ArchivedRefs(); index != nil {
		err = index.Close()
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

// ArchivedRefs returns an archive's index of every ref since the chain began. It is nil on other nodes.
func (s *Store) ArchivedRefs() *refindex.Index { return s.archivedRefs.Load() }

// Err returns why the store has failed or is closed, or nil if it can be used.
func (s *Store) Err() error {
	select {
	case <-s.failed:
		return s.failure
	default:
		return nil
	}
}

// fail records an error as the store's failure, after which it writes nothing more. It does nothing with nil.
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

// A folder is a subdirectory.
type folder string

const (
	segmentFolder      folder = "chain"
	checkpointFolder   folder = "checkpoints"
	repairedFolder     folder = "repaired"
	pieceFolder        folder = "pieces"
	archivedRefsFolder folder = "archived-refs"

	numberFormat = "%016d"
)

func (s *Store) folderPath(folder folder) string { return filepath.Join(s.directory, string(folder)) }

func (s *Store) path(folder folder, number uint64) string {
	return filepath.Join(s.folderPath(folder), fmt.Sprintf(numberFormat, number))
}

// prepare makes a folder, clears it of unfinished files and returns the numbers in it, in order.
func (s *Store) prepare(folder folder) (numbers []uint64, err error) {
	directory := s.folderPath(folder)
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
func (s *Store) remove(folder folder, number uint64) error {
	if err := s.fs.Remove(s.path(folder, number)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return s.fs.SyncDirectory(s.folderPath(folder))
}

func (s *Store) syncFile(path string) error {
	file, err := s.fs.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// readSingleRecord returns the payload of a file that holds one record.
func (s *Store) readSingleRecord(path string) ([]byte, error) { return s.readRecord(path, 0) }

func (s *Store) readRecord(path string, offset int64) ([]byte, error) {
	file, err := s.fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	_, payload, err := record.Read(file, offset, nil)
	return payload, err
}
