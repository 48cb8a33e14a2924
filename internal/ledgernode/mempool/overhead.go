package mempool

import "time"

// When a quorum must wait for its slowest machines, a pair takes many seconds however little is in it. A window of windowTime
// would then leave the ledgers idle most of the time, and turn away desks whose rows they have time for. So the window
// stretches with a pair's overhead, which is the time that no load explains. journal/slow-votes.md has the measurements.
const (
	// stretchPerOverhead adds twice the overhead to a block's work, which is half of the window. mostStretch bounds the factor.
	stretchPerOverhead, mostStretch = 4, 4
	// slowestPeer is how many times longer than this relay the chain may take to execute a block, before that is overhead.
	// If a quick relay took the others' work for overhead, each of its blocks would be larger than the last.
	slowestPeer = 4
)

// An overhead is how much longer than an interval each of a pair's two blocks took to ratify, beyond the work on its load.
type overhead struct {
	// pairs are the last two, and sofar is the first half of the next.
	pairs [2]time.Duration
	sofar time.Duration
	// executing is what the last block of transfers may take, until its closing block has been ratified.
	executing time.Duration
}

// lasting goes by the quicker of the last two pairs, since a single outage says nothing of the next pair.
func (o *overhead) lasting() time.Duration { return min(o.pairs[0], o.pairs[1]) }

// latest is the last pair's, or that of the pair under way if its next block is so much overdue.
func (o *overhead) latest(overdue time.Duration) time.Duration {
	return max(o.pairs[0], o.sofar+max(overdue-o.executing, 0))
}

// overdue is how much longer than an interval ago the last block was ratified. On full links it is the load that is slow, so there it is 0.
func (p *Pool) overdue() time.Duration {
	if p.isCongested() {
		return 0
	}
	return p.now.Sub(p.chain.tipAt) - p.limits.interval
}

// timeTransfers and timeClosing are called as a pair's two blocks are ratified.

func (p *Pool) timeTransfers(load int) {
	p.overhead.sofar = max(p.overdue()-p.checker.speed.timeFor(load), 0)
	p.overhead.executing = slowestPeer * p.executing.timeFor(load)
}

func (p *Pool) timeClosing() {
	o := p.overhead
	p.overhead = overhead{pairs: [2]time.Duration{o.sofar + max(p.overdue()-o.executing, 0), o.pairs[0]}}
}

// stretchedWindow is what this relay takes and proposes by. It judges other relays' blocks by the plain window, since one
// that has just returned knows of no overhead.
func (p *Pool) stretchedWindow(overhead time.Duration) int {
	window, stretch := p.window(), min(1+stretchPerOverhead*overhead.Seconds()/windowTime.Seconds(), mostStretch)
	return max(min(int(float64(window)*stretch), 3*p.limits.block), window)
}
