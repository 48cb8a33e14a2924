package ledger

import (
	"math"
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
