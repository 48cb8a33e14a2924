package ledgernode

import (
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/machine/timer"
)

func TestTheStandbyOfAFormerRelayLeavesNoDeadlineInThePast(t *testing.T) {
	n := newTestNode(t)
	n.relay, n.follows = false, "twin:1"
	n.at(75, 141, 20)
	later := n.now.Add(time.Minute)
	if n.Tick(later); timer.HasPassed(n.Deadline(), later) {
		t.Error("it asks for another tick at once")
	}
}
