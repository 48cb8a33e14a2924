package sim

import (
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/scenario"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestRowsAreOnTimeWithClocksAtBothEndsOfTheToleranceAndThirtyPercentAway(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	recipe := scenario.DefaultRecipe()
	recipe.Lifecycle = 0.3
	play := playByRecipe(recipe, 10, 60*time.Second,
		workload.Fault{At: 5_000, Action: workload.Clock, Validators: []int{0, 1}, Offset: 1900},
		workload.Fault{At: 5_000, Action: workload.Clock, Validators: []int{2, 3}, Offset: -1900},
		workload.Fault{At: 10_000, Action: workload.Kill, Validators: []int{7, 8, 9}})
	if played := must.Get(play.Run(0)); played.Late > 0 || played.Unanswered > 0 {
		t.Errorf("%d rows are late, and the worst has waited %v", played.Late, played.Worst)
	}
}
