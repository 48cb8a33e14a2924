package node

import (
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api"
)

func TestAChainThatMovesOnlyByEmptyBlocksCountsAsStalled(t *testing.T) {
	var d drought
	var now time.Time
	for height, c := range []struct {
		empty bool
		want  api.Condition
	}{{true, api.Emergency}, {false, api.Emergency}, {true, api.Emergency}, {true, api.Stalled}, {true, api.Stalled}, {false, api.Emergency}} {
		d.note(c.empty, now)
		now = now.Add(4 * time.Second)
		if got := d.qualify(api.Status{Condition: api.Emergency}, now).Condition; got != c.want {
			t.Errorf("after block %d the condition is %v", height, got)
		}
	}
}

func TestARepairDoesNotHideADrought(t *testing.T) {
	var d drought
	var began time.Time
	d.note(true, began)
	if got := d.qualify(api.Status{Condition: api.Repairing}, began.Add(2*longestDrought)).Condition; got != api.Stalled {
		t.Errorf("the condition is %v", got)
	}
}
