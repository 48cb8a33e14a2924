package main

import (
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"os/signal"
	"runtime/debug"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/internal/lab/sim"
)

// seedRange is the flags that choose which runs to make, and how much to print.
type seedRange struct {
	count    int
	first    uint64
	messages bool
}

func (s *seedRange) addFlags(command *cobra.Command, count int) {
	flags := command.Flags()
	flags.SortFlags = false
	flags.IntVar(&s.count, "seeds", count, "number of runs")
	flags.Uint64Var(&s.first, "seed", 0, "the first seed; without --seeds, the only one, and its run is traced")
	flags.BoolVar(&s.messages, "messages", false, "trace every message too")
}

// trace returns the writer for a run's trace. It is nil, for no trace, unless a single seed is replayed with --seed.
func (s *seedRange) trace(command *cobra.Command) (io.Writer, error) {
	if s.count < 1 {
		return nil, errors.New("--seeds must be at least 1")
	}
	if !command.Flags().Changed("seed") || command.Flags().Changed("seeds") {
		return nil, nil
	}
	s.count = 1
	return command.OutOrStdout(), nil
}

func newSimCommand() *cobra.Command {
	command := newSeedsCommand()
	command.PersistentPreRun = func(*cobra.Command, []string) {
		signal.Reset()          // Let an interrupt end the program at once: there is nothing to clean up.
		debug.SetGCPercent(200) // Nearly all that a run allocates is soon garbage.
	}
	command.AddCommand(
		newDeskSeedsCommand(),
		newWaitsCommand("outages", "Measure the wait for transfers when stake drops out at once", sim.Study.Outage),
		newAttacksCommand(),
		newWaitsCommand("handovers", "Measure the wait for transfers while half of all stake changes hands, and some drops out", sim.Study.Handover),
		newWaitsCommand("brink", "Measure the wait for transfers with a third of stake less one unit away", sim.Study.Brink),
		newPlayCommand(), newStallCommand(), newRejoinCommand(), newTrafficCommand(), newSweepCommand(),
	)
	return command
}

// studyCommand adds to a command the flags that describe a simulated network and its seeds, and has it call run with
// them. count is the default number of seeds.
func studyCommand(command *cobra.Command, count int, run func(sim.Study, seedRange) error) *cobra.Command {
	var seeds seedRange
	var parameters string
	study, table := sim.Study{Parameters: genesis.DefaultParameters()}, cli.StakeFlags{Validators: 2000, Shape: "solana"}
	seeds.addFlags(command, count)
	table.Add(command.Flags())
	command.Flags().Float64Var(&study.Share, "share", 0.3, "fraction of stake that drops out or attacks")
	command.Flags().StringVar(&parameters, "parameters", "{}", `changes to the default parameters, as in a genesis file: '{"uplinks": 3}'`)
	command.Args = cobra.NoArgs
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if err := cli.ChangeParameters(&study.Parameters, parameters); err != nil {
			return fmt.Errorf("--parameters: %w", err)
		}
		if study.Share < 0 || study.Share >= 1.0/3 {
			return errors.New("--share must be at least 0 and under a third")
		}
		if study.Stakes, err = table.Stakes(0); err != nil {
			return err
		}
		if study.Trace, err = seeds.trace(command); err != nil {
			return err
		}
		study.Messages = seeds.messages
		return run(study, seeds)
	}
	return command
}

func newWaitsCommand(name, short string, measure func(sim.Study, uint64) (sim.Measurement, error)) *cobra.Command {
	command := &cobra.Command{Use: name, Short: short}
	each := command.Flags().Bool("each", false, "also write a line for each run, as it ends")
	return studyCommand(command, 48, func(study sim.Study, seeds seedRange) error {
		lines := log.New(command.OutOrStdout(), "", 0) // Runs end on many threads.
		results, err := sim.Each(seeds.first, seeds.count, func(seed uint64) (sim.Measurement, error) {
			result, err := measure(study, seed)
			if *each && err != nil {
				lines.Println(err)
			} else if *each {
				lines.Println(result)
			}
			return result, err
		})
		if err == nil {
			sim.Report(command.OutOrStdout(), results)
		}
		return err
	})
}

func newAttacksCommand() *cobra.Command {
	var only string
	var changes, clients bool
	command := newWaitsCommand("attacks", "Measure the wait for transfers while stake attacks", func(study sim.Study, seed uint64) (sim.Measurement, error) {
		study.Strategy, study.Changes, study.Clients = only, changes, clients
		return study.Attack(seed)
	})
	command.Long = "Successive seeds take these strategies in turn:\n\n  " + strings.Join(sim.Strategies(), "\n  ")
	command.Flags().StringVar(&only, "strategy", "", "try only this strategy")
	command.Flags().BoolVar(&clients, "clients", true, "send by the production client, unless the table changes; otherwise straight to honest relays")
	command.Flags().BoolVar(&changes, "changes", false, "have the operators change the stake table throughout")
	return command
}

func newStallCommand() *cobra.Command {
	command := &cobra.Command{Use: "stall", Short: "Check that the chain waits, in flat memory, while exactly a third of stake is away"}
	length := command.Flags().Duration("for", time.Hour, "simulated time for which it stays away")
	return studyCommand(command, 1, func(study sim.Study, seeds seedRange) error {
		if *length < time.Second {
			return errors.New("--for must be at least a second")
		}
		stalls, err := sim.Each(seeds.first, seeds.count, func(seed uint64) (sim.Stall, error) { return study.Stall(seed, *length) })
		for _, stall := range stalls {
			fmt.Fprintf(command.OutOrStdout(), "Nothing attested in %v. The cores held %d KB, and then %d KB. Resumed in %.1f s.\n%s\n",
				*length, stall.Early/1000, stall.Late/1000, stall.ResumedIn.Seconds(), stall.Traffic)
		}
		return err
	})
}

func newRejoinCommand() *cobra.Command {
	command := &cobra.Command{Use: "rejoin", Short: "Count the rival blocks that two in five validators meet when they come back to a stalled chain"}
	return studyCommand(command, 4, func(study sim.Study, seeds seedRange) error {
		results, err := sim.Each(seeds.first, seeds.count, study.Rejoin)
		for _, result := range results {
			fmt.Fprintln(command.OutOrStdout(), result)
		}
		return err
	})
}

func newTrafficCommand() *cobra.Command {
	command := &cobra.Command{Use: "traffic", Short: "Measure the bytes that consensus takes when nothing fails"}
	return studyCommand(command, 1, func(study sim.Study, seeds seedRange) error {
		measured, err := sim.Each(seeds.first, seeds.count, study.Traffic)
		for _, traffic := range measured {
			fmt.Fprintln(command.OutOrStdout(), traffic)
		}
		return err
	})
}

func newSweepCommand() *cobra.Command {
	command := &cobra.Command{Use: "parameters", Short: "Measure the same outages with one parameter after another changed"}
	plot := command.Flags().String("plot", "", "SVG file to draw the results in")
	return studyCommand(command, 48, func(study sim.Study, seeds seedRange) error {
		variants, err := study.Sweep(command.OutOrStdout(), seeds.first, seeds.count)
		if err != nil || *plot == "" {
			return err
		}
		title := fmt.Sprintf("A transfer's wait when %.0f%% of stake drops out: %d validators, %d outages a row", 100*study.Share, len(study.Stakes), seeds.count)
		return os.WriteFile(*plot, sim.Plot(title, variants), 0o644)
	})
}
