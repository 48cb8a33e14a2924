package state

import (
	"runtime"
	"strconv"
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
)

func TestNoLotIsOverwrittenWhileItIsInUse(t *testing.T) {
	var preparer Preparer
	for _, count := range []int{0, 1, LotSize, LotSize + 1, 3*lotsAhead*LotSize + 7} {
		bodies, seen := make([][]byte, count), 0
		for i := range bodies {
			bodies[i] = (&instruction.Instruction{Kind: instruction.Void, Ref: strconv.Itoa(i)}).AppendBody(nil)
		}
		for first, lot := range preparer.Lots(bodies, func(work func()) { go work() }) {
			for i := range lot {
				runtime.Gosched()
				if seen++; lot[i].Ref != strconv.Itoa(first+i) {
					t.Fatalf("instruction %d of %d has the ref %s", first+i, count, lot[i].Ref)
				}
			}
		}
		if seen != count {
			t.Errorf("%d of %d were prepared", seen, count)
		}
	}
}
