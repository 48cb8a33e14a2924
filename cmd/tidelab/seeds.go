package main

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/internal/lab/sim"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

func newSeedsCommand() *cobra.Command {
	var seeds seedRange
	var options sim.Options
	command := &cobra.Command{
		Use:   "sim",
		Short: "Run validators on a simulated clock, network and disk",
		Long: "Each seed draws a network of 4 to 40 validators, and desks that send it instructions of every kind. Up to a third\n" +
			"of stake lies. Messages are delayed and lost, processes are killed and paused, power is cut, and disks fill up,\n" +
			"rot and are lost. No promise may break. Once a bare quorum is healed, instructions must become final. Once all\n" +
			"is, every validator must vote again, and every instruction must have the answer that a naive ledger gives it.\n" +
			"The subcommands measure large networks.",
		Example: "  tidelab sim --seeds 20000\n  tidelab sim --seed 42 --messages\n  tidelab sim --changes\n  tidelab sim --liars=false\n  tidelab sim --without lock",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if !slices.Contains([]chain.Rule{"", chain.Once, chain.Lock, chain.SealRule}, options.Without) {
				return fmt.Errorf("--without: there is no signing rule %q", options.Without)
			}
			if options.Trace, err = seeds.trace(command); err != nil {
				return err
			}
			options.Messages = seeds.messages
			results, err := sim.Each(seeds.first, seeds.count, options.Run)
			if err == nil {
				reportSeeds(command.OutOrStdout(), seeds.first, results)
			}
			return err
		},
	}
	seeds.addFlags(command, 1000)
	flags := command.Flags()
	flags.BoolVar(&options.Liars, "liars", true, "have validators lie; without them, networks have 4 to 7 validators and the real timing")
	flags.BoolVar(&options.Changes, "changes", false, "change stakes, validators, keys, parameters and the version during the faults")
	flags.BoolVar(&options.Schedules, "schedules", true, "send trades that have dates, wait, are held and are netted")
	flags.BoolVar(&options.Rivals, "rivals", false, "also hold up votes so that rival blocks are ratified, and empty validators' directories")
	flags.BoolVar(&options.Short, "short", false, "give every network short blocks, which close early, and deputies")
	flags.BoolVar(&options.Grey, "grey", false, "also have validators freeze for moments, lose packets, and lose single links")
	flags.BoolVar(&options.Forgetful, "forgetful", false, "have the ledger remember few refs, and send refs in no order, voids and reservations")
	flags.BoolVar(&options.CosignerRefs, "cosigner-refs", false, "with --forgetful, have cosigners sign under refs of their own")
	flags.StringVar((*string)(&options.Without), "without", "", "leave out a signing rule (once, lock, seal), to see a promise break")
	return command
}

func newDeskSeedsCommand() *cobra.Command {
	var seeds seedRange
	command := &cobra.Command{
		Use:   "desks",
		Short: "Check that the production client answers every row in time, through faults that each seed draws",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			trace, err := seeds.trace(command)
			if err != nil {
				return err
			}
			results, err := sim.Each(seeds.first, seeds.count, sim.DeskSeeds{Trace: trace}.Run)
			if err != nil {
				return err
			}
			var worst []time.Duration
			for _, result := range results {
				worst = append(worst, result.Worst)
			}
			reportSpread(command.OutOrStdout(), "No row was late. With its stalls, a run's longest wait was", seeds.first, worst)
			return nil
		},
	}
	seeds.addFlags(command, 100)
	return command
}

func reportSeeds(out io.Writer, first uint64, results []sim.Result) {
	var heights, receipts, unsealed int
	var resumptions, recoveries, outageWaits []time.Duration
	for _, result := range results {
		heights, receipts, unsealed = heights+result.Heights, receipts+result.Receipts, max(unsealed, result.Unsealed)
		resumptions = append(resumptions, result.Resumption)
		recoveries, outageWaits = append(recoveries, result.Recovery), append(outageWaits, result.OutageWait)
	}
	fmt.Fprintf(out, "%d seeds, no promise broken: %d final heights, %d receipts verified, and up to %d heights in a row without a seal.\n",
		len(results), heights, receipts, unsealed)
	reportChanges(out, results)
	reportSpread(out, "With liars at work or the spare stake away, the rest resumed after", first, resumptions)
	reportSpread(out, "Every validator voted again after", first, recoveries)
	reportSpread(out, "With up to 30% of stake away, a run's longest wait was", first, outageWaits)
}

func reportChanges(out io.Writer, results []sim.Result) {
	var handovers, roleChanges, upgrades, slept, parted, rivals int
	for _, result := range results {
		handovers, roleChanges, slept = handovers+result.Handovers, roleChanges+result.RoleChanges, max(slept, result.SleptThrough)
		parted, rivals = parted+result.PartedTables, rivals+result.RivalTransitions
		if result.Version > chain.FirstVersion {
			upgrades++
		}
	}
	if handovers > 0 {
		fmt.Fprintf(out, "%d handovers, %d changes between leaf and relay, and %d new versions. A validator slept through up to %d handovers.\n",
			handovers, roleChanges, upgrades, slept)
		fmt.Fprintf(out, "%d partitions between two tables, and %d heights with ratified rivals that name different electorates.\n", parted, rivals)
	}
}

// reportSpread prints the median, p99 and worst of some times. times has one for each seed from first on, which is zero
// if that seed's run didn't measure it.
func reportSpread(out io.Writer, what string, first uint64, times []time.Duration) {
	worst := first + uint64(slices.Index(times, slices.Max(times)))
	waits := sim.Waits(slices.DeleteFunc(slices.Sorted(slices.Values(times)), func(took time.Duration) bool { return took == 0 }))
	if len(waits) > 0 {
		fmt.Fprintf(out, "%s %.1f s at the median, %.1f s at p99, %.1f s at worst (seed %d).\n",
			what, waits.Quantile(0.5).Seconds(), waits.Quantile(0.99).Seconds(), waits.Quantile(1).Seconds(), worst)
	}
}
