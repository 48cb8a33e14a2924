package agent

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"

	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/storage/durable"
)

// A tally is a number that no program which copies files can set back unnoticed.
//
// A backup that is copied over a directory writes into the files that are there, so they keep their identities. A tally's number
// is therefore the end of an empty file's name. A backup brings an earlier name back as another file: beside the present one, or
// in its place. Either way the tally then has a new identity. Only a snapshot of a whole volume keeps the old one.
type tally struct {
	// stem is the file's path, up to the number.
	stem     string
	identity disk.Identity

	mutex sync.Mutex
	count int64
}

// openTally makes a new one, unless there is exactly one file with that stem.
func openTally(stem string) (*tally, error) {
	t := &tally{stem: stem}
	counts, err := t.list()
	if err != nil {
		return nil, err
	} else if len(counts) != 1 {
		return t, t.renew()
	}
	t.count = counts[0]
	t.identity, err = disk.OS{}.Identify(t.pathAt(t.count))
	return t, err
}

func (t *tally) pathAt(count int64) string { return fmt.Sprint(t.stem, count) }

func (t *tally) list() (counts []int64, _ error) {
	files, err := os.ReadDir(filepath.Dir(t.stem))
	for _, file := range files {
		if number, hasStem := strings.CutPrefix(file.Name(), filepath.Base(t.stem)); hasStem {
			if count, err := strconv.ParseInt(number, 10, 64); err == nil && number == fmt.Sprint(count) {
				counts = append(counts, count)
			}
		}
	}
	return counts, err
}

// renew gives it a new identity, and the number 0. The old files go last, so that neither a crash nor a reused inode revives one.
// It must not be called while the tally is in use.
func (t *tally) renew() error {
	counts, err := t.list()
	if err != nil {
		return err
	}
	var old []string
	t.count = 0
	for _, count := range counts {
		old, t.count = append(old, t.pathAt(count)), max(t.count, count+1)
	}
	if err := durable.WriteFile(t.pathAt(t.count), nil); err != nil {
		return err
	}
	if t.identity, err = (disk.OS{}).Identify(t.pathAt(t.count)); err != nil {
		return err
	}
	if err := removeAll(old...); err != nil {
		return err
	}
	return t.advance(-t.count)
}

// advance returns once the new number is on the disk.
func (t *tally) advance(by int64) error {
	t.mutex.Lock()
	err := os.Rename(t.pathAt(t.count), t.pathAt(t.count+by))
	if err == nil {
		t.count += by
	}
	if t.mutex.Unlock(); err != nil {
		return err
	}
	return durable.Sync(filepath.Dir(t.stem))
}
