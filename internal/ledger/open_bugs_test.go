package ledger

import (
	"math"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

func TestASwapIsNettedIfItsObstacleGoesBeforeItGivesUp(t *testing.T) {
	if openbug.Fails(t, 639, "lapsed") {
		return
	}
	s := newScript(t, math.MaxInt)
	s.block("1s", "there DVP 2>3 bond=500 EUR=1 wait due=2s give-up=3s\nback DVP 3>2 bond=500 EUR=1 wait due=2s give-up=3s\nstop SUSPEND by=0 subject=2")
	s.block("2s", "")
	s.block("2.5s", "lift REINSTATE by=0 subject=2")
	if s.block("10s", ""); !strings.HasPrefix(s.play.fates["there"], "settled") {
		t.Fatalf("it has had %q", s.play.fates["there"])
	}
}

func TestInABacklogALaterCancellationMakesNoRoomForAnEarlierTrade(t *testing.T) {
	if openbug.Fails(t, 642, "in a backlog") {
		return
	}
	fateAt := func(budget int) string {
		s := newScript(t, budget)
		s.play = newPlay(foundDepository(t, nil, nil, func(file *genesis.File) { file.Settlement.MaxOpen = 2 }))
		s.play.Limits.Budget = budget
		s.block("1s", "old PAY 2>3 EUR=1 due=100s\nolder PAY 2>3 EUR=1 due=100s\n2x own# PAY 77>77 EUR=9000_00 due=2s")
		s.block("2s", "")
		s.block("3s", "first PAY 2>3 EUR=700 due=10s")
		s.block("4s", "regret CANCEL by=2 target=old")
		s.block("20s", "")
		s.play.catchUp()
		return s.play.fates["first"]
	}
	if idle, behind := fateAt(math.MaxInt), fateAt(1); idle != behind {
		t.Fatalf("it has %q, but %q in a backlog", idle, behind)
	}
}
