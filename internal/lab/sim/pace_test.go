package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestOnlyMachinesThatBlocksNeedCanSlowThem(t *testing.T) {
	parameters := withRelays(10)
	parameters.BlockInterval = 250
	w := unstarted(t, parameters, slices.Repeat([]uint64{100}, 10)...).warmUp()
	blocksIn20s := func(full int, settling time.Duration) uint64 {
		for i, m := range w.machines {
			m.seemsFull = i < full
		}
		w.run(settling)
		before := w.judge.highest
		w.run(20 * time.Second)
		must.Succeed(t, w.failure)
		return (w.judge.highest - before) / 2
	}
	quick := blocksIn20s(0, 0)
	if withFour, withSix := blocksIn20s(4, 3*time.Second), blocksIn20s(6, 3*time.Second); withFour < quick*9/10 || withSix > quick/2 || withSix < 9 {
		t.Errorf("there are %d blocks, %d with four machines full, and %d with six", quick, withFour, withSix)
	}
	if again := blocksIn20s(0, 30*time.Second); again < quick*9/10 {
		t.Errorf("there were %d blocks, and afterwards there are %d", quick, again)
	}
}

func TestAShortIntervalIsQuickerWithRoomAndNoSlowerWithout(t *testing.T) {
	for name, c := range map[string]struct {
		computers int
		slowness  float64
		most      float64
	}{"roomy": {20, 1, 0.6}, "crowded": {2, 3, 1.1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p99 := map[genesis.Milliseconds]time.Duration{250: 0, 2000: 0}
			for interval := range p99 {
				play := playOf(20, 25*time.Second, workload.Fault{At: 12_000, Action: workload.Kill, Validators: []int{0, 3, 6, 9, 12, 15}, PowerLoss: true})
				play.Computers, play.Slowness, play.Parameters.BlockInterval = c.computers, c.slowness, interval
				p99[interval] = must.Get(play.Run(1)).P99
			}
			if t.Log(p99); p99[250].Seconds() > c.most*p99[2000].Seconds() {
				t.Errorf("the p99 is %v", p99)
			}
		})
	}
}
