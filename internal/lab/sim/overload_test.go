//go:build !race

package sim

import (
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/scenario"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// Sixty desks take nine-tenths of the cores, and go on at the same rate through a stall of 16 s.
func TestAStallsBacklogDrainsOnCoresThatOnlyJustCarryTheLoad(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	play, recipe, away := playOf(12, time.Second), scenario.DefaultRecipe(), []int{0, 1, 2, 3, 4}
	recipe.Stakes, recipe.Members, recipe.Accounts, recipe.Bonds = play.Workload.Stakes(), 60, 500, 50
	recipe.Rate, recipe.Duration = 600, time.Minute
	play.Workload = must.Get(scenario.Generate(recipe))
	play.Workload.Faults = []workload.Fault{{At: 10_000, Action: workload.Pause, Validators: away}, {At: 26_000, Action: workload.Resume, Validators: away}}
	play.Clients, play.Deployment = 0, Deployment{Computers: 1, Cores: 2, Slowness: 2.6, Spread: 1}
	if got := must.Get(play.Run(2)); got.Late+got.Unanswered > 0 {
		t.Errorf("%d rows are late and %d unanswered", got.Late, got.Unanswered)
	}
}
