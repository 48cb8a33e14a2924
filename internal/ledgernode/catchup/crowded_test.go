package catchup

import (
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

func TestACrowdedArchiveMayRepairAsFastAsABusyChainGrows(t *testing.T) {
	if openbug.Fails(t, 714, "to repair a minute") {
		return
	}
	const seconds, growthPerSecond = 60, 500 << 10
	c := newCluster(t, 4, archive)
	c.extend(nil)
	crowded := c.nodes[0]
	crowded.SlowDown(maxRepairSlowdown)
	for range seconds {
		crowded.repairs.charge(c.now, &repair{final: c.finals[0], batches: [][]byte{make([]byte, growthPerSecond)}})
	}
	if took := crowded.repairs.budget.freeAt.Sub(c.now); took.Seconds() > seconds {
		t.Errorf("it allows itself %v to repair a minute of the chain", took)
	}
}
