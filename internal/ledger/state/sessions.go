package state

import (
	"maps"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/codec"
)

// The operators add a holiday before it begins. The rules never look at it until it has come, and so give the same
// answer however far the clock was behind when it was added.

// MaxAddedHolidays is how many they may add.
const MaxAddedHolidays = 4096

// AddHoliday makes a later date no business day.
func (u *Update) AddHoliday(date instruction.Date) instruction.Outcome {
	switch at, known := slices.BinarySearch(u.Holidays, date); {
	case date <= u.Calendar.DateAt(u.Time):
		return instruction.DayHasBegun
	case known:
	case len(u.Holidays) >= MaxAddedHolidays:
		return instruction.LimitReached
	default:
		if !u.ownsHolidays {
			u.Holidays, u.HolidayHeights, u.ownsHolidays = slices.Clone(u.Holidays), maps.Collect(maps.All(u.HolidayHeights)), true
		}
		if u.Holidays = slices.Insert(u.Holidays, at, date); u.Protocol >= 3 {
			u.HolidayHeights[date] = u.Height
		}
	}
	return instruction.Settled
}

// IsAddedHoliday reports whether a time has come, and is in a holiday that the operators have added.
func (u *Update) IsAddedHoliday(time int64) (isHoliday bool) {
	if len(u.Holidays) > 0 && time != 0 && time <= u.Now {
		_, isHoliday = slices.BinarySearch(u.Holidays, u.Calendar.DateAt(time))
	}
	return isHoliday
}

// AfterHolidays moves a due time past the added holidays that have come.
func (u *Update) AfterHolidays(due int64) int64 {
	for u.IsAddedHoliday(due) {
		due = u.Calendar.Start(u.Calendar.AddBusinessDays(u.Calendar.DateAt(due), 1))
	}
	return due
}

// A Session is the time in which a trade can settle: from when it is due until just before its cut-off, which is 0 if it
// has none.
type Session struct{ Due, CutOff int64 }

// SessionOf returns the first session of a trade that is due at some time.
func (u *Update) SessionOf(due int64, withCash bool) Session {
	if !u.Hours().HasCutOff(withCash) {
		return Session{Due: u.AfterHolidays(due)}
	}
	first := max(due, u.Now)
	known := &u.sessions[codec.PackFlags(withCash)]
	if known.from != first || known.now != u.Now {
		*known = knownSession{first, u.Now, u.sessionFrom(first, withCash)}
	}
	if known.Due == first {
		return Session{u.AfterHolidays(due), known.CutOff}
	}
	return known.Session
}

// A knownSession is the last that was worked out. Nearly all trades of a block or a moment have the same.
type knownSession struct {
	from, now int64
	Session
}

func (u *Update) sessionFrom(first int64, withCash bool) Session {
	calendar := u.Hours()
	date := calendar.DateAt(first)
	mayChange := date > calendar.DateAt(u.Now) && u.Protocol >= 3 // The operators can set a date's cut-offs until it begins.
	if cutOff := calendar.CutOff(date, withCash); (first < cutOff || mayChange) && calendar.IsBusinessDay(date) && !u.IsAddedHoliday(first) {
		return Session{first, cutOff}
	}
	date = calendar.AddBusinessDays(date, 1)
	return Session{calendar.Start(date), calendar.CutOff(date, withCash)}
}

// dateBits is enough for any date. A holiday's height is written above those bits.
const dateBits = 24

// EncodeHolidays writes the added holidays.
func EncodeHolidays(e codec.Encoder, holidays []instruction.Date, heights map[instruction.Date]uint64) {
	e.Number(len(holidays))
	for _, date := range holidays {
		e.Numbers(heights[date]<<dateBits | uint64(date))
	}
}

// DecodeHolidays reads what EncodeHolidays has written.
func DecodeHolidays(d *codec.Decoder) (holidays []instruction.Date, heights map[instruction.Date]uint64) {
	heights = map[instruction.Date]uint64{}
	for range d.Count(codec.Unlimited) {
		packed := d.Number()
		date := instruction.Date(packed & (1<<dateBits - 1))
		if holidays = append(holidays, date); packed>>dateBits != 0 {
			heights[date] = packed >> dateBits
		}
	}
	return holidays, heights
}
