package disk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/tidewater-clearing/tidewater/internal/storage/durable"
	"github.com/tidewater-clearing/tidewater/internal/storage/filelock"
)

// OS is the operating system's file system.
type OS struct{}

func (OS) Create(path string) (File, error) { return openFile(path, toAppend|os.O_CREATE|os.O_TRUNC) }
func (OS) Open(path string) (File, error)   { return openFile(path, toAppend) }
func (OS) Remove(path string) error         { return os.Remove(path) }
func (OS) Rename(from, to string) error     { return os.Rename(from, to) }

func (OS) OpenToRead(path string) (File, error) { return openFile(path, os.O_RDONLY) }

func (OS) List(directory string) ([]string, error) {
	entries, err := os.ReadDir(directory)
	var names []string
	for _, entry := range entries {
		if !entry.IsDir() {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

func (o OS) MakeDirectory(directory string) error {
	if _, err := os.Stat(directory); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(directory)
	if err := o.MakeDirectory(parent); err != nil {
		return err
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return o.SyncDirectory(parent)
}

func (OS) SyncDirectory(directory string) error { return durable.Sync(directory) }

func (OS) Lock(path string) (io.Closer, error) {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return nil, err
	}
	if err := filelock.TryLock(file); err != nil {
		file.Close()
		if errors.Is(err, filelock.ErrHeld) {
			err = ErrLocked
		}
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return osLock{file}, nil
}

type osLock struct{ file *os.File }

// Close unlocks before it closes. A child process that is just being started has a copy of every open file, and closing
// alone would leave the lock with that copy for a moment.
func (l osLock) Close() error {
	return errors.Join(filelock.Unlock(l.file), l.file.Close())
}

type osFile struct {
	*os.File
	size atomic.Int64
}

const toAppend = os.O_RDWR | os.O_APPEND

func openFile(path string, flags int) (File, error) {
	file, err := os.OpenFile(path, flags, 0o600)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		file.Close()
		return nil, err
	}
	opened := &osFile{File: file}
	opened.size.Store(info.Size())
	return opened, nil
}

func (f *osFile) Size() int64 { return f.size.Load() }

func (f *osFile) Write(data []byte) (int, error) {
	written, err := f.File.Write(data)
	f.size.Add(int64(written))
	return written, err
}

func (f *osFile) Truncate(size int64) error {
	if err := f.File.Truncate(size); err != nil {
		return err
	}
	f.size.Store(size)
	return nil
}
