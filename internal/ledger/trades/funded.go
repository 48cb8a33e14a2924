package trades

import (
	"math"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/hashtable"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// A dated trade is funded if each position that it debits holds enough for all the open trades that debit it. Such a trade
// needs no netting, and can take nothing from another, so it settles as it falls due and never joins a queue.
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
	r := x.register
	for key := range x.queues.dated.From(r.judged) {
		if key.time() != x.Now || len(x.wanted) == judgedAtOnce {
			break
		}
		x.wanted, r.judged = append(x.wanted, key.number()), key.successor()
	}
	some := x.unpacked()
	x.Charge(state.SeekWork + len(some)*state.JudgeWork)
	if len(some) == judgedAtOnce { // So many don't stay in the cache.
		x.ChargeNew(len(some) * state.JudgeWork)
	}
	for _, t := range x.warmed(&some, x.resolveDebits, x.reachDebits) {
		if t.isDueAfterHours() || x.isFunded(t) {
			r.funded = append(r.funded, uint64(t.sides[0].Sender)<<numberBits|t.number)
		} else {
			r.noCallBefore = min(r.noCallBefore, t.lapse)
		}
	}
	return len(some) > 0
}

// endJudging reports false if the funded trades must wait for another block. They do if this is a night's first, and can't settle
// them all: each member's share then overtakes the clock, which it can't once that has begun on them.
func (x *Run) endJudging() bool {
	r := x.register
	if x.Now > x.ParentTime() && len(r.funded) > x.Budget.Left()/state.SettleWork && x.HasBegunNight() {
		return false
	}
	r.phase, r.funded = settlingFunded, inRounds(r.funded)
	return true
}

func (x *Run) isFunded(t *trade) bool {
	for leg := range t.moving {
		if !x.holdsAllItOwes(leg.from) || x.rest.IsPayoutDue(leg.from, x.Now, x.OnClock) {
			return false
		}
	}
	return true
}

func (x *Run) holdsAllItOwes(key state.PositionKey) bool {
	at := x.PlaceOf(key)
	owed := x.inOneWord(x.OwedAsOfNow(at, x.queues.owedBy(x.queues.debts.wordOf(key))))
	return owed < uint64(x.Limits.Owed) && int(owed) <= x.AsOfNow(at.Figure(), int(x.Read(&at)))
}

// inRounds sorts funded trades by the round in which their member's turn comes to them.
func inRounds(funded []uint64) []uint64 {
	if len(funded) <= fundedPerRound {
		return funded
	}
	var rounds [][]uint64
	var counts hashtable.Map[int]
	for _, entry := range funded {
		count := counts.Get(entry >> numberBits)
		if counts.Set(entry>>numberBits, count+1); count == len(rounds)*fundedPerRound {
			rounds = append(rounds, nil)
		}
		rounds[count/fundedPerRound] = append(rounds[count/fundedPerRound], entry)
	}
	return slices.Concat(rounds...)
}

// settleNextFunded settles the next few funded trades, and reports false if there are none.
func (x *Run) settleNextFunded() bool {
	r := x.register
	x.Expect(len(r.funded))
	count := min(len(r.funded), settledAtOnce, 1+x.Budget.Left()/state.ChangeWork)
	for _, entry := range r.funded[:count] {
		x.wanted = append(x.wanted, entry%(1<<numberBits))
	}
	r.funded = r.funded[count:]
	for _, t := range x.warmed(new(x.unpacked()), x.resolveTrade, x.reachTrade) {
		switch {
		case x.Protocol >= 4 && t.closing && t.due > x.Now: // It has opened ahead of the clock.
		case t.isDueAfterHours() && t.step == instruction.AwaitingDate:
			x.postpone(t) // A cycle might come too late for it to be judged in the morning.
		case !x.settleFunded(t):
			r.noCallBefore = min(r.noCallBefore, t.lapse)
		}
	}
	return count > 0
}

// settleFunded reports whether the trade has settled. If anything stands in its way, it is left to its cycle.
func (x *Run) settleFunded(old *trade) bool {
	if old.step != instruction.AwaitingDate || old.due != x.Now || old.lapse < x.Now || old.hasLinks() || x.revokedSides(old) != 0 ||
		old.isDueAfterHours() || x.IsAddedHoliday(x.Now) {
		return false
	}
	t := *old
	outcome, progress := x.try(&t, t.remaining(), false)
	if progress.Clock = x.Now; outcome != instruction.Settled && outcome != instruction.RepoOpened && outcome != instruction.Locked {
		return false
	}
	x.report(old, &t, outcome, progress)
	return true
}
