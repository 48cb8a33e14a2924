package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/receipt"
)

func newCalendarCommand() *cobra.Command {
	var d desk
	command := &cobra.Command{
		Use:   "calendar",
		Short: "Show the network's date, its cut-offs, and its next business days",
		Long: `Show today's date by this machine's clock, whether the network is open, and when the next
business days begin. A test network's days may be only seconds long.

It asks the nodes for the holidays and cut-offs that the operators have added. With --stale and no node
in reach, it goes by the genesis file alone.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			file, err := d.loadGenesis()
			if err != nil {
				return err
			}
			calendar, err := d.currentCalendar(command, file)
			if err != nil {
				return err
			}
			fields := describeCalendar(calendar, &file.Settlement.Zone, time.Now().UnixMilli())
			if d.json {
				return cli.PrintJSON(command.OutOrStdout(), asObject(fields))
			}
			return printFields(command.OutOrStdout(), fields)
		},
	}
	d.addFlags(command)
	d.addStale(command)
	return command
}

// currentCalendar adds the operators' holidays to the genesis file's calendar.
func (d *desk) currentCalendar(command *cobra.Command, file *genesis.File) (calendar genesis.Calendar, err error) {
	err = d.ifOnline(command, func(ctx context.Context, c *client.Client) (err error) { calendar, err = c.Calendar(ctx); return err })
	switch {
	case err != nil && d.stale:
		command.PrintErrf("stale: this is as of the genesis, without any holidays and cut-offs that the operators have added (%s)\n", printable(err.Error()))
		return file.Calendar(), nil
	case err != nil && !errors.Is(err, client.ErrStale):
		err = fmt.Errorf("the operators may have added holidays, and only nodes can say: %w. With --stale you get the genesis file's calendar", err)
	}
	return calendar, err
}

func describeCalendar(calendar genesis.Calendar, zone *genesis.Zone, now int64) (fields []receipt.Field) {
	add := func(name, value string) { fields = append(fields, receipt.Field{Name: name, Value: value}) }
	local := func(at int64) string { return zone.Local(at).Format(time.RFC3339) }
	today := calendar.DateAt(now)
	calendar = calendar.AsOf(calendar.Start(calendar.AddBusinessDays(today, 0)))
	add("today", today.String())
	add("business_day", strconv.FormatBool(calendar.IsBusinessDay(today)))
	add("zone", cmp.Or(zone.Name, "UTC"))
	cutOffZone := calendar.CutOffZone()
	if cutOffZone.Name != zone.Name {
		add("cutoff_zone", cutOffZone.Name)
	}
	for i, name := range []string{"dvp", "fop"} {
		if withCash := i == 0; calendar.HasCutOff(withCash) {
			cutOff := calendar.CutOff(calendar.AddBusinessDays(today, 0), withCash)
			add(name+"_open", strconv.FormatBool(calendar.IsBusinessDay(today) && now < cutOff))
			add(name+"_cutoff", cutOffZone.Local(cutOff).Format(time.RFC3339))
		}
	}
	for _, change := range calendar.CutOffChanges() {
		add(fmt.Sprint("cutoffs_from_", change.Date), fmt.Sprintf("dvp %v, fop %v, in %s", change.DvP, change.FoP, cmp.Or(change.Zone.Name, zone.Name, "UTC")))
	}
	for days := 1; days <= 2; days++ {
		date := calendar.AddBusinessDays(today, days)
		add(fmt.Sprint("T+", days), date.String())
		add(fmt.Sprint("T+", days, "_begins"), local(calendar.Start(date)))
	}
	var coming []string
	for _, holiday := range calendar.Holidays() {
		if holiday >= today && holiday <= today+366 {
			coming = append(coming, holiday.String())
		}
	}
	add("holidays_within_a_year", cmp.Or(strings.Join(coming, " "), "none"))
	return fields
}

func newAddHolidayCommand() *cobra.Command {
	var s submission
	in := instruction.Instruction{Kind: instruction.AddHoliday}
	command := s.command(&in, cobra.Command{
		Use:     "add-holiday --key FILE --ref REF --date DATE",
		Short:   "Close the network on a later date",
		Long:    "Make a later date a holiday, for good. What is due on it waits for the next business day." + operatorsHelp,
		Example: "  tidewater add-holiday --key operator-a.key --ref H-1 --date 2027-07-21 --draft H-1.draft",
	})
	command.Flags().Func("date", "the holiday's `DATE`", func(text string) error { return in.Date.UnmarshalText([]byte(text)) })
	cli.Require(command, "date")
	s.addFlags(command)
	return command
}
