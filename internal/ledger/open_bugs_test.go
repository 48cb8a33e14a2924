package ledger

import (
	"math"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

func TestCancellationsSignedBeforeAnOpeningIsFinalLeaveTheClosingLeg(t *testing.T) {
	if openbug.Fails(t, 578, "has become a sale") {
		return
	}
	s := newScript(t, math.MaxInt)
	s.block("1s", "repo DVP 0>2 bond=5 EUR=5 due=3s repo=100h@6")
	s.block("3s", "") // The chain stalls before this block is final.
	s.block("9s", "seller CANCEL by=0 target=repo signed=5s\nbuyer CANCEL by=2 target=repo signed=5s")
	if strings.Contains(s.play.fates["repo"], "cancelled") {
		t.Fatal("the loan has become a sale")
	}
}

func TestALimitedUsersEarlyReleaseOfASalePaysNoClaim(t *testing.T) {
	if openbug.Fails(t, 579, "with no approval") {
		return
	}
	s := newScript(t, math.MaxInt)
	s.block("1s", "anna ADD_USER by=3 user=anna role=instruct limit=bond:500:500\nsale DVP 3>0 bond=110 EUR=1 wait hold\ncoupon COUPON 1> bond=1 EUR=1 record=10s due=10s")
	s.block("2s", "release RELEASE by=3 target=sale as=anna")
	s.block("11s", "")
	for name, fate := range s.play.fates {
		if strings.HasPrefix(name, "claim") && strings.HasPrefix(fate, "settled") {
			t.Fatalf("%s was paid with no approval", name)
		}
	}
}

func TestAStallLapsesNoCircleThatWasCoveredInTime(t *testing.T) {
	if openbug.Fails(t, 580, "the circle has had") {
		return
	}
	s := newScript(t, math.MaxInt)
	s.block("1s", "there PAY 0>1 EUR=3000_10 wait give-up=5s\nback PAY 1>0 EUR=2000_00 wait give-up=5s\ncover PAY 2>0 EUR=10 due=2s")
	s.block("7s", "")
	if !strings.HasPrefix(s.play.fates["there"], "settled") {
		t.Fatalf("the circle has had %q", s.play.fates["there"])
	}
}
