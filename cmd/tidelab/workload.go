package main

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/internal/lab/scenario"
)

func newWorkloadCommand() *cobra.Command {
	var out string
	var scale float64
	recipe, table := scenario.DefaultRecipe(), cli.StakeFlags{Validators: 64, Shape: "solana"}
	command := &cobra.Command{
		Use:   "workload --out DIR",
		Short: "Generate a workload for `tidelab bench` from a seed",
		Long: "Generate a stake table, opening positions, transfers and faults. The same flags always give the same files.\n\n" +
			"Half of the transfers are DvP. A few accounts and bonds are far busier than the rest, and there are\n" +
			"bursts, overdrafts, retries and reused refs. The scenarios from peak-day to upgrade-day have their own\n" +
			"defaults, which docs/specification/workloads.md lists.\n\nScenarios:\n" + listScenarios(),
		Example: "  tidelab workload --out outage --validators 100 --scenario outage --victims region --means pause",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if err := fitScenario(command.Flags(), &recipe, scale); err != nil {
				return err
			}
			if recipe.Stakes, err = table.Stakes(recipe.Seed); err != nil {
				return err
			}
			generated, err := scenario.Generate(recipe)
			if err != nil {
				return err
			}
			if err := generated.Write(out); err != nil {
				return err
			}
			output := command.OutOrStdout()
			fmt.Fprintf(output, "%s: %d validators, %d positions, %d transfers in %v\n",
				out, len(generated.Validators), len(generated.Holdings), len(generated.Transfers), generated.LastRow().Duration().Round(time.Second))
			for _, fault := range generated.Faults {
				fmt.Fprintf(output, "%7.1f s  %s\n", fault.At.Duration().Seconds(), generated.Describe(fault))
			}
			return nil
		},
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringVar(&out, "out", "", "directory to write")
	table.Add(flags)
	addRecipeFlags(flags, &recipe)
	flags.Float64Var(&scale, "scale", 1, "multiply the rates, and the numbers of accounts, bonds and trades, that no flag gives")
	cli.Require(command, "out")
	return command
}

// fitScenario gives the recipe its scenario's own sizes, wherever no flag has been given.
func fitScenario(given *pflag.FlagSet, recipe *scenario.Recipe, scale float64) (err error) {
	if !(scale > 0 && scale <= 1000) {
		return errors.New("--scale: must be above 0, and at most 1000")
	}
	fitted, flags := scenario.RecipeFor(recipe.Scenario, scale), pflag.NewFlagSet("", pflag.ContinueOnError)
	addRecipeFlags(flags, &fitted)
	given.Visit(func(flag *pflag.Flag) {
		if flags.Lookup(flag.Name) != nil {
			err = errors.Join(err, flags.Set(flag.Name, flag.Value.String()))
		}
	})
	*recipe = fitted
	return err
}

func addRecipeFlags(flags *pflag.FlagSet, recipe *scenario.Recipe) {
	flags.Uint64Var(&recipe.Seed, "seed", recipe.Seed, "seed of every random choice")
	flags.IntVar(&recipe.Regions, "regions", recipe.Regions, "number of regions; the first holds --share of the stake")
	flags.IntVar(&recipe.Members, "members", recipe.Members, "number of members")
	flags.IntVar(&recipe.Accounts, "accounts", recipe.Accounts, "number of accounts in all")
	flags.IntVar(&recipe.Bonds, "bonds", recipe.Bonds, "number of bonds")
	flags.IntVar(&recipe.Rate, "rate", recipe.Rate, "mean transfers a second")
	flags.DurationVar(&recipe.Duration, "duration", recipe.Duration, "how long transfers keep coming")
	flags.Float64Var(&recipe.Lifecycle, "lifecycle", recipe.Lifecycle, "fraction of transfers that are dated, wait, are matched or are cash alone; it adds circles too")
	flags.IntVar(&recipe.Waiting, "waiting", recipe.Waiting, "number of trades to enter first, which are short and wait for the whole run")
	flags.IntVar(&recipe.WaitingRate, "waiting-rate", recipe.WaitingRate, "how many of those to enter a second")
	flags.IntVar(&recipe.Dated, "dated", recipe.Dated, "number of trades with certain endings, which enter in 80 s and fall due together at 90 s")
	flags.IntVar(&recipe.Repos, "repos", recipe.Repos, "number of repos that open in those 80 s, and close with them")
	flags.Float64Var(&recipe.Matched, "matched", recipe.Matched, "fraction of DvP trades that each side instructs by itself")
	flags.Float64Var(&recipe.RandomRefs, "random-refs", recipe.RandomRefs, "fraction of members whose refs are random UUIDs")
	flags.Float64Var(&recipe.Cold, "cold", recipe.Cold, "fraction of transfers between accounts that are drawn evenly")
	flags.Float64Var(&recipe.Hot, "hot", recipe.Hot, "fraction of transfers that debit or credit one position")
	flags.IntVar(&recipe.Chains, "chains", recipe.Chains, "chains that begin each second, of two rows and of six, in which each row is sent on the last one's receipt")
	flags.IntVar(&recipe.Relays, "relays", recipe.Relays, "flatten the stake table until it needs this many relays")
	flags.BoolVar(&recipe.BusyMembers, "busy-members", recipe.BusyMembers, "make a few members far busier than the rest")
	flags.StringVar(&recipe.Scenario, "scenario", recipe.Scenario, "one of the scenarios above")
	flags.Float64Var(&recipe.Share, "share", recipe.Share, "fraction of stake that the victims hold")
	flags.StringVar(&recipe.Victims, "victims", recipe.Victims, "who is hit first: "+strings.Join(scenario.VictimOrders, ", "))
	flags.StringVar(&recipe.Means, "means", recipe.Means, "how the victims drop out: "+strings.Join(scenario.Outages, ", "))
	flags.StringVar(&recipe.Starved, "starved", recipe.Starved, "which of the remaining ledger nodes the starve scenario starves: "+strings.Join(scenario.StarvedOrders, ", "))
	flags.DurationVar(&recipe.FaultAt, "fault-at", recipe.FaultAt, "when trouble starts")
	flags.DurationVar(&recipe.FaultFor, "fault-for", recipe.FaultFor, "how long it lasts")
	flags.BoolVar(&recipe.SecondOutage, "second-outage", recipe.SecondOutage, "in the night, have other victims drop out just after the first have returned")
	flags.IntVar(&recipe.BurstRate, "burst-rate", recipe.BurstRate, "transfers a second in the scenarios burst and overload, and in the peak day's peaks")
	flags.BoolVar(&recipe.FixedPositions, "fixed-positions", recipe.FixedPositions, "sell each bond only to accounts that hold it, so that the ledger doesn't grow")
}

func listScenarios() string {
	var list strings.Builder
	for _, scenario := range scenario.Scenarios {
		fmt.Fprintf(&list, "  %-14s %s\n", scenario.Name, scenario.Summary)
	}
	return list.String()
}
