//go:build !race

package sim

import (
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// A third of the waves have no winner, and it takes several in a row to make a row late. So it plays seeds until one does that.
func TestRowsAreOnTimeWithOneParallelIterationAndNoSequentialOne(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	for seed := range uint64(40) {
		lateWith := func(parallel uint32) int {
			play := playOf(4, 30*time.Second)
			play.Parameters = withRelays(4)
			play.Parameters.SequentialIterations, play.Parameters.ParallelIterations = 0, parallel
			return must.Get(play.Run(seed)).Late
		}
		late := lateWith(1)
		if late == 0 {
			continue
		}
		if lateWith(14) > 0 {
			t.Fatalf("seed %d has late rows anyway", seed)
		}
		t.Fatalf("seed %d: with one parallel iteration, %d rows are late", seed, late)
	}
}
