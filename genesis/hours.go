package genesis

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// A TimeOfDay counts the minutes since midnight.
type TimeOfDay = instruction.TimeOfDay

const minutesPerDay, minute = 24 * 60, 60_000

// A Zone is a time zone with all its rules, so that no node's own tables matter.
type Zone struct {
	// Name is only for people.
	Name string `json:"name"`
	// Offsets are in order. The first also holds for all earlier times.
	Offsets []Offset `json:"offsets"`
}

// An Offset says how far a zone's clocks are ahead of UTC, from a time on. In JSON it is like "2027-03-28T03:00+02:00".
type Offset struct {
	// From is what those clocks show, in minutes since they showed 1970.
	From, Minutes int64
}

const (
	offsetLayout = "2006-01-02T15:04-07:00"
	// A zone's offsets are at least leastGap apart and differ by at most greatestShift, so its days stay in order.
	maxOffsets, greatestOffset, leastGap, greatestShift = 1024, 14 * 60, 2 * minutesPerDay, 3 * 60
)

func (o Offset) String() string {
	return time.UnixMilli((o.From - o.Minutes) * minute).In(o.location()).Format(offsetLayout)
}

func (o Offset) location() *time.Location { return time.FixedZone("", int(60*o.Minutes)) }

func offsetAt(at time.Time) Offset {
	_, seconds := at.Zone()
	return Offset{(at.Unix() + int64(seconds)) / 60, int64(seconds / 60)}
}

// MarshalText implements encoding.TextMarshaler.
func (o Offset) MarshalText() ([]byte, error) { return []byte(o.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (o *Offset) UnmarshalText(text []byte) error {
	parsed, err := time.Parse(offsetLayout, string(text))
	if *o = offsetAt(parsed); err != nil || o.String() != string(text) {
		return fmt.Errorf("%q is not a local time with its offset, such as 2027-03-28T03:00+02:00", text)
	}
	return nil
}

// LoadZone copies a zone's rules for the years 2027 to 2126 from this machine's tables.
func LoadZone(name string) (Zone, error) {
	location, err := time.LoadLocation(name)
	if err != nil || name == "" || name == "Local" {
		return Zone{}, fmt.Errorf("%q is not a time zone that this machine knows, such as Europe/Brussels", name)
	}
	zone, first := Zone{Name: name}, time.Date(2027, 1, 1, 0, 0, 0, 0, location)
	for at := first; at.Before(first.AddDate(100, 0, 0)); at = at.Add(15 * time.Minute) { // No zone changes between quarters.
		if next := offsetAt(at); len(zone.Offsets) == 0 || next.Minutes != zone.Offsets[len(zone.Offsets)-1].Minutes {
			zone.Offsets = append(zone.Offsets, next)
		}
		if _, end := at.ZoneBounds(); end.IsZero() {
			break
		} else if end.Sub(at) > time.Hour {
			at = end.Add(-15 * time.Minute)
		}
	}
	return zone, nil
}

// toUTC returns the time at which the zone's clocks show a local time. Both are in milliseconds.
func (z *Zone) toUTC(local int64) int64 {
	if len(z.Offsets) == 0 {
		return local
	}
	later, _ := slices.BinarySearchFunc(z.Offsets, local, func(o Offset, local int64) int { return cmp.Compare(o.From*minute, local+1) })
	return local - z.Offsets[max(later-1, 0)].Minutes*minute
}

// Local returns a time as the zone's clocks show it.
func (z *Zone) Local(unixMilli int64) time.Time {
	if len(z.Offsets) == 0 {
		return time.UnixMilli(unixMilli).UTC()
	}
	later, _ := slices.BinarySearchFunc(z.Offsets, unixMilli, func(o Offset, at int64) int { return cmp.Compare((o.From-o.Minutes)*minute, at+1) })
	return time.UnixMilli(unixMilli).In(z.Offsets[max(later-1, 0)].location())
}

func (s *Settlement) hasHours() bool {
	return s.Zone.Name != "" || len(s.Zone.Offsets) > 0 || s.DayChange|s.DvPCutOff|s.FoPCutOff != 0
}

func (s *Settlement) validateHours() error {
	offsets := s.Zone.Offsets
	switch {
	case s.DayLength != 0 && (s.DayChange != 0 || len(offsets) > 0):
		return errors.New("settlement.day_ms: a test network's days have no zone and no day_change")
	case s.DayChange >= minutesPerDay || max(s.DvPCutOff, s.FoPCutOff) >= cmp.Or(s.DayChange, minutesPerDay):
		return errors.New("settlement: each cut-off must be before the day changes")
	case len(offsets) > maxOffsets || (s.Zone.Name == "") != (len(offsets) == 0):
		return fmt.Errorf("settlement.zone: must have a name, and 1 to %d offsets", maxOffsets)
	}
	for i, o := range offsets {
		before := offsets[max(i-1, 0)]
		if o.From < 0 || max(o.Minutes, -o.Minutes) > greatestOffset || i > 0 && (o.From-before.From < leastGap || max(o.Minutes-before.Minutes, before.Minutes-o.Minutes) > greatestShift) {
			return fmt.Errorf("settlement.zone.offsets[%d]: must be from 1970 on, within 14 hours of UTC, at least two days after the one before, and within 3 hours of that", i)
		}
	}
	return nil
}

// appendHours appends nothing for a network that sets none.
func (s *Settlement) appendHours(out []byte) []byte {
	if !s.hasHours() {
		return out
	}
	out = wire.AppendUvarints(append(out, "tidewater/hours"...), uint64(s.DayChange), uint64(s.DvPCutOff), uint64(s.FoPCutOff))
	out = binary.AppendUvarint(wire.AppendBytes(out, s.Zone.Name), uint64(len(s.Zone.Offsets)))
	for _, offset := range s.Zone.Offsets {
		out = wire.AppendBytes(out, offset.String())
	}
	return out
}
