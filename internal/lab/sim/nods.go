package sim

import (
	"time"

	"github.com/tidewater-clearing/tidewater/internal/lab/sim/costs"
)

// No simulated connection goes silent, so a nod tells nobody anything. But it costs a packet, and so a Play has them.

// nodAfter is how long package peer owes an answer before it nods, on average.
const nodAfter = 1250 * time.Millisecond

// oweAnswer has a link nod, unless something else is sent on it first.
func (p *process) oweAnswer(l *link) {
	if l.owedAt != 0 || p.world.play == nil {
		return
	}
	since := p.world.now
	l.owedAt = since
	p.after(nodAfter, func() {
		if l.owedAt == since {
			l.owedAt = 0
			p.nod(l)
		}
	})
}

func (p *process) nod(l *link) {
	if l.remote == nil {
		return
	}
	p.spend(p.writer, costs.Packets, p.world.meter.Send, func() {
		if l.remote != nil {
			p.bill.Count[costs.PacketsSent]++
			p.world.census.add(p.machine, l.remote.machine, "nod", 1)
			p.transmit(l, &l.queues[0], packet{})
		}
	})
}
