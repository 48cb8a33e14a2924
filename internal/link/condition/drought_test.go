package condition

import (
	"testing"
	"time"
)

func TestAChainThatMovesOnlyByEmptyBlocksCountsAsStalled(t *testing.T) {
	var d Drought
	var now time.Time
	for height, c := range []struct {
		empty bool
		want  Condition
	}{{true, Emergency}, {false, Emergency}, {true, Emergency}, {true, Stalled}, {true, Stalled}, {false, Emergency}} {
		d.Note(c.empty, now)
		now = now.Add(4 * time.Second)
		if got, _ := d.Qualify(Emergency, "", now); got != c.want {
			t.Errorf("after block %d the condition is %v", height, got)
		}
	}
}

func TestARepairDoesNotHideADrought(t *testing.T) {
	var d Drought
	var began time.Time
	d.Note(true, began)
	if got, _ := d.Qualify(Repairing, "", began.Add(2*longestDrought)); got != Stalled {
		t.Errorf("the condition is %v", got)
	}
}
