package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/machine/job"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

// With the first validator away and the second's ledger node hung, the ledger nodes that work hold too little for a Check.
func TestTransfersAreOnTimeThoughANeededLedgerNodeHangs(t *testing.T) {
	for name, hang := range map[string]func(*process){
		"stopped":                 func(p *process) { p.pause() },
		"deadlocked in executing": func(p *process) { p.lanes[job.Ledger].stuck = true },
		"deadlocked in storing":   func(p *process) { p.lanes[job.Contents].stuck = true },
	} {
		t.Run(name, func(t *testing.T) {
			w := running(t, 4, 30, 36, 17, 17)
			w.drop(stake.SetOf(0), true)
			hang(w.machines[1].ledgerNode)
			expectTransfer(t, w, promisedWait)
			expectTransfer(t, w, promisedWait)
		})
	}
}

func TestALedgerNodeIsNotReplacedUnlessItHangs(t *testing.T) {
	for name, strike := range map[string]func(*machine) (end func()){
		"starved":                   func(m *machine) func() { return m.slowDown(20_000) },
		"paused with its validator": (*machine).pause,
		"on a slow disk": func(m *machine) func() {
			m.disk.latency = 20 * time.Second
			return func() { m.disk.latency = usualLatency }
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := running(t, 4, 1, 1, 1, 1)
			m := w.machines[0]
			before, end := m.ledgerNode, strike(m)
			w.run(40 * time.Second)
			if behind := w.judge.highest - before.ledger.Status().Final.Height; behind < 10 {
				t.Errorf("it is only %d heights behind", behind)
			}
			end()
			w.run(20 * time.Second)
			if m.ledgerNode != before || w.failure != nil {
				t.Errorf("it was replaced (%v)", w.failure)
			}
		})
	}
}

func TestALedgerNodeInAnEndlessLoopIsReplaced(t *testing.T) {
	w := running(t, 4, 30, 36, 17, 17)
	w.drop(stake.SetOf(0), true)
	w.machines[1].ledgerNode.lanes[job.Ledger].looping = true
	w.run(5 * time.Second)
	expectTransfer(t, w, time.Minute)
}

// briefLife is too short for a ledger node to vouch for a block, even by luck.
const briefLife = 100 * time.Microsecond

// keepCrashing ends the machine's ledger node again and again, for some time.
func (m *machine) keepCrashing(every, length time.Duration) {
	if m.ledgerNode != nil {
		m.ledgerNode.end(false)
	}
	if length > every {
		m.world.after(every, func() { m.keepCrashing(every, length-every) })
	}
}

// The core is the first sixteen, with 75%. Six of those are away, with 30%, and the two largest ledger nodes hold 15%.
func TestTheReserveStandsInForLedgerNodesThatFailInAnOutage(t *testing.T) {
	stakes := slices.Concat([]uint64{8, 7, 6, 6, 5, 5, 5, 3, 4, 4, 4, 4, 4, 4, 3, 3}, slices.Repeat([]uint64{2}, 10), slices.Repeat([]uint64{1}, 5))
	for name, fail := range map[string]func(*machine){
		"crashing":  func(m *machine) { m.keepCrashing(briefLife, time.Hour) },
		"very slow": (*machine).starveLedgerNode,
	} {
		t.Run(name, func(t *testing.T) {
			w := unstarted(t, genesis.DefaultParameters(), stakes...).warmUp()
			w.drop(stake.SetOf(2, 3, 4, 5, 6, 7), true)
			fail(w.machines[0])
			fail(w.machines[1])
			for range 4 {
				expectTransfer(t, w, promisedWait)
			}
		})
	}
}

func (m *machine) starveLedgerNode() {
	m.ledgerCores = 0.00001
	m.ledgerNode.program.Limit(m.ledgerCores)
}

// Fifteen of twenty are relays. Six of them are away, and the others need the ledger node of the seventh.
func TestAStallForWantOfALedgerNodeIsBlamedOnIt(t *testing.T) {
	for name, life := range map[string]time.Duration{"it never vouches": briefLife, "it vouches now and then": 250 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			w := running(t, 4, slices.Insert(slices.Repeat([]uint64{5}, 18), 6, 10)...) // Validator 6 has more than the slack.
			w.drop(stake.SetOf(0, 1, 2, 3, 4, 5), true)
			w.run(promisedWait)
			w.machines[6].keepCrashing(life, 15*time.Second)
			named := false
			for end := w.now + 25*time.Second; w.now < end; w.run(10 * time.Millisecond) {
				for _, m := range w.machines[7:] {
					if reason := m.process.engine.Status().Reason(); strings.Contains(reason, "a third of the stake") {
						t.Fatalf("%v says: %s", m, reason)
					}
				}
				named = named || strings.Contains(w.machines[7].ledgerNode.ledger.Status().Reason(), "out of reach: 1, of which validator 6")
			}
			if !named {
				t.Error("no status names the ledger node")
			}
		})
	}
}

// The validators that are connected hold 70% of stake, and the ledger nodes that run hold 65%.
func TestTransfersAreOnTimeThoughASmallLedgerNodeKeepsCrashingInAnOutage(t *testing.T) {
	w := running(t, 4, 30, 35, 30, 5)
	w.drop(stake.SetOf(0), true)
	w.machines[3].keepCrashing(briefLife, time.Hour)
	w.run(5 * time.Second)
	expectTransfer(t, w, promisedWait)
}

// The validators that are connected hold 70% of stake, and the ledger nodes that keep up hold 34%.
func TestTransfersAreOnTimeThoughANeededLedgerNodeIsVerySlow(t *testing.T) {
	if openbug.Fails(t, 83, "a transfer is confirmed") {
		return
	}
	w := running(t, 4, 30, 36, 17, 17)
	w.drop(stake.SetOf(0), true)
	w.machines[1].starveLedgerNode()
	w.run(5 * time.Second)
	expectTransfer(t, w, promisedWait)
}
