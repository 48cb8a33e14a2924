package instruction

import "testing"

func TestOnlyPlainTransfersHaveTheLowestExecutionCost(t *testing.T) {
	for kind := FOP; int(kind) < len(kinds); kind++ {
		for _, schedule := range []Schedule{{}, {Wait: true}} {
			in := Instruction{Kind: kind, Schedule: schedule}
			plain := !in.Scheduled() && (kind == FOP || kind == DVP || kind == Pay)
			if got := ExecutionCost([]byte{in.kindByte()}); plain != (got <= plainCost) {
				t.Errorf("a %v with the schedule %+v has an execution cost of %d", kind, schedule, got)
			}
		}
	}
}
