package ledger

import (
	"math"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// A cycle is the work that the ledger does for open trades when no instruction asks for it. It lapses the trades that
// are overdue, and nets those that have fallen due together with some that are short. It can take up to about a
// second, so it runs only in a block without instructions. Every block of transfers is followed by such a block, its
// closing block, whose results the transfers' receipts don't need.
//
// Trades that fall due are netted before they are tried one by one. Settling the easy ones first would spend cash and
// securities that a larger set could have made better use of.
//
// Netting can take only some tens of thousands of trades, its candidates. While few trades are short, all of them are
// candidates. Among a million, the ledger has to search for circles, such as A owing B, B owing C and C owing A, in
// which nobody can go first. It starts at one trade, finds the short trades that this trade's securities or cash would
// let settle, and goes on from those. If nobody is waiting for what a trade delivers, the search ends there at once.
// Searches start from the trades that are new, since a new trade may have closed a circle, and from the trades that a
// sweep passes, which in time are all the short trades.

// In milliseconds of the blocks' time.
const (
	// minCycleGap keeps cycles to a fraction of a processor, however short the block interval is.
	minCycleGap = 1000
	// These set the pause after a sweep: one millisecond for every 16 units of work that it did, and one for every 5
	// trades that it sent to be netted. So a sweep that found 10,000 candidates is followed by at least 2 s without a
	// sweep. That keeps sweeps to about a twentieth of a processor.
	sweepRate, nettingRate = 16, 5
)

// How much of each kind of work one block may do, in multiples of Limits.Work. One unit of work is about one seek in a
// queue.
const (
	timetableWork = 6
	// candidateWork bounds a cycle's candidates. It is above timetableWork, which bounds the trades that fall due, so
	// that there is room for the trades that follow finds too.
	candidateWork = timetableWork + 2
	sweepWork     = 4
	// A block with instructions has less time for retries, since desks are waiting for it.
	retryWork, hurriedRetryWork = 16, 4
)

// outOfTurnShares divides Limits.Work into the allowance that each member has for retries out of turn.
const outOfTurnShares = 8

// maxFollowWork bounds the search from one trade, and with it the circles that are found among very many trades.
const maxFollowWork = 256

// attendToTrades does a block's work for open trades, after its instructions. Only a block without instructions runs a cycle.
func (x *execution) attendToTrades() {
	x.passOnRevocations()
	if len(x.block.Bodies) > 0 {
		x.retry(hurriedRetryWork * x.ledger.Limits.Work)
		return
	}
	if x.register.isCycleDue(x.block.Time) {
		x.cycle()
	}
	x.retry(retryWork * x.ledger.Limits.Work)
}

func (r *register) isCycleDue(now int64) bool {
	return r.byNumber.size > 0 && now-r.lastCycle >= minCycleGap
}

// IsLongCycleDue reports whether an empty block may take a while to execute, if it follows the newest block and has the
// same time. It may if a cycle is due and many trades are open.
func (l *Ledger) IsLongCycleDue() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	tip := l.tip()
	return tip.register.isCycleDue(tip.time) && tip.register.byNumber.size >= l.Limits.Work/16
}

func (x *execution) cycle() {
	r := x.ownRegister()
	r.lastCycle, x.backlog.beforeNetting = x.block.Time, true
	due := x.takeTimetable()
	slices.SortFunc(due, byPrecedence)
	// Netting picks trades by value, and could give another trade what a trade with priority needs. So the due trades
	// with priority are first tried alone, and so are the short trades that those or a payout have covered.
	var rest []*trade
	for _, t := range due {
		if t.priority == instruction.Normal || x.isNettedFirst(t) {
			rest = append(rest, t)
		} else {
			x.tryDue(t)
		}
	}
	x.retry(hurriedRetryWork * x.ledger.Limits.Work)
	x.backlog.beforeNetting = false
	gathered := x.gather(rest)
	putOff := x.net(gathered.trades)
	x.backlog.gathered = gathered.has
	for _, t := range rest {
		// A trade that doesn't wait has only one try. So if netting has put it off, it stays due until its time is up,
		// or until it may go ahead.
		switch t = r.trade(t.number); {
		case t == nil:
		case t.wait || !putOff[t.number] || x.block.Time > t.lapse || x.mayGoAhead(t):
			x.tryDue(t)
		case t.priority > instruction.Normal && x.isCovered(t):
			// Netting may have put off others for its sake, and no retry would find it.
			x.tryDue(t)
		case x.mayWait(t):
			x.postpone(t)
		default:
			x.leaveDue(t)
		}
	}
	r.examined = r.numbered
}

// takeTimetable ends the trades that are overdue, and returns those that have fallen due.
func (x *execution) takeTimetable() (due []*trade) {
	r := x.register
	pivots, repeats := make([]timetableKey, len(r.shares)), make([]int, len(r.shares))
	for member := range pivots {
		pivots[member] = timetableHead(uint32(member), instruction.Top)
	}
	r.timetableTurn = r.inTurn(r.timetableTurn, timetableWork*x.ledger.Limits.Work, func(s *share) bool { return s.open > 0 }, func(member uint32) (work int, more bool) {
		next, found := x.queues.seekTimetable(pivots[member], x.block.Time)
		if !found {
			return 0, false
		}
		pivots[member] = next.successor()
		t := r.trade(next.number())
		if t.isPostponedDue() {
			repeats[member]++
		} else {
			repeats[member]--
		}
		if !x.applyDeferred(t) {
			due, x.backlog.inHand[t.number] = append(due, t), true
		}
		return 1, true
	})
	x.noteDueBacklog(pivots, repeats)
	return due
}

