package store

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// wholeArchive makes an archive of ten blocks on the real disk, with none in doubt.
func wholeArchive(t *testing.T) (directory string) {
	directory = t.TempDir()
	s := must.Get(Open(disk.OS{}, directory, archive))
	must.Succeed(t, errors.Join(grow(s, 10), s.SaveGaps(), s.Close()))
	return directory
}

// doubtedAtStart opens an archive, and closes it without saving anything.
func doubtedAtStart(files disk.FS, directory string) []Gap {
	s := must.Get(Open(files, directory, archive))
	defer s.Close()
	return s.Unsigned()
}

func TestACopyOfAnArchiveIsInDoubtUntilEachHeightHasBeenChecked(t *testing.T) {
	original, restored := wholeArchive(t), t.TempDir()
	must.Succeed(t, os.CopyFS(restored, os.DirFS(original)))
	for range 2 {
		expectGaps(t, doubtedAtStart(disk.OS{}, original))
		expectGaps(t, doubtedAtStart(disk.OS{}, restored), Gap{1, 10})
	}
	s := must.Get(Open(disk.OS{}, restored, archive))
	s.MarkSigned(Gap{1, 6})
	must.Succeed(t, errors.Join(s.SaveGaps(), s.Close()))
	expectGaps(t, doubtedAtStart(disk.OS{}, restored), Gap{7, 10})
}

func TestAnArchiveThatIsWrittenOverInPlaceIsInDoubt(t *testing.T) {
	directory := wholeArchive(t)
	path := filepath.Join(directory, identityFile)
	backedUp := must.Get(os.ReadFile(path))
	expectGaps(t, doubtedAtStart(disk.OS{}, directory))
	must.Succeed(t, os.WriteFile(path, backedUp, 0o600))
	expectGaps(t, doubtedAtStart(disk.OS{}, directory), Gap{1, 10})
}

// stuckFiles is a disk from which nothing can be removed.
type stuckFiles struct{ disk.OS }

func (stuckFiles) Remove(string) error { return os.ErrPermission }

func TestAStartThatIsCutShortDoesNotLoseTheDoubtOfACopy(t *testing.T) {
	restored := t.TempDir()
	must.Succeed(t, os.CopyFS(restored, os.DirFS(wholeArchive(t))))
	if _, err := Open(stuckFiles{}, restored, archive); !errors.Is(err, os.ErrPermission) {
		t.Fatalf("the start gave %v", err)
	}
	expectGaps(t, doubtedAtStart(disk.OS{}, restored), Gap{1, 10})
}
