package ledger

import (
	"iter"
	"math"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/invariant"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
	"github.com/tidewater-clearing/tidewater/internal/ledger/trades"
	"github.com/tidewater-clearing/tidewater/internal/protocol/rule"
)

// Open trades and payouts are settled by a sequential machine with a time of its own, the settlement clock. It finishes
// one moment before it begins the next, and refuses or lapses nothing before the work that could save it is done.
// 500,000 trades that fall due at midnight thus all count as of midnight, though their outcomes fill many blocks. A
// backlog delays them, and changes no ending. docs/specification/lifecycle.md has the rules.

func (r *registry) isBehind() bool { return !r.register.IsIdle() || r.Agenda.Len() > 0 }

// paceAt returns the clock's pace in a child of this block. A closing block has its parent's time, and keeps its pace.
func (r *registry) paceAt(time int64) state.Pace {
	switch isOld := r.amendments.Epoch.Version < 4; {
	case !r.isBehind() && isOld:
		return state.Pace{}
	case !r.isBehind():
		return state.FirstPace
	case time == r.Time:
		return r.Agenda.Pace
	case isOld:
		return r.Agenda.Pace.AfterInVersion3(time-r.Time, r.interval())
	case rule.PaceAllowsForVotes.HoldsIn(r.amendments.Epoch.Version):
		return r.Agenda.Pace.AllowingForVotes(time - r.Time).After(time - r.Time)
	}
	return r.Agenda.Pace.After(time - r.Time)
}

// A block of over largeBlock instructions takes long enough without the clock.
const largeBlock = 1 << 17

// setBudget gives the block its budget. The share of one that desks wait for is small at any pace.
func (x *execution) setBudget(parent *registry) {
	x.Agenda.Pace = parent.paceAt(x.block.Time)
	limit, isHurried := x.Limits.Budget, x.block.Hurried || len(x.block.Bodies) > 0
	if rule.TransfersGoFirst.HoldsIn(x.Protocol) && x.yields(parent, isHurried) {
		x.Budget = state.YieldedBudget(limit)
		return
	}
	if !isHurried || x.Protocol < 4 {
		limit = x.Agenda.Pace.Of(limit)
	}
	switch {
	case x.Protocol >= 4 && len(x.block.Bodies) > largeBlock:
		limit = 1
	case !isHurried && x.Agenda.Pace == state.FirstPace && x.trading.HasBegunNight(): // No block follows this one for an interval.
		limit *= 3
	}
	x.Budget = state.BudgetOf(limit, isHurried)
}

// yields moves the clock's Yielding on, and reports whether the block leaves its time to a backlog of transfers. It does so only
// for a night. Less work is better done at once, since transfers cost more while the clock is behind.
func (x *execution) yields(parent *registry, isHurried bool) bool {
	y := &x.Agenda.Yielding
	if !parent.isBehind() {
		*y = state.Yielding{}
	}
	if isHurried {
		*y = y.AfterTransfers(x.Time-parent.Time, parent.interval(), len(x.block.Bodies) > x.Limits.Window)
	}
	if isHurried && x.Time == parent.Time && len(x.block.Bodies) == 0 {
		return false // It may close an emergency block. Those pairs aren't counted, so they must not stop the clock.
	}
	yields := y.IsWanted() && x.ledger.queues.HasDue(x.Time, x.Limits.Window)
	if !isHurried {
		*y = y.AfterClosing(yields)
	}
	return yields
}

func (r *registry) interval() int64 {
	return r.amendments.Epoch.Parameters.LongestGap(r.amendments.Epoch.Version).Milliseconds()
}

// An Outlook is the work that lies before the settlement clock.
type Outlook struct {
	// IsBehind says that the newest block has left the clock work to do. IsCycleLong says that its closing block may take a
	// while: the clock is behind, or a cycle is due that has many trades to see to.
	IsBehind, IsCycleLong bool
	// DefersBooks is IsBehind, from protocol version 4. A night's first blocks have its time, so the clock's doesn't show that.
	DefersBooks bool
	// IsQuick says that the backlog's pairs of blocks have been.
	IsQuick bool
	// Night is the next time at which many trades fall due, if that is near, and otherwise 0.
	Night int64
}

