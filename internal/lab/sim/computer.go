package sim

import (
	"time"

	"github.com/tidewater-clearing/tidewater/internal/lab/sim/cores"
	"github.com/tidewater-clearing/tidewater/internal/lab/sim/costs"
)

// perByte makes a computer send 1 Gbit/s.
const perByte = 8 * time.Nanosecond

// A computer is what the processes of one or more machines share: cores, and a connection to the network.
type computer struct {
	*cores.Computer
	world *world
	// outward and inward are the threads of the tunnel that all packets pass through in a virtual machine. They are nil on any other.
	outward, inward *cores.Queue
	// sendingUntil is when the last packet will have left.
	sendingUntil time.Duration
}

func (w *world) newComputer(count int, slowness float64) *computer {
	return &computer{Computer: cores.NewComputer(&w.eventQueue, count, slowness), world: w}
}

// carry takes a packet to another computer, or to another process on this one. The delay is that of the way between them.
func (c *computer) carry(to *computer, size int, delay time.Duration, arrive func()) {
	w := c.world
	if to == c {
		w.after(delay, arrive)
		return
	}
	c.pass(c.outward, size, func() {
		c.sendingUntil = max(c.sendingUntil, w.now) + perByte*time.Duration(size)
		w.at(c.sendingUntil+delay, func() { to.pass(to.inward, size, arrive) })
	})
}

// exchange has two computers' tunnels spend their time on small packets that carry no message.
func (c *computer) exchange(with *computer, packets int) {
	if with == c {
		return
	}
	for range packets {
		c.pass(c.outward, 0, nothing)
		with.pass(with.inward, 0, nothing)
	}
}

func (c *computer) pass(tunnel *cores.Queue, size int, then func()) {
	if tunnel == nil {
		then()
	} else {
		tunnel.Run(c.world.meter.Tunnel+costs.ForBytes(c.world.meter.TunnelKilobyte, size), then)
	}
}

// spend has one of the process's threads do some work, and charges it to an activity. It then calls then, unless the
// process has died, and once it isn't paused.
func (p *process) spend(thread worker, activity costs.Activity, work time.Duration, then func()) {
	p.bill.Time[activity] += work
	thread.Run(work, func() { p.whenAwake(then) })
}

// A worker is a thread or a queue.
type worker interface {
	Run(work time.Duration, then func())
}

// metered runs some of the validator's code, and returns the time that the meter has charged for it.
func (p *process) metered(code func()) time.Duration {
	w := p.world
	w.current, w.meter.Spent = p, costs.Bill{}
	code()
	total := w.meter.Spent.Total()
	if total > 0 {
		p.bill.Add(&w.meter.Spent, 1)
	}
	return total
}
