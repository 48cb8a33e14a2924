package sim

import (
	"fmt"

	"github.com/tidewater-clearing/tidewater/internal/lab/sim/costs"
)

// An Effort is what consensus has taken of one validator.
type Effort struct {
	Sent, Received Packets
	// Checks counts the votes and certificates whose signatures it has verified.
	Checks int
}

// Packets are some packets, and the bytes in them.
type Packets struct{ Count, Bytes int }

// Peaks are the highest figures of Effort that any honest leaf, and any honest relay, had in one pair of heights. A
// pair is a block of transfers and its closing block.
type Peaks struct{ Leaf, Relay Effort }

func (p *Packets) add(bytes int) { p.Count, p.Bytes = p.Count+1, p.Bytes+bytes }

func (p *Packets) raiseTo(other Packets) {
	p.Count, p.Bytes = max(p.Count, other.Count), max(p.Bytes, other.Bytes)
}

func (e *Effort) raiseTo(other Effort) {
	e.Sent.raiseTo(other.Sent)
	e.Received.raiseTo(other.Received)
	e.Checks = max(e.Checks, other.Checks)
}

func (e Effort) String() string {
	return fmt.Sprintf("out %d packets %d KB, in %d packets %d KB, %d checks", e.Sent.Count, e.Sent.Bytes/1000, e.Received.Count, e.Received.Bytes/1000, e.Checks)
}

// watchPeaks returns Peaks that it keeps up to date from now on. A pair of heights ends when its closing block has
// the votes to be ratified.
func (w *world) watchPeaks() *Peaks {
	peaks, pair := new(Peaks), w.judge.ratified/2
	var look func()
	look = func() {
		if now := w.judge.ratified / 2; now > pair {
			pair = now
			w.takeEfforts(peaks)
		}
		w.after(lookEvery, look)
	}
	w.takeEfforts(new(Peaks))
	look()
	return peaks
}

func (w *world) takeEfforts(peaks *Peaks) {
	for _, m := range w.machines {
		checks := m.bill.Count[costs.VoteChecks]
		m.effort.Checks = checks - m.checksBefore
		switch {
		case m.faulty:
		case m.relay || m.process != nil && m.process.engine.Status().Relay: // One that a change promotes is a relay before its table votes.
			peaks.Relay.raiseTo(m.effort)
		default:
			peaks.Leaf.raiseTo(m.effort)
		}
		m.effort, m.checksBefore = Effort{}, checks
	}
}
