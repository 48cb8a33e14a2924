package ledger

import (
	"fmt"
	"math"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

func TestAHeldRepoKeepsOnlySoManyClaimsOpen(t *testing.T) {
	if openbug.Fails(t, 659, "trades are open") {
		return
	}
	const quota, days = 2, 50
	s := newScript(t, math.MaxInt)
	s.play.Limits.Open = quota
	s.block("1s", "repo DVP 3>2 bond=50 EUR=50 repo=100h@51\nhold HOLD by=2 target=repo")
	for day := 1; day <= days; day++ {
		s.block(fmt.Sprint(24*day, "h"), fmt.Sprint("coupon", day, " COUPON 1> bond=10 EUR=1"))
	}
	if open := s.play.tip().register.Len(); open > 10*quota {
		t.Fatalf("%d trades are open, at a quota of %d", open, quota)
	}
}
