package main

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tidewater-clearing/tidewater/internal/stake"
	"github.com/tidewater-clearing/tidewater/internal/workload"
)

func newWorkloadCommand() *cobra.Command {
	var out string
	recipe, table := workload.DefaultRecipe(), stakeTable{validators: 64, shape: "solana"}
	command := &cobra.Command{
		Use:   "workload --out DIR",
		Short: "Generate a workload for `tidewater bench` from a seed",
		Long: "Generate a stake table, opening positions, transfers and faults. The same flags always give the same files.\n\n" +
			"Half of the transfers are DvP. A few accounts and bonds are far busier than the rest, and there are\n" +
			"bursts, overdrafts, retries and reused refs.\n\nScenarios:\n" + listScenarios(),
		Example: "  tidewater workload --out outage --validators 100 --scenario outage --victims region --means pause",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if recipe.Stakes, err = table.stakes(recipe.Seed); err != nil {
				return err
			}
			generated, err := workload.Generate(recipe)
			if err != nil {
				return err
			}
			if err := generated.Write(out); err != nil {
				return err
			}
			output := command.OutOrStdout()
			fmt.Fprintf(output, "%s: %d validators, %d positions, %d transfers in %v\n",
				out, len(generated.Validators), len(generated.Holdings), len(generated.Transfers), recipe.Duration)
			for _, fault := range generated.Faults {
				fmt.Fprintf(output, "%7.1f s  %s\n", fault.At.Duration().Seconds(), generated.Describe(fault))
			}
			return nil
		},
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringVar(&out, "out", "", "directory to write")
	table.addFlags(flags)
	addRecipeFlags(flags, &recipe)
	require(command, "out")
	return command
}

func addRecipeFlags(flags *pflag.FlagSet, recipe *workload.Recipe) {
	flags.Uint64Var(&recipe.Seed, "seed", recipe.Seed, "seed of every random choice")
	flags.IntVar(&recipe.Regions, "regions", recipe.Regions, "number of regions; the first holds --share of the stake")
	flags.IntVar(&recipe.Members, "members", recipe.Members, "number of members")
	flags.IntVar(&recipe.Accounts, "accounts", recipe.Accounts, "number of accounts in all")
	flags.IntVar(&recipe.Bonds, "bonds", recipe.Bonds, "number of bonds")
	flags.IntVar(&recipe.Rate, "rate", recipe.Rate, "mean transfers a second")
	flags.DurationVar(&recipe.Duration, "duration", recipe.Duration, "how long transfers keep coming")
	flags.StringVar(&recipe.Scenario, "scenario", recipe.Scenario, "one of the scenarios above")
	flags.Float64Var(&recipe.Share, "share", recipe.Share, "fraction of stake that the victims hold")
	flags.StringVar(&recipe.Victims, "victims", recipe.Victims, "who is hit first: "+strings.Join(workload.VictimOrders, ", "))
	flags.StringVar(&recipe.Means, "means", recipe.Means, "how the victims drop out: "+strings.Join(workload.Outages, ", "))
	flags.DurationVar(&recipe.FaultAt, "fault-at", recipe.FaultAt, "when trouble starts")
	flags.DurationVar(&recipe.FaultFor, "fault-for", recipe.FaultFor, "how long it lasts")
	flags.IntVar(&recipe.BurstRate, "burst-rate", recipe.BurstRate, "transfers a second in the burst scenario")
}

func listScenarios() string {
	var list strings.Builder
	for _, scenario := range workload.Scenarios {
		fmt.Fprintf(&list, "  %-14s %s\n", scenario.Name, scenario.Summary)
	}
	return list.String()
}

// stakeTable is the flags that choose a stake table.
type stakeTable struct {
	validators int
	shape      string
}

func (t *stakeTable) addFlags(flags *pflag.FlagSet) {
	flags.IntVar(&t.validators, "validators", t.validators, "number of validators, unless --stake is a file")
	flags.StringVar(&t.shape, "stake", t.shape, "shape of the stake table ("+strings.Join(stake.Shapes, ", ")+"), or a file with one stake a line")
}

func (t *stakeTable) stakes(seed uint64) ([]uint64, error) {
	if slices.Contains(stake.Shapes, t.shape) {
		return stake.Generate(t.shape, t.validators, seed)
	}
	file, err := os.Open(t.shape)
	if err != nil {
		return nil, fmt.Errorf("--stake is neither a shape nor a file: %w", err)
	}
	defer file.Close()
	stakes, err := stake.Read(file)
	if err == nil {
		_, err = stake.NewTable(stakes)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", t.shape, err)
	}
	return stakes, nil
}
