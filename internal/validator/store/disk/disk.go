// Package disk is the small file system that everything durable is written through.
//
// Files only ever grow at the end or are cut short, so what a power loss can
// do to one is simple to state and to test: it loses some of what was written
// since the last Sync. OS is the real thing, Memory plays power losses and
// failing disks in tests, and Track with CutPower plays a power loss on a real
// process.
package disk

import (
	"bufio"
	"errors"
	"io"
	"path/filepath"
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

// UnfinishedSuffix ends the name of a file that Replace has not finished.
// Whoever lists a directory at start-up may remove such files.
const UnfinishedSuffix = ".unfinished"

const replaceBufferSize = 256 << 10

// Replace writes a whole file durably. A crash leaves the old file or the new one.
func Replace(fs FS, path string, write func(io.Writer) error) error {
	unfinished := path + UnfinishedSuffix
	file, err := fs.Create(unfinished)
	if err != nil {
		return err
	}
	if err := errors.Join(fill(file, write), file.Close()); err != nil {
		// The disk may be full, and recovering will need the room.
		return errors.Join(err, fs.Remove(unfinished))
	}
	if err := fs.Rename(unfinished, path); err != nil {
		return err
	}
	return fs.SyncDirectory(filepath.Dir(path))
}

func fill(file File, write func(io.Writer) error) error {
	buffered := bufio.NewWriterSize(eagerWriter{file}, replaceBufferSize)
	if err := write(buffered); err != nil {
		return err
	}
	if err := buffered.Flush(); err != nil {
		return err
	}
	return file.Sync()
}

// eagerWriter keeps a large file from piling up in the page cache, where
// flushing it all at once would delay the sync before a vote.
type eagerWriter struct{ file File }

func (w eagerWriter) Write(data []byte) (int, error) {
	defer w.file.StartSync()
	return w.file.Write(data)
}

// WriteFile is Replace for contents that are already in memory.
func WriteFile(fs FS, path string, data []byte) error {
	return Replace(fs, path, func(w io.Writer) error {
		_, err := w.Write(data)
		return err
	})
}

// ReadFile returns a file's contents.
func ReadFile(fs FS, path string) ([]byte, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data := make([]byte, file.Size())
	_, err = io.ReadFull(io.NewSectionReader(file, 0, file.Size()), data)
	return data, err
}
