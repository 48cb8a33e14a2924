package state

import (
	"math"
	"testing"
)

func TestTheBudgetFollowsHowLongPairsOfBlocksTake(t *testing.T) {
	pace := FirstPace
	for i, pair := range []struct {
		took int64
		left int
	}{{30, 400}, {60_000, 400}, {2000, 400}, {1500, 500}, {1, 1000}, {1000, 1600}, {600, 1600}, {2100, 1600}, {4200, 800}, {20_000, 400}} {
		if pace = pace.After(pair.took); pace.Of(1600) != pair.left {
			t.Fatalf("pair %d took %d ms, and left %d of the budget and not %d", i, pair.took, pace.Of(1600), pair.left)
		}
	}
	if FirstPace.Of(1600) != 400 {
		t.Error("the first budget is wrong")
	}
}

func TestTheBudgetOfVersion3BeginsWhole(t *testing.T) {
	var pace Pace
	for i, pair := range []struct {
		took int64
		left int
	}{{2000, 1600}, {3000, 1600}, {4000, 1200}, {2500, 1200}, {60_000, 600}, {60_000, 400}, {60_000, 400}, {2000, 600}, {100, 800}} {
		if pace = pace.AfterInVersion3(pair.took, 2000); pace.Of(1600) != pair.left {
			t.Fatalf("pair %d took %d ms, and left %d of the budget and not %d", i, pair.took, pace.Of(1600), pair.left)
		}
	}
	if least := (Pace{cut: mostCut}); least.Of(1) != 1 || least.Of(math.MaxInt) < math.MaxInt/4 {
		t.Error("the smallest or the largest budget is lost")
	}
}

// A pair takes its votes' time, and that of a whole budget in proportion.
func TestSlowVotesAreNotTakenForASlowClock(t *testing.T) {
	for _, c := range []struct{ votes, whole, leastLeft, longest int64 }{
		{500, 1000, 16, 1600}, {500, 2000, 9, 2100}, {1400, 1600, 7, 2600}, {500, 6000, 4, 2600}, {2200, 1600, 4, 2600},
	} {
		pace, took := FirstPace, int64(0)
		for pair := range 12 {
			if took = c.votes + int64(pace.Of(int(c.whole))); took > c.longest {
				t.Errorf("%+v: pair %d takes %d ms", c, pair, took)
			}
			pace, _ = paceOf(pace.AllowingForVotes(took).After(took).number())
		}
		if left := int64(pace.Of(wholePace)); left < c.leastLeft {
			t.Errorf("%+v: the clock has %d sixteenths, in pairs of %d ms", c, left, took)
		}
	}
}
