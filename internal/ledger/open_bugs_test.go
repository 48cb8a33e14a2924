package ledger

import (
	"fmt"
	"math"
	"strings"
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

// Each case has a block at 1 s, and one at 13 s. Its instruction "it" should end the same if the clock is behind in between.
func TestABacklogChangesNoEnding(t *testing.T) {
	for name, c := range map[string]struct {
		limit         func(*Limits)
		first, second string
	}{
		"dismissal": {func(*Limits) {}, "it COUPON 1> bond=10 EUR=1 due=2s", "out DISMISS by=0 subject=1 office=issuer"},
		"no-room": {func(l *Limits) { l.Aside, l.Open = 1, 60 }, "cover FOP 1>0 bond=100 due=2s\nowed FOP 1>2 bond=1 due=1h",
			"61x short# FOP 0>2 bond=500\nit FOP 0>2 bond=200"},
		"ninth-payout": {func(*Limits) {}, "4x early# COUPON 1> bond=10 EUR=1 due=2s",
			"4x late# COUPON 1> bond=10 EUR=9000_00\nit COUPON 1> bond=10 EUR=1"},
		"immediate-side": {func(l *Limits) { l.SpareOpen, l.Open = 1, 1 }, "spare DELIVER_FREE 1>2 bond=1 due=10s give-up=11s",
			"side DELIVER_FREE 0>2 bond=1\nit FOP 0>2 bond=1 due=20s"},
	} {
		t.Run(name, func(t *testing.T) {
			if openbug.Fails(t, 415, `in a backlog, and ".*settled`) {
				return
			}
			var fates [2]string
			for i, budget := range [...]int{1, math.MaxInt} {
				s := newScript(t, budget)
				c.limit(&s.play.Limits)
				s.block("1s", c.first+"\n50x busy# FOP 3>2 bond=500 due=1.5s give-up=1.6s")
				s.block("2s", "")
				s.block("12s", "")
				s.block("13s", c.second)
				s.block("21s", "")
				s.play.catchUp()
				fates[i] = s.play.fates["it"]
			}
			if fates[0] != fates[1] {
				t.Fatalf("it has had %q in a backlog, and %q without", fates[0], fates[1])
			}
		})
	}
}

func TestATransferThatContestsABacklogEndsInItsOwnBlock(t *testing.T) {
	if openbug.Fails(t, 711, "it still waits") {
		return
	}
	s := newScript(t, 1)
	s.block("1s", "20x dated# FOP 0>2 bond=10 due=2s")
	s.block("2s", "")
	if s.block("3s", "urgent FOP 0>3 bond=10"); s.play.fates["urgent"] == "" {
		t.Fatal("it still waits")
	}
}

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
