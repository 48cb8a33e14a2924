package ledger

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// The queues are indexes of open trades that only execution uses, above all: unmatched trades by their terms, all open
// trades by the time at which they next need attention, and short trades by the position that they lack. Nobody reads
// the queues as of an earlier block, so there is one copy, which is changed in place like the positions. Undoing a
// block reverses that block's changes to them. Each key ends with the trade's number.
type queues struct {
	unmatched set[matchKey]
	timetable set[timetableKey]
	short     set[shortKey]
	stakes
	// lacked has every position that a trade in short is waiting for, and perhaps some others.
	lacked bloomFilter
	// unagreed counts the trades of each pair that only the sender has signed for, if there are any.
	unagreed map[pair]int
}

// A pair is the sender of a trade's first instruction, and the other member that it names.
type pair struct{ sender, other uint32 }

func (t *trade) pair() pair {
	return pair{t.sides[0].sender, t.members[0] ^ t.members[1] ^ t.sides[0].sender}
}

// isUnagreed reports whether a trade names a member that has not signed for it.
func (t *trade) isUnagreed() bool {
	return t.agreed != instruction.BothSides && t.members[0] != t.members[1]
}

func (q *queues) countUnagreed(t *trade, change int) {
	if t == nil || !t.isUnagreed() {
		return
	}
	if q.unagreed == nil {
		q.unagreed = map[pair]int{}
	}
	if q.unagreed[t.pair()] += change; q.unagreed[t.pair()] == 0 {
		delete(q.unagreed, t.pair())
	}
}

// A replacement is one version of a trade taking the place of another. Either may be nil.
type replacement struct{ old, next *trade }

// replace is the only way in which a block changes an open trade.
func (x *execution) replace(old, next *trade) {
	x.ownRegister().replace(old, next)
	x.queues.replace(old, next)
	x.reviseLeastNeeds(old, next)
	x.undo.replacements = append(x.undo.replacements, replacement{old, next})
}

// revert undoes a block. The passed keys come back first, since some may be of trades that the block itself entered.
func (q *queues) revert(undo *undoLog) {
	for _, key := range undo.passed {
		q.unmatched.add(key)
	}
	for _, made := range slices.Backward(undo.replacements) {
		q.replace(made.next, made.old)
	}
}

func (q *queues) replace(old, next *trade) {
	if old == nil || next == nil || old.timetableKey() != next.timetableKey() {
		if old != nil {
			q.timetable.remove(old.timetableKey())
		}
		if next != nil {
			q.timetable.add(next.timetableKey())
		}
	}
	q.stakes.replace(old, next)
	q.countUnagreed(old, -1)
	q.countUnagreed(next, 1)
	switch {
	case old == nil:
	case old.step == instruction.Unmatched:
		for key := range old.matchKeys {
			q.unmatched.remove(key)
		}
	case old.isShort():
		q.short.remove(old.shortEntry().key())
	}
	switch {
	case next == nil:
	case next.step == instruction.Unmatched:
		for key := range next.matchKeys {
			q.unmatched.add(key)
		}
	case next.isShort():
		q.addShort(next.shortEntry().key())
	}
}

func (q *queues) addShort(key shortKey) {
	q.short.add(key)
	if q.lacked.room > 0 {
		q.lacked.add(key.lacks().hash())
		return
	}
	q.lacked = newBloomFilter(q.short.size)
	for key := range q.short.all() {
		q.lacked.add(key.lacks().hash())
	}
}

// seekShort returns the first key in short from the pivot on, if that key's trade lacks the same position as the pivot
// names.
func (q *queues) seekShort(pivot shortKey) (first shortKey, found bool) {
	if q.lacked.mayHold(pivot.lacks().hash()) {
		first, found = q.short.seek(pivot)
	}
	return first, found && first.lacks() == pivot.lacks()
}

// rankOf sorts the highest priority first.
func rankOf(priority instruction.Priority) uint64 { return uint64(instruction.Top - priority) }

func priorityOf(rank uint64) instruction.Priority {
	return instruction.Top - instruction.Priority(rank)
}

// A timetableKey is a member, a priority, and the next time at which a trade needs attention: when it falls due, or
// else when it lapses. To lapse has normal priority. So has a trade that is postponed, which goes to the back, or it
// could keep out the very trade that it waits for.
type timetableKey [3]uint64

func timetableHead(member uint32, priority instruction.Priority) timetableKey {
	return timetableKey{uint64(member)<<32 | rankOf(priority)}
}

// seekTimetable returns the first key of the pivot's member, from the pivot on, whose time has come.
func (q *queues) seekTimetable(pivot timetableKey, now int64) (timetableKey, bool) {
	for {
		next, found := q.timetable.seek(pivot)
		if found = found && next.member() == pivot.member(); !found || next.time() <= now {
			return next, found
		}
		pivot = timetableKey{next[0] + 1}
	}
}

func (k timetableKey) member() uint32 { return uint32(k[0] >> 32) }
func (k timetableKey) time() int64    { return int64(k[1]) }
func (k timetableKey) number() uint64 { return k[2] }

func (k timetableKey) successor() timetableKey { return timetableKey{k[0], k[1], k[2] + 1} }

// timetableKey returns the trade's key in the timetable. Members take turns to have their trades attended to, so the
// trade is filed under a member that has signed for it. Otherwise anyone could delay a member by naming it in many
// trades.
func (t *trade) timetableKey() timetableKey {
	time, priority := t.lapse+1, instruction.Normal
	if t.isPostponedDue() {
		time = t.postponed.last
	} else if t.step == instruction.AwaitingDate {
		time, priority = t.due, t.priority
	}
	return timetableKey{timetableHead(t.sides[0].sender, priority)[0], uint64(max(time, 0)), t.number}
}

// A shortEntry is a trade's place in the queue for the position that it lacks.
type shortEntry struct {
	lacks        positionKey
	priority     instruction.Priority
	day          instruction.Date
	need, number uint64
}

func (t *trade) shortEntry() shortEntry {
	return shortEntry{t.lacks(), t.priority, t.day, t.need, t.number}
}

// A shortKey sorts entries by position, then the highest priority, the earliest day and the greatest need first.
type shortKey [5]uint64

// dayBits is what a day takes of a shortKey's third word. The priority is above it.
const dayBits = 56

func (e shortEntry) key() shortKey {
	rank := rankOf(e.priority)<<dayBits + uint64(e.day+1<<(dayBits-1))
	return shortKey{e.lacks.word(), e.lacks.asset, rank, ^e.need, e.number}
}

func queueHead(of positionKey) shortKey { return shortKey{of.word(), of.asset} }

func (k shortKey) lacks() positionWords { return positionWords(k[:2]) }
func (k shortKey) need() uint64         { return ^k[3] }
func (k shortKey) number() uint64       { return k[4] }

func (k shortKey) priority() instruction.Priority { return priorityOf(k[2] >> dayBits) }

// needing returns the first possible key of the same position, priority and day whose need is at most the given one.
func (k shortKey) needing(most uint64) shortKey { return shortKey{k[0], k[1], k[2], ^most, 0} }

func (k shortKey) successor() shortKey { return shortKey{k[0], k[1], k[2], k[3], k[4] + 1} }
