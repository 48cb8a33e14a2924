//go:build !race

package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/validator/engine"
)

func TestARestoredNetworkGoesOnFromItsLedgersAlone(t *testing.T) {
	w := running(t, 4, slices.Repeat([]uint64{100}, 4)...)
	expectTransfer(t, w, promisedWait)
	var releases []func()
	for _, m := range w.machines {
		releases = append(releases, m.holdDown())
		backup := disk.NewMemory()
		for _, path := range m.disk.Paths() {
			if path != engine.NotePath(dataDirectory) && !isSigningRecord(path) {
				must.Do(disk.WriteFile(backup, path, must.Get(disk.ReadFile(m.disk.Memory, path))))
			}
		}
		m.loseDisk(backup, false)
		must.Do(engine.OverrideRecord(m.disk, dataDirectory))
		m.forgotThrough = 0 // The override lets it vote at those heights again.
	}
	for _, release := range releases {
		release()
	}
	expectTransfer(t, w, time.Minute)
}
