package waits

import (
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
)

func defaults() (table Table) {
	table.Follow(genesis.DefaultParameters(), 200)
	return table
}

// The timeout also paces the resending of lost messages, so stretching it for them would delay their repair.
func TestOnlyFiveSlowRoundsInARowStretchTheTimeout(t *testing.T) {
	const quick, slow = 200 * time.Millisecond, time.Second
	usual := defaults()
	for slowInARow := range 5 {
		table := usual
		for range 3 {
			for range slowInARow {
				table.ObserveRound(slow)
				if table.timeout != usual.timeout || table.Request() != usual.Request() {
					t.Fatalf("with %d slow rounds in a row, the timeout is %v", slowInARow, table.timeout)
				}
			}
			table.ObserveRound(quick)
		}
	}
	table := usual
	for range 5 {
		table.ObserveRound(slow)
	}
	if table.timeout != 2*(slow-usual.Collectors()) {
		t.Errorf("on a slow network the timeout is %v", table.timeout)
	}
	table.ObserveRound(quick)
	if table.timeout != usual.timeout {
		t.Errorf("after a quick round the timeout is still %v", table.timeout)
	}
}

// The bound on a round is 640 ms. If such rounds stretched the timeout, an attacker could earn itself longer turns to waste.
func TestFaultyCollectorsDoNotStretchTheTimeout(t *testing.T) {
	table := defaults()
	usual := table.timeout
	for range 2 * len(table.rounds) {
		table.ObserveRound(640 * time.Millisecond)
	}
	if table.timeout != usual {
		t.Errorf("the timeout is %v", table.timeout)
	}
}

// There the collectors have 1.6 s, so the bound on a round is 1.84 s. The longer timeout earns them no longer wait.
func TestOnACrowdedMachineFaultyCollectorsStretchTheTimeoutOnlySoFarAndUntilAQuickRound(t *testing.T) {
	table := defaults()
	usual := table.timeout
	table.SlowDown(20)
	for round := 1; round <= 20; round++ {
		table.ObserveRound(table.Collectors() + 240*time.Millisecond)
		if table.timeout > 2900*time.Millisecond || round < len(table.rounds) && table.timeout != usual {
			t.Fatalf("after %d rounds the timeout is %v", round, table.timeout)
		}
	}
	if table.ObserveRound(200 * time.Millisecond); table.timeout != usual {
		t.Errorf("after a quick round the timeout is still %v", table.timeout)
	}
}

func TestTheTimeoutsGrowWithTheRelaysOnlyWhenThereAreMany(t *testing.T) {
	table := defaults()
	usual := table.timeout
	for relays, want := range map[int]time.Duration{4: usual, manyRelays: usual, 2 * manyRelays: 2 * usual} {
		if table.Follow(genesis.DefaultParameters(), relays); table.timeout != want {
			t.Errorf("with %d relays the timeout is %v", relays, table.timeout)
		}
	}
}

func TestASlowMachineIsMorePatientWithItsPeersButNotWithAProposer(t *testing.T) {
	usual, slow := defaults(), defaults()
	slow.SlowDown(20)
	if slow.Timeout() != usual.Timeout() || slow.Repeat(0) != 2*usual.Repeat(0) || slow.Collectors() != 4*usual.Collectors() {
		t.Errorf("its timeout is %v, it repeats after %v, and appeals after %v", slow.Timeout(), slow.Repeat(0), slow.Collectors())
	}
}

func TestABeatNeverMakesLeavesVotesLateAtTheAnchors(t *testing.T) {
	table := defaults()
	for _, slowdown := range []float64{1, 9, 12, 50} {
		if table.SlowDown(slowdown); table.LastBundle()+table.BeatGap() > table.Collectors() {
			t.Errorf("at a slowdown of %v, %v and %v are more than %v", slowdown, table.LastBundle(), table.BeatGap(), table.Collectors())
		}
	}
}
