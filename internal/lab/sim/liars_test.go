package sim

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// The counts show that these seeds still test what they are meant to.
func TestManySeedsWithLiarsBreakNoPromise(t *testing.T) {
	results, err := Each(0, 150, Options{Liars: true}.Run)
	must.Succeed(t, err)
	for _, trick := range []string{"proposed two blocks", "showed a secret block", "withheld a proposal", "forged a vote", "forged history"} {
		if !slices.ContainsFunc(results, func(r Result) bool { return r.Tricks[trick] > 0 }) {
			t.Errorf("no liar %s", trick)
		}
	}
}

func TestLiarsMeetRealSignatures(t *testing.T) {
	t.Parallel()
	options, seed := Options{Liars: true}, uint64(realVoteSignaturesEvery-1)
	for ; ; seed += realVoteSignaturesEvery {
		w := must.Get(newWorld(options, seed))
		if w.begin(); len(w.liars.attacks) > 0 && len(w.machines) == fewestValidators {
			break
		}
	}
	_, err := options.Run(seed)
	must.Succeed(t, err)
}

func TestLiarsAndChangesOfTheTableBreakNoPromise(t *testing.T) {
	results, err := Each(0, 40, Options{Liars: true, Changes: true}.Run)
	must.Succeed(t, err)
	for what, happened := range map[string]func(Result) bool{
		"had twins through a handover":      func(r Result) bool { return r.Twins > 0 && r.Handovers > 0 },
		"parted the two tables":             func(r Result) bool { return r.PartedTables > 0 },
		"changed roles":                     func(r Result) bool { return r.RoleChanges > 0 },
		"had one sleep through two changes": func(r Result) bool { return r.SleptThrough >= 2 },
	} {
		if !slices.ContainsFunc(results, happened) {
			t.Errorf("no run %s", what)
		}
	}
}

func TestEachSigningRuleIsMissedWhenLeftOut(t *testing.T) {
	t.Parallel()
	const enoughSeeds, searchers = 5000, 8
	for rule, symptom := range map[chain.Rule]string{
		chain.Once:     "two blocks of one iteration are ratified",
		chain.Lock:     "two blocks are irrevocable",
		chain.SealRule: "had a quorum, and was replaced",
	} {
		t.Run(string(rule), func(t *testing.T) {
			t.Parallel()
			var noticed atomic.Bool
			var search sync.WaitGroup
			for first := range uint64(searchers) {
				search.Go(func() {
					for seed := first; seed < enoughSeeds && !noticed.Load(); seed += searchers {
						options := Options{Liars: true, Without: rule}
						if len(must.Get(newWorld(options, seed)).machines) > mostChangingValidators {
							continue // It would take as long as dozens of small ones.
						}
						if _, err := options.Run(seed); err != nil && strings.Contains(err.Error(), symptom) {
							t.Log(err)
							noticed.Store(true)
						}
					}
				})
			}
			search.Wait()
			if !noticed.Load() {
				t.Fatalf("%d seeds didn't notice", enoughSeeds)
			}
		})
	}
}
