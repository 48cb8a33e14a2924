//go:build !race

package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func (m *machine) isBelowItsStore() bool {
	p := m.ledgerNode
	return p != nil && p.ledger != nil && p.ledger.Status().Final.Height < p.ledger.Replica().PutOff()
}

// No peer has a checkpoint to skip to, and some of the newest blocks are only on disks that lose power again.
func TestABlackStartLosesNothingThoughEveryRelayPutsItsBlocksOff(t *testing.T) {
	for _, leftEarly := range []stake.Set{{}, stake.SetOf(0, 1)} {
		for _, secondCut := range []bool{false, true} {
			t.Run(fmt.Sprintf("%d left early, second cut %t", leftEarly.Len(), secondCut), func(t *testing.T) {
				parameters := withRelays(7)
				parameters.CheckpointInterval = 32
				w := unstarted(t, parameters, slices.Repeat([]uint64{100}, 7)...)
				w.mostReplayed = 1
				w.warmUp()
				expect(t, w, 2*time.Minute, "a checkpoint is saved", func() bool { return w.judge.highest >= 44 })
				bringBack := w.drop(leftEarly, false)
				expect(t, w, time.Minute, "the others go on", func() bool { return w.judge.highest >= 56 })
				restore := cutPowerToAll(w)
				w.run(15 * time.Second)
				bringBack()
				restore()

				var putOff stake.Set
				watch := func() {
					for _, m := range w.machines {
						if !m.isBelowItsStore() {
							continue
						}
						if putOff.Add(m.index); m.servesDesks() || !m.ledgerNode.ledger.Status().Unsure {
							t.Fatalf("%v answers desks below the blocks that it has stored", m)
						}
					}
				}
				if w.stepUntil(func() bool { watch(); return putOff.Len() == len(w.machines) }); putOff.Len() < len(w.machines) {
					t.Fatalf("only %d relays put blocks off (%v)", putOff.Len(), w.failure)
				}
				if secondCut {
					w.stepUntil(func() bool { watch(); return !w.machines[6].isBelowItsStore() })
					cutPowerToAll(w)()
				}
				began, highest := w.now, w.judge.highest
				w.stepUntil(func() bool { watch(); return w.judge.highest > highest+2 })
				if took := w.now - began; took > promisedWait {
					t.Errorf("the chain went on after %v", took)
				}
				expectTransfer(t, w, promisedWait)
				must.Succeed(t, w.failure)
			})
		}
	}
}

func TestARelayThatReturnsAloneReplaysTheBlocksThatItPutOff(t *testing.T) {
	parameters := withRelays(4)
	parameters.CheckpointInterval = 32
	w := unstarted(t, parameters, 1000, 100, 100, 100)
	w.mostReplayed = 1
	w.warmUp()
	w.drop(stake.SetOf(1, 2, 3), false)
	expect(t, w, 2*time.Minute, "it goes on alone", func() bool { return w.judge.highest >= 56 })
	restore, highest := w.machines[0].holdWithoutPower(), w.judge.highest
	w.run(15 * time.Second)
	restore()
	if w.stepUntil(w.machines[0].isBelowItsStore); !w.machines[0].isBelowItsStore() {
		t.Fatal("it put no blocks off")
	}
	expect(t, w, promisedWait, "the chain goes on", func() bool { return w.judge.highest > highest+2 })
}

func TestTheJudgeFailsABlockOfAnotherChainThatWasPutOff(t *testing.T) {
	parameters := withRelays(4)
	parameters.CheckpointInterval = 32
	w := unstarted(t, parameters, 100, 100, 100, 100)
	w.mostReplayed = 1
	w.warmUp()
	expect(t, w, 2*time.Minute, "blocks follow a checkpoint", func() bool { return w.judge.highest >= 56 })
	restore := cutPowerToAll(w)
	w.run(15 * time.Second)
	other := w.judge.final[50]
	other.Time++
	w.judge.final[50] = other
	for _, m := range w.machines {
		m.harmed = true // That excuses a height which falls, and nothing more.
	}
	restore()
	if w.run(promisedWait); w.failure == nil || !strings.Contains(w.failure.Error(), "has put off a block at height 50") {
		t.Errorf("the judge says: %v", w.failure)
	}
}
