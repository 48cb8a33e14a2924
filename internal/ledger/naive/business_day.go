package naive

import (
	"math"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// This file is docs/business-day.md. The calendar itself is package genesis's.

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

// isOnHoliday reports whether a time has come, and is in an added holiday.
func (n *Ledger) isOnHoliday(time int64) bool {
	return time <= n.now && slices.Contains(n.holidays, n.file.Calendar().DateAt(time))
}

func (n *Ledger) hasCutOff(in instruction.Instruction) bool {
	return in.Kind.IsTrade() && n.file.Calendar().HasCutOff(in.Amount > 0)
}

func (n *Ledger) isClosed(in instruction.Instruction, time int64) bool {
	calendar := n.file.Calendar()
	date := calendar.DateAt(time)
	return n.hasCutOff(in) && (!calendar.IsBusinessDay(date) || n.isOnHoliday(time) || time >= calendar.CutOff(date, in.Amount > 0))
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
	t.rolledTo = n.file.Calendar().DateAt(max(t.due, n.now))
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
		return n.file.Calendar().CutOff(t.rolledTo, true)
	}
	if t.step == instruction.Unmatched || !n.hasCutOff(*t.terms()) {
		return math.MaxInt64
	}
	return n.file.Calendar().CutOff(t.rolledTo, t.terms().Amount > 0)
}

func (n *Ledger) fail(t *trade) {
	failing, known := map[instruction.Outcome]instruction.Outcome{
		instruction.AwaitingSecurities: instruction.FailingForSecurities, instruction.AwaitingCash: instruction.FailingForCash}[t.step]
	if !known {
		failing = instruction.Failing
	}
	if t.queued, t.fresh, t.wakes = false, false, 0; t.step != instruction.OnHold {
		t.step, t.failing = instruction.AwaitingDate, failing
	}
	if ending := n.roll(t); ending != 0 {
		n.step(t, ending)
	} else if !n.isOnHoliday(n.now) {
		n.step(t, failing)
	}
}
