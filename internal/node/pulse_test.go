package node

import (
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

func TestANodeThatHasWokenIsInDoubtUntilItHasABlockOfThePresent(t *testing.T) {
	var p pulse
	now := time.Unix(1e9, 0)
	before := uint64(now.UnixMilli())
	expect := func(when string, finalDate uint64, inDoubt bool) {
		t.Helper()
		if p.isInDoubt(now, finalDate) != inDoubt {
			t.Errorf("%s, its doubt is %t", when, !inDoubt)
		}
	}
	beatFor := func(length time.Duration) {
		for end := now.Add(length); now.Before(end); p.beat(now, now) {
			now = now.Add(standingInterval)
		}
	}
	beatFor(time.Minute)
	expect("in a stall", before, false)
	now = now.Add(standingLife + time.Second)
	expect("before it has read what was queued", before, true)
	beatFor(2 * standingInterval)
	expect("after it has read that", before, true)
	expect("with a block from within the pause", uint64(now.Add(-standingLife).UnixMilli()), true)
	expect("with a new block", uint64(now.UnixMilli()), false)
	beatFor(wakingTime)
	expect("if no block comes", before, false)
}

func TestANodeIsInDoubtAfterAShortPauseToo(t *testing.T) {
	if openbug.Fails(t, 569, "it speaks of the present") {
		return
	}
	var p pulse
	paused := time.Unix(1e9, 0)
	p.beat(paused, paused)
	if !p.isInDoubt(paused.Add(3*time.Second), uint64(paused.UnixMilli())) {
		t.Error("it speaks of the present, though it has slept through three blocks")
	}
}
