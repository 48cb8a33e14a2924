package replica

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestAStartWarnsOfADamagedCheckpointAndOfNoOther(t *testing.T) {
	for _, damaged := range []bool{false, true} {
		w := newWorld(t)
		v := w.validator()
		v.lead(3 * testInterval)
		v.saveCheckpoints()
		newest := slices.Max(v.store.Checkpoints())
		if v.stop(); damaged {
			v.disk.Damage(fmt.Sprintf("data/checkpoints/%016d", newest), 0)
		}
		var log strings.Builder
		files := must.Get(store.Open(v.disk, "data", store.Options{}))
		must.Get(Open(Config{Store: files, Network: w.Network.Network, Opening: w.opening, Log: slog.New(slog.NewTextHandler(&log, nil))}))
		if strings.Contains(log.String(), "WARN") != damaged {
			t.Errorf("with damage: %t, it logs %q", damaged, log.String())
		}
		must.Do(files.Close())
	}
}
