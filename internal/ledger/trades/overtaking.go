package trades

import (
	"iter"
	"math"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/ledger/netting"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// A backlog can only pay or end a position's debts, and add to what it holds. So a trade or set that is funded now
// will still be funded when the clock reaches its due time, and need not wait for that. It settles at once, as of that time, and what it
// moves goes on the agenda like an instruction's. That is how one member's million trades delay no stranger's funded one.
//
// No rule depends on this file: whatever it leaves out, the clock settles in the same way later. So it leaves out any trade
// of which it can't be sure.

// mostOvertaking is how many trades a block looks at for this. The members that have more share it equally.
const mostOvertaking = 1 << 14

// Hazards are the first times at which the backlog may do more than settle and end the trades that are open.
type Hazards struct{ Record, Repayment, CutOff int64 }

// Overtake settles funded trades and sets that have fallen due since the parent block's time, while the clock is behind.
func (x *Run) Overtake(h Hazards) {
	first, last := max(x.ParentTime()+1, x.firstUnjudged().time()), min(x.Time, x.NextChangeOfHours(x.Clock)-1)
	if r := x.register; r.reviewing != 0 {
		h.Record, h.Repayment, last = x.Clock, x.Clock, min(last, x.NextChangeOfHours(x.Clock-1)-1)
	}
	counts := make([]int, len(x.Members.List))
	for dated := range x.queues.awaiting(first, last) {
		counts[dated.sender]++
	}
	x.some = x.sharesOf(first, last, max(fairShare(counts, mostOvertaking), 1))
	x.addLatecomers(counts, x.Calendar.DateAt(max(x.ParentTime(), x.settledUpTo())) != x.Calendar.DateAt(x.Time))
	small := fairShare(counts, x.largestSet())
	var times []overtakers
	for _, t := range x.warmed(&x.some, x.resolveDebits, x.reachDebits) {
		if x.Now = t.due; len(times) == 0 || times[len(times)-1].due != t.due {
			times = append(times, overtakers{due: t.due})
		}
		switch at, isSmall := &times[len(times)-1], counts[t.sides[0].Sender] <= small; {
		case x.staysFunded(t) && x.isUntouched(t, h):
			at.funded = append(at.funded, t)
		case isSmall && x.isUntouched(t, h):
			at.ofSmall = append(at.ofSmall, t)
		}
	}
	for _, at := range times {
		x.overtakeWith(at)
	}
	x.Now = x.Time
}

// YieldToOvertakers takes back a BeginDue for a time that has only just come, if the judging alone would take half a budget.
// It reports whether it did. The small members' trades would otherwise miss this block, and until they had settled, their
// debts would keep later circles from overtaking.
func (x *Run) YieldToOvertakers() bool {
	r, count := x.register, 0
	if r.phase != judging || x.Now <= x.ParentTime() {
		return false
	}
	for range x.queues.awaiting(x.Now, x.Now) {
		if count++; count > max(x.largestSet(), x.Limits.Budget/2/state.JudgeWork) {
			r.phase, r.judged = idle, datedKey{uint64(x.Now - 1)}
			return true
		}
	}
	return false
}

// overtakers are the trades of one due time that the backlog can't touch: the funded, and the others of small members.
type overtakers struct {
	due             int64
	funded, ofSmall []*trade
}

// overtakeWith puts what it moves between two events. So the clock judges the others of that time before it sees any of
// that, and looks for a funded set again after it.
func (x *Run) overtakeWith(at overtakers) {
	x.Now = at.due
	x.Note(state.Event{Kind: state.BlockBegins, Value: at.due})
	r := x.register
	count := func(t *trade) {
		key := [2]uint64{uint64(at.due), uint64(t.sides[0].Sender)}
		r.overtaken.Put(key, r.overtaken.Get(key)+1)
	}
	for _, t := range x.warmed(&at.funded, x.resolveTrade, x.reachTrade) {
		if x.settleFunded(t) {
			count(t)
		}
	}
	if len(at.ofSmall) > 0 {
		set, taken := x.sureSetAmong(at.ofSmall)
		x.settleTogether(set, taken)
		for i, t := range set.trades {
			if taken[i] {
				count(t)
			}
		}
	}
	if r.wasOvertakenAt(at.due) {
		x.Note(state.Event{Kind: state.Overtaken, Value: at.due})
	} else {
		x.Retract()
	}
}

// sureSetAmong finds the largest set that stays funded, whatever the backlog does.
func (x *Run) sureSetAmong(trades []*trade) (set *netSet, taken []bool) {
	set = x.newDueSet(trades)
	surplus, doubled := make([]int64, len(set.positions)), make([]bool, len(set.trades))
	for number, key := range set.debited {
		surplus[number] = x.sureSurplusOf(key)
	}
	for i, t := range set.trades {
		doubled[i] = t.mayClaimBoth()
	}
	return set, netting.Funded(set.legs, surplus, doubled)
}

func (r *Register) overtakenAt(due int64) iter.Seq2[[2]uint64, int] {
	return func(yield func([2]uint64, int) bool) {
		r.overtaken.From([2]uint64{uint64(due)})(func(key [2]uint64, count int) bool { return key[0] == uint64(due) && yield(key, count) })
	}
}

func (r *Register) wasOvertakenAt(due int64) bool {
	first, found := r.overtaken.Seek([2]uint64{uint64(due)})
	return found && first[0] == uint64(due)
}

// FollowOvertakers is for when the clock has seen all that was moved ahead of it at a due time. That may fund a set.
func (x *Run) FollowOvertakers(due int64) {
	r := x.register
	for r.wasOvertakenAt(due) {
		first, _, _ := r.overtaken.First()
		r.overtaken.Remove(first)
		x.Charge(state.EventWork)
	}
	if len(r.ofSmall) > 0 {
		r.phase, r.funded = settlingFunded, []uint64{setsTurn}
	}
}

// awaiting yields the trades that await a due time from first to last, in the order of those.
func (q *Queues) awaiting(first, last int64) iter.Seq[datedTrade] {
	return func(yield func(datedTrade) bool) {
		q.dated.From(datedKey{uint64(first)})(func(key datedKey, dated datedTrade) bool { return key.time() <= last && yield(dated) })
	}
}

// sharesOf returns the first few of each member among those.
func (x *Run) sharesOf(first, last int64, share int) (trades []*trade) {
	counts := make([]int, len(x.Members.List))
	for dated := range x.queues.awaiting(first, last) {
		if counts[dated.sender]++; counts[dated.sender] <= share {
			trades = append(trades, dated.trade)
		}
	}
	return trades
}

// settledUpTo is the last time to which the clock can roll no more trades.
func (x *Run) settledUpTo() int64 {
	if x.register.IsIdle() {
		return x.Clock
	}
	return x.Clock - 1
}

// addLatecomers adds to each member's count the most trades that the backlog may yet give the same due time. Any open
// trade may be rolled to the start of a day, and so may the claims that it raises.
func (x *Run) addLatecomers(counts []int, dayStarts bool) {
	const claimsOnRepo = 2
	for member := range uint32(len(counts)) {
		risks, share := x.queues.debts.risksOf(member), x.register.shareOf(member)
		if counts[member] += risks.undated + risks.turns; dayStarts {
			counts[member] += share.open + share.borrowed + (maxClaims+claimsOnRepo)*(risks.sales+risks.repos+risks.turns)
		}
	}
}

// fairShare returns the most that each may get of a total, if none gets more than it wants.
func fairShare(wants []int, total int) int {
	wants = slices.DeleteFunc(slices.Clone(wants), func(want int) bool { return want == 0 })
	slices.Sort(wants)
	for i, want := range wants {
		if share := total / (len(wants) - i); want > share {
			return share
		}
		total -= want
	}
	return math.MaxInt
}

// sureSurplusOf is surplusOf, less what the backlog may come to want of the position.
func (x *Run) sureSurplusOf(key state.PositionKey) int64 {
	d := &x.queues.debts
	word := d.wordOf(key)
	if feared := d.feared.Get(word); feared < maxNetted && d.owed.Get(word)+feared < maxNetted {
		return x.surplusOf(key) - int64(feared)
	}
	return hopeless
}

func (x *Run) staysFunded(t *trade) bool {
	for leg := range t.moving {
		surplus := x.sureSurplusOf(leg.from)
		if t.mayClaimBoth() {
			surplus += int64(min(leg.quantity, maxNetted))
		}
		if surplus < 0 {
			return false
		}
	}
	return true
}

// isUntouched reports whether nothing in the backlog can change a trade, or make debts of unknown size for its positions.
func (x *Run) isUntouched(t *trade, h Hazards) bool {
	d := &x.queues.debts
	for _, member := range t.members {
		if t.sidesOf(member) != 0 && d.risksOf(member).turns > 0 {
			return false
		}
	}
	if payer := d.risksOf(t.buyer.Member); t.cash != 0 &&
		(h.Record <= x.Now && payer.sales+payer.repos > 0 || h.Repayment <= x.Now && payer.repos > 0 || h.CutOff <= x.Now && payer.sweeps > 0) {
		return false
	}
	return t.request == nil && !x.isRepaid(t) && len(x.couponsOwed(t, x.Clock)) == 0
}
