package mempool

import (
	"time"

	"github.com/tidewater-clearing/tidewater/internal/machine/timer"
)

// A relay that has just opened its ledger holds none of what waits, and one that has just caught up has checked none. If it
// proposed at once, its candidate would be empty, and would beat the full ones, which take time to fetch and check. So it first
// warms up. To the network that is as if its ledger had taken a little longer, and no candidate has a say in it.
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
	end := p.warmingFrom.Add(leastWarming)
	switch {
	case p.chain.knownRound == 0: // The network is new.
		return time.Time{}
	case p.lanes.load == 0:
		end = p.warmingFrom.Add(idleWarming)
	case p.isShortOfChecks() && p.lanes.load-p.checker.uncheckedLoad() < min(p.window()/busyShare, p.bulkRoom()):
		end = timer.Later(p.warmingFrom, p.checker.restedAt).Add(mostWarming)
	}
	if !p.now.Before(end) {
		return time.Time{}
	}
	return timer.Earlier(end, p.now.Add(catchUpPoll))
}

// hasOpenedInStall reports whether the chain has stood still since before this relay caught up. Nobody refuses a small block then:
// those who saw the stall excuse every ticket, and the others have held nothing for long enough.
func (p *Pool) hasOpenedInStall() bool {
	dated := p.FinalTime
	if blocks := p.chain.ratified; len(blocks) > 0 {
		dated = blocks[len(blocks)-1].Time
	}
	return p.chain.knownRound > 0 && !p.chain.tipAt.After(p.warmingFrom) &&
		p.TrueTime(p.now).Sub(time.UnixMilli(int64(dated))) > stallIntervals*p.limits.interval
}
