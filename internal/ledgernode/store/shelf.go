package store

import (
	"errors"
	"io"
	"io/fs"
	"path/filepath"
)

// A Shelf is a folder of files that are written once, whole or not at all, and checked as they are read.
type Shelf struct {
	store  *Store
	folder folder
}

// OpenShelf makes a shelf if need be, and returns it with the names of its files, sorted.
func (s *Store) OpenShelf(name string) (Shelf, []string, error) {
	if _, err := s.prepare(folder(name)); err != nil {
		return Shelf{}, nil, err
	}
	names, err := s.fs.List(s.folderPath(folder(name)))
	return Shelf{s, folder(name)}, names, err
}

func (s Shelf) path(name string) string { return filepath.Join(s.store.folderPath(s.folder), name) }

// Write durably writes a file, in place of any of that name.
func (s Shelf) Write(name string, write func(io.Writer) error) error {
	return s.change(func() error { return s.store.writePaged(s.path(name), write) })
}

// Open opens a file. A missing one is ErrNotFound.
func (s Shelf) Open(name string) (*PagedFile, error) { return s.store.openPaged(s.path(name)) }

// Remove durably removes a file, if it is there.
func (s Shelf) Remove(name string) error {
	return s.change(func() error {
		if err := s.store.fs.Remove(s.path(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return s.store.fail(err)
		}
		return s.store.fail(s.store.fs.SyncDirectory(s.store.folderPath(s.folder)))
	})
}

// change keeps the store from being closed during some work, and does none once it has been.
func (s Shelf) change(work func() error) error {
	s.store.checkpointing.Lock()
	defer s.store.checkpointing.Unlock()
	if err := s.store.Err(); err != nil {
		return err
	}
	return work()
}

// KeptHeights returns how many of the newest heights pruning or offloading leaves, or 0 if the store keeps all.
func (s *Store) KeptHeights() uint64 {
	if s.options.Archive && s.options.Bucket == (BucketID{}) {
		return 0
	}
	return s.options.KeepHeights
}
