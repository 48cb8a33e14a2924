package overlay

import (
	"testing"
	"time"
)

// newBusyCluster's relays take a second to check a block, which is longer than an iteration's timeout.
func newBusyCluster(t *testing.T, executionTime time.Duration) *cluster {
	c := newCluster(t)
	c.mustPlay("the start", "run 9s")
	c.lag, c.executionTime = time.Second, executionTime
	c.newBatch()
	return c
}

func TestRelaysThatAreSlowToExecuteGiveAProposerLonger(t *testing.T) {
	for executionTime, wantRivals := range map[time.Duration]bool{0: true, 250 * time.Millisecond: true, 700 * time.Millisecond: false} {
		c := newBusyCluster(t, executionTime)
		before, height := len(c.proposedAt), len(c.final)
		c.runUntil(c.now.Add(5*time.Second), func() bool { return len(c.final) > height+1 })
		if proposed := len(c.proposedAt) - before; proposed > 1 != wantRivals || len(c.final) <= height+1 {
			t.Errorf("with %v to execute a block, there were %d candidates, and %d blocks became final", executionTime, proposed, len(c.final)-height)
		}
	}
}

func TestAPauseWhileExecutingStretchesTheTimeoutToAnIntervalAtMost(t *testing.T) {
	c := newBusyCluster(t, time.Minute)
	c.mustPlay("the pause", "run 2s")
	if timeout := c.validators[relayA].router.core.Timeout(); timeout != 2*time.Second {
		t.Errorf("the timeout is %v", timeout)
	}
}

func TestARelayDoesNotUndoACandidateToExecuteALaterOne(t *testing.T) {
	c := newBusyCluster(t, 0)
	c.lag = 0
	c.mustPlay("slow votes", "hold validate")
	before, relay := len(c.proposedAt), c.validators[relayA]
	c.runUntil(c.now.Add(5*time.Second), func() bool { return len(c.proposedAt) > before+2 })
	if executed := relay.branch[len(relay.branch)-1]; len(c.proposedAt) <= before+2 || executed.Iteration != 0 || len(executed.Batches) == 0 {
		t.Errorf("of %d candidates, it has executed that of iteration %d", len(c.proposedAt)-before, executed.Iteration)
	}
}
