package drafts

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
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
	// words are the dates as they were given.
	words map[string]string
}

// LeewayOf takes the fields that ResolveDates has yet to rewrite.
func LeewayOf(fields map[string]string, calendars Calendars) Leeway {
	var l Leeway
	if l.Due, l.ClosingDue = countDays(fields, calendars.Calendar); l.Due != 0 || l.ClosingDue != 0 {
		if current, err := calendars.Current(); err == nil { // ResolveDates reports a failure.
			l.current = &current
			l.words = map[string]string{"trade_date": fields["trade_date"], SettlementDate: fields[SettlementDate], ClosingDate: fields[ClosingDate]}
		}
	}
	return l
}

// countDays returns the due times that T+N gives by a calendar, or 0 for a date that is not given so.
func countDays(fields map[string]string, by genesis.Calendar) (due, closingDue int64) {
	count := func(name string) int64 {
		if !strings.HasPrefix(fields[name], "T+") {
			return 0
		}
		r := reader{fields: fields}
		return by.Start(r.businessDate(name, Calendars{by, func() (genesis.Calendar, error) { return by, nil }}))
	}
	return count(SettlementDate), count(ClosingDate)
}

// FirstAnswer turns the error "ref already used" into the receipt of that use, if the same words gave its terms then.
// in then gets those terms.
func (l Leeway) FirstAnswer(ctx context.Context, c *client.Client, signers []instruction.Signer, in *instruction.Instruction, r *receipt.Receipt, err error) (*receipt.Receipt, error) {
	used, isUsed := errors.AsType[*client.RefUsedError](err)
	if !isUsed {
		return r, err
	}
	first, same := &used.First.Instruction, *in
	if l.Agent {
		same.To.Member = first.To.Member
	}
	if l.IsPostponed(in) || l.IsPostponed(first) {
		then, failure := l.calendarOf(ctx, c, signers, used.First)
		if failure != nil {
			return r, fmt.Errorf("%w; it may be a repeat from before a holiday was added, which only your history can show (%v)", err, failure)
		}
		due, closingDue := countDays(l.words, then)
		same.Schedule.Due, same.Schedule.Repo.Due = cmp.Or(due, same.Schedule.Due), cmp.Or(closingDue, same.Schedule.Repo.Due)
		same = l.withDatesOf(same, first, then)
	}
	if !same.SameTerms(first) {
		return r, err
	}
	*in = same
	return used.First, nil
}

// calendarOf returns the calendar as it was when a receipt's instruction entered the ledger.
func (l Leeway) calendarOf(ctx context.Context, c *client.Client, signers []instruction.Signer, r *receipt.Receipt) (genesis.Calendar, error) {
	latest := l.current.Before(r.Height)
	if len(latest.Holidays()) == len(l.current.Before(0).Holidays()) {
		return latest, nil
	}
	sender := slices.IndexFunc(signers, func(s instruction.Signer) bool { return s.Member == r.Instruction.Sender() })
	entered, err := c.FirstUse(ctx, signers[max(sender, 0)], r.Instruction.Ref)
	return l.current.Before(min(cmp.Or(entered, r.Height), r.Height)), err
}

// IsPostponed reports whether added holidays have moved one of an instruction's dates.
func (l Leeway) IsPostponed(in *instruction.Instruction) bool {
	return l.Due != 0 && l.Due < in.Schedule.Due || l.ClosingDue != 0 && l.ClosingDue < in.Schedule.Repo.Due
}

// Meet returns one side of a trade with the dates of the other, if those have been made holidays since it was sent, and so
// fall due on the very days that this side has. The ledger matches only dates that are signed alike.
// other is nil if there is no such side.
func (l Leeway) Meet(in *instruction.Instruction, unmatched *nearmiss.Index, current genesis.Calendar) (met instruction.Instruction, other *instruction.Instruction) {
	return unmatched.Find(in, func(other *instruction.Instruction) instruction.Instruction {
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
