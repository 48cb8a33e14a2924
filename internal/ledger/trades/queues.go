package trades

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/invariant"
	"github.com/tidewater-clearing/tidewater/internal/ledger/btree"
	"github.com/tidewater-clearing/tidewater/internal/ledger/codec"
	"github.com/tidewater-clearing/tidewater/internal/ledger/hashtable"
	"github.com/tidewater-clearing/tidewater/internal/ledger/prefetch"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// The Queues are the indexes of open trades that only execution uses. Nobody reads them as of an earlier block, so there
// is one copy, which is changed in place like the positions. Undoing a block reverses that block's changes to them.
//
// Each key ends with the trade's number. Wherever the rules allow, keys start with the asset. The clock goes through
// a large day by bond, and so works in one corner of each tree at a time, which stays in the processor's cache.
type Queues struct {
	// register is the version that they index, while a block is executed.
	register  *Register
	unmatched unmatched
	// dated has the trades that the clock has yet to admit. alarms has the others, by when they wake or lapse.
	dated  btree.Tree[datedKey, datedTrade]
	alarms alarms
	fresh  btree.Set[freshKey]
	// short has each queued trade under the position that it lacks. otherLegs has it under the other one that it would
	// debit, if any.
	short     btree.Set[shortKey]
	otherLegs btree.Set[otherLegKey]
	// lacked has every position that a trade in short is waiting for, and perhaps some others.
	lacked bloomFilter
	// urgent counts the queued trades with priority, and days the others, by the day on which they were first due. Only
	// protocol versions 2 and 3 ask.
	urgent int
	days   btree.Tree[[1]uint64, int]
	// unagreed counts the trades of each pair that only the sender has signed for, if there are any.
	unagreed hashtable.Map[int]
	debts    debts
	pressure pressure
	links    linkIndex
	awaited  awaited
	recent   recentIndex
	// transfers has the immediate ones that await their turn, by sender and number.
	transfers btree.Set[[2]uint64]
	// untried has the numbers of the trades that are: see isUntried.
	untried btree.Set[[1]uint64]
	// owing has the trades that may owe their bonds' coupons.
	owing btree.Set[owingKey]
	// lastMoments has the trades that wait for cover or for a link, by their last moments.
	lastMoments btree.Set[alarmKey]
	// rests has the resting trades, by when they wake.
	rests btree.Set[alarmKey]
	// heirs has the claims that have inherited a hold.
	heirs  btree.Set[heirKey]
	claims claimCounts
	// obstructed has the trades that have met an obstacle.
	obstructed btree.Set[obstructedKey]
	// parked counts the trades of linked groups that await a link, and are not queued.
	parked int
}

// pair packs the sender of a trade's first instruction, and the other member that it names. Trades in spare room are
// counted apart.
func (t *trade) pair() uint64 {
	sender := t.sides[0].Sender
	return pairOf(sender, t.members[0]^t.members[1]^sender, t.borrowed)
}

func pairOf(sender, other uint32, borrowed bool) uint64 {
	return uint64(sender)<<32 | uint64(other)<<1 | codec.PackFlags(borrowed)
}

// isUnagreed reports whether a trade names a member that has not signed for it.
func (t *trade) isUnagreed() bool {
	return t.agreed != instruction.BothSides && t.members[0] != t.members[1]
}

// A filing is all that decides where the queues keep a trade. The trade may be nil, which is kept nowhere.
type filing struct {
	*trade
	// admitted says that the trade awaits its date only as far as desks know: the clock has put it in its queue.
	admitted bool
}

// A replacement is one filing taking the place of another.
type replacement struct {
	old, next               *record
	wasAdmitted, isAdmitted bool
}

func (f filing) packed() *record {
	if f.trade == nil {
		return nil
	}
	return f.record
}

func (r *Register) filingOf(t *trade) filing {
	if t == nil || t.step != instruction.AwaitingDate {
		return filing{trade: t}
	}
	return filing{t, r.hasAdmitted(t.datedKey())}
}

func (r *Register) hasAdmitted(key datedKey) bool { return slices.Compare(key[:], r.admitted[:]) <= 0 }

