// Package disk is the small file system that everything durable is written through.
//
// Files only ever grow at the end or are cut short, so what a power loss can do to a file is simple to state and to
// test: the file loses some of what was written since the last Sync. OS is the real thing, Memory plays power losses
// and failing disks in tests, and Track with CutPower plays a power loss on a real process.
package disk

import (
	"bufio"
	"errors"
	"io"
	"path/filepath"

	"github.com/tidewater-clearing/tidewater/internal/storage/record"
)

// ErrLocked means that another process holds the lock.
var ErrLocked = errors.New("in use by another process")

// FS is a file system. A file's creation, renaming or removal survives a power
// loss only after SyncDirectory. A missing file is reported as fs.ErrNotExist.
type FS interface {
	// Create makes an empty file, in place of any of that name.
	Create(path string) (File, error)
	// Open opens a file for reading and appending.
	Open(path string) (File, error)
	// OpenToRead is for a file that we were given, which may be on a read-only mount.
	OpenToRead(path string) (File, error)
	Identify(path string) (Identity, error)
	Remove(path string) error
	Rename(from, to string) error
	// List returns the names of a directory's files, sorted.
	List(directory string) ([]string, error)
	// MakeDirectory durably makes a directory and any missing parents.
	MakeDirectory(directory string) error
	SyncDirectory(directory string) error
	// Lock holds a lock until it is closed or the process ends.
	Lock(path string) (io.Closer, error)
}

// File is an append-only file. ReadAt, Size and Sync may be called during a Write.
type File interface {
	io.ReaderAt
	io.Writer
	io.Closer
	Size() int64
	Truncate(size int64) error
	// StartSync starts writing back without waiting, so that Sync has less to do.
	StartSync()
	Sync() error
}

// StartLastSync is StartSync for a file that will grow no more, so that its last page need not wait.
func StartLastSync(file File) {
	if real, can := file.(interface{ startSyncUpTo(int64) }); can {
		real.startSyncUpTo(file.Size())
	}
}

// UnfinishedSuffix ends the name of a file that Replace has not finished.
// Whoever lists a directory at start-up may remove such files.
const UnfinishedSuffix = ".unfinished"

const replaceBufferSize = 256 << 10

// A Replacement is a whole file that is being written. A crash leaves the old file or the new one.
type Replacement struct {
	*bufio.Writer
	fs   FS
	path string
	file File
}

// BeginReplacement starts to write a file that will replace the one at path. Unless it fails, it must be followed by
// Finish or Abandon.
func BeginReplacement(fs FS, path string) (*Replacement, error) {
	return beginReplacement(fs, path, replaceBufferSize)
}

func beginReplacement(fs FS, path string, bufferSize int) (*Replacement, error) {
	file, err := fs.Create(path + UnfinishedSuffix)
	if err != nil {
		return nil, err
	}
	return &Replacement{bufio.NewWriterSize(eagerWriter{file}, bufferSize), fs, path, file}, nil
}

// Finish durably puts the new file in the old one's place.
func (r *Replacement) Finish() error {
	err := r.Flush()
	if err == nil {
		err = r.file.Sync()
	}
	if err != nil {
		return errors.Join(err, r.Abandon())
	}
	if err := r.file.Close(); err != nil {
		return err
	}
	if err := r.fs.Rename(r.path+UnfinishedSuffix, r.path); err != nil {
		return err
	}
	return r.fs.SyncDirectory(filepath.Dir(r.path))
}

// Abandon removes what was written: the disk may be full, and recovering will need the room.
func (r *Replacement) Abandon() error {
	return errors.Join(r.file.Close(), r.fs.Remove(r.path+UnfinishedSuffix))
}

// Replace writes a whole file through a Replacement, in one call. A crash leaves the old file or the new one.
func Replace(fs FS, path string, write func(io.Writer) error) error {
	return replace(fs, path, replaceBufferSize, write)
}

func replace(fs FS, path string, bufferSize int, write func(io.Writer) error) error {
	replacement, err := beginReplacement(fs, path, bufferSize)
	if err != nil {
		return err
	}
	if err := write(replacement); err != nil {
		return errors.Join(err, replacement.Abandon())
	}
	return replacement.Finish()
}

// eagerWriter starts a write-back after each write. Otherwise a large file would pile up in the page cache, and
// flushing it all at once would delay the sync that comes before a vote.
type eagerWriter struct{ file File }

func (w eagerWriter) Write(data []byte) (int, error) {
	defer w.file.StartSync()
	return w.file.Write(data)
}

// WriteFile is Replace for contents that are already in memory, and so need no buffer.
func WriteFile(fs FS, path string, data []byte) error {
	return replace(fs, path, 1, func(w io.Writer) error {
		_, err := w.Write(data)
		return err
	})
}

// ReadFile returns a file's contents. A bad sector is record.ErrCorrupt.
func ReadFile(fs FS, path string) ([]byte, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data := make([]byte, file.Size())
	return data, record.ReadFull(file, data, 0)
}

// DropCache makes the next reads of a file come from the disk, if the file has a cache. Whoever takes up a file that an
// earlier process was appending to must call it first. When a sync fails, Linux marks the pages that it could not write
// as clean, and keeps them. They read back well, and no later sync writes them, so a power cut would leave a hole.
func DropCache(file File) {
	if cached, has := file.(interface{ DropCache() }); has {
		cached.DropCache()
	}
}

// ReadSoon has the kernel start to read a file into its cache, and doesn't wait for that. It changes no result.
func ReadSoon(fs FS, path string) {
	if real, can := fs.(interface{ readSoon(string) }); can {
		real.readSoon(path)
	}
}

// Touch durably makes an empty file, for cases where the file's name is the information.
func Touch(fs FS, path string) error {
	file, err := fs.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), fs.SyncDirectory(filepath.Dir(path)))
}
