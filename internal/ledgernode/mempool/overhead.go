package mempool

import "time"

// When a quorum must wait for its slowest machines, a pair takes many seconds however little is in it. A window of windowTime
// would then leave the ledgers idle most of the time, and turn away desks whose rows they have time for. So the window
// stretches with the part of a pair that no load explains. journal/slow-votes.md has the measurements.
const (
	// stretchPerOverhead makes a block's work, which is half of the window, twice the overhead. mostStretch bounds the factor.
	stretchPerOverhead, mostStretch = 4, 4
	// slowestPeer is how many times longer than this relay the chain may take to execute a block, before that is overhead.
	// If a quick relay took the others' work for overhead, each of its blocks would be larger than the last.
	slowestPeer = 4
)

// An overhead is how much longer than an interval a pair's two halves took, beyond their work.
type overhead struct {
	// pairs are the last two, and sofar is the first half of the next.
	pairs [2]time.Duration
	sofar time.Duration
}

func (o *overhead) noteHalf(isClosing bool, excess time.Duration) {
	if excess = max(excess, 0); isClosing {
		o.pairs, excess = [2]time.Duration{o.sofar + excess, o.pairs[0]}, 0
	}
	o.sofar = excess
}

// stretch goes by the quicker of the last two pairs, since a single outage says nothing of the next pair.
func (o *overhead) stretch() float64 {
	return min(1+stretchPerOverhead*min(o.pairs[0], o.pairs[1]).Seconds()/windowTime.Seconds(), mostStretch)
}

// timeHalf takes a newly ratified block, and the load of its pair.
func (p *Pool) timeHalf(isClosing bool, load int) {
	work := p.checker.speed.secondsPerByte()
	if isClosing {
		work = slowestPeer * p.executing.secondsPerByte()
	}
	excess := p.now.Sub(p.chain.tipAt) - p.limits.interval - time.Duration(work*float64(load)*float64(time.Second))
	if p.isCongested() { // Then it is the load that the links are slow with.
		excess = 0
	}
	p.overhead.noteHalf(isClosing, excess)
}

// stretchedWindow is what this relay takes and proposes by. It judges other relays' blocks by the plain window, since one
// that has just returned knows of no overhead.
func (p *Pool) stretchedWindow() int {
	return max(int(min(float64(p.window())*p.overhead.stretch(), float64(3*p.limits.block))), p.window())
}
