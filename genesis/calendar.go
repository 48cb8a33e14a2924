package genesis

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// A Calendar relates a network's dates to its blocks' times, which are in Unix milliseconds.
type Calendar struct {
	// first is the date of the day that begins at the time start. Other dates are counted from that one.
	first            instruction.Date
	start, dayLength int64
	closedAtWeekends bool
	holidays         []instruction.Date
	// hours is nil unless the network has a zone, a day change or a cut-off.
	hours *Settlement
	// cutOffs are those in force, and changes those that the operators have set, by date.
	cutOffs instruction.CutOffs
	changes []CutOffChange
	// cutOffZone is that of the cut-offs in force, or nil if it is the genesis file's.
	cutOffZone *Zone
	// addedAt has the heights at which holidays were added, where those are known.
	addedAt map[instruction.Date]uint64
}

// Calendar returns the network's calendar.
func (f *File) Calendar() Calendar {
	c := Calendar{dayLength: realDay, closedAtWeekends: f.Settlement.ClosedAtWeekends, holidays: f.Settlement.Holidays}
	if f.Settlement.DayLength != 0 {
		c.first, c.start, c.dayLength = instruction.Date(f.Time/realDay), int64(f.Time), int64(f.Settlement.DayLength)
	}
	if f.Settlement.hasHours() {
		c.hours, c.cutOffs = &f.Settlement, instruction.CutOffs{DvP: f.Settlement.DvPCutOff, FoP: f.Settlement.FoPCutOff}
	}
	return c
}

// With returns the calendar with further holidays, such as those that the operators have added.
func (c Calendar) With(holidays []instruction.Date) Calendar {
	c.holidays = slices.Sorted(slices.Values(slices.Concat(c.holidays, holidays)))
	return c
}

// WithAdded is like With, but takes the height of the block that added each holiday, for Before.
func (c Calendar) WithAdded(holidays []instruction.Date, heights []uint64) Calendar {
	c.addedAt = map[instruction.Date]uint64{}
	for i, date := range holidays {
		if c.IsBusinessDay(date) {
			c.addedAt[date] = heights[i]
		}
	}
	return c.With(holidays)
}

// Before returns the calendar without the holidays that are known to have been added at a height, or later.
func (c Calendar) Before(height uint64) Calendar {
	c.holidays = slices.DeleteFunc(slices.Clone(c.holidays), func(date instruction.Date) bool { return c.addedAt[date] >= max(height, 1) })
	return c
}

// A CutOffChange gives the cut-offs from a date on.
type CutOffChange struct {
	Date instruction.Date
	instruction.CutOffs
	// Zone is that of their times. If it has no name, that is the genesis file's.
	Zone Zone
}

// Compare orders a change and a date.
func (c CutOffChange) Compare(date instruction.Date) int { return cmp.Compare(c.Date, date) }

// WithCutOffs returns the calendar with the operators' changes, which must be in order. Only AsOf applies them.
func (c Calendar) WithCutOffs(changes []CutOffChange) Calendar {
	c.changes = changes
	return c
}

// CutOffChanges returns those that AsOf has yet to apply. Don't modify it.
func (c Calendar) CutOffChanges() []CutOffChange { return c.changes }

// AsOf returns the calendar with the cut-offs that are in force at a time, as if they were every day's.
func (c Calendar) AsOf(time int64) Calendar {
	if later, _ := slices.BinarySearchFunc(c.changes, c.DateAt(time)+1, CutOffChange.Compare); later > 0 {
		inForce := &c.changes[later-1]
		if c.cutOffs, c.cutOffZone, c.changes = inForce.CutOffs, nil, c.changes[later:]; inForce.Zone.Name != "" {
			c.cutOffZone = &inForce.Zone
		}
	}
	return c
}

// Holidays returns them in order. Don't modify it.
func (c Calendar) Holidays() []instruction.Date { return c.holidays }

// DateAt returns the date at a time.
func (c Calendar) DateAt(time int64) instruction.Date {
	since := time - c.start
	if since < 0 {
		since -= c.dayLength - 1 // to round down
	}
	date := c.first + instruction.Date(since/c.dayLength)
	for c.hours != nil && c.Start(date+1) <= time {
		date++
	}
	for c.hours != nil && c.Start(date) > time {
		date--
	}
	return date
}

