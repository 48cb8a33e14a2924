//go:build !race

package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/lab/adversary"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

const largeRelays, smallRelays, leavesOnOneCore = 3, 20, 64

// steepWorld has three relays with 41% of stake, which about 120 leaves draw each.
// The small relays hold 29.6%, so without them a quorum needs nine leaves in ten.
func steepWorld(t *testing.T, cores int) (w *world, small stake.Set) {
	return steepWorldIn(t, genesis.NewestVersion, cores)
}

func steepWorldIn(t *testing.T, version genesis.Version, cores int) (w *world, small stake.Set) {
	parameters := withRelays(largeRelays + smallRelays)
	parameters.PreferredRelays = parameters.MinimumRelays
	w = unstartedIn(t, version, parameters, slices.Concat(slices.Repeat([]uint64{13_600}, largeRelays), slices.Repeat([]uint64{1480}, smallRelays), slices.Repeat([]uint64{164}, 180))...)
	for _, m := range w.machines {
		m.cores = cores
	}
	return w, stake.SetOf(w.network.Table.Largest()[largeRelays : largeRelays+smallRelays]...)
}

func countLeaves(t *testing.T, w *world) map[stake.Index]int {
	leaves := map[stake.Index]int{}
	for _, m := range w.machines[largeRelays+smallRelays:] {
		for _, l := range m.process.used {
			if l.kept {
				leaves[l.peer]++
			}
		}
		if !m.isVoting() {
			t.Errorf("%v doesn't vote", m)
		}
	}
	return leaves
}

func TestARelayThatIsFullSendsLeavesElsewhereUntilTheyHaveNobodyElse(t *testing.T) {
	expectFullRelaysToShedLeaves(t, genesis.Version3)
}

func TestNoLeafInsistsOnAFullRelayWithOtherDrawsEither(t *testing.T) {
	if openbug.Fails(t, 689, "has 33 leaves") {
		return
	}
	expectFullRelaysToShedLeaves(t, genesis.Version4)
}

func expectFullRelaysToShedLeaves(t *testing.T, version genesis.Version) {
	w, small := steepWorldIn(t, version, 1)
	w.warmUp()
	leaves := countLeaves(t, w)
	for relay := range stake.Index(largeRelays) {
		if count := leaves[relay]; count > leavesOnOneCore/2 || count < leavesOnOneCore/2*3/4 { // Some have just given it up as their oldest.
			t.Errorf("relay %d has %d leaves", relay, leaves[relay])
		}
	}
	w.drop(small, false)
	expectTransfer(t, w, promisedWait)
}

func TestLeavesGoBackToFullRelaysWhenTheOthersDropTheirVotes(t *testing.T) {
	for _, later := range []time.Duration{0, 700 * time.Millisecond, 1400 * time.Millisecond} {
		t.Run(later.String(), func(t *testing.T) {
			w, small := steepWorld(t, 1)
			w.expectLiars()
			w.warmUp().run(later)
			w.liars.launch(adversary.Plot{Accomplices: small}, small, adversary.WithholdVotes)
			expectTransfer(t, w, promisedWait)
			expectTransfer(t, w, promisedWait)
		})
	}
}

// Two cores have room for the usual leaves of these relays, but not for all those that come in an outage, or that an attacker can send.
func TestARelayWithTheCoresForItsTableTurnsNoLeafAway(t *testing.T) {
	w, small := steepWorld(t, 2)
	if most := w.network.MostLeaves(); most > 2*leavesOnOneCore {
		t.Fatalf("the largest relay expects %d leaves", most)
	}
	w.warmUp()
	w.drop(small, false)
	expectTransfer(t, w, promisedWait)
	w.run(10 * time.Second)
	for _, m := range w.machines[:largeRelays] {
		if leaves := countLeaves(t, w)[m.index]; leaves <= 2*leavesOnOneCore {
			t.Errorf("%v has %d leaves", m, leaves)
		}
	}
}

func TestSmallRelaysThatDropVotesStallNoRelaysThatHaveTheCores(t *testing.T) {
	w, small := steepWorld(t, 2)
	w.expectLiars()
	w.warmUp()
	w.liars.launch(adversary.Plot{Accomplices: small}, small, adversary.WithholdVotes)
	expectTransfer(t, w, promisedWait)
}

// A leaf that hears nothing never learns that a relay is full, and so greets it again and again. The judge fails a run in which that goes unread.
func TestAFullRelayKeepsReadingALeafThatCannotHearItsAnswer(t *testing.T) {
	w, _ := steepWorld(t, 1)
	w.warmUp()
	w.weather.oneWay = true
	for _, m := range w.machines {
		m.side = 1
	}
	for _, m := range w.machines[largeRelays+smallRelays:] {
		m.side = 2
	}
	w.run(2 * time.Minute)
	expectTransfer(t, w, promisedWait)
}

func TestLeavesThatStartTogetherSpreadTheirCallsToTheLargestRelays(t *testing.T) {
	w, _ := steepWorld(t, 2)
	w.warmUp()
	leaves := w.machines[largeRelays+smallRelays:]
	countCalls := func() (toLargest, all int) {
		for _, m := range leaves {
			for _, l := range m.process.used {
				if !l.kept {
					continue
				}
				if all++; l.peer < largeRelays {
					toLargest++
				}
			}
		}
		return toLargest, all
	}
	restart := w.drop(stake.SetOf(w.network.Table.Largest()[largeRelays+smallRelays:]...), true)
	restart()
	w.run(150 * time.Millisecond)
	atOnce, _ := countCalls()
	w.run(time.Second)
	if later, all := countCalls(); 2*atOnce > later || all < len(leaves)*int(w.network.Parameters.Uplinks) {
		t.Errorf("the largest relays had %d calls at once and %d in the end, of %d in all", atOnce, later, all)
	}
}
