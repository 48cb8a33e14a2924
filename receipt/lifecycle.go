package receipt

import (
	"strconv"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// A Step is the receipt of an instruction that stays open. Its Outcome is never an ending.
type Step struct{ *Receipt }

// Step returns the receipt as a step, if it is one.
func (r *Receipt) Step() (Step, bool) {
	if r.Outcome.Ended() {
		return Step{}, false
	}
	return Step{r}, true
}

// An Ending is an instruction's last receipt. Its Outcome is never a step.
type Ending struct{ *Receipt }

// Ending returns the receipt as an ending, or nil if it is a step or is nil itself.
func (r *Receipt) Ending() *Ending {
	if r == nil || !r.Outcome.Ended() {
		return nil
	}
	return &Ending{r}
}

// AsReceipt is for code that takes steps and endings alike. It returns nil for nil.
func (e *Ending) AsReceipt() *Receipt {
	if e == nil {
		return nil
	}
	return e.Receipt
}

// describeOutcome returns the fields for an outcome. An ending goes in a field called outcome, and a step in one called
// step. So a program that reads only the field outcome can't take a step for an ending.
func describeOutcome(outcome instruction.Outcome) []Field {
	if outcome.Ended() {
		return []Field{{"status", "final"}, {"outcome", outcome.String()}}
	}
	return []Field{{"status", "open"}, {"step", outcome.String()}}
}

// A fieldList builds a list of fields, leaving out those that are not in use.
type fieldList []Field

func (l *fieldList) add(used bool, name, value string) {
	if used {
		*l = append(*l, Field{name, value})
	}
}

func describeSchedule(s instruction.Schedule) (fields fieldList) {
	if s == (instruction.Schedule{}) {
		return nil
	}
	fields.add(s.Traded != 0, "trade_date", s.Traded.String())
	fields.add(s.Due != 0, "due", formatTime(s.Due))
	fields.add(s.GiveUp != 0, "give_up", formatTime(s.GiveUp))
	fields.add(s.Wait, "wait", "true")
	fields.add(s.Hold, "hold", "true")
	fields.add(s.Partial, "partial", "true")
	fields.add(s.Priority != instruction.Normal, "priority", s.Priority.String())
	fields.add(s.Matching.CommonRef != "", "common_ref", s.Matching.CommonRef)
	fields.add(s.Matching.FromClient != "", "from_client", s.Matching.FromClient)
	fields.add(s.Matching.ToClient != "", "to_client", s.Matching.ToClient)
	fields.add(s.With != "", "with", s.With)
	fields.add(s.After != "", "after", s.After)
	fields.add(s.ToColleague, "link_colleague", "true")
	fields.add(s.NoClaims, "no_claims", "true")
	fields.add(s.Repo.Due != 0, "closing_due", formatTime(s.Repo.Due))
	fields.add(s.Repo.Amount != 0, "closing_amount", decimal(s.Repo.Amount))
	return fields
}

// DescribeProgress lists what there is to say of a trade beyond its outcome or step.
func DescribeProgress(p instruction.Progress) []Field {
	var fields fieldList
	fields.add(p.Closing, "leg", "closing")
	fields.add(p.FromCash != "", "from_cash_account", p.FromCash)
	fields.add(p.ToCash != "", "to_cash_account", p.ToCash)
	fields.add(p.Moved.Quantity != 0, "moved_quantity", decimal(p.Moved.Quantity))
	fields.add(p.Moved.Amount != 0, "moved_amount", decimal(p.Moved.Amount))
	fields.add(p.Total.Quantity != p.Moved.Quantity, "total_quantity", decimal(p.Total.Quantity))
	fields.add(p.Total.Amount != p.Moved.Amount, "total_amount", decimal(p.Total.Amount))
	fields.add(p.Held != 0, "held_by", p.Held.String())
	fields.add(p.Cancelling != 0, "cancellation_requested_by", p.Cancelling.String())
	fields.add(p.Netted, "netted", "true")
	fields.add(p.Clock != 0, "as_of", formatTime(p.Clock))
	return fields
}

func describeChange(c instruction.Change) (fields []Field) {
	if c.Priority != nil {
		fields = append(fields, Field{"priority", c.Priority.String()})
	}
	if c.Partial != nil {
		fields = append(fields, Field{"partial", strconv.FormatBool(*c.Partial)})
	}
	return fields
}
