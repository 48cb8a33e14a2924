package sim

import (
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/openbug"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/job"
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

// The validators that are connected hold 70% of stake, and the ledger nodes that run hold 65%.
func TestTransfersAreOnTimeThoughASmallLedgerNodeKeepsCrashingInAnOutage(t *testing.T) {
	if openbug.Fails(t, 105, "a transfer is confirmed") {
		return
	}
	w := running(t, 4, 30, 35, 30, 5)
	w.drop(stake.SetOf(0), true)
	var crash func()
	crash = func() {
		if ledgerNode := w.machines[3].ledgerNode; ledgerNode != nil {
			ledgerNode.end(false)
		}
		w.after(100*time.Microsecond, crash) // In a longer life it may, by luck, vouch for a block.
	}
	crash()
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
	w.machines[1].ledgerCores = 0.00001
	w.machines[1].ledgerNode.program.Limit(w.machines[1].ledgerCores)
	w.run(5 * time.Second)
	expectTransfer(t, w, promisedWait)
}
