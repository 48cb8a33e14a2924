package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/report"
)

const benchHelp = `Start one validator process for each row of stake.csv, play the transfers and faults on
schedule through the public API, and write the results. A broken promise makes the exit status
non-zero. docs/specification/workloads.md describes the files.

On many machines, run the same command on each with its own --host, then merge their output
directories with ` + "`tidelab report`."

func newBenchCommand() *cobra.Command {
	var options bench.Options
	var network cli.NetworkFlags
	var startAt string
	var defaultQuotas bool
	command := &cobra.Command{
		Use:   "bench --workload DIR --out DIR",
		Short: "Play a workload of transfers and faults on real validators, and report",
		Long:  benchHelp,
		Example: `  tidelab workload --out outage --scenario outage
  tidelab bench --workload outage --out results`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			defer exitSoonAfter(command.Context(), stopTime)()
			if options.StartAt, err = parseStart(startAt); err != nil {
				return err
			}
			played, err := workload.Read(options.WorkloadDir)
			if err != nil {
				return err
			}
			if options.Devnet, err = network.Options(played); err != nil {
				return err
			}
			options.Progress, options.Devnet.DefaultQuotas = command.ErrOrStderr(), defaultQuotas
			if err := bench.Run(command.Context(), options); err != nil || options.Devnet.Hosts != nil {
				return err
			}
			return writeReport(command, options.WorkloadDir, options.Out, filepath.Join(options.Out, record.Folder))
		},
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringVar(&options.WorkloadDir, "workload", "", "directory of the workload")
	flags.StringVar(&options.Out, "out", "", "directory for the results")
	flags.StringVar(&network.Dir, "data", "", "directory in which the network's files are kept, or from which it carries on (default: a temporary one in --out)")
	flags.StringVar(&options.Attach, "attach", "", "load the running network whose genesis.json, addresses.csv and members/ID.key are in this directory")
	network.Add(flags)
	flags.IntVar(&options.Clients, "clients", 0, "deal this machine's members out among so many clients (default: each has its own)")
	flags.DurationVar(&options.SidesApart, "sides-apart", workload.SidesApart.Duration(), "send one side of a MATCHED row up to this long before the other")
	flags.IntVar(&options.SpentRefs, "spend-refs", 0, "use so many refs before the load starts, to fill the ledger's memory of them")
	flags.BoolVar(&defaultQuotas, "default-quotas", false, "don't raise the quota of open instructions to fit the workload")
	flags.IntVar(&options.HostileObservers, "hostile-observers", 0, "this many members' observers take all that they can from the largest relay")
	flags.DurationVar(&options.SiegeFrom, "siege-from", 0, "from this time on, a stranger and a member attack every relay's ports")
	flags.StringVar(&options.Profile, "profile", "", "write a CPU profile of the desks and their clients to this `FILE`")
	flags.StringVar(&startAt, "start-at", "", "when the load starts, in Unix seconds or RFC 3339; needed with --hosts")
	cli.Require(command, "workload", "out")
	command.MarkFlagsMutuallyExclusive("attach", "data")
	return command
}

// stopTime is how long a bench that is told to stop has to end its validators and finish its record.
const stopTime = 10 * time.Second

// exitSoonAfter ends the program some time after ctx ends, unless stop has been called before. Founding a network and
// writing a report look at no context, and on a starved machine even closing the clients can take minutes.
func exitSoonAfter(ctx context.Context, grace time.Duration) (stop func() bool) {
	return context.AfterFunc(ctx, func() {
		time.Sleep(grace)
		fmt.Fprintln(os.Stderr, "tidelab: stopped before it had finished")
		os.Exit(1)
	})
}

func parseStart(text string) (time.Time, error) {
	if text == "" {
		return time.Time{}, nil
	}
	if seconds, err := strconv.ParseInt(text, 10, 64); err == nil {
		return time.Unix(seconds, 0), nil
	}
	start, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return start, fmt.Errorf("--start-at: %q is neither Unix seconds nor an RFC 3339 time", text)
	}
	return start, nil
}

func newReportCommand() *cobra.Command {
	var workloadDir, out string
	command := &cobra.Command{
		Use:     "report --workload DIR --out DIR RECORDS...",
		Short:   "Merge the records of a bench on many machines into its results",
		Long:    "Find every record under the given directories, and write the same results as `tidelab bench` on one machine.",
		Example: "  tidelab report --workload outage --out results fetched/",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, records []string) error {
			defer exitSoonAfter(command.Context(), 0)()
			return writeReport(command, workloadDir, out, records...)
		},
	}
	command.Flags().StringVar(&workloadDir, "workload", "", "directory of the workload that was played")
	command.Flags().StringVar(&out, "out", "", "directory for the results")
	cli.Require(command, "workload", "out")
	return command
}

func writeReport(command *cobra.Command, workloadDir, out string, records ...string) error {
	defer bench.SpareMemory()()
	var played *workload.Workload
	var unplayable error
	var reading sync.WaitGroup
	reading.Go(func() { played, unplayable = workload.Read(workloadDir) })
	recorded, err := record.Read(records...)
	if reading.Wait(); unplayable != nil || err != nil {
		return cmp.Or(unplayable, err)
	}
	results, err := report.New(played, recorded)
	if err != nil {
		return err
	}
	if err := results.Write(out); err != nil {
		return err
	}
	results.Summary.Print(command.OutOrStdout())
	fmt.Fprintln(command.OutOrStdout(), "See", filepath.Join(out, report.PageFile))
	return results.Summary.Err()
}
