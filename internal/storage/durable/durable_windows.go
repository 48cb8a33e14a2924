package durable

import (
	"io/fs"
	"os"
)

// On Windows a new file takes its access list from its directory, so there is no owner to keep.

func keepOwner(fs.FileInfo, *os.File) {}

func giveToOwnerOf(fs.FileInfo, *os.File) error { return nil }

func borrowOutput(string, fs.FileInfo) (*os.File, error) { return nil, nil }

// Sync returns once a file's contents are on the disk. Windows can't do that for a directory's names, so there a power
// cut may undo the last renaming.
func Sync(path string) error {
	if info, err := os.Stat(path); err != nil || info.IsDir() {
		return err
	}
	return syncOpened(os.OpenFile(path, os.O_WRONLY, 0))
}
