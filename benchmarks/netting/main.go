// Netting measures how much of a hard day's value settles, as a share of what the linear relaxation allows.
// It needs cbc, from Debian's coinor-cbc.
//
//	go run ./benchmarks/netting                         # every method on every shape of day, five seeds
//	go run ./benchmarks/netting -seed 3 -workload W     # replaces the positions and transfers of a workload with one day
//	go run ./benchmarks/netting -seed 3 -results R      # scores what tidelab bench made of it
package main

import (
	"errors"
	"flag"
	"fmt"
	"log"
	"slices"
	"time"
)

const tradesInADay, seeds = 20_000, 5

func main() {
	name := flag.String("shape", shapes[0].name, "the kind of day to write or score")
	seed := flag.Uint64("seed", 1, "the day to write or score")
	workload := flag.String("workload", "", "write the day into this workload's `directory`")
	results := flag.String("results", "", "score the bench's results in this `directory`")
	flag.Parse()
	chosen := slices.IndexFunc(shapes, func(s shape) bool { return s.name == *name })
	var err error
	switch {
	case chosen < 0:
		err = fmt.Errorf("no shape is called %q", *name)
	case *workload != "":
		err = drawDay(shapes[chosen], *seed).write(*workload)
	case *results != "":
		err = drawDay(shapes[chosen], *seed).score(*results)
	default:
		err = compare()
	}
	if err != nil {
		log.Fatal(err)
	}
}

func compare() error {
	fmt.Println("| Day | Method | Worst | Best | Longest |\n|---|---|---|---|---|")
	for _, s := range shapes {
		shares, longest := make([][]float64, len(methods)), make([]time.Duration, len(methods))
		for seed := range uint64(seeds) {
			d := drawDay(s, seed+1)
			bound, err := relaxation(d)
			if err != nil {
				return err
			}
			for number, m := range methods {
				start := time.Now()
				settled := m.settle(d)
				longest[number] = max(longest[number], time.Since(start))
				if slices.Min(d.after(settled)) < 0 {
					return errors.New(m.name + " overdraws a position")
				}
				shares[number] = append(shares[number], 100*float64(d.valueOf(settled))/bound)
			}
		}
		for number, m := range methods {
			fmt.Printf("| %s | %s | %.1f%% | %.1f%% | %d ms |\n", s.name, m.name, slices.Min(shares[number]), slices.Max(shares[number]), longest[number].Milliseconds())
		}
	}
	return nil
}