// Outlook returns that of the newest block.
func (l *Ledger) Outlook() Outlook {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	tip := l.tip()
	isLong := tip.isBehind() || tip.register.CycleAt(tip.Time) == trades.RegularCycle && l.queues.HasWork(tip.Time, l.Limits.Work)
	isNew := tip.isBehind() && tip.amendments.Epoch.Version >= 4
	return Outlook{IsBehind: tip.isBehind(), IsCycleLong: isLong, DefersBooks: isNew, IsQuick: isNew && tip.Agenda.Pace.IsQuick(),
		Night: l.queues.NextNight(tip.Time, &l.Limits)}
}

// A Clock is where the settlement clock stands after a block.
type Clock struct {
	// Time is as Effects.Clock, and Lag is how many milliseconds that is before the block's time.
	Time, Lag uint64
	// Behind says that the block has left the clock work to do.
	Behind bool
	// Heaviest is, while it is behind, the member that has the most instructions open or waiting.
	Heaviest Burden
}

// Clock returns where the settlement clock stands.
func (m *Membership) Clock() Clock { return m.clock }

func (at *layer) describeClock() Clock {
	return Clock{uint64(at.Clock), uint64(max(at.Time-at.Clock, 0)), at.isBehind(), at.heaviest()}
}

// beginBlock is what a block does before its instructions.
func (x *execution) beginBlock() {
	if until := x.heldBackUntil(); until != 0 {
		x.holdBack(until)
	}
	if x.runClockTo(state.BlockBegins); x.Overtaking {
		begins := x.Retract()
		hazards := trades.Hazards{Record: x.paying.NextClaims(), Repayment: x.payouts.NextRepayment(), CutOff: x.Hours().NextCutOff(x.Clock - 1)}
		x.trading.LetTransfersOn(hazards)
		x.trading.Overtake(hazards)
		x.Note(begins)
	}
}

// endBlock is what a block does after its instructions.
func (x *execution) endBlock() {
	x.vetting.EndExpired()
	x.trading.PassOnRevocations()
	if x.Protocol < 3 && x.IsUpgraded() {
		x.Note(state.Event{Kind: state.Upgraded})
	}
	if len(x.block.Bodies) > 0 {
		x.runClockTo(state.Tick)
	} else {
		x.runClockTo(state.ClosingTick)
		x.trading.PrepareForNight()
	}
	if invariant.Enabled {
		x.trading.CheckInvariants()
	}
}

// runClockTo puts the block's beginning or end on the agenda, and runs the clock as far as the budget allows.
func (x *execution) runClockTo(kind state.EventKind) {
	x.Note(state.Event{Kind: kind, Value: x.block.Time})
	x.runClock()
}

func (x *execution) runClock() {
	x.EnterClock()
	for paused := false; !paused && x.isBehind() && !x.Budget.IsSpent(); {
		if x.register.IsIdle() {
			x.reach(x.Agenda.Next())
		} else {
			paused = !x.trading.Step()
		}
		x.showLeaves()
	}
	x.LeaveClock(x.isBehind())
}

// reach acts on the agenda's first event.
func (x *execution) reach(e state.Event) {
	switch e.Kind {
	case state.BlockBegins:
		if x.beginLastCall(e.Value) {
			return // The event stays, since there may be another last call before it.
		}
		if x.Protocol >= 3 { // A due time moves the clock, even if all its trades have overtaken it.
			x.SetClock(e.Value)
		}
	case state.Tick:
		x.beginMoment(e.Value, trades.NoCycle)
	case state.ClosingTick:
		x.beginMoment(e.Value, x.register.CycleAt(e.Value))
		x.payHolders()
	case state.Changed:
		if x.Charge(state.EventWork); e.IsCredit() {
			x.trading.Credited(e.Place())
		} else if member, has := e.Reinstated(); has {
			x.trading.Lift(state.Suspension, member)
		} else if member, is := e.ClosedOut(); is {
			if !x.trading.ContinueCloseOut(member) {
				return
			}
		} else {
			x.LiftIfThawed(e)
		}
	case state.TradeDeferred:
		x.SetClock(e.Value)
		if !x.trading.TryDeferred(e.Subject, e.Value) {
			return
		}
	case state.TradeFrozen:
		x.SetClock(e.Value)
		x.trading.ReviewOne(e.Subject)
	case state.Upgraded:
		x.register.BeginReview(nil)
	case state.TimeReached:
		x.SetClock(e.Value)
	case state.RefFailed:
		x.Charge(state.SeekWork)
		x.trading.NoteEnding(e.Ref(), false)
	case state.PayoutDeferred:
		x.SetClock(e.Value)
		if !x.paying.TryDeferred(e.Subject) {
			return
		}
	}
	x.PassEvent()
}

