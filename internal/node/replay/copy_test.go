package replay

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// Bug 1833.
func TestNoReplayStartsFromBeforeARestart(t *testing.T) {
	ledger := t.TempDir()
	must.Succeed(t, os.Mkdir(filepath.Join(ledger, "checkpoints"), 0o700))
	for restarts := range 3 {
		if stale := must.Get(listStarts(startsOf(ledger, restarts))); len(stale) > 0 {
			t.Errorf("after %d restarts it would start from %v", restarts, stale)
		}
		must.Succeed(t, KeepStart(ledger, restarts, 24*time.Hour, time.Unix(int64(restarts), 0)))
		kept, folders := must.Get(listStarts(startsOf(ledger, restarts))), must.Get(os.ReadDir(startsOf(ledger, 0)))
		if !slices.Equal(kept, []int64{int64(restarts)}) || len(folders) != 1 {
			t.Errorf("after %d restarts it has kept %v, in %v", restarts, kept, folders)
		}
	}
}
