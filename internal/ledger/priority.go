package ledger

import (
	"cmp"
	"iter"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/netting"
)

// A position's queue puts its short trades in order of priority. But other trades can debit that position too: one that
// falls due, one that is netted, and one that was waiting for its other leg. Say that A has a payment of 100 at top
// priority and one of 150 at normal priority, and a coupon brings it 150. Netting would choose the larger. So whatever
// the ledger tries by itself first gives way to the short trades of higher priority.

// outranker returns the trade that t must give way to, or nil. That is one of higher priority, which waits for a
// position that t would debit, and for which that position holds enough.
func (x *execution) outranker(t *trade, work *int) *trade {
	for _, leg := range t.legs() {
		if leg.quantity == 0 || !x.isWantedAbove(leg.from, t.priority) {
			continue
		}
		if first := x.firstCovered(queueHead(leg.from), work); first != nil && first.priority > t.priority {
			return first
		}
	}
	return nil
}

// An urgentKey is a position, behind the highest priority that a trade which it covers may have.
type urgentKey [3]uint64

func (x *execution) noteUrgent(key positionKey, priority instruction.Priority) {
	if priority > instruction.Normal {
		x.urgent.add(urgentKey{rankOf(priority), key.word(), key.asset})
	}
}

// retryAbove tries the short trades of more than some priority that this block's credits have covered, out of turn.
//
// A trade is in one queue only. A DVP that lacks both legs waits for the seller's bonds, and nothing shows that it
// wants the buyer's cash. So once the bonds have come, it must be tried before any lesser trade that could take the cash.
// A member that has used up its own allowance for that, and the common one, waits for its turns.
func (x *execution) retryAbove(priority instruction.Priority) {
	for {
		next, found := x.urgent.seek(urgentKey{})
		if !found || priorityOf(next[0]) <= priority {
			return
		}
		key, lower, limit := positionWords(next[1:]).key(), priorityOf(next[0])-1, x.ledger.Limits.Work
		switch {
		case x.outOfTurn >= hurriedRetryWork*limit && x.outOfTurnBy[key.member] >= limit/outOfTurnShares:
			x.urgent.remove(next)
			x.noteRetryBacklog()
		case !x.coversAbove(key, lower):
			x.urgent.remove(next)
			x.noteUrgent(key, lower)
		default:
			work := tryWork
			if !x.tryAgain(x.foremost(x.firstCovered(queueHead(key), &work), &work)) {
				x.urgent.remove(next)
			}
			x.outOfTurn += work
			x.outOfTurnBy[key.member] += work
		}
	}
}

// coversAbove reports whether a position holds enough for a short trade of more than some priority that lacks it. It
// is quick however many days' trades are in the queue.
func (x *execution) coversAbove(key positionKey, priority instruction.Priority) bool {
	return x.isWantedAbove(key, priority) && x.leastNeedsOf(key)[priority] <= x.balance(key)
}

// isWantedAbove reports whether a short trade of more than some priority lacks a position.
func (x *execution) isWantedAbove(key positionKey, priority instruction.Priority) bool {
	head, found := x.queues.seekShort(queueHead(key))
	return found && head.priority() > priority
}

// foremost returns the trade to try in t's place, which is t itself if it has nothing to give way to.
func (x *execution) foremost(t *trade, work *int) *trade {
	if ahead := x.outranker(t, work); ahead != nil {
		return x.foremost(ahead, work)
	}
	return t
}

// tryDue tries a trade that has fallen due, after those that it gives way to. It postpones the trade if those can't all
// be tried now, or if the backlog could change the outcome.
func (x *execution) tryDue(t *trade) {
	if !x.giveWay(t) || x.isHeldBack(t) || x.awaitsBacklog(t) {
		x.postpone(t)
	} else {
		x.proceed(t)
	}
	delete(x.backlog.inHand, t.number)
}

// giveWay tries the short trades that outrank a due trade, and reports whether the due one may be tried. If one of
// them is held back, or the cycle has no more time for them, that is up to mayGoAhead.
func (x *execution) giveWay(t *trade) bool {
	for x.retryAbove(t.priority); x.mustGiveWay(t); x.retryAbove(t.priority) {
		if x.givingWay >= hurriedRetryWork*x.ledger.Limits.Work {
			x.backlog.cutShort = true
			return x.mayGoAhead(t)
		}
		x.givingWay += tryWork
		if !x.tryAgain(x.foremost(t, &x.givingWay)) {
			return x.mayGoAhead(t)
		}
	}
	return true
}

// mayGoAhead reports whether a due trade need wait no longer for the short trades that outrank it, which can be held back
// for 32 times as long. Its own postponements must have run out, and each position that it debits must hold enough for
// it and for all the trades of higher priority.
func (x *execution) mayGoAhead(t *trade) bool {
	if t.postponed.times < mostPostponements {
		return false
	}
	for leg := range t.moving {
		if addCapped(x.queues.wantedAbove(leg.from, t.priority), leg.quantity) > x.balance(leg.from) {
			return false
		}
	}
	return true
}

