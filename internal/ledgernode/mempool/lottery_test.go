package mempool

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

// Each relay must reckon that all 24 are being offered as much, and so at first takes few submissions of that size.
func TestALargeSubmissionIsSoonLetInWhileTheWindowStaysEmpty(t *testing.T) {
	w := newStalledWorld(t, 24)
	for _, n := range w.relays {
		n.pool.limits.maxWindow = 0 // The window is as small as it gets.
		w.submit(n)
	}
	var large [][]byte
	for _, made := range w.makeUpForAll(5) {
		large = append(large, made.encoded)
	}
	willing := func(length time.Duration) (share float64) {
		for range length / (500 * ms) {
			w.run(500 * ms)
			for _, n := range w.relays {
				n.do(func() {
					if n.pool.Tick(w.now); !n.pool.Flooding(ledgertest.Sealed(large...)) {
						share++
					}
				})
			}
		}
		return share / float64(len(w.relays)*int(length/(500*ms)))
	}
	w.run(second)
	if first, later := willing(second), willing(8*second); first > 0.3 || later < 0.5 {
		t.Errorf("%.2f of the offers would have been taken at first, and %.2f later", first, later)
	}
}

func TestAStrangersJunkRaisesNoRelaysOdds(t *testing.T) {
	if openbug.Fails(t, 212, "doubled its odds") {
		return
	}
	w := newStalledWorld(t, 24)
	for _, n := range w.relays {
		n.pool.limits.maxWindow = 0
		w.submit(n)
	}
	junk, n := [][]byte{bytes.Repeat([]byte{0xff}, 1<<20)}, w.relays[0]
	for range 16 {
		w.run(500 * ms)
		n.do(func() {
			n.pool.Tick(w.now)
			n.pool.Flooding(ledgertest.Sealed(junk...))
		})
	}
	if doublings := n.pool.submissions.lottery.doublings; doublings > 0 {
		t.Errorf("it has doubled its odds %d times", doublings)
	}
}

func TestTheOddsRiseOnlyWhileRefusalsLeaveTheWindowEmpty(t *testing.T) {
	l, now, random := lottery{}, epoch, rand.New(rand.NewPCG(1, 2))
	for _, step := range []struct {
		name                string
		seconds, want       int
		refused, isHalfFull bool
	}{
		{"a flood everywhere", 3, 0, true, true},
		{"a backlog at a few relays", 5, 5, true, false},
		{"the window has filled", 2, 3, true, true},
		{"nothing is refused", 4, 0, false, false},
		{"a long backlog", 20, maxDoublings, true, false},
	} {
		for range step.seconds {
			now, l.refused = now.Add(oddsInterval), step.refused
			l.draw(now, random, step.isHalfFull)
		}
		if l.doublings != step.want {
			t.Errorf("%s: the odds have doubled %d times, not %d", step.name, l.doublings, step.want)
		}
	}
	if l.draw(now.Add(2*windowTime), random, false); l.doublings > 0 {
		t.Error("the odds have outlasted a pause")
	}
}
