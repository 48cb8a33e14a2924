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

func TestAnOlderTradeKeepsItsCoverBehindManyThatAreTooLarge(t *testing.T) {
	if openbug.Fails(t, 665, "the younger trade has taken the cover") {
		return
	}
	s := newScript(t, math.MaxInt)
	s.play.Limits.Window = 128
	s.block("1s", "set SET_CUTOFFS by=0 date=Fri dvp=16:00 fop=18:00\nout PAY 0>2 EUR=1000_00")
	s.block("Fri9:00", "64x large# DVP 3>0 bond=2 EUR=500 wait\nold DVP 3>0 bond=1 EUR=80 wait\n"+
		"young PAY 0>1 EUR=100 wait due=Mon0:00\n400x crowd# PAY 2>77 EUR=9000_00 wait due=Mon0:00")
	s.block("Fri17:00", "cover FUND by=2 >0 EUR=100")
	if s.block("Mon0:00", ""); s.play.fates["young"] != "" {
		t.Fatal("the younger trade has taken the cover")
	}
}
