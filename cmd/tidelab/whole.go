package main

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/internal/lab/sim"
	"github.com/tidewater-clearing/tidewater/internal/lab/sim/whole"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

func newWholeCommand() *cobra.Command {
	var seeds seedRange
	var changes, schedules, forgetful bool
	command := &cobra.Command{
		Use:   "whole",
		Short: "Run whole validators, ledger and disk included, through random faults",
		Long: "Each seed draws a network of 4 to 7 validators, and desks that send it instructions of every kind. Processes\n" +
			"are killed and paused, power is cut, and disks fill up, rot and are lost. Meanwhile operators change stakes,\n" +
			"validators, keys, parameters and the version. No promise may break. Once the faults\n" +
			"end, every validator must vote again, and every instruction must have the answer that a naive ledger gives it.",
		Example: "  tidelab sim whole --seeds 20000\n  tidelab sim whole --seed 42 --messages",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			options := whole.Options{Changes: changes, Schedules: schedules, Forgetful: forgetful, Messages: seeds.messages}
			if options.Trace, err = seeds.trace(command); err != nil {
				return err
			}
			results, err := sim.Each(seeds.first, seeds.count, options.Run)
			if err == nil {
				reportWhole(command.OutOrStdout(), seeds.first, results)
			}
			return err
		},
	}
	seeds.addFlags(command, 1000)
	command.Flags().BoolVar(&changes, "changes", true, "change stakes, validators, keys, parameters and the version during the faults")
	command.Flags().BoolVar(&schedules, "schedules", true, "send trades that have dates, wait, are held and are netted")
	command.Flags().BoolVar(&forgetful, "forgetful", false, "give the ledger a window of seconds, and send instructions that are too old or postdated")
	return command
}

func reportWhole(out io.Writer, first uint64, results []whole.Result) {
	var heights, receipts, unsealed int
	var recoveries, outageWaits []time.Duration
	for _, result := range results {
		heights, receipts, unsealed = heights+result.Heights, receipts+result.Receipts, max(unsealed, result.Unsealed)
		recoveries, outageWaits = append(recoveries, result.Recovery), append(outageWaits, result.OutageWait)
	}
	fmt.Fprintf(out, "%d seeds, no promise broken: %d final heights, %d receipts verified, and up to %d heights in a row without a seal.\n",
		len(results), heights, receipts, unsealed)
	reportChanges(out, results)
	reportSpread(out, "Every validator voted again after", first, recoveries)
	reportSpread(out, "With up to 30% of stake away, a run's longest wait was", first, outageWaits)
}

func reportChanges(out io.Writer, results []whole.Result) {
	var handovers, roleChanges, upgrades, slept int
	for _, result := range results {
		handovers, roleChanges, slept = handovers+result.Handovers, roleChanges+result.RoleChanges, max(slept, result.SleptThrough)
		if result.Version > chain.FirstVersion {
			upgrades++
		}
	}
	if handovers > 0 {
		fmt.Fprintf(out, "%d handovers, %d changes between leaf and relay, and %d new versions. A validator slept through up to %d handovers.\n",
			handovers, roleChanges, upgrades, slept)
	}
}

// reportSpread takes a time for each seed, which is zero for one that didn't measure it.
func reportSpread(out io.Writer, what string, first uint64, times []time.Duration) {
	worst := first + uint64(slices.Index(times, slices.Max(times)))
	waits := sim.Waits(slices.DeleteFunc(slices.Sorted(slices.Values(times)), func(took time.Duration) bool { return took == 0 }))
	if len(waits) > 0 {
		fmt.Fprintf(out, "%s %.1f s at the median, %.1f s at p99, %.1f s at worst (seed %d).\n",
			what, waits.Quantile(0.5).Seconds(), waits.Quantile(0.99).Seconds(), waits.Quantile(1).Seconds(), worst)
	}
}
