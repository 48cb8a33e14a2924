//go:build !race

package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/scenario"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// This is bug 1185. Among 107 equal stakes, the batchers have just under 30%.
func TestRowsAreInTimeWhileEveryBatcherCensors(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	const validators, seed = 107, 1
	recipe := scenario.DefaultRecipe()
	recipe.Stakes, recipe.Members, recipe.Accounts, recipe.Bonds = slices.Repeat([]uint64{100}, validators), 24, 500, 50
	recipe.Rate, recipe.Duration = 100, 40*time.Second
	play := playOf(validators, time.Second)
	play.Workload, play.Parameters, play.Clients = must.Get(scenario.Generate(recipe)), genesis.DefaultParameters(), 0
	fault := workload.Fault{At: 4000, Action: workload.Byzantine, Behaviour: "censor"}
	for _, batcher := range must.Get(play.newWorld(seed)).network.Batchers() {
		fault.Validators = append(fault.Validators, int(batcher))
	}
	play.Workload.Faults = []workload.Fault{fault}
	if got := must.Get(play.Run(seed)); got.Late+got.Unanswered > 0 {
		t.Errorf("%d rows are late and %d unanswered, and the worst waited %v", got.Late, got.Unanswered, got.Worst)
	}
}
