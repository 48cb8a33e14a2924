package trades

import (
	"math"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// A dated trade is funded if each position that it debits holds enough for all the open trades that debit it. Such a trade
// needs no netting, and can take nothing from another, so it settles as it falls due and never joins a queue. So does a
// chain or circle that is funded as a whole: see funded_sets.go.
//
// The trades of one due time are all judged before any of them settles. So their order decides nothing, and some may
// settle ahead of a clock that is behind: see overtaking.go.

const (
	// judgedAtOnce and settledAtOnce are how many trades a step takes, so that their memory can be fetched together.
	judgedAtOnce, settledAtOnce = 256, 128
	// A member has fundedPerRound of its trades settled before any other has more, so no member's night holds up a small one's.
	fundedPerRound = 1024
)

// NextDue returns the next time at which the clock is to judge trades, or math.MaxInt64.
func (x *Run) NextDue() int64 {
	if next, found := x.queues.dated.Seek(x.firstUnjudged()); found {
		return next.time()
	}
	return math.MaxInt64
}

func (x *Run) firstUnjudged() datedKey {
	return datedKey{uint64(max(x.register.judged.time()+1, x.Clock))}
}

// BeginDue has the clock do nothing but settle the funded trades that fall due at the time at which it stands.
func (x *Run) BeginDue() { x.register.phase, x.register.judged = judging, datedKey{uint64(x.Now)} }

// judgeNext judges the next few trades of the due time in hand, and reports false if there are none.
func (x *Run) judgeNext() bool {
	r, some := x.register, x.some[:0]
	for key, dated := range x.queues.dated.From(r.judged) {
		if key.time() != x.Now || len(some) == judgedAtOnce {
			break
		}
		some, r.judged = append(some, dated.trade), datedKey{key[0], key[1], key[2] + 1}
	}
	x.some = some
	x.Charge(state.SeekWork + len(some)*state.JudgeWork)
	for _, t := range x.warmed(&x.some, x.resolveDebits, x.reachDebits) {
		if x.isFunded(t) {
			r.funded = append(r.funded, uint64(t.sides[0].Sender)<<numberBits|t.number)
		} else {
			r.noCallBefore = min(r.noCallBefore, t.lapse)
		}
	}
	return len(some) > 0
}

func (x *Run) isFunded(t *trade) bool {
	for leg := range t.moving {
		if x.surplusOf(leg.from) < 0 {
			return false
		}
	}
	return true
}

// hopeless is a surplus that no credits of a set can make up for.
const hopeless = math.MinInt64 / 4 * 3

// surplusOf returns what a position holds, less what it owes.
func (x *Run) surplusOf(key state.PositionKey) int64 {
	at := x.PlaceOf(key)
	owed := uint64(x.AsOfNow(state.OwedFigure|at.Figure(), int(x.queues.debts.owed.Get(x.queues.debts.wordOf(key)))))
	if owed >= uint64(x.Limits.Owed) || x.rest.IsPayoutDue(key, x.Now, x.OnClock) {
		return hopeless
	}
	return int64(x.AsOfNow(at.Figure(), int(x.Read(&at)))) - int64(owed)
}

// setsTurn stands among the funded trades wherever the small members' set is to settle.
const setsTurn = 0

// orderFunded follows the judging. It finds the small members' trades, and puts the funded ones in their order.
func (x *Run) orderFunded() {
	r, counts := x.register, make([]int, len(x.Members.List))
	for key, count := range r.overtakenAt(x.Now) {
		counts[key[1]] = count
	}
	total := 0
	for dated := range x.queues.awaiting(x.Now, x.Now) {
		counts[dated.sender], total = counts[dated.sender]+1, total+1
	}
	if total > state.LeastNight && x.Calendar.IsEndOfDay(x.Now) {
		r.night = x.Now
	}
	most := fairShare(counts, x.largestSet())
	r.ofSmall = nil
	for dated := range x.queues.awaiting(x.Now, x.Now) {
		if x.Charge(2 * state.ScanWork); counts[dated.sender] <= most {
			r.ofSmall = append(r.ofSmall, dated.trade.number)
		}
	}
	r.funded = inRounds(r.funded, counts, most)
	x.Charge(len(counts) * state.ScanWork)
}

// inRounds sorts funded trades by the round in which their member's turn comes to them. The small members have the first.
func inRounds(funded []uint64, counts []int, mostOfSmall int) []uint64 {
	rounds, taken := make([][]uint64, 1), make([]int, len(counts))
	for _, entry := range funded {
		sender, round := entry>>numberBits, 0
		if counts[sender] > mostOfSmall {
			round, taken[sender] = 1+taken[sender]/fundedPerRound, taken[sender]+1
		}
		if round == len(rounds) {
			rounds = append(rounds, nil)
		}
		rounds[round] = append(rounds[round], entry)
	}
	if rounds[0] = append(rounds[0], setsTurn); len(rounds) > 1 {
		rounds = append(rounds, []uint64{setsTurn})
	}
	return slices.Concat(rounds...)
}

// settleNextFunded settles the next few funded trades. It reports false if that must wait for another block.
func (x *Run) settleNextFunded() bool {
	r := x.register
	count := min(len(r.funded), settledAtOnce, 1+x.Budget.Left()/state.ChangeWork)
	switch at := slices.Index(r.funded[:count], setsTurn); {
	case at > 0:
		count = at
	case at == 0 && x.settleSmallMembersSet():
		r.funded = r.funded[1:]
		return true
	case at == 0:
		return false
	}
	x.some, r.funded = r.appendOpen(x.some[:0], r.funded[:count]), r.funded[count:]
	for _, t := range x.warmed(&x.some, x.resolveTrade, x.reachTrade) {
		if !x.settleFunded(t) {
			r.noCallBefore = min(r.noCallBefore, t.lapse)
		}
	}
	return true
}

// appendOpen appends those that are still open of some trades, whose numbers are in the entries' low bits.
func (r *Register) appendOpen(open []*trade, entries []uint64) []*trade {
	for _, entry := range entries {
		if t := r.trade(entry % (1 << numberBits)); t != nil {
			open = append(open, t)
		}
	}
	return open
}

// maySettleAsDue reports whether a trade falls due now, and nothing of its own keeps it for its cycle.
func (x *Run) maySettleAsDue(t *trade) bool {
	return t.step == instruction.AwaitingDate && t.due == x.Now && t.lapse >= x.Now && !t.hasLinks() && x.revokedSides(t) == 0 && !x.IsAddedHoliday(x.Now)
}

// settleFunded reports whether the trade has settled. If anything stands in its way, it is left to its cycle.
func (x *Run) settleFunded(old *trade) bool {
	if !x.maySettleAsDue(old) {
		return false
	}
	t := *old
	outcome, progress := x.try(&t, t.remaining(), false)
	if progress.Clock = x.Now; outcome != instruction.Settled && outcome != instruction.RepoOpened {
		return false
	}
	x.report(old, &t, outcome, progress)
	return true
}
