package node

import (
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/clocks"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api"
)

// A repair can take days, and an observer has no validator that would raise the alert.
func TestARepairDoesNotHideAWrongClock(t *testing.T) {
	f := &front{clock: clocks.NewSteady(time.Now, func() time.Duration { return 0 })}
	f.clock.Compare(time.Now().Add(time.Hour), time.Second)
	got := f.withClock(api.Status{Condition: api.Repairing, Reason: "it lacks height 7"})
	if got.Condition != api.WrongClock || !strings.Contains(got.Reason, "clock") || !strings.Contains(got.Reason, "height 7") {
		t.Errorf("it is %v: %s", got.Condition, got.Reason)
	}
}
