package store

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tidewater-clearing/tidewater/internal/validator/store/disk"
)

// The name of an empty file says how a data directory is laid out. Having no contents,
// it can't be damaged into naming another version.
const formatPrefix, formatVersion = "format-", "1"

// checkFormat comes before anything is read. Recovery takes what fails its checksum for damage, and
// cuts it off or replaces it, which is just what it would do to a newer build's files.
func checkFormat(files disk.FS, directory string) error {
	names, err := files.List(directory)
	if err != nil {
		return err
	}
	for _, name := range names {
		if version, isFormat := strings.CutPrefix(name, formatPrefix); isFormat && version != formatVersion {
			return fmt.Errorf("%w: the data is in format %s, and this build reads only format %s; nothing has been changed", ErrUnusable, version, formatVersion)
		}
	}
	if slices.Contains(names, formatPrefix+formatVersion) {
		return nil
	}
	return disk.Touch(files, filepath.Join(directory, formatPrefix+formatVersion))
}
