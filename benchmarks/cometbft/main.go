// Command cometbench plays a Tidewater workload on CometBFT, one process for
// each validator, and writes the same result files as `tidelab bench`.
//
// A validator is CometBFT with a small settlement application (validator.go,
// application.go, mempool.go, ledger.go). The bench starts them (cluster.go),
// submits the transfers (desk.go) and believes only what it can prove (proof.go).
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	flag "github.com/spf13/pflag"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
)

func main() {
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, "cometbench:", err)
		os.Exit(1)
	}
}

func run() error {
	if len(os.Args) == 4 && os.Args[1] == validatorCommand {
		return runValidator(os.Args[2], os.Args[3])
	}
	var tuning tuning
	in := flag.String("workload", "", "the workload's directory")
	out := flag.String("out", "", "where to write results.csv and report.json")
	flag.IntVar(&tuning.Peers, "peers", 6, "peers of each validator")
	flag.DurationVar(&tuning.BlockInterval, "block-interval", 2*time.Second, "time between the starts of heights")
	flag.DurationVar(&tuning.ProposeTimeout, "propose-timeout", 700*time.Millisecond, "how long to wait for a proposal")
	flag.DurationVar(&tuning.VoteTimeout, "vote-timeout", 100*time.Millisecond, "how long to wait for further votes after a quorum that decided nothing")
	continents := []time.Duration{80 * time.Millisecond, 120 * time.Millisecond, 160 * time.Millisecond}
	flag.DurationSliceVar(&tuning.RoundTrips, "round-trips", continents, "added between the pairs of regions, in turn")
	flag.Parse()
	if *in == "" || *out == "" || flag.NArg() > 0 {
		return errors.New("usage: cometbench --workload DIR --out DIR (see --help)")
	}
	if tuning.Peers < 2 || tuning.BlockInterval <= 0 {
		return errors.New("--peers must be at least 2, and --block-interval positive")
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	return bench(ctx, *in, *out, tuning)
}

func bench(ctx context.Context, in, out string, tuning tuning) error {
	load, err := workload.Read(in)
	if err != nil {
		return err
	}
	network, err := planNetwork(load, in, tuning)
	if err != nil {
		return err
	}
	desk := newDesk(network, load.Transfers)
	cluster, err := startCluster(ctx, network, out)
	if err != nil {
		return err
	}
	defer cluster.close()

	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go desk.follow(ctx)
	fmt.Printf("playing %d transfers on %d validators\n", len(load.Transfers), len(load.Validators))
	start := time.Now()
	go func() {
		if err := cluster.play(ctx, start, load.Faults); err != nil {
			cancel(err)
		}
	}()
	metered, endMetering := context.WithTimeout(ctx, load.LastRow().Duration()+meterInterval)
	defer endMetering()
	cluster.meter(metered)
	record := desk.play(ctx, start, load.LastRow())
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return writeResults(out, newReport(load, record, cluster.costs(), tuning), record.answers)
}

// sleep reports whether the time passed before ctx ended.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}
