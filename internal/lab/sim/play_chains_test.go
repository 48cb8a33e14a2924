//go:build !race

package sim

import (
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/scenario"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// The second outage leaves a quorum only if the validator that began with no stake votes.
func TestChainsGoOnWhileAStandbyTakesOver(t *testing.T) {
	t.Parallel()
	recipe := scenario.DefaultRecipe()
	recipe.Chains, recipe.Matched = 2, 0.5
	play := playByRecipe(recipe, 10, 35*time.Second,
		workload.Fault{At: 1_000, Action: workload.Kill, Validators: []int{0, 1}},
		workload.Fault{At: 2_000, Action: workload.SetStake, Validators: []int{0, 1, 9}, Stakes: []uint64{0, 0, 300}},
		workload.Fault{At: 28_000, Action: workload.Kill, Validators: []int{2, 3, 4}},
	)
	play.Workload.Validators[9].Stake = 0
	got := must.Get(play.Run(1))
	if got.Unanswered+got.Late > 0 || len(got.Tables) != 1 || got.Tables[0].Stakes[9] != 300 {
		t.Fatalf("%d rows are late and %d unanswered, and the new tables are %v", got.Late, got.Unanswered, got.Tables)
	}
	// Each row needs a block of its own, and its wait doesn't include the others'.
	interval := play.Parameters.BlockInterval.Duration()
	if six := got.Chains[6]; len(six) != 35 || six[0] < 5*interval || got.Worst >= six[0] {
		t.Errorf("the worst wait is %v, and chains of six took %v", got.Worst, six)
	}
}
