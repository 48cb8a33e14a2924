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

func TestAnOlderTradesPartGoesBeforeAYoungerTrade(t *testing.T) {
	if openbug.Fails(t, 665, "the younger trade has taken the cover") {
		return
	}
	s := newScript(t, math.MaxInt)
	s.block("1s", "out FOP 0>2 bond=100\nold FOP 0>3 bond=150 wait partial\nyoung FOP 0>3 bond=100 wait due=Mon0:00\n"+
		"cover FOP 1>0 bond=100 due=Mon0:00\nlater FOP 1>2 bond=1 due=Wed0:00")
	if s.block("Mon0:00", ""); s.play.fates["young"] == s.play.fates["cover"] {
		t.Fatal("the younger trade has taken the cover")
	}
}
