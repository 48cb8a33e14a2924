package roster

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
)

// SetAsideRivals moves away the handovers of a chain that the operator has given up, which ended by resolvedTo. A node learns
// them with the proof of the fork. Its own final block shows which they are.
func SetAsideRivals(files disk.FS, data string, final *chain.Header, resolvedTo uint64) error {
	directory := filepath.Join(data, HandoverDirectory)
	names, err := files.List(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	first := slices.IndexFunc(names, func(name string) bool {
		h, err := readHandover(files, filepath.Join(directory, name)) // OpenHandovers reports any error.
		return err == nil && h.IsGivenUp(final, resolvedTo)
	})
	if first < 0 {
		return err
	}
	for _, name := range slices.Backward(names[first:]) {
		if err := files.Rename(filepath.Join(directory, name), filepath.Join(data, "handover-"+name+".aside")); err != nil {
			return err
		}
	}
	return files.SyncDirectory(directory)
}
