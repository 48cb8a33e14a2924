// Command faults puts networks of real processes through every fault that the
// ledger must survive, and prints a table. Run it with `make faults`.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"sync"

	"golang.org/x/sync/errgroup"
)

func main() {
	var lab laboratory
	flag.StringVar(&lab.program, "program", "bin/tidelab", "the program that runs the trials")
	flag.StringVar(&lab.out, "out", "bin/faults", "directory for each trial's report and logs")
	flag.StringVar(&lab.size, "size", "--validators 100 --rate 3000", "flags for `tidelab workload`")
	only := flag.String("only", "", "a regular expression for the names of the trials to run")
	seeds := flag.Int("seeds", 30, "number of random schedules")
	atOnce := flag.Int("at-once", 1, "number of networks side by side; each needs about 7 cores, or 10 in a flood, and 7 GB")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	if err := lab.runAll(ctx, matrix(*seeds), *only, *atOnce); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func (lab laboratory) runAll(ctx context.Context, trials []trial, only string, atOnce int) error {
	chosen, err := regexp.Compile(only)
	if err != nil {
		return err
	}
	fmt.Println(tableHead)
	var group errgroup.Group
	var printing sync.Mutex
	failed := 0
	group.SetLimit(atOnce)
	for _, trial := range trials {
		if !chosen.MatchString(trial.name) {
			continue
		}
		group.Go(func() error {
			if ctx.Err() != nil {
				return nil
			}
			result := lab.run(ctx, trial)
			printing.Lock()
			defer printing.Unlock()
			fmt.Println(result.row())
			if len(result.misses) > 0 {
				failed++
			}
			return nil
		})
	}
	group.Wait()
	if failed > 0 {
		return fmt.Errorf("%d trials missed; see %s", failed, filepath.Join(lab.out, "TRIAL"))
	}
	return ctx.Err()
}
