package sim

import (
	"fmt"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// ailments are what a workload's grey faults have done to a machine.
type ailments struct {
	// stutters counts the faults that have made it stutter, or ended that. Only the newest is in force.
	stutters int
	// packetLoss applies to all its links.
	packetLoss float64
	// lostLink is a machine that it can't reach, or nil.
	lostLink *machine
	// clockOffset is how wrong its clock is. A running node doesn't follow a jump, so it takes effect at the next start.
	// followedOffset is the part that has.
	clockOffset, followedOffset time.Duration
	// pausedByFault keeps a stutter from waking it.
	pausedByFault bool
}

// usualSync is the longest that a sound disk takes to sync.
const usualSync = 2 * time.Millisecond

// stutter plays both slow and stutter, as the bench does: by stopping the machine's processes over and over.
func (m *machine) stutter(fault workload.Fault) { m.stutterBy(fault.Duty()) }

func (m *machine) stutterBy(stopped, running time.Duration) {
	m.stutters++
	w, own := m.world, m.stutters
	var stop func()
	stop = func() {
		if m.stutters != own {
			return
		}
		resume := m.pause()
		w.after(stopped, func() {
			if !m.pausedByFault {
				resume()
			}
			w.after(running, stop)
		})
	}
	if stopped > 0 {
		w.after(w.upTo(running), stop)
	}
}

// slowDisk plays only the time of a sync, since the folded ledger writes far fewer bytes than a real one. A sync takes
// half of the disk's latency on average.
func (m *machine) slowDisk(fault workload.Fault) {
	m.disk.latency = usualSync + 2*fault.Sync.Duration()
}

func (m *machine) followClock() {
	m.skew, m.followedOffset = m.skew+m.clockOffset-m.followedOffset, m.clockOffset
}

// playFlood has each flooding member's client send overdrafts at its part of the rate. Unlike the bench's flooders,
// that client backs off when a relay asks it to.
func playFlood(w *world, fault workload.Fault) {
	const step workload.Millis = 100
	rows, made := &w.play.rows, 0
	for at := fault.At; at < fault.Until; at += step {
		w.at(w.play.zero+at.Duration(), func() {
			for ; made < fault.Rate*int(at+step-fault.At)/1000; made++ {
				member := fault.Members[made%len(fault.Members)]
				row := smallTransfer(member, at, fmt.Sprintf("flood-%d-%09d", fault.At, made))
				_ = rows.submit(rows.clients[member], rows.instruction(&row), func(*receipt.Ending, error) {}, nil) // Nobody awaits it.
			}
		})
	}
}
