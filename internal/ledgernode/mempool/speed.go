package mempool

import (
	"math"
	"time"
)

const (
	// windowTime is how much work relays let wait for a block. It must cover a block interval and the time to ratify the
	// block, or the window would hold back relays that can keep up. For slower votes, see overhead.go.
	windowTime = 5 * time.Second
	// speedHalfLife is how much of some work it takes for a measurement of its speed to count half.
	speedHalfLife = 500 * time.Millisecond
	// The process may have been paused during a job. So one is believed to have taken maxMeasured at most, or mostSurprise
	// times what was expected if that is longer.
	maxMeasured, mostSurprise = 2 * time.Second, 4
	// untimedLoad is about 50,000 payments, which a tenth of a core executes in 2 s.
	untimedLoad = 8 * MaxSize
)

// A speedometer measures how long one kind of work takes for each byte of load. It goes by the clock, and so counts
// whatever else is competing for the processors. Time in which there is no such work doesn't count.
type speedometer struct {
	// load is the bytes that were dealt with, and seconds is how long they took. Both fade, so that recent work counts most.
	load, seconds float64
}

// newSpeedometer starts from a guess of the load in a second, which the first measurements outweigh.
func newSpeedometer(guess int) speedometer {
	seconds := min(0.05, 2*MaxSize/float64(guess))
	return speedometer{load: float64(guess) * seconds, seconds: seconds}
}

func (s *speedometer) add(load int, took time.Duration) {
	seconds := min(took, max(maxMeasured, mostSurprise*s.timeFor(load))).Seconds()
	fade := math.Exp2(-seconds / speedHalfLife.Seconds())
	s.load, s.seconds = s.load*fade+float64(load), s.seconds*fade+seconds
}

func (s *speedometer) secondsPerByte() float64 { return s.seconds / s.load }

func (s *speedometer) timeFor(load int) time.Duration {
	return time.Duration(float64(load) * s.secondsPerByte() * float64(time.Second))
}

// Executed tells the pool how long the ledger took to execute a block with these batches.
func (p *Pool) Executed(batches []*Batch, took time.Duration) {
	load := 0
	for _, batch := range batches {
		load += batch.Load
	}
	if load >= MaxSize { // The time of a smaller block says little about that of each instruction.
		p.executing.add(load, took)
	}
}

// A throughput is how much load the chain has lately got through in a second, from a block's proposal until its closing block
// was ratified. Its fields halve with each pair.
type throughput struct{ load, seconds float64 }

func (t *throughput) add(load int, took time.Duration) {
	t.load, t.seconds = t.load/2+float64(load), t.seconds/2+took.Seconds()
}

func (t *throughput) perSecond() float64 {
	if t.seconds == 0 {
		return 0
	}
	return t.load / t.seconds
}

func (p *Pool) secondsPerByte() float64 {
	return p.checker.speed.secondsPerByte() + p.executing.secondsPerByte()
}

// timeFor is how long this relay takes to check and execute some load.
func (p *Pool) timeFor(load int) time.Duration {
	return p.checker.speed.timeFor(load) + p.executing.timeFor(load)
}

// window is the load that honest relays together let wait in their bulk lanes: what this one can check and execute in
// windowTime, up to three blocks. The rest of a backlog waits at the desks, where it costs nothing.
//
// The chain needs only the quicker relays. So a slow one goes by the chain's speed, or it would turn desks away and propose
// small blocks while there is room.
func (p *Pool) window() int {
	speed := max(1/p.secondsPerByte(), p.throughput.perSecond())
	return max(int(min(windowTime.Seconds()*speed, float64(3*p.limits.block))), p.limits.unpaid/16, MaxSize)
}

// MemoryPerLoad is how many bytes a ledger node takes for each byte of load, from its arrival until its receipts have gone.
// journal/memory-under-load.md has the measurements.
const MemoryPerLoad = 12

// memoryWindow is the load that may wait in the lanes, by the spare memory. Batches that have left the lanes count against it,
// since they take most of their memory only as they are executed.
func (p *Pool) memoryWindow() int {
	if p.SpareMemory == nil {
		return math.MaxInt
	}
	ordered := max(p.shelf.comingLoad-p.lanes.load, 0)
	return max(p.SpareMemory()/MemoryPerLoad-ordered, MaxSize)
}

// intakeWindow bounds what this relay takes from desks. What it proposes doesn't go by its memory: it must hold what others
// have taken anyway, and they would refuse a block that left that out.
func (p *Pool) intakeWindow() int {
	unexplained := p.overdue() - p.checker.speed.timeFor(p.lanes.load) // A candidate may be waiting for just those checks.
	return min(p.stretchedWindow(p.overhead.latest(unexplained)), p.memoryWindow())
}

// memberWindow is the most that a member may have in the bulk lanes, for each unit of its weight: what one block takes. A stall
// stretches the window for the backlogs of all, and one member's would otherwise fill the first blocks after it.
//
// A flood otherwise grows by steps, and each is timed. But a process with a quota of processor time does short jobs at full
// speed, and a relay that has had only small blocks has timed none. So while a block is overdue, the relay trusts its speed only
// for twice the load that it has lately timed.
func (p *Pool) memberWindow() int {
	most := p.stretchedWindow(p.overhead.lasting()) / 2
	if p.overdue() > 0 {
		return min(most, max(2*int(p.executing.load), untimedLoad))
	}
	return most
}