// replace is the only way in which a block changes an open trade. Either version may be nil.
func (x *Run) replace(old, next *trade) {
	r := x.register
	if x.Charge(state.ChangeWork); invariant.Enabled && old != nil {
		invariant.Check(old.record == r.record(old.number) && old != next, "trade %d is replaced by way of a stale copy", old.number)
	}
	r.replace(old, next)
	if x.refile(r.filingOf(old), r.filingOf(next)); x.Overtaking && !owesAlike(old, next) {
		x.noteDebts(old, -1)
		x.noteDebts(next, 1)
	}
	if x.Overtaking && r.aside > 0 && !takesSameRoom(old, next) {
		x.noteRoom(old, -1)
		x.noteRoom(next, 1)
	}
	if next != nil && next.deferredTo != 0 && (old == nil || old.deferredTo != next.deferredTo) {
		x.Note(state.Event{Kind: state.TradeDeferred, Subject: next.number, Value: next.deferredTo})
	}
}

func (x *Run) refile(old, next filing) {
	x.queues.replace(old, next)
	x.log.replacements = append(withRoom(x.log.replacements), replacement{old.packed(), next.packed(), old.admitted, next.admitted})
}

// withRoom readies a long list for one more. By itself it would grow by only a quarter at a time.
func withRoom[T any](list []T) []T {
	if len(list) == cap(list) {
		return append(make([]T, 0, 2*len(list)+8), list...)
	}
	prefetch.Beyond(list)
	return list
}

// Revert undoes a block. The passed keys come back first, since some may be of trades that the block itself entered.
func (q *Queues) Revert(undo *UndoLog) {
	q.recent = recentIndex{}
	for _, key := range undo.passed {
		q.unmatched.change(key, q.unmatched.others.Add)
	}
	for _, made := range slices.Backward(undo.replacements) {
		q.replace(filing{made.next.trade(), made.isAdmitted}, filing{made.old.trade(), made.wasAdmitted})
	}
}

// queueKeys are a trade's keys. A key is zero if the trade is not in that index.
type queueKeys struct {
	dated    datedKey
	alarm    alarmKey
	fresh    freshKey
	short    shortKey
	otherLeg otherLegKey
}

var noKeys queueKeys

func (f filing) alarmKey() alarmKey {
	if f.trade == nil || f.deferredTo != 0 || f.step == instruction.AwaitingDate {
		return alarmKey{}
	}
	return alarmKey{uint64(min(cmp.Or(f.wakes, max(f.lapse+1, 0)), cmp.Or(f.cutOff, math.MaxInt64))), f.number}
}

func (f filing) keys() (keys queueKeys) {
	switch keys.alarm = f.alarmKey(); {
	case f.trade == nil || f.deferredTo != 0:
		return keys
	case f.step == instruction.AwaitingDate && !f.admitted:
		return queueKeys{dated: f.datedKey()}
	}
	if f.fresh {
		keys.fresh = f.freshKey()
	}
	if f.lacking == 0 || f.wakes != 0 {
		return keys
	}
	lacks, class := f.lacks(), f.class()
	keys.short = shortKey{lacks.Asset, lacks.Word()<<classBits | class, ^f.need, f.number}
	if left := f.remaining(); f.lacking == instruction.AwaitingCash && left.Quantity > 0 {
		keys.otherLeg = otherLegKey{f.bond, f.seller.Word()<<classBits | class, f.number}
	} else if f.lacking == instruction.AwaitingSecurities && left.Amount > 0 {
		keys.otherLeg = otherLegKey{f.cash, f.payer().Word()<<classBits | class, f.number}
	}
	return keys
}

func (q *Queues) replace(old, next filing) {
	if q.alarms.rekey(old.alarmKey(), next.alarmKey()); old.isAtMostSide() && next.isAtMostSide() {
		q.replaceSide(old, next, &noKeys, &noKeys)
		return
	}
	was, is := old.keys(), next.keys()
	rekey(&q.otherLegs, was.otherLeg, is.otherLeg)
	if rekey(&q.short, was.short, is.short) {
		q.noteLacked(is.short)
	}
	rekey(&q.fresh, was.fresh, is.fresh)
	if vacate(&q.dated, was.dated, is.dated) {
		q.dated.Put(is.dated, next.dated())
	}
	rekey(&q.owing, old.owingKey(), next.owingKey())
	rekey(&q.lastMoments, old.lastMomentKey(), next.lastMomentKey())
	q.replaceInRest(old, next, &was, &is)
}

// replaceInRest is replace for all but the trees that fillTrees makes.
func (q *Queues) replaceInRest(old, next filing, was, is *queueKeys) {
	q.debts.replace(old.trade, next.trade)
	q.replaceInPressure(old.trade, next.trade, was.dated, is.dated)
	if !old.isPlain() || !next.isPlain() {
		q.replaceInRare(old, next)
	}
	q.replaceSide(old, next, was, is)
}

