package trades

import (
	"iter"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/btree"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// A short trade queues for the one position that it lacks, and costs nothing until that position is credited. Even then
// only the trades that the new balance covers are touched: a queue is sorted by priority, day and size, so one seek
// passes over all of a day's trades that are too large. So a credit of one unit to a position that 100,000 trades lack
// costs a seek or two.
//
// Each position offers the first trade that it covers, and the clock tries the foremost offer. So no trade is tried
// while one of higher priority is covered.

// ready has every position that covers a trade in its queue, and perhaps others.
type ready struct {
	// stirred are the positions whose offers have yet to be looked up.
	stirred btree.Set[stirredKey]
	// offers may be out of date, but then the position's true offer comes later, or is here too.
	offers btree.Set[offerKey]
}

// A stirredKey is a position, behind the highest priority that its offer may have.
type stirredKey [3]uint64

// An offerKey is a position, behind the precedence of its offer.
type offerKey [6]uint64

func (k offerKey) priority() instruction.Priority { return priorityOf(k[0] >> dayBits) }

func (t *trade) offerKey() offerKey {
	p, lacks := t.precedence(), wordsOf(t.lacks())
	return offerKey{p[0], p[1], p[2], p[3], lacks[0], lacks[1]}
}

func (r *ready) stir(key state.PositionKey, priority instruction.Priority) {
	words := wordsOf(key)
	r.stirred.Add(stirredKey{rankOf(priority), words[0], words[1]})
}

// Credited sees to it that the trades which wait for a position, if there are any, are tried again.
func (x *Run) Credited(at state.Place) {
	r := x.register
	r.owesCycle = r.owesCycle || r.wasMadeUp && x.queues.short.Len() > 0
	x.stirQueueOf(at)
}

func (x *Run) stirQueueOf(at state.Place) {
	if x.queues.short.Len() == 0 {
		return
	}
	key := state.PositionKey{Party: state.Party{Member: at.Member, Account: at.Account}, Asset: x.Assets.Codes[at.Asset]}
	if head, lacked := x.queues.seekShort(queueHead(key)); lacked {
		x.register.stir(key, head.priority())
	}
}

// covered yields, in order, the keys in a position's queue whose trades need no more than is available.
func (x *Run) covered(key state.PositionKey, available func() uint64) iter.Seq[shortKey] {
	return func(yield func(shortKey) bool) {
		next, found := x.queues.seekShort(queueHead(key))
		if !found {
			return
		}
		for most := available(); found; next, found = x.queues.seekShort(next) {
			x.Charge(state.SeekWork)
			if next.need() > most {
				next = next.needing(most)
			} else if yield(next) {
				next = next.successor()
			} else {
				return
			}
		}
	}
}

// offerOf returns the first trade in a position's queue that the position covers, or nil.
func (x *Run) offerOf(key state.PositionKey) *trade {
	x.Charge(state.SeekWork)
	for first := range x.covered(key, func() uint64 { return x.Balance(key) }) {
		return x.register.trade(first.number())
	}
	return nil
}

// file notes a position's offer, if it has one. An offer below the priority in hand would be long out of date at its
// turn, so it is looked up again then.
func (r *ready) file(offer *trade, inHand instruction.Priority) {
	switch {
	case offer == nil:
	case offer.urgency() < inHand:
		r.stir(offer.lacks(), offer.urgency())
	default:
		r.offers.Add(offer.offerKey())
	}
}

// retryNext takes a step towards trying the foremost offer. It reports false if no trade of at least some priority is covered.
func (x *Run) retryNext(least instruction.Priority) bool {
	r := &x.register.ready
	offer, _, offered := r.offers.First()
	if offered {
		least = offer.priority()
	}
	if next, _, found := r.stirred.First(); found && priorityOf(next[0]) >= least {
		r.stirred.Remove(next)
		r.file(x.offerOf(positionWords(next[1:]).key()), priorityOf(next[0]))
		return true
	}
	if !offered {
		return false
	}
	r.offers.Remove(offer)
	t := x.offerOf(positionWords(offer[4:]).key())
	if t == nil || t.offerKey() != offer {
		r.file(t, least)
		return true
	}
	if !x.stopUnlessLive(t) {
		x.retry(t)
	}
	for leg := range t.moving {
		r.file(x.offerOf(leg.from), least)
	}
	return true
}

// retry tries a queued trade. One that has fallen due in this cycle is told nothing of a shortage yet.
func (x *Run) retry(old *trade) {
	if old.hasLinks() {
		x.consider(old, true)
		return
	}
	t := *old
	outcome, progress := x.try(&t, x.deliverable(&t), true)
	if !outcome.Ended() && outcome != instruction.RepoOpened && outcome != instruction.Locked && outcome != instruction.Failing {
		x.countMiss(&t)
	}
	if outcome == t.lacking && (old.step == instruction.AwaitingDate || old.step == instruction.AwaitingLink && !t.wait) {
		t.step, outcome = old.step, old.step
	}
	x.reportIfNew(old, &t, outcome, progress)
}

const (
	// A miss is a retry that leaves its trade open. Entering a trade pays for freeMisses.
	freeMisses = 3
	// firstRest is in milliseconds. Each rest is four times as long as the last, up to the mostRests-th.
	firstRest, mostRests = 2000, 16
)

// countMiss has a trade rest outside its queue, once it and the member that is short have used up their misses.
// Otherwise two transfers could have all of a member's trades tried in every block, by bringing them one leg at a time.
func (x *Run) countMiss(t *trade) { x.chargeMiss(t, t.lacks().Member) }

func (x *Run) chargeMiss(t *trade, member uint32) {
	if t.misses < freeMisses {
		t.misses++
		return
	}
	share := x.register.ownShare(member)
	if share.misses++; share.misses > x.Limits.Misses {
		last := t.lapse
		if t.cutOff != 0 && x.Protocol >= 3 {
			last = min(last, t.cutOff-1)
		}
		t.wakes = x.Now + max(min(firstRest<<(2*t.rests), (last-x.Now)/2), 1)
		t.rests = min(t.rests+1, mostRests)
	}
}

// reprice returns the trade that takes a short trade's place, if its seller holds fewer securities than when the
// buyer could not pay for them. A smaller part costs less, so it may be covered by now. If the seller has too little for
// any part, the trade waits for securities again: at the old price, no queue would show when a smaller part is covered.
func (x *Run) reprice(old *trade) *trade {
	if !old.partial || old.lacking != instruction.AwaitingCash {
		return old
	}
	t := *old
	switch price := max(x.deliverable(old).Amount, 1); {
	case x.Balance(state.PositionKey{Party: t.seller, Asset: t.bond}) < t.leastPart():
		t.lacking, t.need = instruction.AwaitingSecurities, t.leastPart()
	case price < t.need:
		t.need = price
		x.register.stir(t.lacks(), t.urgency())
	default:
		return old
	}
	if t.step != instruction.AwaitingDate {
		t.step = t.lacking
	}
	x.reportIfNew(old, &t, t.step, t.progress())
	return x.register.trade(t.number)
}
