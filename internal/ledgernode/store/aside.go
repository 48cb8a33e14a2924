package store

import (
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
)

// A Retreat takes a store back to a height, because a restart has given up its later blocks. Nothing is deleted: what goes
// is moved to a directory inside the store's, under the same names.
type Retreat struct {
	Height uint64
	Aside  string
	// Shelves says of each shelf which of its files may have something of the later blocks.
	Shelves map[string]func(name string) bool
}

// GoBack carries out a retreat, and closes the store. Open it again to go on. No block may have been added since it was opened.
//
// Whatever was made from the blocks goes before they do, the newest blocks go first, and the checkpoints last. So after a crash
// there is still a block or a checkpoint that shows what is left to do.
func (s *Store) GoBack(r Retreat) (err error) {
	defer func() { err = errors.Join(err, s.Close()) }()
	if index := s.archivedRefs.Swap(nil); index != nil {
		if err := index.Close(); err != nil {
			return err
		}
	}
	if err := s.moveAside(r, archivedRefsFolder, func(string) bool { return true }); err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(r.Shelves)) {
		if err := s.moveAside(r, folder(name), r.Shelves[name]); err != nil {
			return err
		}
	}
	// A bundle may have blocks from both sides of the height. Those below it are then fetched again.
	reaching := map[uint64]bool{}
	for height := r.Height + 1; height <= heightsOfBundle(r.Height+1).Last; height++ {
		_, _, err := s.bundleOf(height).read(height)
		reaching[heightsOfBundle(height).First] = reaching[heightsOfBundle(height).First] || err == nil
	}
	if err := s.moveAside(r, repairedFolder, func(name string) bool { return numberIn(name) > r.Height || reaching[numberIn(name)] }); err != nil {
		return err
	} else if err := s.cutLog(r); err != nil {
		return err
	} else if err := s.moveAside(r, checkpointFolder, IsAbove(r.Height)); err != nil {
		return err
	}
	return s.removeFile(disownedFile)
}

// IsAbove returns a test for the files that are named after a height above some other.
func IsAbove(height uint64) func(name string) bool {
	return func(name string) bool { return numberIn(name) > height }
}

// numberIn returns the number that a file's name begins with, or 0.
func numberIn(name string) uint64 {
	digits, _, _ := strings.Cut(name, ".")
	number, _ := strconv.ParseUint(digits, 10, 64)
	return number
}

func (s *Store) asidePath(r Retreat, of folder) string {
	return filepath.Join(s.directory, r.Aside, string(of))
}

func (s *Store) moveAside(r Retreat, from folder, picks func(name string) bool) error {
	names, err := s.fs.List(s.folderPath(from))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if names = slices.DeleteFunc(names, func(name string) bool { return !picks(name) }); err != nil || len(names) == 0 {
		return err
	} else if err := s.fs.MakeDirectory(s.asidePath(r, from)); err != nil {
		return err
	}
	for _, name := range names {
		if err := s.fs.Rename(filepath.Join(s.folderPath(from), name), filepath.Join(s.asidePath(r, from), name)); err != nil {
			return err
		}
	}
	return errors.Join(s.fs.SyncDirectory(s.asidePath(r, from)), s.fs.SyncDirectory(s.folderPath(from)))
}

// cutLog leaves the log as it was just before the first block that goes was written.
func (s *Store) cutLog(r Retreat) error {
	segments, err := s.prepare(segmentFolder)
	if err != nil {
		return err
	}
	for _, segment := range slices.Backward(segments) {
		t, err := s.scanSegment(segment)
		if err != nil {
			return err
		}
		if t.first != 0 && t.first <= r.Height+1 {
			going := t.blocks[min(r.Height+1-t.first, uint64(len(t.blocks))):]
			if at := slices.IndexFunc(going, func(offset int64) bool { return offset != lostBlock }); at >= 0 {
				return s.cutSegment(r, segment, going[at])
			}
			return nil
		}
		if err := s.moveAside(r, segmentFolder, func(name string) bool { return numberIn(name) == segment }); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) cutSegment(r Retreat, segment uint64, size int64) error {
	path, aside := s.path(segmentFolder, segment), s.asidePath(r, segmentFolder)
	contents, err := disk.ReadFile(s.fs, path)
	if err != nil {
		return err
	} else if err := s.fs.MakeDirectory(aside); err != nil {
		return err
	} else if err := disk.WriteFile(s.fs, filepath.Join(aside, filepath.Base(path)), contents); err != nil {
		return err
	}
	return disk.WriteFile(s.fs, path, contents[:size])
}

// disownedFile says that none of the store's blocks is known to be of the chain that was kept.
const disownedFile = "disowned"

// Disown leaves that word for the next start, and fails the store for a reason.
func (s *Store) Disown(reason error) error {
	return s.fail(errors.Join(reason, disk.Touch(s.fs, filepath.Join(s.directory, disownedFile))))
}

// IsDisowned reports whether Disown has been called since the last retreat.
func (s *Store) IsDisowned() bool {
	_, err := disk.ReadFile(s.fs, filepath.Join(s.directory, disownedFile))
	return err == nil
}
