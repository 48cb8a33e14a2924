package store

import (
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"sync"

	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/storage/record"
)

// A paged file is its contents in pages, then their length, each with a checksum.
const (
	pageSize       = 64 << 10
	storedPageSize = pageSize + record.ChecksumSize
	trailerSize    = 8 + record.ChecksumSize
)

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
		taken := min(len(rest), pageSize-len(w.page))
		w.page, rest = append(w.page, rest[:taken]...), rest[taken:]
		if len(w.page) < pageSize {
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
	_, err := w.out.Write(record.AppendChecksum(w.page, 0, w.size/pageSize))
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

// A PagedFile is an open file of a Shelf. It stays readable if it is removed meanwhile.
type PagedFile struct {
	file disk.File
	size int64

	mutex    sync.Mutex
	buffer   []byte
	number   int64
	contents []byte // of the page last read, or nil
}

func (s *Store) openPaged(path string) (*PagedFile, error) { return OpenPaged(s.fs, path) }

// OpenPaged opens a shelf's file without the store, which another process may hold.
func OpenPaged(files disk.FS, path string) (*PagedFile, error) {
	file, err := files.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, ErrNotFound
	} else if err != nil {
		return nil, record.AsUnreadable(err)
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
	pages := (size + pageSize - 1) / pageSize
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
		if err := c.load(offset / pageSize); err != nil {
			return read, err
		}
		copied := copy(into[read:], c.contents[offset%pageSize:])
		read, offset = read+copied, offset+int64(copied)
	}
	return read, nil
}

func (c *PagedFile) load(number int64) (err error) {
	if c.contents != nil && c.number == number {
		return nil
	}
	c.number, c.contents = number, nil
	page := c.buffer[:min(pageSize, c.size-number*pageSize)+record.ChecksumSize]
	if err := record.ReadFull(c.file, page, number*storedPageSize); err != nil {
		return err
	}
	c.contents, err = record.CheckPage(page, uint64(number))
	return err
}
