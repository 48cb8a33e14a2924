package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"

	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/storage/record"
)

const (
	// minCheckpoints is the fewest checkpoints that are kept. The older of the two is there in case the newest is
	// damaged. It is also the one that peers are offered, until a final block has confirmed the newest checkpoint's
	// hash.
	minCheckpoints = 2
	// leastSpareHeights is how much longer even a short history may grow for an archive's sake: about a quarter of an hour.
	leastSpareHeights = 1024

	// A checkpoint's file is its contents in pages, then their length, each with a checksum.
	checkpointPageSize = 64 << 10
	storedPageSize     = checkpointPageSize + record.ChecksumSize
	trailerSize        = 8 + record.ChecksumSize
)

// Checkpoints returns the heights of the checkpoints, oldest first.
func (s *Store) Checkpoints() []uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.checkpoints)
}

// WriteCheckpoint writes a checkpoint, whole or not at all. It then removes old
// checkpoints, and prunes old blocks. If the function write fails for a reason of its own, its error is returned, and
// the store stays usable.
func (s *Store) WriteCheckpoint(height uint64, write func(io.Writer) error) error {
	s.checkpointing.Lock()
	defer s.checkpointing.Unlock()
	if err := s.Err(); err != nil {
		return err
	}
	if err := s.writePaged(s.path(checkpointFolder, height), write); err != nil {
		return err
	}
	s.mutex.Lock()
	if at, found := slices.BinarySearch(s.checkpoints, height); !found {
		s.checkpoints = slices.Insert(s.checkpoints, at, height)
	}
	s.mutex.Unlock()
	return s.fail(s.discardOld())
}

func (s *Store) discardOld() error {
	kept := s.Checkpoints()
	for ; len(kept) > max(s.options.KeepCheckpoints, minCheckpoints); kept = kept[1:] {
		if err := s.removeCheckpoint(kept[0]); err != nil {
			return err
		}
	}
	if height, keep := s.Height(), s.options.KeepHeights; !s.options.Archive && keep > 0 && height > keep {
		from := min(kept[0], height-keep+1)
		if spared := s.spared.Load(); spared != 0 && spared < from {
			from -= min(from-spared, max(keep, leastSpareHeights))
		}
		return s.prune(from)
	}
	return nil
}

// Spare puts off the pruning of the blocks from a height on, because an archive has yet to fetch them. 0 ends that.
// Anyone can claim to be an archive, so the history grows by no more than KeepHeights, or leastSpareHeights if that is more.
func (s *Store) Spare(from uint64) { s.spared.Store(from) }

// RemoveCheckpoint removes a checkpoint that has failed its checksums.
func (s *Store) RemoveCheckpoint(height uint64) error {
	s.checkpointing.Lock()
	defer s.checkpointing.Unlock()
	if err := s.Err(); err != nil {
		return err
	}
	return s.fail(s.removeCheckpoint(height))
}

func (s *Store) removeCheckpoint(height uint64) error {
	s.mutex.Lock()
	s.checkpoints = slices.DeleteFunc(s.checkpoints, func(h uint64) bool { return h == height })
	s.mutex.Unlock()
	return s.remove(checkpointFolder, height)
}

// writePaged writes a file in pages, whole or not at all. An error of write's own leaves the store usable.
func (s *Store) writePaged(path string, write func(io.Writer) error) error {
	var abandoned error
	err := disk.Replace(s.fs, path, func(out io.Writer) error {
		pages := &pageWriter{store: s, out: out, page: make([]byte, 0, storedPageSize)}
		abandoned = write(pages)
		if abandoned != nil {
			return abandoned
		}
		return pages.finish()
	})
	if abandoned != nil {
		return abandoned
	}
	return s.fail(err)
}

type pageWriter struct {
	store *Store
	out   io.Writer
	page  []byte
	size  uint64 // of the pages written
}

func (w *pageWriter) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; {
		taken := min(len(rest), checkpointPageSize-len(w.page))
		w.page, rest = append(w.page, rest[:taken]...), rest[taken:]
		if len(w.page) < checkpointPageSize {
			break
		}
		if err := w.flush(); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func (w *pageWriter) flush() error {
	if err := w.store.Err(); err != nil || len(w.page) == 0 {
		return err
	}
	_, err := w.out.Write(record.AppendChecksum(w.page, 0, w.size/checkpointPageSize))
	w.size, w.page = w.size+uint64(len(w.page)), w.page[:0]
	return w.store.fail(err)
}

func (w *pageWriter) finish() error {
	if err := w.flush(); err != nil {
		return err
	}
	_, err := w.out.Write(record.AppendChecksum(binary.LittleEndian.AppendUint64(nil, w.size), 0, 0))
	return err
}

// A PagedFile is an open checkpoint, or file of a Shelf. It stays readable if it is removed meanwhile.
type PagedFile struct {
	file disk.File
	size int64

	mutex    sync.Mutex
	buffer   []byte
	number   int64
	contents []byte // of the page last read, or nil
}

// OpenCheckpoint opens the checkpoint of a height.
func (s *Store) OpenCheckpoint(height uint64) (*PagedFile, error) {
	file, err := s.openPaged(s.path(checkpointFolder, height))
	if err != nil {
		return nil, fmt.Errorf("checkpoint %d: %w", height, err)
	}
	return file, nil
}

func (s *Store) openPaged(path string) (*PagedFile, error) {
	file, err := s.fs.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, ErrNotFound
	} else if err != nil {
		return nil, err
	}
	size, err := readTrailer(file)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &PagedFile{file: file, size: size, buffer: make([]byte, storedPageSize)}, nil
}

func readTrailer(file disk.File) (size int64, err error) {
	trailer := make([]byte, trailerSize)
	if err := record.ReadFull(file, trailer, file.Size()-trailerSize); err != nil {
		return 0, err
	}
	if trailer, err = record.CheckPage(trailer, 0); err != nil {
		return 0, err
	}
	size = int64(binary.LittleEndian.Uint64(trailer))
	pages := (size + checkpointPageSize - 1) / checkpointPageSize
	if size < 0 || file.Size() != size+pages*record.ChecksumSize+trailerSize {
		return 0, ErrCorrupt
	}
	return size, nil
}

// Size returns the number of bytes that were written.
func (c *PagedFile) Size() int64 { return c.size }

// Close closes the file.
func (c *PagedFile) Close() error { return c.file.Close() }

// ReadAt implements io.ReaderAt. A damaged page is ErrCorrupt.
func (c *PagedFile) ReadAt(into []byte, offset int64) (read int, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for read < len(into) {
		if offset < 0 || offset >= c.size {
			return read, io.EOF
		}
		if err := c.load(offset / checkpointPageSize); err != nil {
			return read, err
		}
		copied := copy(into[read:], c.contents[offset%checkpointPageSize:])
		read, offset = read+copied, offset+int64(copied)
	}
	return read, nil
}

func (c *PagedFile) load(number int64) (err error) {
	if c.contents != nil && c.number == number {
		return nil
	}
	c.number, c.contents = number, nil
	page := c.buffer[:min(checkpointPageSize, c.size-number*checkpointPageSize)+record.ChecksumSize]
	if err := record.ReadFull(c.file, page, number*storedPageSize); err != nil {
		return err
	}
	c.contents, err = record.CheckPage(page, uint64(number))
	return err
}
