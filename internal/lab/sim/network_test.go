package sim

import (
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/lab/sim/costs"
	"github.com/tidewater-clearing/tidewater/internal/p2p/peer"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func fourRelays() *world {
	w := must.Get(newWorld(Options{Stakes: []uint64{100, 100, 100, 100}}, 1))
	return w.warmUp()
}

// sendUntilFull sends a megabyte every 100 ms to a peer that is paused, and returns how many were taken.
func sendUntilFull(w *world, from, to *machine) (taken int) {
	to.pause()
	for ; taken < 100 && from.process.Send(to.index, peer.CatchUp, make([]byte, 1<<20)); taken++ {
		w.run(100 * time.Millisecond)
	}
	return taken
}

func TestAPeerThatReadsNothingFillsTheQueueAndIsGivenUpOnlyByAnOldKernel(t *testing.T) {
	for _, old := range []bool{false, true} {
		w := fourRelays()
		w.oldKernel = old
		from, to := w.machines[0], w.machines[1]
		if taken, room := sendUntilFull(w, from, to), peer.CatchUp.MaxQueued()>>20; taken < room || taken > room+4 {
			t.Errorf("%d MB were taken, where the queue has room for %d", taken, room)
		}
		w.run(stuckTimeout)
		if connected, timeouts := from.process.link(to.index).remote != nil, from.bill.Count[costs.Timeouts]; connected == old || (timeouts > 0) != old {
			t.Errorf("with an old kernel %t, it is connected: %t, after %d timeouts", old, connected, timeouts)
		}
	}
}

func TestLostPacketsAreSentAgainSoTheChainMovesButMoreSlowly(t *testing.T) {
	var heights [2]uint64
	for index, loss := range []float64{0, 0.4} {
		w := fourRelays()
		w.oldKernel, w.weather.packetLoss = false, loss
		before := w.judge.highest
		w.run(time.Minute)
		if heights[index] = w.judge.highest - before; w.failure != nil {
			t.Fatal(w.failure)
		}
	}
	if heights[1] == 0 || heights[1] >= heights[0] {
		t.Errorf("%d heights became final without loss, and %d with it", heights[0], heights[1])
	}
}
