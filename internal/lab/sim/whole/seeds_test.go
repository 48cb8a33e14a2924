//go:build !race

// A world runs on one goroutine, so the race detector would only make these ten
// times slower. `make test` runs them without it.

package whole

import (
	"bytes"
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/lab/sim"
	"github.com/tidewater-clearing/tidewater/internal/must"
)

func TestManySeedsOfWholeValidatorsBreakNoPromise(t *testing.T) {
	const seeds = 300
	results, err := sim.Each(0, seeds, Options{}.Run)
	must.Succeed(t, err)
	// A run that does nothing breaks no promise either.
	for what, happened := range map[string]func(Result) bool{
		"gave a thousand receipts":       func(r Result) bool { return r.Receipts > 1000 },
		"went 20 heights without a seal": func(r Result) bool { return r.Unsealed > 20 },
		"measured an outage":             func(r Result) bool { return r.OutageWait > 0 },
	} {
		if !slices.ContainsFunc(results, happened) {
			t.Errorf("no run %s", what)
		}
	}
}

func TestTheSameSeedGivesTheSameTrace(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		var traces [2]bytes.Buffer
		for run := range traces {
			_, err := Options{Trace: &traces[run], Messages: true}.Run(seed)
			must.Succeed(t, err)
		}
		first, second := bytes.Split(traces[0].Bytes(), []byte("\n")), bytes.Split(traces[1].Bytes(), []byte("\n"))
		for line := range min(len(first), len(second)) {
			if !slices.Equal(first[line], second[line]) {
				t.Fatalf("seed %d, line %d:\n%s\n%s", seed, line+1, first[line], second[line])
			}
		}
	}
}
