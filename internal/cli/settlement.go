package cli

import (
	"errors"
	"slices"
	"strings"
	"time"
	_ "time/tzdata" // For a machine that has no tables of zones.

	"github.com/spf13/pflag"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
)

// AddSettlementFlags declares the flags for a network's calendar, tolerances and quota of open instructions.
func AddSettlementFlags(flags *pflag.FlagSet, s *genesis.Settlement, closedAtWeekends bool) {
	flags.Func("day", "for a test network, the `LENGTH` of a day, such as 20s (default: real days, from midnight UTC)", func(text string) error {
		length, err := time.ParseDuration(text)
		if err == nil && (length < time.Millisecond || length > 24*time.Hour) {
			err = errors.New("must be positive, and at most 24h")
		}
		s.DayLength = genesis.Milliseconds(length.Milliseconds())
		return err
	})
	flags.Func("zone", "the time `ZONE` of the network's days, such as Europe/Brussels (default: UTC)", func(name string) (err error) {
		s.Zone, err = genesis.LoadZone(name)
		return err
	})
	timeOfDay := func(into *genesis.TimeOfDay, name, usage string) {
		flags.Func(name, usage, func(text string) error { return into.UnmarshalText([]byte(text)) })
	}
	timeOfDay(&s.DvPCutOff, "dvp-cutoff", "the `TIME` of day, such as 16:00, from which trades with cash wait for the next business day (default: never)")
	timeOfDay(&s.FoPCutOff, "fop-cutoff", "the `TIME` of day from which free deliveries do (default: never)")
	timeOfDay(&s.DayChange, "day-change", "the `TIME` of day, such as 18:45, at which the next date begins (default: midnight)")
	flags.BoolVar(&s.ClosedAtWeekends, "closed-at-weekends", closedAtWeekends, "Saturdays and Sundays are not business days")
	flags.Func("holidays", "other `DATES` that are not business days, between commas", func(list string) error {
		for text := range strings.SplitSeq(list, ",") {
			date, err := instruction.ParseDate(text)
			if err != nil {
				return err
			}
			s.Holidays = append(s.Holidays, date)
		}
		slices.Sort(s.Holidays)
		return nil
	})
	s.Tolerances = []genesis.Tolerance{genesis.EuroTolerance}
	flags.Func("tolerance", "how far two sides' amounts may differ, up to a threshold and above it, as `CODE=SMALL,THRESHOLD,LARGE`; repeatable (default EUR=2,100000,25)", func(text string) error {
		tolerance, err := parseTolerance(text)
		s.Tolerances = append(slices.DeleteFunc(s.Tolerances, func(t genesis.Tolerance) bool { return t.Currency == tolerance.Currency }), tolerance)
		return err
	})
	flags.Uint32Var(&s.MaxOpen, "max-open", 0, "how many open instructions one member may have (default: its share of 2 million, or 131072 while there is room)")
	flags.Uint32Var(&s.MaxAccounts, "max-accounts", 0, "how many accounts one member may open (default: its share of 33 million)")
	flags.Uint32Var(&s.MaxPositions, "max-positions", 0, "how many positions one member may have (default: its share of 268 million)")
}

func parseTolerance(text string) (t genesis.Tolerance, err error) {
	currency, list, _ := strings.Cut(text, "=")
	amounts, into := strings.Split(list, ","), []*uint64{&t.Small, &t.Threshold, &t.Large}
	if len(amounts) != len(into) {
		return t, errors.New("must be a currency and three amounts, such as USD=2,100000,25")
	}
	t.Currency = currency
	for i, amount := range amounts {
		if *into[i], err = instruction.ParseAmount(currency, amount); err != nil {
			return t, err
		}
	}
	return t, nil
}
