package consensus

import (
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
)

// The timeout also paces the resending of lost messages, so stretching it for them would delay their repair.
func TestOnlyFiveSlowRoundsInARowStretchTheTimeout(t *testing.T) {
	const quick, slow = 200 * time.Millisecond, time.Second
	usual := newTimers(genesis.DefaultParameters())
	for slowInARow := range 5 {
		timers := usual
		for range 3 {
			for range slowInARow {
				timers.observeRound(slow)
				if timers.timeout != usual.timeout || timers.requestWait() != usual.requestWait() {
					t.Fatalf("with %d slow rounds in a row, the timeout is %v", slowInARow, timers.timeout)
				}
			}
			timers.observeRound(quick)
		}
	}
	timers := usual
	for range 5 {
		timers.observeRound(slow)
	}
	if timers.timeout != 2*(slow-CollectorWait(usual.timeout)) {
		t.Errorf("on a slow network the timeout is %v", timers.timeout)
	}
	timers.observeRound(quick)
	if timers.timeout != usual.timeout {
		t.Errorf("after a quick round the timeout is still %v", timers.timeout)
	}
}

// The bound on a round is 640 ms. If such rounds stretched the timeout, an attacker could earn itself longer turns to waste.
func TestFaultyCollectorsDoNotStretchTheTimeout(t *testing.T) {
	timers := newTimers(genesis.DefaultParameters())
	usual := timers.timeout
	for range 2 * len(timers.rounds) {
		timers.observeRound(640 * time.Millisecond)
	}
	if timers.timeout != usual {
		t.Errorf("the timeout is %v", timers.timeout)
	}
}

// There the collectors have 1.6 s, so the bound on a round is 1.84 s. The longer timeout earns them no longer wait.
func TestOnACrowdedMachineFaultyCollectorsStretchTheTimeoutOnlySoFarAndUntilAQuickRound(t *testing.T) {
	timers := newTimers(genesis.DefaultParameters())
	usual := timers.timeout
	timers.slowdown = 20
	for round := 1; round <= 20; round++ {
		timers.observeRound(CollectorWait(timers.crowdedWait()) + 240*time.Millisecond)
		if timers.timeout > 2900*time.Millisecond || round < len(timers.rounds) && timers.timeout != usual {
			t.Fatalf("after %d rounds the timeout is %v", round, timers.timeout)
		}
	}
	if timers.observeRound(200 * time.Millisecond); timers.timeout != usual {
		t.Errorf("after a quick round the timeout is still %v", timers.timeout)
	}
}

func TestTheTimeoutsGrowWithTheRelaysOnlyWhenThereAreMany(t *testing.T) {
	timers := newTimers(genesis.DefaultParameters())
	usual := timers.timeout
	for relays, want := range map[int]time.Duration{4: usual, manyRelays: usual, 2 * manyRelays: 2 * usual} {
		timers.relays = relays
		if timers.stretch(); timers.timeout != want {
			t.Errorf("with %d relays the timeout is %v", relays, timers.timeout)
		}
	}
}
