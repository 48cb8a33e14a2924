// Package datadir is what the data directories of a validator and of a ledger node have in common: a lock, a mark of
// their format, and perhaps an alarm.
package datadir

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/storage/record"
)

// The name of an empty file says how a data directory is laid out. Having no contents,
// it can't be damaged into naming another version.
const formatPrefix, formatVersion = "format-", "2"

// FormatFile is that name in a directory of this build's.
const FormatFile = formatPrefix + formatVersion

const lockFile = "lock"

// Lock keeps other processes out of a directory, making it if need be. It refuses a directory whose data is in another
// format.
func Lock(files disk.FS, directory string) (io.Closer, error) {
	if err := files.MakeDirectory(directory); err != nil {
		return nil, err
	}
	lock, err := files.Lock(filepath.Join(directory, lockFile))
	if err != nil {
		return nil, err
	}
	if err := checkFormat(files, directory); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

// IsLocked reports whether another process has a directory's lock.
func IsLocked(files disk.FS, directory string) bool {
	lock, err := files.Lock(filepath.Join(directory, lockFile))
	if err == nil {
		_ = lock.Close() // Nothing was written.
	}
	return errors.Is(err, disk.ErrLocked)
}

// checkFormat refuses a directory in another format, and marks a new directory with this build's format. It must run
// before anything is read. Recovery treats whatever fails its checksum as damage, and replaces it, and would do just
// that to the files of a newer build.
func checkFormat(files disk.FS, directory string) error {
	names, err := files.List(directory)
	if err != nil {
		return err
	}
	if slices.Contains(names, formatPrefix+"1") {
		return fmt.Errorf("%w: it is in format 1. Run `tidewater migrate` on the node's home; nothing has been changed", record.ErrUnusable)
	}
	for _, name := range names {
		if version, isFormat := strings.CutPrefix(name, formatPrefix); isFormat && version != formatVersion {
			return fmt.Errorf("%w: the data is in format %s, and this build reads only format %s; nothing has been changed", record.ErrUnusable, version, formatVersion)
		}
	}
	if slices.Contains(names, FormatFile) {
		return nil
	}
	return disk.Touch(files, filepath.Join(directory, FormatFile))
}
