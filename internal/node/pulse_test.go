package node

import (
	"testing"
	"testing/synctest"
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

func TestAQuestionWaitsUntilANodeHasReadWhatItMissedInAShortPause(t *testing.T) {
	for _, pause := range []time.Duration{standingInterval, time.Second, 3 * time.Second} {
		for _, early := range []time.Duration{-time.Millisecond, time.Millisecond, pause / 3} {
			synctest.Test(t, func(t *testing.T) {
				var p pulse
				p.beat(time.Now(), time.Now())
				woke := time.Now().Add(pause)
				defer time.AfterFunc(pause, func() { p.beat(woke, woke) }).Stop()
				time.Sleep(pause - early)
				if p.IsReading() {
					p.AwaitReading()
				}
				if hasRead := time.Since(woke) >= readingTime; hasRead != (pause > standingInterval) {
					t.Errorf("asked %v before the end of a silence of %v, it answers %v after that", early, pause, time.Since(woke))
				}
			})
		}
	}
}

func TestAnOlderValidatorsSilenceHoldsUpNoQuestion(t *testing.T) {
	p := pulse{isSlow: true}
	if p.beat(time.Now().Add(-2*time.Second), time.Now()); p.IsReading() {
		t.Error("it is taken for a pause")
	}
}

func TestEvenABriefPauseIsNoticed(t *testing.T) {
	if openbug.Fails(t, 569, "it speaks of the present") {
		return
	}
	var p pulse
	paused := time.Unix(1e9, 0)
	p.beat(paused, paused)
	if _, isPaused := p.readBy(paused.Add(450 * time.Millisecond)); !isPaused {
		t.Error("it speaks of the present, though it may have slept through a seal")
	}
}
