// Command mutants tests the tests. It makes one small fault at a time in the code, and fails
// if no test notices. Run it with `make mutants`.
//
// No file is changed: the compiler is given an overlay, through GOFLAGS, so that the
// programs which tests build have the fault too.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"regexp"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

func main() {
	only := flag.String("only", "", "a regular expression for the names or files of the mutants to try")
	atOnce := flag.Int("at-once", 2, "number of mutants side by side")
	// -quick saves trying a survivor on the other packages; we have not measured how much. It is off by default,
	// because it may call a mutant alive that another package's test would kill. Give it while writing a test for one
	// mutant. See journal/mutants.md.
	quick := flag.Bool("quick", false, "run only the packages that a mutant names, even if it survives them")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	chosen, err := choose(*only)
	if err == nil {
		err = tryAll(ctx, chosen, *atOnce, *quick)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func choose(only string) ([]mutant, error) {
	pattern, err := regexp.Compile(only)
	if err != nil {
		return nil, err
	}
	chosen := slices.DeleteFunc(slices.Clone(mutants), func(m mutant) bool {
		return !pattern.MatchString(m.name) && !pattern.MatchString(m.file)
	})
	if len(chosen) == 0 {
		return nil, errors.New("no mutant matches")
	}
	return chosen, nil
}

func tryAll(ctx context.Context, chosen []mutant, atOnce int, quick bool) error {
	tree := tree{root: "."}
	var group errgroup.Group
	var failed atomic.Int32
	group.SetLimit(atOnce)
	for _, m := range chosen {
		group.Go(func() error {
			started := time.Now()
			killer, err := tree.try(ctx, m, quick)
			switch took := time.Since(started).Seconds(); {
			case ctx.Err() != nil:
			case err != nil:
				failed.Add(1)
				fmt.Printf("FAILED %4.0f s  %s: %v\n", took, m.name, err)
			default:
				fmt.Printf("killed %4.0f s  %s: %s\n", took, m.name, killer)
			}
			return ctx.Err()
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if failed.Load() > 0 {
		return fmt.Errorf("%d of %d mutants were not killed", failed.Load(), len(chosen))
	}
	fmt.Printf("all %d mutants were killed\n", len(chosen))
	return nil
}
