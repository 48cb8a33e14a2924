package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
)

// slowDown has the gauges of some validators say that their machines are full.
func (w *world) slowDown(is func(stake.Index) bool) {
	for _, m := range w.machines {
		if m.process != nil && is(m.index) {
			m.process.engine.SlowDown(14)
		}
	}
}

func everyone(stake.Index) bool { return true }

// The outage takes leads and collectors with it, and the chain's stop leaves the cores idle. That seal took 1.7 s.
func TestASealIsNotKeptWaitingByAGaugeThatIsOutOfDate(t *testing.T) {
	testkit.Slow(t)
	w := unstarted(t, genesis.DefaultParameters(), must.Get(stake.Generate("solana", 120, 0))...).warmUp()
	w.slowDown(everyone)
	closing := w.judge.nextHeight() + 1
	w.stepUntil(func() bool { return w.hasSigned(chain.Seal, closing) })
	seal := chain.Statement{Kind: chain.Seal, Height: closing}
	collectors := slices.Concat(w.network.CollectorsOf(seal), w.network.FirstProposers(closing-1), slices.Collect(w.network.SubstitutesOf(seal))[:6])
	w.drop(w.choose(collectors, w.network.Table.Total()*3/10), false)
	expect(t, w, 800*time.Millisecond, "the block is final", func() bool { return w.judge.highest >= closing-1 })
}

// Relays whose waits have stretched appeal to the stand-ins, and the others to the anchors, as older builds do.
func TestVotesMeetWhicheverRelaysRelyOnStandIns(t *testing.T) {
	testkit.Slow(t)
	for _, oneIn := range []stake.Index{1, 2, 10} {
		t.Run(fmt.Sprint(oneIn), func(t *testing.T) {
			w := unstarted(t, genesis.DefaultParameters(), slices.Repeat([]uint64{1}, 72)...).warmUp()
			w.slowDown(func(validator stake.Index) bool { return validator%oneIn == 0 })
			height := w.judge.nextHeight()
			w.drop(w.choose(slices.Concat(w.network.AllCollectors(height), w.network.Anchors()), 21), false)
			expectTransfer(t, w, promisedWait)
		})
	}
}

func TestASlowHeightCostsEachRelayNoMorePacketsAmongMoreRelays(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	var costs []int
	for _, validators := range []int{72, 144} {
		w := must.Get(Study{Stakes: slices.Repeat([]uint64{1}, validators), Parameters: genesis.DefaultParameters()}.world(0))
		watch := w.spy()
		w.beginStudy(time.Second)
		w.run(4 * time.Second)
		w.slowDown(everyone)
		w.drop(w.choose(nil, uint64(validators)*35/100), false)
		sent := 0
		watch.onMessages(func(from, to stake.Index, _ overlay.Message) {
			if w.network.IsRelay(from) && w.network.IsRelay(to) {
				sent++
			}
		})
		w.run(10 * time.Second)
		costs = append(costs, sent/len(w.network.Relays()))
	}
	if t.Log(costs); costs[1] > costs[0]*4/3 {
		t.Errorf("each relay sends %d messages, and %d among twice as many", costs[0], costs[1])
	}
}
