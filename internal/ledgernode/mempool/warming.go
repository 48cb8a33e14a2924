package mempool

import (
	"time"

	"github.com/tidewater-clearing/tidewater/internal/machine/timer"
)

// A relay that has just opened its ledger holds none of what waits. One that has just caught up has checked none, and one whose
// checks have long lagged has little left after each block. If such a relay proposed at once, its candidate would be empty, and
// would beat the full ones, which take time to fetch and check. So it first warms up.
//
// It doesn't wait for a whole backlog, nor propose one in a stall. The relays that open last must fetch and check the first block
// before anything moves, and they can do the rest while that is voted on.
const (
	// leastWarming is for desks and peers to make their links, and idleWarming for them to bring anything at all.
	leastWarming, idleWarming = time.Second, 2 * time.Second
	// mostWarming ends the wait for checks.
	mostWarming = 3 * time.Second
	// The block that ends a stall has 1/firstShare of the usual room. A stall is stallIntervals without a block.
	firstShare, stallIntervals = 8, 5
)

// BeginWarming says that the ledger has caught up for the first time. Until then no desk is served.
func (p *Pool) BeginWarming(now time.Time) { p.warmingFrom = now }

// warmAt returns when to look again whether the relay has warmed up, or zero if it has.
func (p *Pool) warmAt() time.Time {
	var end time.Time
	coldAt := p.checker.restedAt
	if p.chain.knownRound > 0 { // Otherwise it has been there since the network began.
		if end, coldAt = p.warmingFrom.Add(leastWarming), timer.Later(coldAt, p.warmingFrom); p.lanes.load == 0 {
			end = p.warmingFrom.Add(idleWarming)
		}
	}
	if p.checker.hasLaggedFor(p.limits.interval) {
		coldAt = timer.Later(coldAt, p.chain.tipAt)
	}
	if last := coldAt.Add(mostWarming); p.now.Before(last) && p.hasLittleToPropose() {
		end = timer.Later(end, last)
	}
	if !p.now.Before(end) {
		return time.Time{}
	}
	return timer.Earlier(end, p.now.Add(catchUpPoll))
}

// hasLittleToPropose reports whether this relay could name neither a full block nor half of what waits.
func (p *Pool) hasLittleToPropose() bool {
	load := 0
	for _, h := range p.proposable() {
		load += h.Load
	}
	return load < min(p.bulkRoom(), p.lanes.load/2)
}

// HasOpenedInStall reports whether the chain has stood still since before this relay caught up. Nobody refuses a small block then:
// those who saw the stall excuse every ticket, and the others have held nothing for long enough.
func (p *Pool) HasOpenedInStall() bool {
	dated := p.FinalTime
	if blocks := p.chain.ratified; len(blocks) > 0 {
		dated = blocks[len(blocks)-1].Time
	}
	// It hears of the old tip at about the time that it has caught up.
	return p.chain.knownRound > 0 && p.chain.tipAt.Before(p.warmingFrom.Add(leastWarming)) &&
		p.TrueTime(p.now).Sub(time.UnixMilli(int64(dated))) > stallIntervals*p.limits.interval
}
