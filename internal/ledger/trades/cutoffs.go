package trades

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// A trade that misses its cut-off simply becomes due at the start of the next business day. So a closed network has no
// trade in any queue, and neither retries nor netting need know the time of day.

// roll has a trade fall due in its next session. It returns the trade's ending if that is too late, and otherwise 0.
func (x *Run) roll(t *trade) instruction.Outcome {
	x.discountHolidays(t)
	session := x.SessionOf(t.due, t.cash != 0)
	moved := session.Due != t.due
	switch t.due, t.cutOff = session.Due, session.CutOff; {
	case !moved || t.due <= t.lapse:
		return 0
	case t.cutOff == 0:
		return instruction.Lapsed
	}
	return instruction.MissedCutOff
}

// discountHolidays gives a trade one more day for each added holiday that has come in its time. Going by later ones would
// let the budget show.
func (x *Run) discountHolidays(t *trade) {
	if len(x.Holidays) == 0 {
		return
	}
	first, _ := slices.BinarySearch(x.Holidays, instruction.Date(t.day)+1)
	count := 0
	for _, date := range x.Holidays[first:] {
		if start := x.Calendar.Start(date); start > min(x.Now, t.lapse) {
			break
		}
		if !x.Calendar.IsBusinessDay(date) {
			continue
		}
		if count++; count > t.extra().holidays {
			t.ownExtras().holidays = count
			t.setLapse(x.Calendar)
		}
	}
}

// lastMoment returns the last time at which a trade is open, if no more holidays come.
func (x *Run) lastMoment(t *trade) int64 {
	if len(x.Holidays) == 0 || t.lapse == t.giveUp {
		return t.lapse
	}
	spared := *t
	x.discountHolidays(&spared)
	return spared.lapse
}

// fail sees to a trade whose cut-off has come.
func (x *Run) fail(old *trade) {
	t := *old
	t.leaveQueue()
	if ending := x.roll(&t); ending != 0 {
		x.end(old, ending)
		return
	}
	if t.held == 0 {
		t.awaitDate()
	}
	if x.IsAddedHoliday(x.Now) || old.isDueAfterHours() {
		x.replace(old, new(t))
		return
	}
	t.shown = failingStep(old.step)
	x.report(old, &t, t.shown, t.progress())
}

func failingStep(before instruction.Outcome) instruction.Outcome {
	// Any other step fails for no lack.
	//exhaustive:ignore
	switch before {
	case instruction.AwaitingSecurities:
		return instruction.FailingForSecurities
	case instruction.AwaitingCash:
		return instruction.FailingForCash
	}
	return instruction.Failing
}

// postpone rolls a due trade if its cut-off or an added holiday has put off its due time or its last moment, and reports
// whether one has.
func (x *Run) postpone(old *trade) bool {
	if !old.isDueAfterHours() && !x.IsAddedHoliday(old.due) && x.lastMoment(old) == old.lapse {
		return false
	}
	t := new(*old)
	if ending := x.roll(t); ending != 0 {
		x.end(old, ending)
	} else {
		x.replace(old, t)
	}
	return true
}

// followNewHours rolls a trade as new cut-offs come into force, and reports whether it did. One that has entered since has
// been rolled by them.
func (x *Run) followNewHours(old *trade) bool {
	if old.since >= x.Now || old.step == instruction.Unmatched || old.isLocked() || x.isOverdue(old) {
		return false
	}
	t := new(*old)
	switch ending := x.roll(t); {
	case ending != 0:
		x.end(old, ending)
	case t.due == old.due || t.step == instruction.AwaitingDate || t.held != 0:
		x.replace(old, t)
	default:
		x.advanceAgain(old, t)
	}
	return true
}

// isDueAfterHours reports whether a trade was last rolled before its date began, and is due once that date's cut-off has come.
func (t *trade) isDueAfterHours() bool { return t.cutOff != 0 && t.cutOff <= t.due }

// shownStep is the step that a listing gives.
func (t *trade) shownStep() instruction.Outcome {
	if t.step == instruction.AwaitingDate && t.shown != 0 {
		return t.shown
	}
	return t.step
}

// HoldBack has no trade tried before a time. One that can't wait so long lapses. The clock must be idle.
func (x *Run) HoldBack(until int64) {
	var numbers []uint64
	for t := range x.register.from(1) {
		if t.due < until && !t.isLocked() {
			numbers = append(numbers, t.number)
		}
	}
	for _, number := range numbers {
		old := x.register.trade(number)
		t := new(*old)
		if t.due = until; t.step == instruction.Unmatched || t.kind == instruction.Sweep { // A side's match will wait, and a sweep skips its cut-offs.
			x.replace(old, t)
			continue
		}
		switch ending := x.roll(t); {
		case ending != 0:
			x.end(old, ending)
		case t.due > t.lapse:
			x.end(old, instruction.Lapsed)
		case t.step == instruction.AwaitingDate || t.held != 0:
			x.replace(old, t)
		default:
			x.advanceAgain(old, t)
		}
	}
}
