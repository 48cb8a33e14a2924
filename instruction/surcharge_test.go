package instruction

import "testing"

func TestOnlyPlainTransfersHaveNoSurcharge(t *testing.T) {
	for kind := FOP; int(kind) < len(kinds); kind++ {
		for _, schedule := range []Schedule{{}, {Wait: true}} {
			in := Instruction{Kind: kind, Schedule: schedule}
			plain := !in.Scheduled() && (kind == FOP || kind == DVP || kind == Pay)
			if got := Surcharge([]byte{in.kindByte()}); plain != (got == 0) {
				t.Errorf("a %v with the schedule %+v has a surcharge of %d", kind, schedule, got)
			}
		}
	}
}
