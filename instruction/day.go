package instruction

// AddHoliday makes Date no business day. Enough operators sign, By first. docs/business-day.md has the rules.
const AddHoliday Kind = 46

const (
	// MissedCutOff ends a trade that can't settle any more today, and can't wait for the next business day.
	MissedCutOff Outcome = iota + 43
	// DayHasBegun refuses an AddHoliday of today or an earlier date.
	DayHasBegun
)

// A trade that is due, and is still open at its cut-off, gets one of these steps. It waits for the next business day.
const (
	FailingForSecurities Outcome = iota + stepBit + 8
	FailingForCash
	// Failing is for a trade that lacks neither, as far as is known, such as one that is on hold.
	Failing
)

// IsFailing reports whether this is a step that a cut-off gives.
func (o Outcome) IsFailing() bool { return FailingForSecurities <= o && o <= Failing }
