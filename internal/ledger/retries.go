package ledger

import (
	"iter"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// A short trade queues for the one position that it lacks, and costs nothing until that position is credited. Even then
// only the trades that the new balance covers are touched: a queue is sorted by priority, day and size, so one seek
// passes over all of a day's trades that are too large. So a credit of one unit to a position that 100,000 trades lack
// costs a seek or two.
//
// Members take turns, one try each, until the block has done all the work that it may spend on retries. What is left
// waits for the next block. A member that keeps the ledger busy thus delays only itself.

// tryWork is how many units of work it counts as to try a trade. A seek counts as one.
const tryWork = 16

// noteChange is called for every position that is written.
func (x *execution) noteChange(at place, rises bool) {
	r := x.register
	if x.queues.short.size == 0 {
		return
	}
	if !r.changedSinceSweep {
		r = x.ownRegister()
		r.changedSinceSweep = true
	}
	if rises && r.shareOf(at.member).short > 0 {
		x.noteCredit(positionKey{party{at.member, at.account}, x.assets.codes[at.asset]})
	}
}

// noteCredit sees to it that the short trades which wait for a position, if there are any, are tried again.
func (x *execution) noteCredit(key positionKey) {
	if head, lacked := x.queues.seekShort(queueHead(key)); lacked {
		x.ownRegister().credited.add(key.words())
		x.noteUrgent(key, head.priority())
	}
}

// reprice returns the trade that takes a short trade's place, if its seller holds fewer securities than when the
// buyer could not pay for them. A smaller part costs less, so it may be covered by now. If the seller has too little for
// any part, the trade waits for securities again: at the old price, no queue would show when a smaller part is covered.
func (x *execution) reprice(old *trade) *trade {
	if !x.isOverpriced(old) {
		return old
	}
	t := new(*old)
	if x.lacksAnyPart(t) {
		t.step, t.need = instruction.AwaitingSecurities, t.leastPart()
		x.report(old, t, t.step, t.progress())
		return x.register.trade(t.number)
	}
	t.need = max(x.deliverable(t).Amount, 1)
	x.replace(old, t)
	x.noteCredit(t.lacks())
	// It has moved back in its queue, so a sweep that is under way may pass it twice, and stop short of another.
	x.register.changedSinceSweep = true
	return t
}

func (x *execution) isOverpriced(t *trade) bool {
	return t.partial && t.step == instruction.AwaitingCash && (x.lacksAnyPart(t) || max(x.deliverable(t).Amount, 1) < t.need)
}

func (x *execution) lacksAnyPart(t *trade) bool {
	return x.balance(positionKey{t.seller, t.bond}) < t.leastPart()
}

// covered yields, in order, the trades in a position's queue, from a pivot on, that need no more than is available. It
// adds its seeks to work: one for the position, and one for each priority and day in which it skips larger trades.
func (x *execution) covered(from shortKey, available uint64, work *int) iter.Seq[*trade] {
	return func(yield func(*trade) bool) {
		*work++
		for pivot := from; ; {
			next, found := x.queues.seekShort(pivot)
			if !found {
				return
			}
			if next.need() > available {
				*work++
				pivot = next.needing(available)
				continue
			}
			if !yield(x.register.trade(next.number())) {
				return
			}
			pivot = next.successor()
		}
	}
}

// firstCovered returns the first trade in a position's queue, from a pivot on, for which that position holds enough, or nil.
func (x *execution) firstCovered(pivot shortKey, work *int) *trade {
	for t := range x.covered(pivot, x.balance(pivot.lacks().key()), work) {
		return t
	}
	return nil
}

// tryAgain tries a short trade, unless it is held back. It reports whether it did.
func (x *execution) tryAgain(t *trade) bool {
	switch {
	case x.applyDeferred(t):
	case x.isHeldBack(t):
		x.postpone(t)
		return false
	default:
		x.proceed(t)
	}
	return true
}

// retry tries the short trades whose positions have been credited, until it has done allowance units of work. A trade
// that settles credits other positions, and the trades that wait for those are then tried too.
//
// If A's first trade gives way to B's, A's turn goes to those. But B may have so many that A's other trades would never
// get a turn. So while there is a backlog, which the parent block has left, A passes over a trade that must give way.
func (x *execution) retry(allowance int) {
	backlog, turns := x.parent.register.credited.size > 0, newRetryTurns()
	x.retryAbove(instruction.Normal)
	for work := 0; x.register.credited.size > 0 && work < allowance; {
		pivot := x.nextTurn(turns)
		key := pivot.lacks().key()
		first := x.firstCovered(pivot, &work)
		switch {
		case first == nil && pivot == queueHead(key):
			x.register.credited.remove(key.words())
		case first == nil:
			turns.passed[key.member] = queueHead(positionKey{key.party, key.asset + 1})
		default:
			work += tryWork
			if ahead := x.foremost(first, &work); backlog && ahead != first && ahead.memberInTurn() != key.member || !x.tryAgain(ahead) {
				turns.passed[key.member] = first.shortEntry().key().successor()
				turns.lead[key.member]--
			} else {
				turns.lead[key.member]++
			}
			x.retryAbove(instruction.Normal)
		}
	}
	x.backlog.retries = x.backlog.retries || x.register.credited.size > 0
	if turns.ranOutOfTime(&x.register.credited) {
		x.noteRetryBacklog()
	}
	if x.register.credited.size == 0 && x.register.retryTurn != 0 {
		x.ownRegister().retryTurn = 0
	}
}

// retryTurns is how far the members have got in one call of retry.
type retryTurns struct {
	// passed is where a member goes on that has passed over a trade.
	passed map[uint32]shortKey
	// lead is how many more of a member's turns have led to a try than have passed over a trade.
	lead map[uint32]int
	// lapped has the members that have been through all their queues.
	lapped map[uint32]bool
}

func newRetryTurns() retryTurns {
	return retryTurns{map[uint32]shortKey{}, map[uint32]int{}, map[uint32]bool{}}
}

// ranOutOfTime reports whether positions are still credited for want of time. Trades that are held back keep their
// positions credited too, and use up any number of turns. It takes at least one try, so this can be true only so often
// unless new work arrives.
func (r retryTurns) ranOutOfTime(credited *set[positionWords]) bool {
	for member, lead := range r.lead {
		next, found := credited.seek(positionKey{party: party{member: member}}.words())
		if found && next.key().member == member && lead > 0 && !r.lapped[member] {
			return true
		}
	}
	return credited.size > 0 && len(r.lead) > 0 && len(r.passed)+len(r.lapped) == 0
}

// nextTurn gives the turn to the next member that has a credited position, and returns where in the queues that member
// goes on. That is after what it has passed over or, if nothing comes after that, at its first credited position.
func (x *execution) nextTurn(turns retryTurns) shortKey {
	r := x.ownRegister()
	first, found := r.credited.seek(positionKey{party: party{member: r.retryTurn}}.words())
	if !found {
		first, _ = r.credited.seek(positionWords{})
	}
	member := first.key().member
	r.retryTurn = member + 1
	if pivot, hasPassed := turns.passed[member]; hasPassed {
		switch next, found := r.credited.seek(pivot.lacks()); {
		case found && next == pivot.lacks():
			return pivot
		case found && next.key().member == member:
			return queueHead(next.key())
		}
		delete(turns.passed, member)
		turns.lapped[member] = true
	}
	return queueHead(first.key())
}

// inTurn shares work out fairly among the members for which wants is true. It calls turn for each of them, starting
// with the member first, round after round. It stops when no member has more to do, or when the turns add up to
// allowance units of work. It returns the member who is to go first next time.
func (r *register) inTurn(first uint32, allowance int, wants func(*share) bool, turn func(member uint32) (work int, more bool)) uint32 {
	var round []uint32
	for i := range r.shares {
		if member := (int(first) + i) % len(r.shares); wants(&r.shares[member]) {
			round = append(round, uint32(member))
		}
	}
	for ; len(round) > 0; round = round[1:] {
		if allowance <= 0 {
			return round[0]
		}
		work, more := turn(round[0])
		allowance -= work
		if more {
			round = append(round, round[0])
		}
	}
	return 0
}
