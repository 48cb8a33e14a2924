package engine

import (
	"testing"
	"time"
)

func TestSlowStepsPutARecallOffButNotForLong(t *testing.T) {
	for steps, want := range []time.Duration{4 * time.Second, 6500 * time.Millisecond, 9500 * time.Millisecond, slowestPair, slowestPair} {
		var s shedding
		start := time.Unix(1e9, 0)
		s.noteShed(start)
		s.noteFinal(start, time.Second)
		for step := range steps {
			s.noteSlowStep(start.Add(time.Duration(step+1) * 3 * time.Second))
		}
		if due := start.Add(want); s.isDue(due.Add(-1)) || !s.deadline().Equal(due) || !s.isDue(due) {
			t.Errorf("after %d steps the recall is not due at %v", steps, want)
		}
	}
}