// Start returns the time at which a date begins. It is the Due of a trade with that settlement date.
func (c Calendar) Start(date instruction.Date) int64 {
	if c.hours != nil {
		return c.At(date-1, cmp.Or(c.hours.DayChange, minutesPerDay))
	}
	return c.start + int64(date-c.first)*c.dayLength
}

// At returns the time at which the network's clocks show a date and a time of day. On a test network the hours are as
// much shorter as the days.
func (c Calendar) At(date instruction.Date, of TimeOfDay) int64 {
	if c.hours == nil {
		return c.local(date, of)
	}
	return c.hours.Zone.toUTC(c.local(date, of))
}

func (c Calendar) local(date instruction.Date, of TimeOfDay) int64 {
	return c.start + int64(date-c.first)*c.dayLength + int64(of)*c.dayLength/minutesPerDay
}

// CutOffZone returns the zone of the cut-offs that are in force. It has no name if that is UTC.
func (c Calendar) CutOffZone() Zone {
	if c.cutOffZone != nil {
		return *c.cutOffZone
	}
	return c.zone()
}

func (c Calendar) cutOffOf(withCash bool) TimeOfDay {
	if withCash {
		return c.cutOffs.DvP
	}
	return c.cutOffs.FoP
}

// HasCutOff reports whether the network ever closes for trades with cash, or for free deliveries.
func (c Calendar) HasCutOff(withCash bool) bool { return c.cutOffOf(withCash) != 0 }

// CutOff returns the first time of a date at which those trades can't settle. They must have a cut-off.
func (c Calendar) CutOff(date instruction.Date, withCash bool) int64 {
	zone := c.CutOffZone()
	return min(max(zone.toUTC(c.local(date, c.cutOffOf(withCash))), c.Start(date)+1), c.Start(date+1)-1)
}

// NextCutOff returns the first cut-off of a business day that is after a time, or math.MaxInt64 if there are none.
func (c Calendar) NextCutOff(after int64) int64 {
	next := int64(math.MaxInt64)
	for _, withCash := range [...]bool{false, true} {
		if c.HasCutOff(withCash) {
			date := c.AddBusinessDays(c.DateAt(after), 0)
			if c.CutOff(date, withCash) <= after {
				date = c.AddBusinessDays(date, 1)
			}
			next = min(next, c.CutOff(date, withCash))
		}
	}
	return next
}

// IsEndOfDay reports whether one day ends and the next begins at a time, as they must at a payout's record time.
func (c Calendar) IsEndOfDay(time int64) bool { return c.Start(c.DateAt(time)) == time }

// IsBusinessDay reports whether dated trades fall due on a date.
func (c Calendar) IsBusinessDay(date instruction.Date) bool {
	_, holiday := slices.BinarySearch(c.holidays, date)
	return !holiday && !c.isClosedWeekend(date)
}

// AddBusinessDays returns the business day that is so many after a date: T+1 is AddBusinessDays(T, 1).
// With a count of 0 it returns the date itself if that is a business day, and otherwise the next.
func (c Calendar) AddBusinessDays(date instruction.Date, count int) instruction.Date {
	date, count = c.skipWeeks(date, count)
	first, _ := slices.BinarySearch(c.holidays, date)
	holidays := c.holidays[first:]
	for start := date; ; date++ {
		for len(holidays) > 0 && holidays[0] < date {
			holidays = holidays[1:]
		}
		if len(holidays) > 0 && holidays[0] == date || c.isClosedWeekend(date) {
			continue
		}
		if date > start {
			count--
		}
		if count <= 0 {
			return date
		}
	}
}

// skipWeeks goes on by the whole weeks that have fewer than count business days, and returns how many are left.
func (c Calendar) skipWeeks(date instruction.Date, count int) (_ instruction.Date, left int) {
	perWeek := 7
	if c.closedAtWeekends {
		perWeek = 5
	}
	weeks := max(count-1, 0) / perWeek
	end, left := date+instruction.Date(7*weeks), count-perWeek*weeks
	for next, _ := slices.BinarySearch(c.holidays, date+1); next < len(c.holidays) && c.holidays[next] <= end; next++ {
		if isRepeat := next > 0 && c.holidays[next-1] == c.holidays[next]; !isRepeat && !c.isClosedWeekend(c.holidays[next]) {
			left++
		}
	}
	return end, left
}

func (c Calendar) isClosedWeekend(date instruction.Date) bool {
	return c.closedAtWeekends && (date.Weekday() == time.Saturday || date.Weekday() == time.Sunday)
}
