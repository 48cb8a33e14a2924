package drafts

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
)

// scheduleNames lists the fields of a schedule. The last three are only for one side of a trade.
var scheduleNames = []string{"trade_date", "due", "give_up", "wait", "hold", "partial", "priority", "with", "after", "link_colleague", "closing_due", "closing_amount", "no_claims",
	"common_ref", "from_client", "to_client"}

// RecordDate names a field in which people give a payout's record date. ResolveDates replaces it with the field record,
// which is the time at which that date has ended.
const RecordDate = "record_date"

// SettlementDate names a field in which people give a trade's settlement date. ResolveDates replaces it with the field
// due, which is the time at which that date begins.
const SettlementDate = "settlement_date"

// ClosingDate names a field in which people give the date of a repo's closing leg. ResolveDates replaces it with the field
// closing_due.
const ClosingDate = "closing_date"

// ParseTimes reads only the fields of a schedule, and a payout's record time.
func ParseTimes(fields map[string]string) (schedule instruction.Schedule, record int64, err error) {
	r := reader{fields: fields}
	schedule, record = r.schedule(), r.time("record")
	return schedule, record, r.err
}

func (r *reader) schedule() instruction.Schedule {
	priority, err := instruction.ParsePriority(cmp.Or(r.fields["priority"], instruction.Normal.String()))
	r.err = cmp.Or(r.err, err)
	return instruction.Schedule{Traded: r.date("trade_date"), Due: r.time("due"), GiveUp: r.time("give_up"),
		Wait: r.flag("wait"), Hold: r.flag("hold"), Partial: r.flag("partial"), Priority: priority, NoClaims: r.flag("no_claims"),
		Links:    instruction.Links{With: r.fields["with"], After: r.fields["after"], ToColleague: r.flag("link_colleague")},
		Repo:     instruction.Repo{Due: r.time("closing_due"), Amount: r.number("closing_amount")},
		Matching: instruction.Matching{CommonRef: r.fields["common_ref"], FromClient: r.fields["from_client"], ToClient: r.fields["to_client"]}}
}

func (r *reader) date(name string) instruction.Date {
	date, err := instruction.ParseDate(r.fields[name])
	if err != nil && r.fields[name] != "" {
		r.fail(name, "%v", err)
	}
	return date
}

func (r *reader) timeOfDay(name string) (time instruction.TimeOfDay) {
	if err := time.UnmarshalText([]byte(r.fields[name])); err != nil {
		r.fail(name, "%v", err)
	}
	return time
}

func (r *reader) targetSender() *uint64 {
	if r.fields["target_sender"] == "" {
		return nil
	}
	return new(r.number("target_sender"))
}

// ToMinorUnits rewrites the amounts of a currency from the way that people give them. It does nothing without a currency.
func ToMinorUnits(fields map[string]string, currency string) error {
	for _, name := range []string{"amount", "closing_amount", "outside_amount"} {
		if name == "outside_amount" {
			currency = fields["outside_currency"]
		}
		if fields[name] == "" || currency == "" {
			continue
		}
		units, err := instruction.ParseAmount(currency, fields[name])
		if fault, isFault := errors.AsType[*instruction.FieldError](err); isFault {
			fault.Field = name
			return fault
		}
		fields[name] = strconv.FormatUint(units, 10)
	}
	return nil
}

// Calendars say when days begin, and which are business days.
type Calendars struct {
	// Calendar is the genesis file's. It lacks the holidays that the operators have added, so no days are counted with it.
	genesis.Calendar
	// Current asks the network for its calendar. It is called only for a date such as T+1.
	Current func() (genesis.Calendar, error)
}

// ErrNoCalendar means that business days were to be counted, and the network's holidays could not be learnt.
var ErrNoCalendar = errors.New("to count T+N takes the network's holidays; without the network, give the date itself")

// ResolveDates rewrites a schedule from the way that people give it to the way that terms have it. A settlement date,
// which may be T+1 or the like, becomes the time at which that day begins. A give_up that is a date becomes that day's
// end. If the field wait is absent, it is set to true when there is a settlement date or a give_up, or partial is true.
func ResolveDates(fields map[string]string, calendar Calendars) error {
	r := reader{fields: fields}
	if fields[RecordDate] != "" {
		if fields["record"] != "" {
			r.fail("record", "has no place beside a record date")
		}
		fields["record"] = formatTime(calendar.Start(r.date(RecordDate) + 1))
		delete(fields, RecordDate)
	}
	if fields["wait"] == "" && (fields[SettlementDate] != "" || fields["give_up"] != "" || fields["partial"] == "true") && fields["kind"] != instruction.Modify.String() {
		fields["wait"] = "true"
	}
	if date, err := instruction.ParseDate(fields["give_up"]); err == nil {
		fields["give_up"] = formatTime(calendar.Start(date+1) - 1)
	}
	r.resolveClosingDate(calendar)
	if fields[SettlementDate] == "" {
		return r.err
	}
	date := r.businessDate(SettlementDate, calendar)
	switch {
	case fields["due"] != "":
		r.fail("due", "has no place beside a settlement date")
	case date < r.date("trade_date"):
		r.fail(SettlementDate, "is before the trade date")
	}
	fields["due"] = formatTime(calendar.Start(date))
	delete(fields, SettlementDate)
	return r.err
}

func (r *reader) resolveClosingDate(calendar Calendars) {
	if r.fields[ClosingDate] == "" {
		return
	}
	if r.fields["closing_due"] != "" {
		r.fail("closing_due", "has no place beside a closing date")
	}
	r.fields["closing_due"] = formatTime(calendar.Start(r.businessDate(ClosingDate, calendar)))
	delete(r.fields, ClosingDate)
}

// businessDate reads a date that must be a business day, or T+1 and the like.
func (r *reader) businessDate(name string, calendar Calendars) instruction.Date {
	count, relative := strings.CutPrefix(r.fields[name], "T+")
	if !relative {
		date := r.date(name)
		if !calendar.IsBusinessDay(date) {
			r.fail(name, "%v is not a business day; the next is %v", date, calendar.AddBusinessDays(date, 0))
		}
		return date
	}
	days, err := strconv.ParseUint(count, 10, 8)
	if err != nil || r.fields["trade_date"] == "" {
		r.fail(name, "T+N needs a trade date, and a number of business days up to 255")
	}
	if r.err != nil {
		return 0
	}
	current, err := calendar.Current()
	if err != nil {
		r.err = fmt.Errorf("%w (%w)", ErrNoCalendar, err)
		return 0
	}
	return current.AddBusinessDays(r.date("trade_date"), int(days))
}

func formatTime(unixMilli int64) string {
	return time.UnixMilli(unixMilli).UTC().Format(time.RFC3339Nano)
}