// candidates are the trades that one cycle hands to netting.
type candidates struct {
	trades []*trade
	has    map[uint64]bool
	// followed counts the trades whose credits gatherCovered has seen to.
	followed int
}

func (c *candidates) add(t *trade) bool {
	if c.has[t.number] {
		return false
	}
	c.trades, c.has[t.number] = append(c.trades, t), true
	return true
}

// gather chooses a cycle's candidates. It takes all the due trades and all the short trades if they are few enough to
// net, unless none is due and nothing has changed. Otherwise it takes the due trades, and the trades that follow reaches
// from three kinds of start: the due trades, the short trades that are new since the last cycle, and, if it is time,
// those that the sweep passes. To those it adds the trades that could change what netting should do with them.
func (x *execution) gather(due []*trade) *candidates {
	c, short, limit := &candidates{has: make(map[uint64]bool, len(due))}, x.queues.short.size, x.ledger.Limits.Work
	for _, t := range due {
		c.add(t)
	}
	all := len(due)+short <= candidateWork*limit && (len(due) > 0 || short == 0 || x.register.changedSinceSweep)
	if all {
		x.gatherAll(c)
	} else {
		x.searchFrom(c, due)
	}
	if !all || x.isBehind() {
		x.gatherFurther(c, due, all)
	}
	return c
}

// searchFrom adds what follow reaches from the due trades, from the new short trades and, if it is time, in a sweep.
func (x *execution) searchFrom(c *candidates, due []*trade) {
	r, limit, work := x.register, x.ledger.Limits.Work, 0
	for i := 0; i < len(due) && work < limit; i++ {
		work += x.follow(c, due[i])
	}
	for _, newest := range r.byNumber.downFrom([1]uint64{math.MaxUint64}) {
		if newest.number <= r.examined || work >= limit {
			break
		}
		work++
		if newest.isShort() && !c.has[newest.number] {
			work += x.follow(c, newest)
		}
	}
	if x.block.Time >= r.nextSweep {
		x.sweep(c)
	}
}

// gatherAll adds every short trade, and records that as a complete sweep.
func (x *execution) gatherAll(c *candidates) {
	r := x.register
	for key := range x.queues.short.all() {
		c.add(r.trade(key.number()))
	}
	for member := range r.shares {
		r.shares[member].unswept = 0
	}
	r.changedSinceSweep, r.nextSweep = false, x.block.Time+int64(x.queues.short.size/nettingRate)
}

// sweep calls follow for the next few of each member's short trades, going on from where the last sweep stopped. Once
// it has passed all of a member's short trades, it skips that member until something changes.
func (x *execution) sweep(c *candidates) {
	r, before, spent := x.register, len(c.trades), 0
	allowance := max(min(candidateWork*x.ledger.Limits.Work-before, sweepWork*x.ledger.Limits.Work), 1)
	for member := range r.shares {
		if s := &r.shares[member]; r.changedSinceSweep || s.unswept > s.short {
			s.unswept = s.short
		}
	}
	r.sweepTurn = r.inTurn(r.sweepTurn, allowance, func(s *share) bool { return s.unswept > 0 }, func(member uint32) (work int, more bool) {
		s := &r.shares[member]
		after := s.swept
		after.lacks.member, after.number = member, after.number+1
		next, found := x.queues.short.seek(after.key())
		if !found || next.lacks().key().member != member {
			next, _ = x.queues.short.seek(queueHead(positionKey{party: party{member: member}}))
		}
		t := r.trade(next.number())
		s.swept = t.shortEntry()
		s.unswept--
		if x.isOverpriced(t) {
			c.add(t)
		}
		work = 1 + x.follow(c, t)
		spent += work
		return work, s.unswept > 0
	})
	r.changedSinceSweep, r.nextSweep = false, x.block.Time+int64(spent/sweepRate+(len(c.trades)-before)/nettingRate)
}

// follow searches breadth first for trades that might be netted with `from`. If A's trade paid B, B could
// pay C, and C could pay A. Every short trade that is reached in this way becomes a candidate, and if
// there are any, so does `from`. The search stops at maxFollowWork, and returns the work that it spent.
func (x *execution) follow(c *candidates, from *trade) (work int) {
	brought := map[positionKey]uint64{}
	for reached := []*trade{from}; len(reached) > 0 && work < maxFollowWork; reached = reached[1:] {
		for _, leg := range reached[0].legs() {
			if leg.quantity == 0 {
				continue
			}
			brought[leg.to] = min(brought[leg.to]+leg.quantity, MaxPosition)
			for t := range x.covered(queueHead(leg.to), x.balance(leg.to)+brought[leg.to], &work) {
				c.add(from)
				if c.add(t) {
					reached = append(reached, t)
				}
				work++
				if work >= maxFollowWork {
					return work
				}
			}
		}
	}
	return work
}
