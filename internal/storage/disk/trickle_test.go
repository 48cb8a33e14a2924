package disk

import (
	"bytes"
	"errors"
	"io"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// A watchedDisk counts write-backs, and can fail those that are waited for.
type watchedDisk struct {
	OS
	writeBacks int
	failure    error
}

type watchedFile struct {
	File
	disk *watchedDisk
}

func (d *watchedDisk) Create(path string) (File, error) {
	file, err := d.OS.Create(path)
	return watchedFile{file, d}, err
}

func (f watchedFile) StartSync() { f.disk.writeBacks++ }

func (f watchedFile) Trickle() error {
	f.disk.writeBacks++
	return errors.Join(f.File.Trickle(), f.disk.failure)
}

// A block may be waiting for the hash of what is being written.
func TestReplaceLeavesTheDiskAloneUntilItHasAllTheContents(t *testing.T) {
	files, path, contents := new(watchedDisk), filepath.Join(t.TempDir(), "books"), bytes.Repeat([]byte("row"), replaceBufferSize)
	must.Do(Replace(files, path, func(out io.Writer) error {
		if must.Get(out.Write(contents)); files.writeBacks > 0 {
			t.Error("the writer may have waited for the disk")
		}
		return nil
	}))
	if files.writeBacks == 0 {
		t.Error("the disk got all of it at once")
	}
	files.failure = syscall.EIO // No later sync would report it.
	if err := WriteFile(files, path, []byte("newer")); !errors.Is(err, syscall.EIO) || !bytes.Equal(must.Get(ReadFile(files, path)), contents) {
		t.Errorf("a file that the disk had refused took the old one's place (%v)", err)
	}
}
