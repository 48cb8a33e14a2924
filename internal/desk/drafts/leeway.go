package drafts

import (
	"errors"
	"strings"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/nearmiss"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// Leeway says which of an instruction's terms were worked out from the ledger. The same words may have given others before.
type Leeway struct {
	// Due and ClosingDue are what T+N gives without the holidays that the operators have added.
	Due, ClosingDue int64
	// Agent says that a withdrawal's cash agent is from the register.
	Agent bool
	// current is nil unless a date was counted with it.
	current *genesis.Calendar
}

// LeewayOf takes the fields that ResolveDates has yet to rewrite.
func LeewayOf(fields map[string]string, calendars Calendars) Leeway {
	founding := calendars.Calendar
	earliest := func(name string) int64 {
		if !strings.HasPrefix(fields[name], "T+") {
			return 0
		}
		r := reader{fields: fields}
		return founding.Start(r.businessDate(name, Calendars{founding, func() (genesis.Calendar, error) { return founding, nil }}))
	}
	l := Leeway{Due: earliest(SettlementDate), ClosingDue: earliest(ClosingDate)}
	if l != (Leeway{}) {
		if current, err := calendars.Current(); err == nil { // ResolveDates reports a failure.
			l.current = &current
		}
	}
	return l
}

// FirstAnswer turns the error "ref already used" into the receipt of that use, if the same words could have given its terms.
// in then gets those terms.
func (l Leeway) FirstAnswer(in *instruction.Instruction, r *receipt.Receipt, err error) (*receipt.Receipt, error) {
	used, isUsed := errors.AsType[*client.RefUsedError](err)
	if !isUsed {
		return r, err
	}
	first, same := &used.First.Instruction, *in
	if l.current != nil {
		same = l.withDatesOf(same, first, *l.current)
	}
	if l.Agent {
		same.To.Member = first.To.Member
	}
	if !same.SameTerms(first) {
		return r, err
	}
	*in = same
	return used.First, nil
}

// IsPostponed reports whether added holidays have moved one of an instruction's dates.
func (l Leeway) IsPostponed(in *instruction.Instruction) bool {
	return l.Due != 0 && l.Due < in.Schedule.Due || l.ClosingDue != 0 && l.ClosingDue < in.Schedule.Repo.Due
}

// Meet gives one side of a trade the dates of the other, if those have been made holidays since it was sent, and so
// fall due on the very days that this side has. The ledger matches only dates that are signed alike.
func (l Leeway) Meet(in *instruction.Instruction, unmatched *nearmiss.Index, current genesis.Calendar) {
	unmatched.Take(in, func(other *instruction.Instruction) instruction.Instruction {
		return l.withDatesOf(*in, other, current)
	})
}

// withDatesOf takes another's dates only if they fall due on the same days. Any others may have come from a smaller N.
func (l Leeway) withDatesOf(in instruction.Instruction, other *instruction.Instruction, current genesis.Calendar) instruction.Instruction {
	fallsDue := func(due int64) instruction.Date { return current.AddBusinessDays(current.DateAt(due), 0) }
	if fallsDue(other.Schedule.Due) != fallsDue(in.Schedule.Due) || fallsDue(other.Schedule.Repo.Due) != fallsDue(in.Schedule.Repo.Due) {
		return in
	}
	take := func(ours *int64, earliest, theirs int64) {
		if earliest != 0 && earliest <= theirs && theirs <= *ours {
			*ours = theirs
		}
	}
	take(&in.Schedule.Due, l.Due, other.Schedule.Due)
	take(&in.Schedule.Repo.Due, l.ClosingDue, other.Schedule.Repo.Due)
	return in
}
