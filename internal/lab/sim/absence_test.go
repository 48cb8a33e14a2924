package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/lab/sim/costs"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// promisedReturn is how soon a restarted validator votes.
const promisedReturn = 6 * time.Second

// keepChanging makes so many handovers among some validators. They swap their stakes, and four times they all replace their keys.
func keepChanging(t *testing.T, w *world, handovers int, among ...stake.Index) {
	for done := range handovers {
		before, stakes := w.history.Latest(), stakesOf(w.history.Latest())
		if done%(handovers/4) == 0 {
			for _, validator := range among {
				w.operators.rotate(validator)
			}
		} else {
			giver := pick(w.random, among...)
			taker := pick(w.random, slices.DeleteFunc(slices.Clone(among), func(other stake.Index) bool { return stakes[other] == stakes[giver] })...)
			stakes[giver], stakes[taker] = stakes[taker], stakes[giver]
			w.operators.askForStakes(stakes)
		}
		expect(t, w, 2*time.Minute, "the table changes", func() bool { return w.history.Latest() != before && w.judge.ledger.Amendments.Next == nil })
	}
}

// The largest validator, a leaf, and a leaf that loses its disk are away for thousands of heights, and more handovers than
// one message holds. The others replace their keys, move, and change roles, so the sleepers know few of them.
func TestAValidatorVotesWithinSixSecondsHoweverLongItWasAway(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { returnFromLongAbsence(t, seed) })
	}
}

func returnFromLongAbsence(t *testing.T, seed uint64) {
	t.Parallel()
	sleepers := stake.SetOf(0, 8, 9)
	study := Study{Stakes: []uint64{250, 150, 150, 150, 150, 40, 40, 40, 10, 10}, Parameters: withRelays(4), Changes: true}
	w, err := study.world(seed)
	must.Succeed(t, err)
	w.operators.anchor = w.machines[1] // One keeps its address.
	w.beginStudy(time.Minute)
	w.run(warmUp)
	restart, leftAt := w.drop(sleepers, true), w.judge.highest
	keepChanging(t, w, 80, 1, 2, 3, 4, 5, 6, 7)
	if missed := w.judge.highest - leftAt; missed < 2000 {
		t.Fatalf("they have missed only %d heights", missed)
	}

	w.run(w.upTo(2 * time.Second)) // They return at any point of a height.
	w.machines[9].loseDisk(w.newDrive().Memory, false)
	restart()
	returnedAt := w.judge.highest
	expect(t, w, promisedReturn, "all three vote", func() bool {
		return !slices.ContainsFunc(slices.Collect(sleepers.All()), func(sleeper stake.Index) bool { return w.machines[sleeper].signedThrough <= returnedAt })
	})
	expect(t, w, 30*time.Second, "the largest serves desks again", w.machines[0].servesDesks)
}

func TestALeafThatSeesAFreshBlockAsksForNoIntroduction(t *testing.T) {
	w := running(t, 8, slices.Concat(slices.Repeat([]uint64{100}, 8), []uint64{1})...)
	leaf, restart := w.machines[8], w.drop(stake.SetOf(8), true)
	w.run(30 * time.Second)
	height := w.judge.nextHeight()
	w.stepUntil(func() bool { return w.judge.attestable > height }) // Its nonce then has to wait for most of an interval.
	before := leaf.bill.Count[costs.Handshakes]
	restart()
	expect(t, w, promisedWait, "it votes", leaf.isVoting)
	if made := leaf.bill.Count[costs.Handshakes] - before; made > int(w.network.Parameters.Uplinks) {
		t.Errorf("it made %d handshakes", made)
	}
}
