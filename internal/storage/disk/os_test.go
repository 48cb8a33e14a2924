package disk

import (
	"path/filepath"
	"syscall"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// The copy stands for the one that a child has, between its fork and its exec.
func TestClosingALockReleasesItThoughItsFileHasACopy(t *testing.T) {
	path := filepath.Join(t.TempDir(), "lock")
	lock := must.Get(OS{}.Lock(path))
	defer syscall.Close(must.Get(syscall.Dup(int(lock.(osLock).file.Fd()))))
	must.Succeed(t, lock.Close())
	again, err := OS{}.Lock(path)
	must.Succeed(t, err)
	must.Succeed(t, again.Close())
}

func TestAFileThatIsOpenedToReadAsksForNoMore(t *testing.T) {
	file := must.Get(OS{}.OpenToRead("os_test.go"))
	defer file.Close()
	if _, err := file.ReadAt(make([]byte, file.Size()), 0); err != nil || file.Size() == 0 {
		t.Errorf("reading %d bytes: %v", file.Size(), err)
	}
	if file.Truncate(file.Size()) == nil {
		t.Error("it can be written")
	}
}
