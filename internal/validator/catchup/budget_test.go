package catchup

import (
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// play has each peer ask at its own interval, for ten seconds, and returns the MiB that each got.
func play(b *budget, intervals []time.Duration) []int {
	got := make([]int, len(intervals))
	for elapsed := time.Duration(0); elapsed < 10*time.Second; elapsed += time.Millisecond {
		now := time.Unix(1000, 0).Add(elapsed)
		for peer, interval := range intervals {
			if elapsed%interval == 0 && b.admit(now, stake.Index(peer), false, false) {
				b.settle(1 << 20)
				got[peer]++
			}
		}
	}
	return got
}

func TestBudgetHoldsAndAFlooderStarvesNobody(t *testing.T) {
	got := play(newBudget(16<<20, 2*time.Second), []time.Duration{time.Millisecond, time.Millisecond, 200 * time.Millisecond})
	if total := got[0] + got[1] + got[2]; total < 150 || total > 170 || got[2] != 50 {
		t.Fatalf("served %v MiB", got)
	}
}

func TestRequestsAreRefusedRatherThanQueued(t *testing.T) {
	b, now := newBudget(16<<20, 2*time.Second), time.Unix(1000, 0)
	for peer := range stake.Index(maxServing + 1) {
		if b.admit(now, peer, false, false) != (peer < maxServing) {
			t.Fatalf("request %d", peer)
		}
	}
}

func TestYieldingPausesServingButNeverStopsIt(t *testing.T) {
	const second = time.Second
	always := func(time.Duration) bool { return true }
	for name, c := range map[string]struct {
		interval       time.Duration
		voting, served func(elapsed time.Duration) bool
	}{
		"voting half the time": {
			2 * second,
			func(elapsed time.Duration) bool { return elapsed%(2*second) < second },
			func(elapsed time.Duration) bool { return elapsed%(2*second) >= second },
		},
		"voting all the time": {2 * second, always, func(elapsed time.Duration) bool { return elapsed%(6*second) >= 2*second }},
		"on a quick chain":    {400 * time.Millisecond, always, func(elapsed time.Duration) bool { return elapsed%(1200*time.Millisecond) >= 400*time.Millisecond }},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBudget(1<<40, c.interval)
			b.largest = 1 << 20
			for elapsed := time.Duration(0); elapsed < 20*second; elapsed += 10 * time.Millisecond {
				served := b.admit(time.Unix(1000, 0).Add(elapsed), 0, c.voting(elapsed), false)
				if served != c.served(elapsed) {
					t.Fatalf("after %v, served is %v", elapsed, served)
				}
				if served {
					b.settle(1 << 20)
				}
			}
		})
	}
}

func TestSmallAnswersDoNotWaitForTheVoting(t *testing.T) {
	b, now := newBudget(1<<40, 2*time.Second), time.Unix(1000, 0)
	for _, size := range []int{100, 100, 1 << 20} {
		if !b.admit(now, 0, true, false) {
			t.Fatal("refused after small answers")
		}
		b.settle(size)
	}
	if b.admit(now, 0, true, false) {
		t.Fatal("served during the voting after a large answer")
	}
}

func TestAValidatorPausesItsOwnRequestsOnlyOnceForAHeight(t *testing.T) {
	b, start := newBudget(1<<40, 400*time.Millisecond), time.Unix(1000, 0)
	if !b.mustYield(start, true) || b.mustYield(start.Add(450*time.Millisecond), true) {
		t.Fatal("the pause is not one block interval long")
	}
	if b.mustYield(start.Add(1300*time.Millisecond), true) {
		t.Fatal("it stops asking again")
	}
}

func TestRequestsForTheNewestBlocksDoNotCostOthersTheirTurn(t *testing.T) {
	b, start := newBudget(1<<40, 2*time.Second), time.Unix(1000, 0)
	b.largest = 1 << 30
	if b.admit(start, 0, true, false) || !b.admit(start.Add(1500*time.Millisecond), 1, true, true) {
		t.Fatal("only the newest blocks are served during the voting")
	}
	if !b.admit(start.Add(2500*time.Millisecond), 0, true, false) {
		t.Fatal("the pause began again")
	}
}