// isPlain reports whether a trade is nil, or else in none of the indexes of replaceInRare.
func (t *trade) isPlain() bool {
	return t == nil || t.extras == nil && t.wakes == 0 && t.obstruction == 0 && t.kind != instruction.Claim
}

func (q *Queues) replaceInRare(old, next filing) {
	rekey(&q.rests, old.restKey(), next.restKey())
	rekey(&q.transfers, old.transferKey(), next.transferKey())
	rekey(&q.heirs, old.heirKey(), next.heirKey())
	for key := range old.obstructedKeys {
		q.obstructed.Remove(key)
	}
	for key := range next.obstructedKeys {
		q.obstructed.Add(key)
	}
	q.links.replace(old.trade, next.trade)
	q.claims.replace(old.trade, next.trade)
}

// isAtMostSide reports whether a trade is nil, or an unmatched side with nothing more to it. Most that enter are, and only
// the alarms and replaceSide know of them.
func (t *trade) isAtMostSide() bool {
	return t == nil || t.step == instruction.Unmatched && t.extras == nil && t.standing == standing{}
}

func (q *Queues) replaceSide(old, next filing, was, is *queueKeys) {
	q.count(old.trade, was.short, -1)
	q.count(next.trade, is.short, 1)
	if old.trade != nil && old.step == instruction.Unmatched {
		q.unmatched.remove(old.trade)
	}
	if next.trade != nil && next.step == instruction.Unmatched {
		q.unmatched.add(next.trade)
	}
}

// vacate removes a trade's old key from an index unless it stays, and reports whether the trade has a next key.
func vacate[Key btree.Words, Value any](index *btree.Tree[Key, Value], old, next Key) bool {
	var none Key
	if old != none && old != next {
		index.Remove(old)
	}
	return next != none
}

// rekey moves a trade within an index, and reports whether it has added a key.
func rekey[Key btree.Words](index *btree.Set[Key], old, next Key) bool {
	added := old != next && vacate(index, old, next)
	if added {
		index.Add(next)
	}
	return added
}

func (q *Queues) count(t *trade, queued shortKey, change int) {
	switch {
	case t == nil:
	case t.awaitsTurn():
		if q.awaited.count(t, change); t.kind == instruction.Release {
			q.pressure.releases += change
		} else if t.kind == instruction.Unlock || t.kind == instruction.Cancel {
			q.pressure.unlockings += change
		}
	case t.isLocked() && t.held != 0:
		q.pressure.heldLocks += change
	case t.isUntried() && change > 0:
		q.untried.Add([1]uint64{t.number})
	case t.isUntried():
		q.untried.Remove([1]uint64{t.number})
	}
	if t != nil && t.step == instruction.AwaitingLink && t.isGrouped() && queued == (shortKey{}) {
		q.parked += change
	}
	if queued != (shortKey{}) && t.urgency() > instruction.Normal {
		q.urgent += change
	} else if queued != (shortKey{}) {
		q.countDay([1]uint64{uint64(t.day)}, change)
	}
	if t != nil && t.isUnagreed() && !t.isAside() {
		hashtable.Add(&q.unagreed, t.pair(), change)
	}
}

func (q *Queues) noteLacked(added shortKey) {
	if q.lacked.room > 0 {
		q.lacked.add(added.lacks().hash())
		return
	}
	q.lacked = newBloomFilter(q.short.Len())
	for key := range q.short.All() {
		q.lacked.add(key.lacks().hash())
	}
}

// seekShort returns the first key in short from the pivot on, if that key's trade lacks the same position as the pivot
// names.
func (q *Queues) seekShort(pivot shortKey) (first shortKey, found bool) {
	if q.lacked.mayHold(pivot.lacks().hash()) {
		first, found = q.short.Seek(pivot)
	}
	return first, found && first.lacks() == pivot.lacks()
}

// debiting yields the numbers of the queued trades that would debit a position: first those that wait for it.
func (q *Queues) debiting(key state.PositionKey) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		if q.lacked.mayHold(wordsOf(key).hash()) {
			for next := range q.short.From(queueHead(key)) {
				if next.lacks() != wordsOf(key) {
					break
				}
				if !yield(next.number()) {
					return
				}
			}
		}
		for next := range q.otherLegs.From(otherLegsHead(key)) {
			if next.debits() != wordsOf(key) || !yield(next.number()) {
				return
			}
		}
	}
}
