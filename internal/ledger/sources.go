package ledger

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// A trade's sources are the due and the short trades that would credit what it lacks, those that would credit what
// they lack in their turn, and so on. If a set that has the trade can settle, then so can the part of that set which
// is the trade and its sources. So a backlog that has none of its sources is nothing to the trade.

// awaitsBacklog reports whether a due trade would lose its one try for want of what the backlog could bring.
func (x *execution) awaitsBacklog(t *trade) bool {
	return x.mayAwaitSources(t) && !x.isCovered(t) && (x.backlog.unnetted[t.number] || x.backlogCouldCover(t, x.backlog.ask(t.memberInTurn())))
}

// mayAwaitSources reports whether a trade has only one try, and can still be postponed.
func (x *execution) mayAwaitSources(t *trade) bool {
	return !t.wait && x.block.Time <= t.lapse && x.mayWait(t)
}

// backlogCouldCover reports whether a trade has a source in the backlog, or may have one.
func (x *execution) backlogCouldCover(t *trade, q *question) bool {
	sources, complete := x.sourcesOf(t, q)
	return !complete && x.awaitsUnseenSources(t) || slices.ContainsFunc(sources, func(source *trade) bool { return x.isInBacklog(source, t.priority) })
}

// awaitsUnseenSources reports whether a trade with too many sources to search is taken to have one in the backlog. A trade
// with priority holds back others while it waits, so retries, which are cheap to feed, are not reason enough for it.
func (x *execution) awaitsUnseenSources(t *trade) bool {
	return x.register.hasDueBacklog() || t.priority == instruction.Normal && x.register.hasFreshBacklog()
}

// isInBacklog reports whether a source has yet to have its turn, as a trade of some priority sees it. Once a backlog of
// due trades is over, that trade doesn't wait for a lesser one that may itself have to wait, perhaps for that very trade.
func (x *execution) isInBacklog(source *trade, priority instruction.Priority) bool {
	b := &x.backlog
	switch inHand, hasNetted := b.inHand[source.number], b.gathered != nil; {
	case inHand && !hasNetted && !b.unnetted[source.number]:
		// With no backlog, one that is late would have been tried before this cycle's trades with priority.
		return b.beforeNetting && x.isLate(source)
	case !inHand && !source.isShort() && !source.isPostponedDue():
		return true
	case !b.unnetted[source.number] && !x.isCovered(source):
		// It might settle together with others.
		return x.register.hasDueBacklog() && hasNetted && !b.gathered[source.number]
	}
	for leg := range source.moving {
		if source.priority < priority && !x.register.hasDueBacklog() && x.queues.wantedAbove(leg.from, source.priority) > 0 {
			return false
		}
	}
	return true
}

// sourcesOf returns those of a trade's sources that are within reach, and whether it has found all. If they could not
// cover the trade, it has none.
func (x *execution) sourcesOf(t *trade, q *question) (sources []*trade, complete bool) {
	found, searched, complete := x.searchSources(t, q)
	if found = x.withinReach(found, searched); len(found) == 0 || found[0] != t {
		return nil, true
	}
	return found[1:], complete
}

// searchSources searches breadth first. It returns the trade and its sources, and the positions of which it has seen
// every credit. It passes by a position that holds enough for all the debits that it has found.
func (x *execution) searchSources(t *trade, q *question) (found []*trade, searched map[positionKey]bool, complete bool) {
	found, searched = []*trade{t}, map[positionKey]bool{}
	seen, demand := map[uint64]bool{t.number: true}, map[positionKey]uint64{}
	for next := 0; next < len(found); next++ {
		for leg := range found[next].moving {
			if demand[leg.from] = addCapped(demand[leg.from], leg.quantity); searched[leg.from] || demand[leg.from] <= x.balance(leg.from) {
				continue
			}
			for number := range x.queues.crediting(leg.from, x.register.lastCycle) {
				if !q.mayLook() {
					return found, searched, false
				}
				if !seen[number] {
					found, seen[number] = append(found, x.register.trade(number)), true
				}
			}
			searched[leg.from] = true
		}
	}
	return found, searched, true
}

// reachRounds bounds the work of withinReach, which errs only by keeping a trade.
const reachRounds = 4

// withinReach drops the trades that exceed all that a searched position could get from the others, and then those that
// this has put out of reach.
func (x *execution) withinReach(trades []*trade, searched map[positionKey]bool) []*trade {
	for round, before := 0, 0; round < reachRounds && len(trades) != before; round++ {
		brought := map[positionKey]uint64{}
		for _, t := range trades {
			for leg := range t.moving {
				brought[leg.to] = addCapped(brought[leg.to], leg.quantity)
			}
		}
		exceeds := func(leg movement) bool {
			return searched[leg.from] && leg.quantity > x.balance(leg.from)+brought[leg.from]
		}
		before, trades = len(trades), slices.DeleteFunc(trades, func(t *trade) bool {
			legs := t.legs()
			if t.partial {
				legs[0].quantity, legs[1].quantity = t.leastPart(), t.part(t.leastPart()).Amount
			}
			return exceeds(legs[0]) || exceeds(legs[1])
		})
	}
	return trades
}
