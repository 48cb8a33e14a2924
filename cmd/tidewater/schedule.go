package main

import (
	"cmp"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/drafts"
)

// scheduleHelp ends the help of every command that can instruct a trade.
const scheduleHelp = `

With none of the flags for dates and waiting, it is tried once, as soon as it can be. With a settlement
date it settles on that day, and if it is short it waits until it can. The command then shows each
step and waits for the ending, unless --no-wait or --timeout is given. Interrupting it cancels nothing.`

// addSchedule declares the flags of a trade that may stay open. None of them is relative to the present time, so that
// the same command has the same terms whenever it is run.
func (s *submission) addSchedule(command *cobra.Command) {
	s.schedule = map[string]string{}
	command.Long += scheduleHelp
	s.addText(command, "trade-date", "trade_date", "the `DATE` on which it was agreed, such as 2027-01-04")
	s.addText(command, "settlement-date", "settlement_date", "the `DATE` on which it is to settle, or T+1 and the like")
	s.addText(command, "due", "due", "in place of a settlement date, the `TIME` before which it is not to settle")
	s.addText(command, "give-up", "give_up", "let it lapse after this `DATE` or time, and not after 60 business days, or 20 if unmatched")
	s.addSwitch(command, "wait-if-short", "wait", "wait for securities or cash that are lacking; a settlement date, --give-up and --partial imply it")
	s.addSwitch(command, "hold", "hold", "keep it from settling until you release it")
	s.addSwitch(command, "partial", "partial", "let it settle in parts while securities are lacking, if the other side does too")
	s.addText(command, "priority", "priority", "its `RANK` among trades that wait for the same position: normal, high or top")
	s.addText(command, "with", "with", "the `REF` of another trade of this key's: both settle together, or neither does")
	s.addText(command, "after", "after", "the `REF` of another trade of this key's, which must settle first; if it fails, so does this")
	s.addSwitch(command, "link-colleague", "link_colleague", "let --with and --after name a trade that another of your member's keys has sent; read its terms first")
}

// addRepo declares the flags of a repo's closing leg, and of market claims.
func (s *submission) addRepo(command *cobra.Command) {
	command.Long += "\n\nWith a closing amount and date it is a repo. Once it has opened, the bonds go back on that date, for that amount."
	s.addSwitch(command, "no-claims", "no_claims", "if it is open over a record date, don't pass the coupon on; both sides must give this")
	s.addText(command, "closing-date", drafts.ClosingDate, "for a repo, the `DATE` on which it closes, or T+1 and the like")
	s.addText(command, "closing-due", "closing_due", "in place of a closing date, the `TIME` at which it closes")
	s.addText(command, "closing-amount", "closing_amount", "for a repo, the `AMOUNT` that is paid back")
}

func (s *submission) addText(command *cobra.Command, flag, field, usage string) {
	command.Flags().Var(scheduleText{s, field}, flag, usage)
}

// A scheduleText is the value of a flag that gives one field of a schedule.
type scheduleText struct {
	of    *submission
	field string
}

func (t scheduleText) Set(value string) error { t.of.schedule[t.field] = value; return nil }
func (t scheduleText) String() string         { return t.of.schedule[t.field] }
func (scheduleText) Type() string             { return "string" }

func (s *submission) addSwitch(command *cobra.Command, flag, field, usage string) {
	command.Flags().BoolFunc(flag, usage, func(value string) error { s.schedule[field] = value; return nil })
}

// readTimes fills in an instruction's schedule, and a payout's record time.
func (s *submission) readTimes(command *cobra.Command, in *instruction.Instruction) error {
	if len(s.schedule) == 0 {
		return nil
	}
	file, err := s.loadGenesis()
	if err != nil {
		return err
	}
	s.days = s.businessDays(command, file)
	calendars := s.days.Calendars
	s.leeway = drafts.LeewayOf(s.schedule, calendars)
	if err := cmp.Or(drafts.ToMinorUnits(s.schedule, in.Currency), drafts.ResolveDates(s.schedule, calendars)); err != nil {
		return err
	}
	in.Schedule, in.Record, err = drafts.ParseTimes(s.schedule)
	return err
}
