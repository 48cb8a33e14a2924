package ledger

import (
	"math"
	"runtime"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

// New cut-offs stand in for a new zone, since no instruction asks for one. They can't move the day's start.
func TestTheBusinessDayCanFollowClocksThatGoForward(t *testing.T) {
	if openbug.Fails(t, 684, "the day has not begun") {
		return
	}
	s := newScript(t, math.MaxInt)
	s.block("1s", "summer SET_CUTOFFS by=0 date=Sat dvp=15:00 fop=17:00")
	if s.block("Mon23:30", "early PAY 0>2 EUR=1"); !strings.HasPrefix(s.play.fates["early"], "settled") {
		t.Fatal("the day has not begun at half past midnight, local time")
	}
}

// The memory that a block allocates stands for its work, since the decision builds its tables afresh.
func TestTheFirstBlockAfterACheckpointDoesOnlyItsOwnShareOfADecision(t *testing.T) {
	if openbug.Fails(t, 867, "after a checkpoint") {
		return
	}
	s := newScript(t, math.MaxInt)
	s.block("1s", "1000x there# PAY 0>1 EUR=5000_00 due=2s top\n999x back# PAY 1>0 EUR=5001_00 due=2s")
	s.play.Limits.Budget = 1
	allocated := func() uint64 {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		s.play.apply(Block{Time: parseTime("2s")})
		runtime.ReadMemStats(&after)
		return after.TotalAlloc - before.TotalAlloc
	}
	for range 60 {
		if allocated(); len(s.play.last.Leaves) > 0 {
			t.Fatal("the decision has ended too soon")
		}
	}
	usual := allocated()
	s.play.upset(true)
	if bytes := allocated(); bytes > usual+512<<10 {
		t.Fatalf("a block allocates %d bytes after a checkpoint, and the one before it %d", bytes, usual)
	}
}
