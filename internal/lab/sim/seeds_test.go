//go:build !race

// A world runs on one goroutine, so the race detector would only make these ten
// times slower. `make test` runs them without it.

package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// The seeds include one with real signatures.
func TestManySeedsBreakNoPromise(t *testing.T) {
	if _, err := Each(0, realKeysEvery, Chaos{}.Run); err != nil {
		t.Fatal(err)
	}
}

// The counts show that these seeds still test what they are meant to.
func TestSeedsWithChangesBreakNoPromise(t *testing.T) {
	coverage := new(Coverage)
	if _, err := Each(0, 60, Chaos{Changes: true, Coverage: coverage}.Run); err != nil {
		t.Fatal(err)
	}
	for _, what := range []occasion{handovers, withdrawals, powerCuts, partedTables, sleepers, promotions, demotions, twinsInChanges} {
		if coverage.counts[what].Load() == 0 {
			t.Errorf("there were no %s", occasionNames[what])
		}
	}
}

func TestAnOutageDuringAHandoverKeepsThePromisedWait(t *testing.T) {
	results, err := Each(0, handoverSteps, smallStudy(t, 32).Handover)
	if err != nil {
		t.Fatal(err)
	}
	if summary := Summarize(results); summary.Worst >= promised {
		t.Fatalf("%+v", summary)
	}
}

func TestEachSigningRuleIsMissedWhenLeftOut(t *testing.T) {
	const enoughSeeds = 5000
	for rule, symptom := range map[chain.Rule]string{
		chain.Once:     "two blocks of one iteration are ratified",
		chain.Lock:     "two blocks are irrevocable",
		chain.SealRule: "had a quorum, and was replaced",
	} {
		t.Run(string(rule), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(enoughSeeds) {
				if _, err := (Chaos{Without: rule}).Run(seed); err != nil && strings.Contains(err.Error(), symptom) {
					t.Log(err)
					return
				}
			}
			t.Fatalf("%d seeds didn't notice", enoughSeeds)
		})
	}
}

// Stuck leaves go from relay to relay, which takes minutes where there are many.
func TestMemoryStaysFlatWhileLeavesRove(t *testing.T) {
	study := smallStudy(t, 400)
	study.Parameters.MinimumRelays = 60
	if _, err := study.Stall(0, time.Minute); err != nil {
		t.Fatal(err)
	}
}
