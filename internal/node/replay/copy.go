package replay

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
)

// A relay has a day of blocks, but its checkpoints go back only some minutes. So it keeps a few older ones for a replay to start
// from. A file in a store never changes, except at the end of the newest segment. So a copy is made of hard links, and takes
// room only once the node has dropped the original.

const (
	// startsFolder has a folder for each older checkpoint, named for the Unix time at which it was kept.
	startsFolder = "replay-starts"
	// keptStarts is how many it has. They are a quarter of the history apart, so the oldest has at least three quarters before it.
	keptStarts = 4
)

// checkpointParts are linked in this order, so that the newest checkpoint finds all its pieces.
var checkpointParts = []string{"checkpoints", "pieces"}

// startsOf returns where the checkpoints since the last restart are. Earlier ones may be of a chain that was given up.
func startsOf(ledger string, restarts int) string {
	if restarts == 0 {
		return filepath.Join(ledger, startsFolder)
	}
	return filepath.Join(ledger, startsFolder, fmt.Sprint("after-restart-", restarts))
}

// KeepStart keeps a running node's checkpoints for later replays, if that is due. history is how long the node keeps blocks, and
// restarts counts the network's.
func KeepStart(ledger string, restarts int, history time.Duration, now time.Time) error {
	folder := startsOf(ledger, restarts)
	kept, err := listStarts(folder)
	if err == nil && len(kept) == 0 {
		err = os.RemoveAll(startsOf(ledger, 0))
	}
	if err != nil || len(kept) > 0 && now.Sub(time.Unix(kept[len(kept)-1], 0)) < history/keptStarts {
		return err
	}
	for _, old := range kept[:max(0, len(kept)+1-keptStarts)] {
		if err := os.RemoveAll(filepath.Join(folder, fmt.Sprint(old))); err != nil {
			return err
		}
	}
	return linked{}.add(ledger, filepath.Join(folder, fmt.Sprint(now.Unix())), checkpointParts...)
}

func listStarts(folder string) (times []int64, _ error) {
	entries, err := os.ReadDir(folder)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		if at, err := strconv.ParseInt(entry.Name(), 10, 64); err == nil {
			times = append(times, at)
		}
	}
	slices.Sort(times)
	return times, err
}

// linked has the paths of a copy's hard links.
type linked map[string]bool

// add links some files and folders of one directory into another. It passes over those that are gone, or there already.
func (l linked) add(from, to string, parts ...string) error {
	for _, part := range parts {
		err := filepath.WalkDir(filepath.Join(from, part), func(path string, entry fs.DirEntry, err error) error {
			within, _ := filepath.Rel(from, path) // Can't fail.
			if copied := filepath.Join(to, within); err == nil && entry.IsDir() {
				err = os.MkdirAll(copied, 0o700)
			} else if err == nil {
				l[copied], err = true, os.Link(path, copied)
			}
			if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrExist) {
				return nil
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// guardedFS never writes through a hard link, whatever the build under test asks for. The file is a running node's too.
type guardedFS struct {
	disk.OS
	linked linked
}

func (g guardedFS) Open(path string) (disk.File, error) {
	if g.linked[path] {
		return g.OS.OpenToRead(path)
	}
	return g.OS.Open(path)
}

func (g guardedFS) Create(path string) (disk.File, error) {
	if g.linked[path] {
		if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		delete(g.linked, path)
	}
	return g.OS.Create(path)
}
