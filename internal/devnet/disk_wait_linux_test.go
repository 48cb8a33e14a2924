package devnet

import (
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/node/watchdog"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestTheWatchdogDoesNotTakeASlowDiskForAHang(t *testing.T) {
	const asChild = "TIDEWATER_TEST_SLOW_DIRECTORY"
	if dir := os.Getenv(asChild); dir != "" {
		fmt.Println("syncing")
		must.Do(newSlowDisk(func() workload.Grey { return workload.Grey{Sync: 600_000} }).SyncDirectory(dir))
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
	child.Env = append(os.Environ(), asChild+"="+t.TempDir())
	said := must.Get(child.StdoutPipe())
	must.Do(child.Start())
	t.Cleanup(func() { child.Wait() })
	must.Get(said.Read(make([]byte, 1)))
	var dog watchdog.Watchdog
	for range 50 {
		if err := dog.Look(watchdog.VitalsOf(child.Process.Pid)); err != nil {
			t.Fatal(err)
		}
		time.Sleep(5 * time.Millisecond)
	}
}
