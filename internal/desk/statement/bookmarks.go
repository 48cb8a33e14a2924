package statement

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/storage/durable"
)

// Bookmarks are empty files, each named by the cursor up to which an export has come. A cursor's hash covers all before
// it, so an export removes the bookmarks that it passes. Those of a chain that was given up are never passed, and stay.
// Exports may share a directory, also at the same time.
type Bookmarks struct {
	// Directory is empty if none are kept.
	Directory string
	// Warn is told if they can't be read or written. The export goes on.
	Warn func(error)
}

// A trail is one export's view of a member's bookmarks.
type trail struct {
	Bookmarks
	// earlier are those that it found, and own are those that its next one replaces.
	earlier, own []ID
}

func (b Bookmarks) open(chain genesis.Hash, member uint64) *trail {
	t := &trail{Bookmarks: b}
	if b.Directory == "" {
		return t
	}
	t.Directory = filepath.Join(b.Directory, chain.String(), "exports", decimal(member))
	files, err := os.ReadDir(t.Directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		t.giveUp(err)
	}
	for _, file := range files {
		if id, isCursor := ParseCursor(file.Name()); isCursor && !id.isPlain() {
			t.earlier = append(t.earlier, id)
		}
	}
	return t
}

// pass is called before some outcomes are printed.
func (t *trail) pass(places []ID) {
	if t.Directory == "" || len(places) == 0 {
		return
	}
	last := places[len(places)-1]
	if err := cmp.Or(os.MkdirAll(t.Directory, 0o700), durable.WriteFile(t.pathOf(last), nil)); err != nil {
		t.giveUp(err)
		return
	}
	for _, old := range slices.Concat(t.own, t.earlier) {
		if old != last && (slices.Contains(t.own, old) || slices.Contains(places, old)) {
			_ = os.Remove(t.pathOf(old)) // One too many costs only a check.
		}
	}
	t.own = []ID{last}
}

func (t *trail) pathOf(id ID) string { return filepath.Join(t.Directory, id.Cursor()) }

func (t *trail) giveUp(err error) {
	t.Directory = ""
	t.Warn(fmt.Errorf("no bookmark can be kept, so use --cursors to be sure of noticing a fork: %w", err))
}
