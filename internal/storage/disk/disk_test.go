package disk

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// write appends to a file, making it if need be, and syncs only the first part.
func write(t *testing.T, files FS, path, synced, unsynced string) {
	t.Helper()
	file, err := files.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		file, err = files.Create(path)
	}
	must.Succeed(t, err)
	if synced != "" {
		_, err = file.Write([]byte(synced))
		must.Succeed(t, errors.Join(err, file.Sync()))
	}
	_, err = file.Write([]byte(unsynced))
	file.StartSync()
	must.Succeed(t, errors.Join(err, file.Close()))
}

// losesOnlyUnsyncedWrites holds both ways of playing a power loss to the same account.
func losesOnlyUnsyncedWrites(t *testing.T, files FS, directory string, cutPower func()) {
	path := func(name string) string { return filepath.Join(directory, name) }
	write(t, files, path("old"), "", " lost")
	write(t, files, path("never synced"), "", "lost")
	write(t, files, path("reopened"), "kept", " lost")
	write(t, files, path("reopened"), "", " and lost")
	write(t, files, path("first name"), "kept", " lost")
	must.Succeed(t, files.Rename(path("first name"), path("renamed")))
	must.Succeed(t, WriteFile(files, path("replaced"), []byte("longer than what replaces it")))
	must.Succeed(t, WriteFile(files, path("replaced"), []byte("kept")))
	cutPower()
	for name, want := range map[string]string{"old": "kept", "never synced": "", "reopened": "kept", "renamed": "kept", "replaced": "kept"} {
		if got, err := ReadFile(files, path(name)); err != nil || string(got) != want {
			t.Errorf("%s holds %q, want %q (%v)", name, got, want, err)
		}
	}
}

func TestPowerLossOnTheRealDisk(t *testing.T) {
	directory, notes := t.TempDir(), filepath.Join(t.TempDir(), "notes")
	must.Succeed(t, os.WriteFile(filepath.Join(directory, "old"), []byte("kept"), 0o600))
	files, err := Track(notes)
	must.Succeed(t, err)
	losesOnlyUnsyncedWrites(t, files, directory, func() { must.Succeed(t, CutPower(directory, notes)) })
}

func TestPowerLossInMemory(t *testing.T) {
	files := NewMemory()
	must.Succeed(t, WriteFile(files, "data/old", []byte("kept")))
	losesOnlyUnsyncedWrites(t, files, "data", files.CutPower)

	write(t, files, "data/unlisted", "synced, but not its name", "")
	must.Succeed(t, files.Remove("data/old"))
	files.CutPower()
	if _, err := files.Open("data/unlisted"); !errors.Is(err, fs.ErrNotExist) {
		t.Error("an unsynced name survived")
	}
	if _, err := files.Open("data/old"); err != nil {
		t.Error("an unsynced removal survived")
	}
}

func TestLockExcludesUntilClosed(t *testing.T) {
	path := filepath.Join(t.TempDir(), "lock")
	for _, files := range []FS{OS{}, NewMemory(), OS{}} {
		lock, err := files.Lock(path)
		must.Succeed(t, err)
		if _, err := files.Lock(path); !errors.Is(err, ErrLocked) {
			t.Fatalf("%T: %v", files, err)
		}
		must.Succeed(t, lock.Close())
	}
}