// beginLastCall begins the next moment that must come before a block of some time, and reports whether there is one.
func (x *execution) beginLastCall(block int64) bool {
	stalled, latest := int64(math.MaxInt64), min(block, x.payouts.NextLastCall())
	if x.Protocol >= 3 {
		stalled = max(x.register.MissesCycleFrom(x.interval()), x.Clock)
		latest = min(latest, x.payouts.NextLapse(stalled))
	}
	call, cutOff := x.trading.NextLastCall(latest), x.Hours().NextCutOff(x.Clock)
	due := x.trading.NextDue()
	if x.Protocol >= 3 && x.Clock != 0 {
		call = min(call, x.nextMissedCycle(stalled, min(call, due)))
	}
	switch record := min(x.payouts.NextRecord(x.Clock), x.NextChangeOfHours(x.Clock)); {
	case record <= min(call, due) && record < cutOff:
		x.SetClock(record)
		x.trading.BeginRecord()
	case due <= call && due < cutOff:
		x.SetClock(due)
		x.trading.BeginDue()
	case x.Clock != 0 && cutOff <= block && cutOff-1 <= call:
		x.Charge(state.ChangeWork)
		x.beginCall(cutOff-1, stalled, trades.BeforeCutOff)
	case call < block:
		x.beginCall(call, stalled, trades.LastCall)
	default:
		return false
	}
	return true
}

// nextMissedCycle returns when a stall's next cycle comes, if that is before some time, and otherwise any time that is not.
// Without those, what falls due early in a stall would have to compete with all that comes later.
func (x *execution) nextMissedCycle(stalled, before int64) int64 {
	from := func(time int64) int64 { return max(stalled, trades.CycleTimeFrom(max(time, x.Clock), x.interval())) }
	if next := from(x.Clock); next >= before || x.trading.AwaitsCycle() || x.paying.AwaitsCycle() {
		return next
	}
	next := int64(math.MaxInt64)
	if due, found := x.payouts.NextDue(); found {
		next = from(due)
	}
	if wakes, found := x.trading.NextWaking(); found {
		next = min(next, from(wakes))
	}
	return next
}

// beginCall begins a last call, unless the chain has stalled by then. A last call does only what its own trades pay for, and
// relies on the closing blocks before it for the rest. So the clock first makes up for those, one at a time.
func (x *execution) beginCall(time, stalled int64, cycle trades.CycleKind) {
	if time < stalled {
		x.beginMoment(time, cycle)
		return
	}
	x.SetClock(time)
	x.Charge(state.EventWork * (1 + x.payouts.Len()))
	x.paying.TryDue(false)
	x.trading.MakeUpCycle(x.interval())
	x.payHolders()
}

// IsUpgraded implements trades.Rest.
func (r *registry) IsUpgraded() bool { return r.amendments.Epoch.Version != genesis.OldestVersion }

// CouponsOf implements trades.Rest.
func (r *registry) CouponsOf(bond uint32) iter.Seq[*instruction.Instruction] {
	return r.payouts.CouponsOf(bond)
}

// UnreachedCouponsOf implements trades.Rest.
func (r *registry) UnreachedCouponsOf(bond uint32) iter.Seq[*instruction.Instruction] {
	return r.payouts.UnreachedCouponsOf(bond)
}

// IsPayoutDue implements trades.Rest.
func (r *registry) IsPayoutDue(from state.PositionKey, time int64, onClock bool) bool {
	return r.payouts.IsDue(from, time, onClock)
}

func (x *execution) beginMoment(time int64, cycle trades.CycleKind) {
	x.SetClock(time)
	x.paying.TryDue(cycle == trades.LastCall)
	x.trading.BeginMoment(cycle)
	if x.Protocol < 3 || cycle != trades.LastCall && cycle != trades.BeforeCutOff {
		return
	}
	// A stall has no closing blocks to pay holders in. But to find them is dear, so not every last call does.
	if (x.trading.NoteLastCall() || cycle == trades.BeforeCutOff) && x.payouts.IsPaying() {
		x.payHolders()
	}
}

func (x *execution) payHolders() {
	if repayments := x.paying.SweepHolders(); repayments != nil {
		x.register.BeginReview(repayments)
	}
}
