package naive

import (
	"cmp"
	"math"
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/rule"
)

// This file is docs/specification/business-day.md. The calendar itself is package genesis's.

func (n *Ledger) addHoliday(date instruction.Date) instruction.Outcome {
	switch {
	case date <= n.file.Calendar().DateAt(n.now):
		return instruction.DayHasBegun
	case slices.Contains(n.holidays, date):
	case len(n.holidays) == 4096:
		return instruction.LimitReached
	default:
		n.holidays = append(slices.Clip(n.holidays), date)
	}
	return instruction.Settled
}

func (n *Ledger) setCutOffs(in instruction.Instruction) instruction.Outcome {
	change, err := n.file.Calendar().ChangeOfCutOffs(&in)
	switch _, known := n.cutOffs[in.Date]; {
	case in.Date <= n.file.Calendar().DateAt(n.now):
		return instruction.DayHasBegun
	case err != nil, n.file.Settlement.EndsBefore(&in) && rule.CutOffsPrecedeTheDayChange.HoldsIn(n.protocol):
		return instruction.NotPermitted
	case !known && len(n.cutOffs) == 4096:
		return instruction.LimitReached
	}
	n.cutOffs = copyOf(n.cutOffs)
	n.cutOffs[in.Date] = change
	return instruction.Settled
}

// hours returns the calendar with the present cut-offs.
func (n *Ledger) hours() genesis.Calendar {
	calendar := n.file.Calendar()
	if n.inForce.Date == 0 {
		return calendar
	}
	return calendar.WithCutOffs([]genesis.CutOffChange{n.inForce}).AsOf(calendar.Start(n.inForce.Date))
}

func (n *Ledger) nextChangeOfHours(after int64) int64 {
	next := int64(math.MaxInt64)
	for date := range n.cutOffs {
		if start := n.file.Calendar().Start(date); start > after {
			next = min(next, start)
		}
	}
	return next
}

// followNewHours is for the time at which cut-offs come into force.
func (n *Ledger) followNewHours() {
	first := len(n.Leaves)
	for _, t := range n.where(func(t *trade) bool {
		return t.since < n.now && t.step != instruction.Unmatched && !t.isLocked() && !n.overdue(t)
	}) {
		if t.isSweep() {
			t.rolledTo = n.nextSweepDay(t)
			continue
		}
		due := t.due
		if ending := n.roll(t); ending != 0 {
			n.step(t, ending)
		} else if t.due != due && t.step != instruction.AwaitingDate && t.progress.Held == 0 {
			outcome, _ := n.advance(t, false)
			n.step(t, outcome)
		}
	}
	n.dateFrom(first)
}

// isOnHoliday reports whether a time has come, and is in an added holiday.
func (n *Ledger) isOnHoliday(time int64) bool {
	return time <= n.now && slices.Contains(n.holidays, n.file.Calendar().DateAt(time))
}

func (n *Ledger) hasCutOff(in instruction.Instruction) bool {
	return (in.Kind.IsTrade() || in.Kind == instruction.TakeOver) && n.hours().HasCutOff(in.Amount > 0)
}

func (n *Ledger) isClosed(in instruction.Instruction, time int64) bool {
	calendar := n.hours()
	date := calendar.DateAt(time)
	cutOffCounts := calendar.Start(date) <= n.now || n.protocol < 3
	return n.hasCutOff(in) && (!calendar.IsBusinessDay(date) || n.isOnHoliday(time) || cutOffCounts && time >= calendar.CutOff(date, in.Amount > 0))
}

func (n *Ledger) nextMorning(time int64) int64 {
	calendar := n.file.Calendar()
	return calendar.Start(calendar.AddBusinessDays(calendar.DateAt(time), 1))
}

// pastHolidays returns when something is due, if its due time may have come on an added holiday.
func (n *Ledger) pastHolidays(due int64) int64 {
	for due != 0 && n.isOnHoliday(due) {
		due = n.nextMorning(due)
	}
	return due
}

func (n *Ledger) countHolidays(t *trade) {
	calendar := n.file.Calendar()
	t.spared = 0
	for _, date := range slices.Sorted(slices.Values(n.holidays)) {
		if date > t.day && calendar.IsBusinessDay(date) && calendar.Start(date) <= min(n.now, n.lapse(t)) {
			t.spared++
		}
	}
}

// roll returns a trade's ending if it can't wait for the day on which it is then due.
func (n *Ledger) roll(t *trade) (ending instruction.Outcome) {
	before := t.due
	n.countHolidays(t)
	t.due = n.pastHolidays(t.due)
	if at := max(t.due, n.now); n.isClosed(*t.terms(), at) {
		t.due = n.nextMorning(at)
	}
	if t.rolledTo = n.file.Calendar().DateAt(max(t.due, n.now)); n.hasCutOff(*t.terms()) {
		t.cutOff = n.hours().CutOff(t.rolledTo, t.terms().Amount > 0)
	}
	switch {
	case t.due == before || t.due <= n.lapse(t):
		return 0
	case n.hasCutOff(*t.terms()):
		return instruction.MissedCutOff
	}
	return instruction.Lapsed
}

func (n *Ledger) cutOffOf(t *trade) int64 {
	if t.isSweep() {
		return n.hours().CutOff(t.rolledTo, true)
	}
	return cmp.Or(t.cutOff, math.MaxInt64)
}

func (n *Ledger) fail(t *trade) {
	failing, known := map[instruction.Outcome]instruction.Outcome{
		instruction.AwaitingSecurities: instruction.FailingForSecurities, instruction.AwaitingCash: instruction.FailingForCash}[t.step]
	if !known {
		failing = instruction.Failing
	}
	if t.queued, t.fresh, t.wakes, t.obstacles, t.groupsPriority = false, false, 0, nil, 0; t.step != instruction.OnHold {
		t.step, t.failing = instruction.AwaitingDate, failing
	}
	wasDue := t.due < t.cutOff
	if ending := n.roll(t); ending != 0 {
		n.step(t, ending)
	} else if wasDue && !n.isOnHoliday(n.now) {
		n.step(t, failing)
	}
}
