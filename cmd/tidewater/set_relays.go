package main

import (
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

func newSetRelaysCommand() *cobra.Command {
	var p proposal
	var anyone bool
	command := p.command(cobra.Command{
		Use:   "set-relays --key FILE --ref REF VALIDATOR...",
		Short: "Name the only validators that may keep a ledger",
		Long: "Approve the validators with these numbers, in place of all that are approved now. No other is then a relay,\n" +
			"whatever its stake. They must hold over 70.3% of stake. One that loses its approval keeps what it has read." + amendmentHelp,
		Example: "  tidewater set-relays --key operator-a.key --ref G-1 0 1 2 5 --draft relays.draft",
		Args:    cobra.MaximumNArgs(stake.MaxValidators),
	}, func(numbers []string) (epoch.Terms, error) {
		if anyone == (len(numbers) > 0) {
			return nil, errors.New("give either validators' numbers or --anyone")
		}
		terms := new(epoch.SetRelays)
		for _, number := range numbers {
			validator, err := strconv.ParseUint(number, 10, 32)
			if err != nil || validator >= stake.MaxValidators {
				return nil, fmt.Errorf("%q is not a validator's number", number)
			}
			terms.Approved = append(terms.Approved, stake.Index(validator))
		}
		slices.Sort(terms.Approved)
		return terms, nil
	})
	command.Flags().BoolVar(&anyone, "anyone", false, "drop the list, so that the largest validators are relays, whoever they are")
	p.addFlags(command)
	return command
}
