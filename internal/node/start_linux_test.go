package node

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// The chain may be waiting for this validator, and the kernel gives a thread of niceness 14 a 23rd of a busy neighbour's time.
func TestAStartRunsAtNoLowerAPriorityThanBackgroundJobs(t *testing.T) {
	if usualNiceness+backgroundNiceness >= 19 {
		t.Skip("the test itself has too low a priority to tell the two apart")
	}
	v, niceness := new(validator), 0
	v.OwnsProcess, v.Home.Paths.Genesis = true, filepath.Join(t.TempDir(), "genesis.json")
	must.Do(os.WriteFile(v.Home.Paths.Genesis, make([]byte, 1<<20), 0o600))
	must.Do(v.startUpQuietly(func() error {
		niceness = 20 - must.Get(unix.Getpriority(unix.PRIO_PROCESS, unix.Gettid()))
		return nil
	}))
	if niceness > usualNiceness+backgroundNiceness {
		t.Errorf("it starts at a niceness of %d, where %d is usual", niceness, usualNiceness)
	}
}
