package instruction

import (
	"fmt"
	"strings"
	"time"
)

// AddHoliday makes Date no business day. Enough operators sign, By first. docs/specification/business-day.md has the rules.
const AddHoliday Kind = 46

// SetCutOffs gives the network these CutOffs from Date on. It is signed as an AddHoliday is.
const SetCutOffs Kind = 50

// CutOffs are when trades with cash, and free deliveries, stop for the day.
type CutOffs struct{ DvP, FoP TimeOfDay }

// maxZoneSize is enough for a zone's name and its 1,024 offsets.
const maxZoneSize = 24 << 10

func (in *Instruction) validateCutOffs() error {
	c, zone := in.CutOffs, in.CutOffZone
	if len(zone) > maxZoneSize || strings.ContainsFunc(zone, func(r rune) bool { return r < ' ' || r > '~' }) {
		return invalid("cutoff_zone", "must be printable ASCII, of at most %d characters", maxZoneSize)
	}
	if last := TimeOfDay(24*60 - 1); min(c.DvP, c.FoP) == 0 || max(c.DvP, c.FoP) > last {
		return invalid("dvp_cutoff", "it and fop_cutoff must each be a time of day from 00:01 to 23:59")
	}
	return nil
}

// A TimeOfDay counts the minutes since midnight. In JSON it is like "16:00". Zero stands for none.
type TimeOfDay uint16

func (t TimeOfDay) String() string { return fmt.Sprintf("%02d:%02d", t/60, t%60) }

// MarshalText implements encoding.TextMarshaler.
func (t TimeOfDay) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *TimeOfDay) UnmarshalText(text []byte) error {
	parsed, err := time.Parse("15:04", string(text))
	if *t = TimeOfDay(60*parsed.Hour() + parsed.Minute()); err != nil || *t == 0 || t.String() != string(text) {
		return fmt.Errorf("%q is not a time of day from 00:01 to 23:59", text)
	}
	return nil
}

const (
	// MissedCutOff ends a trade that can't settle any more today, and can't wait for the next business day.
	MissedCutOff Outcome = iota + 43
	// DayHasBegun refuses an AddHoliday or a SetCutOffs of today or an earlier date.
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
