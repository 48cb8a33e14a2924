package ledger

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

func TestAHeldRepoKeepsOnlySoManyClaimsOpen(t *testing.T) {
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

// withHeldClaims returns a ledger on which member 2 holds a repo, and with it the claims of 16 daily coupons.
func withHeldClaims(t *testing.T, budget, quota int) *script {
	s := newScript(t, math.MaxInt)
	s.play.Limits.Open, s.play.Limits.Borrowed = quota, 0
	s.block("1s", "repo DVP 3>2 bond=50 EUR=50 repo=2000h@51\nhold HOLD by=2 target=repo")
	for day := 1; day <= 16; day++ {
		s.block(fmt.Sprint(24*day, "h"), fmt.Sprint("coupon", day, " COUPON 1> bond=10 EUR=1"))
	}
	s.play.upset(true)
	s.play.Limits.Budget = budget
	return s
}

func TestHeldClaimsStopOnlyACouponThatComesTooSoon(t *testing.T) {
	for _, budget := range []int{1, math.MaxInt} {
		for quota, wantsEarly := range map[int]string{2: "too many open instructions", 3: "paying"} {
			s := withHeldClaims(t, budget, quota)
			s.block("959h", "early COUPON 1> bond=10 EUR=1")
			s.block("1584h", "monthly COUPON 1> bond=10 EUR=1")
			s.block("1585h", "release RELEASE by=2 target=repo")
			s.play.catchUp()
			claims := strings.Count(s.play.fates["claim 2/A>3/A on repo"], "settled")
			if paid := 17 + strings.Count(wantsEarly, "paying"); !strings.HasPrefix(s.play.fates["early"], wantsEarly) || claims != paid {
				t.Errorf("at a quota of %d, the early coupon has had %q, and %d claims are paid, not %d", quota, s.play.fates["early"], claims, paid)
			}
		}
	}
}

func TestAMemberThatLeavesTooManyClaimsUnpaidOpensNoTradeInABond(t *testing.T) {
	s := withHeldClaims(t, math.MaxInt, 2)
	s.block("400h", "more DVP 0>2 bond=1 EUR=1 repo=2000h@2\nat-once DVP 0>2 bond=1 EUR=1\ncash PAY 2>0 EUR=1 due=420h\nothers DVP 0>1 bond=1 EUR=1 due=420h")
	s.block("421h", "release RELEASE by=2 target=repo")
	s.block("422h", "again DVP 0>2 bond=1 EUR=1 repo=2000h@2")
	for ref, want := range map[string]string{"more": "too many open instructions", "at-once": "settled", "cash": "settled", "others": "settled", "again": "repo opened"} {
		if !strings.HasPrefix(s.play.fates[ref], want) {
			t.Errorf("%s has had %q, and not %q", ref, s.play.fates[ref], want)
		}
	}
}

func TestAHeldReposClaimsStopGrowing(t *testing.T) {
	if openbug.Fails(t, 659, "a year later") {
		return
	}
	s := withHeldClaims(t, math.MaxInt, 2)
	var open []int
	for month := 2; month < 26; month++ {
		s.block(fmt.Sprint(24*28*month, "h"), fmt.Sprint("monthly", month, " COUPON 1> bond=10 EUR=1"))
		open = append(open, s.play.tip().register.Len())
	}
	if open[23] > open[11] {
		t.Errorf("%d trades were open, and %d a year later", open[11], open[23])
	}
}
