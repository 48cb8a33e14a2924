package ledger

import (
	"math"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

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
