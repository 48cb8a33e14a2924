// Package custody decides who keeps the whole history, and keeps count of who has shown that they do.
//
// Any stake under a third may be lost or malicious. So the history is safe only while archives hold more than that.
package custody

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
)

// MarkFile is an empty file in a ledger node's directory. It says that the node's stake has once made it an archive.
const MarkFile = "archive"

// Needed returns the least stake that archives must hold together: over a third.
func Needed(table *stake.Table) uint64 { return table.Total()/3 + 1 }

// Keepers returns the validators whose stake makes them archives: the fewest that hold what is Needed, largest first.
// Each can tell that from the table, so a network has enough archives without anyone arranging it.
func Keepers(table *stake.Table) []stake.Index { return table.LargestHolding(Needed(table), 1) }

// Assume reports whether a validator is a keeper, or has been one with this directory, and marks the directory if so.
// A former keeper stays an archive, since those that take its place may need weeks to fetch what it has.
func Assume(files disk.FS, directory string, table *stake.Table, self stake.Index) (archive bool, _ error) {
	if marked := IsMarked(files, directory); marked || !slices.Contains(Keepers(table), self) {
		return marked, nil
	}
	if err := files.MakeDirectory(directory); err != nil {
		return true, err
	}
	return true, disk.WriteFile(files, filepath.Join(directory, MarkFile), nil)
}

// IsMarked reports whether a directory has the MarkFile. If that can't be told it says yes, so that nothing is pruned.
func IsMarked(files disk.FS, directory string) bool {
	return mayExist(files, filepath.Join(directory, MarkFile))
}

// BucketShelf is the folder in which an archive with a bucket has the file BucketNotes.
const BucketShelf, BucketNotes = "bucket", "notes"

// HasHadBucket reports whether a bucket has made the directory an archive's. It stays one if the bucket is taken away.
func HasHadBucket(files disk.FS, directory string) bool {
	return mayExist(files, filepath.Join(directory, BucketShelf, BucketNotes))
}

func mayExist(files disk.FS, path string) bool {
	mark, err := files.Open(path)
	if err == nil {
		mark.Close()
	}
	return !errors.Is(err, fs.ErrNotExist)
}