// mustGiveWay reports whether a short trade outranks t.
func (x *execution) mustGiveWay(t *trade) bool {
	for _, leg := range t.legs() {
		if leg.quantity > 0 && x.coversAbove(leg.from, t.priority) {
			return true
		}
	}
	return false
}

// leastNeeds has, for each priority, the least that a short trade of a higher one needs of some position, or 0.
type leastNeeds [instruction.Top]uint64

func (l *leastNeeds) include(short shortKey) {
	for below := range short.priority() {
		l[below] = min(cmp.Or(l[below], MaxPosition), short.need())
	}
}

// leastNeedsOf looks at the smallest trade of each priority and day in a position's queue, unless this block has done so.
func (x *execution) leastNeedsOf(key positionKey) *leastNeeds {
	if known := x.leastNeeds[key]; known != nil {
		return known
	}
	least := new(leastNeeds)
	for smallest := range x.queues.smallestUrgent(key, nil) {
		least.include(smallest)
	}
	x.leastNeeds[key] = least
	return least
}

// smallestUrgent yields the smallest trade of each priority above normal and each day in a position's queue, apart
// from the trades whose numbers are in except.
func (q *queues) smallestUrgent(key positionKey, except map[uint64]bool) iter.Seq[shortKey] {
	return func(yield func(shortKey) bool) {
		for first, found := q.seekShort(queueHead(key)); found && first.priority() > instruction.Normal; first, found = q.seekShort(first.needing(0)) {
			for next := range q.short.downFrom(first.needing(0)) {
				if !except[next.number()] && !yield(next) {
					return
				}
				if !except[next.number()] || next == first {
					break
				}
			}
		}
	}
}

// claimsOn returns, by priority, the claims on the positions that a set debits. Netting sees to the set's own trades,
// but only as wholes. So the claims stand for the other short trades with priority, and for those that allow parts.
// In a backlog those can be due trades too, which have not been tried alone and are in no queue.
func (x *execution) claimsOn(set *netSet) (claims [instruction.Top + 1][]netting.Candidate) {
	seenTo, looked := map[uint64]bool{}, make([]bool, len(set.positions))
	dueParts := map[int32][len(claims)]uint64{}
	for i, t := range set.trades {
		switch legs := set.legs[i]; {
		case t.priority == instruction.Normal:
		case !t.partial:
			seenTo[t.number] = true
		case legs.Securities.Quantity > 0 && legs.Cash.Quantity > 0:
			claims[t.priority] = append(claims[t.priority], t.claimOnBoth(legs))
		case legs.Securities.Quantity > 0 && !t.isShort():
			least := dueParts[legs.Securities.From]
			least[t.priority] = min(cmp.Or(least[t.priority], MaxPosition), t.leastPart())
			dueParts[legs.Securities.From] = least
		}
	}
	for i, t := range set.trades {
		for side, leg := range [...]netting.Leg{set.legs[i].Securities, set.legs[i].Cash} {
			if leg.Quantity == 0 || looked[leg.From] {
				continue
			}
			looked[leg.From] = true
			key, least := t.legs()[side].from, dueParts[leg.From]
			for short := range x.queues.smallestUrgent(key, seenTo) {
				least[short.priority()] = min(cmp.Or(least[short.priority()], MaxPosition), short.need())
			}
			for priority, need := range least {
				if need > 0 {
					claim := netting.Trade{Cash: netting.Leg{From: leg.From, Quantity: int64(need)}}
					claims[priority] = append(claims[priority], netting.Candidate{Trade: claim, Standing: netting.Claim, Member: key.member})
				}
			}
		}
	}
	return claims
}

// claimOnBoth returns a DVP's claim for a part. Its queue gives it a claim only on the leg that it lacks, so
// netting could bring it that one and spend the other. A separate claim on the other leg would not do: a DVP whose
// bonds never come would keep its buyer's cash out of netting for good.
func (t *trade) claimOnBoth(legs netting.Trade) netting.Candidate {
	price := t.need
	if t.step != instruction.AwaitingCash {
		price = max(t.part(t.leastPart()).Amount, 1)
	}
	whole := netting.Size{Securities: legs.Securities.Quantity, Cash: legs.Cash.Quantity}
	legs.Securities.Quantity, legs.Cash.Quantity = int64(t.leastPart()), int64(price)
	return netting.Candidate{Trade: legs, Standing: netting.Claim, Member: t.memberInTurn(), Whole: whole}
}

// reviseLeastNeeds is called whenever a trade changes.
func (x *execution) reviseLeastNeeds(old, next *trade) {
	if len(x.leastNeeds) == 0 {
		return
	}
	if old != nil && old.isShort() && old.priority > instruction.Normal {
		delete(x.leastNeeds, old.lacks())
	}
	if next != nil && next.isShort() && x.leastNeeds[next.lacks()] != nil {
		x.leastNeeds[next.lacks()].include(next.shortEntry().key())
	}
}
