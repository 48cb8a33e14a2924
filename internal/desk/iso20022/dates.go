package iso20022

import (
	"cmp"
	"regexp"
	"strings"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
)

// A dated is an xs:date or an xs:dateTime.
type dated struct {
	// date is the day in the writer's own zone.
	date instruction.Date
	// instant is zero for a date alone. Without a zone, it is read as if in UTC.
	instant time.Time
	zoned   bool
}

var datedPattern = regexp.MustCompile(`^(\d{4}-\d\d-\d\d)(?:T(\d\d:\d\d:\d\d(?:\.\d+)?))?(Z|[+-](?:(?:0\d|1[0-3]):[0-5]\d|14:00))?$`)

func parseDated(text string) (d dated, valid bool) {
	parts := datedPattern.FindStringSubmatch(text)
	if parts == nil {
		return d, false
	}
	date, err := instruction.ParseDate(parts[1])
	clock, zone := parts[2], parts[3]
	if rest, found := strings.CutPrefix(clock, "24:00:00"); found && strings.Trim(rest, ".0") == "" {
		date, clock = date+1, "00:00:00"
	}
	d = dated{date: date, zoned: zone != ""}
	if err == nil && clock != "" {
		d.instant, err = time.Parse(time.RFC3339, date.String()+"T"+clock+cmp.Or(zone, "Z"))
	}
	return d, err == nil
}

// datedOf reads a choice of Dt or DtTm.
func datedOf(choice *element) (d dated, valid bool) {
	d, valid = parseDated(choice.textAt("Dt", "DtTm"))
	return d, valid && choice.has("Dt") == d.instant.IsZero()
}

// dueAt returns the ledger's time for a date or a time, or else says why there is none. A date names one of the
// network's days, whatever its zone. So does midnight without a zone, which is how some systems write a date.
func (d *Desk) dueAt(given dated) (due int64, problem string) {
	switch {
	case given.instant.IsZero(), !given.zoned && given.instant.Equal(given.instant.Truncate(24*time.Hour)):
		return d.Network.Calendar().Start(given.date), ""
	case !given.zoned:
		return 0, "has a time of day without a zone. End it with Z or an offset"
	case d.Network.Settlement.DayLength != 0:
		return 0, "has a time of day, which means nothing in this test network's short days"
	}
	return given.instant.Add(time.Millisecond - 1).UnixMilli(), ""
}

// isDue reports whether a choice of Dt or DtTm gives a trade's due time, or its day. written is the trade's own SttlmDt.
func (d *Desk) isDue(choice *element, due int64, written dated) bool {
	given, valid := datedOf(choice)
	at, problem := d.dueAt(given)
	sameDay := given.instant.IsZero() && (given.date == written.date || given.date == d.dateAt(due))
	return valid && problem == "" && (at == due || sameDay)
}

func (r *reader) readDates() {
	calendar := r.Network.Calendar()
	written, valid := datedOf(r.body.at("TradDtls/SttlmDt/Dt"))
	due, problem := r.dueAt(written)
	r.in.Schedule.Due = due
	switch day, value := calendar.DateAt(due), r.body.at("SttlmAmt/ValDt"); {
	case valid && problem != "":
		r.fail("DDAT", "SttlmDt %s.", problem)
	case !valid || due <= 0 || due > instruction.MaxTime:
		r.fail("DDAT", "SttlmDt must be a date such as 2027-01-05 in Dt, or a time such as 2027-01-05T14:00:00Z in DtTm.")
	case !calendar.IsBusinessDay(day):
		r.faults = append(r.faults, closedDay("DDAT", "settlement", r.calendar(), day)...)
	case value != nil && !r.free && !r.isDue(value, due, written):
		r.fail("DDAT", "ValDt differs from SttlmDt, but the cash moves together with the securities.")
	}
	if choice := r.body.at("TradDtls/TradDt/Dt"); choice != nil {
		traded, readable := datedOf(choice)
		if !readable || valid && traded.date > max(written.date, calendar.DateAt(due)) {
			r.fail("DTRD", "TradDt must be a date that is no later than SttlmDt.")
		}
		r.in.Schedule.Traded = traded.date
	}
}

// CheckHolidays refuses dates that the operators have closed. It is no part of ReadInstruction, since a side that was sent
// before they did can be matched only with its own dates.
func (d *Desk) CheckHolidays(in *instruction.Instruction) (faults Faults) {
	calendar := d.calendar()
	check := func(code, name string, due int64) {
		if day := calendar.DateAt(due); due != 0 && !calendar.IsBusinessDay(day) {
			faults = append(faults, closedDay(code, name, calendar, day)...)
		}
	}
	check("DDAT", "settlement", in.Schedule.Due)
	check("TERM", "closing", in.Schedule.Repo.Due)
	return faults
}

func closedDay(code, name string, calendar genesis.Calendar, day instruction.Date) Faults {
	return fault(code, "The %s date %v is not a business day. The next is %v.", name, day, calendar.AddBusinessDays(day, 0))
}
