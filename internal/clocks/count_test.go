package clocks

import (
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

func TestACountGainsNothingFromAClockThatIsSetOrSlewed(t *testing.T) {
	k := newTestKeeper(t)
	count := k.CountFrom(k.truth)
	k.clock.Now = k.clock.Now.Add(65 * time.Second)
	k.machineTime = func() (time.Time, time.Duration) { return k.clock.Now.Add(time.Hour), 5 * time.Second }
	if counted := k.Counted(count).Sub(k.truth); counted > time.Minute || counted < 59*time.Second {
		t.Errorf("it has counted %v in a minute", counted)
	}
}

func TestAPollBoundsACount(t *testing.T) {
	k := newTestKeeper(t)
	count := k.CountFrom(k.truth.Add(time.Hour))
	k.poll(t, 0, 1, 2)
	if lead := k.Counted(count).Sub(k.truth); lead > chain.PollSlack {
		t.Errorf("it is %v ahead", lead)
	}
}
