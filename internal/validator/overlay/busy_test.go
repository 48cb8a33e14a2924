package overlay

import (
	"testing"
	"time"
)

// newBusyCluster returns at the first proposal of a height whose Validate votes are held up.
func newBusyCluster(t *testing.T, executionTime time.Duration) (c *cluster, candidates func() int) {
	c = newCluster(t)
	c.executionTime = executionTime
	c.mustPlay("the start", "run 9s\nhold validate\ntransfer")
	before := len(c.proposedAt)
	candidates = func() int { return len(c.proposedAt) - before }
	c.runUntil(c.now.Add(2*time.Second), func() bool { return candidates() > 0 })
	return c, candidates
}

func TestRelaysThatAreSlowToExecuteGiveAProposerLonger(t *testing.T) {
	for executionTime, want := range map[time.Duration]int{0: 2, 250 * time.Millisecond: 2, 700 * time.Millisecond: 1} {
		c, candidates := newBusyCluster(t, executionTime)
		c.mustPlay("the wait", "run 1s")
		if candidates() != want {
			t.Errorf("with %v to execute a block, there were %d candidates after a second", executionTime, candidates())
		}
		c.mustPlay("the late votes", "heal\nawait abcd settles the transfer within=4s")
	}
}

func TestAPauseWhileExecutingStretchesTheTimeoutToAnIntervalAtMost(t *testing.T) {
	c, _ := newBusyCluster(t, time.Minute)
	if timeout := c.validators[relayA].router.core.Timeout(); timeout != 2*time.Second {
		t.Errorf("the timeout is %v", timeout)
	}
}

func TestARelayDoesNotUndoACandidateToExecuteALaterOne(t *testing.T) {
	c, candidates := newBusyCluster(t, 0)
	c.runUntil(c.now.Add(5*time.Second), func() bool { return candidates() > 2 })
	branch := c.validators[relayA].branch
	if executed := branch[len(branch)-1]; candidates() <= 2 || executed.Iteration != 0 || len(executed.Batches) == 0 {
		t.Errorf("of %d candidates, it has executed that of iteration %d", candidates(), executed.Iteration)
	}
}
