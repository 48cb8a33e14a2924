package trades

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// A backlog can only pay or end a position's debts, and add to what it holds. So a trade that is funded now will still be
// funded when the clock reaches its due time, and need not wait for that. It settles at once, as of that time, and what it
// moves goes on the agenda like an instruction's. That is how one member's million trades delay no stranger's funded one.
//
// No rule depends on this file: whatever it leaves out, the clock settles in the same way later. So it leaves out any trade
// of which it can't be sure.

// mostOvertaking is how many trades a block looks at for this. The members that have more share it equally.
const mostOvertaking = 1 << 14

// Hazards are the first times at which the backlog may do more than settle and end the trades that are open.
type Hazards struct{ Record, Repayment, CutOff int64 }

// duringReview allows for one that is under way.
func (x *Run) duringReview(h Hazards) Hazards {
	if x.register.reviewing != 0 {
		h.Record, h.Repayment = x.Clock, x.Clock
	}
	return h
}

// Overtake settles funded trades that have fallen due since the parent block's time, while the clock is behind.
func (x *Run) Overtake(h Hazards) {
	parent, last := x.ParentTime(), min(x.Time, x.NextChangeOfHours(x.Clock)-1)
	if h = x.duringReview(h); x.register.reviewing != 0 {
		last = min(last, x.NextChangeOfHours(x.Clock-1)-1)
	}
	first := x.firstUnjudged().time()
	if x.Clock > parent && x.HasBegunNight() { // None of the time in hand has settled yet.
		first = x.Clock
	}
	x.some = x.fallenDue(max(parent+1, first), last)
	var funded []*trade
	for _, t := range x.warmed(&x.some, x.resolveDebits, x.reachDebits) {
		if x.Now = t.due; x.isFunded(t) && x.staysFunded(t, h) {
			funded = append(funded, t)
		}
	}
	noted := parent
	for _, t := range x.warmed(&funded, x.resolveTrade, x.reachTrade) {
		isFirst := noted != t.due
		if x.Now = t.due; isFirst { // The clock must have judged the others of this time before it sees what this one moves.
			x.Note(state.Event{Kind: state.BlockBegins, Value: t.due})
		}
		if x.settleFunded(t) || x.Protocol < 4 {
			noted = t.due
		} else if isFirst { // The backlog may end or hold it, and the clock must then not stop at its time.
			x.Retract()
		}
	}
	x.Now = x.Time
}

// HasBegunNight reports whether the clock is judging a due time that many trades await.
func (x *Run) HasBegunNight() bool {
	return x.Protocol >= 4 && x.register.phase == judging && x.queues.isNight(x.Clock, x.Limits)
}

// fallenDue returns each member's share of the trades that await a due time from first to last, in the order of those.
func (x *Run) fallenDue(first, last int64) (trades []*trade) {
	each := func(yield func(datedKey, datedTrade) bool) {
		for key, dated := range x.queues.dated.From(datedKey{uint64(first)}) {
			if key.time() > last || !yield(key, dated) {
				return
			}
		}
	}
	counts := make([]int, len(x.Members.List))
	for _, dated := range each {
		counts[dated.sender()]++
	}
	share := fairShare(counts, mostOvertaking)
	clear(counts)
	for key, dated := range each {
		if counts[dated.sender()]++; counts[dated.sender()] <= share {
			trades = append(trades, x.register.trade(key.number()))
		}
	}
	return trades
}

// fairShare returns the most that each may get of a total, if none gets more than it wants. It sorts the wants.
func fairShare(wants []int, total int) int {
	slices.Sort(wants)
	for i, want := range wants {
		if share := total / (len(wants) - i); want > share {
			return max(share, 1)
		}
		total -= want
	}
	return wants[len(wants)-1]
}

// staysFunded reports whether nothing in the backlog can change a funded trade, or make new debts for its positions.
func (x *Run) staysFunded(t *trade, h Hazards) bool {
	d := &x.queues.debts
	if x.mayBeClosedOut(t) || t.hasLock() && x.isEntangled(t) { // What waits may be a lock's agent's.
		return false
	}
	for _, member := range t.members {
		// What waits may be about this trade, or be a sale that bears claims, or a sweep.
		if t.sidesOf(member) != 0 && d.risksOf(member).turns > 0 && (x.Protocol < 4 || x.isEntangled(t) || min(h.Record, h.Repayment, h.CutOff) <= x.Now) {
			return false
		}
	}
	for leg := range t.moving {
		word := d.wordOf(leg.from)
		feared := x.inOneWord(d.feared.Get(word)) + x.claimedBeside(t, leg)
		if pending := capped(d.pending.Get(word)); pending > 0 && x.Protocol >= 4 {
			feared += x.withTolerance(pending, d.risksOf(leg.from.Member).purchases, leg.from.Asset)
		}
		if feared >= mostOwed || x.inOneWord(x.queues.owedBy(word))+feared > x.Balance(leg.from) {
			return false
		}
	}
	if payer := d.risksOf(t.buyer.Member); t.cash != 0 &&
		(h.Record <= x.Now && payer.sales+payer.repos > 0 || h.Repayment <= x.Now && payer.repos > 0 || h.CutOff <= x.Now && payer.sweeps > 0) {
		return false
	}
	return (t.request == nil || x.Protocol >= 3) && !x.isRepaid(t) && len(x.couponsOwed(t, x.Clock)) == 0 && len(x.couponsUnreached(t)) == 0 &&
		(x.Protocol < 3 || !x.contestsLimits(t))
}
