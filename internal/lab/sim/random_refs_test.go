//go:build !race

package sim

import (
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/lab/scenario"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

// forgetfulPlay gives a quarter of the members random refs, and the ledger a memory of 0.8 s.
func forgetfulPlay() Play {
	recipe := scenario.DefaultRecipe()
	recipe.RandomRefs = 0.25
	play := playByRecipe(recipe, 10, 12*time.Second)
	play.Parameters.RefsKept = 240
	return play
}

func TestRandomRefsAreAnsweredInTimeByALedgerThatKeepsFew(t *testing.T) {
	t.Parallel()
	if got := must.Get(forgetfulPlay().Run(1)); got.Late+got.Unanswered > 0 {
		t.Errorf("%d rows are late and %d unanswered", got.Late, got.Unanswered)
	}
}

// With the default memory, the same cores keep no row waiting for 7 s. One seed may just escape, so it plays several.
func TestRandomRefsAreOnTimeOnBusyCoresThoughTheLedgerKeepsFew(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	if openbug.Fails(t, 286, "rows are late") {
		return
	}
	expectRandomRefsOnTimeOnBusyCores(t, 30)
}

// Bug 286 first showed with this lighter load.
func TestRandomRefsAreOnTimeWithLighterRowsThoughTheLedgerKeepsFew(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	expectRandomRefsOnTimeOnBusyCores(t, 20)
}

func expectRandomRefsOnTimeOnBusyCores(t *testing.T, weight float64) {
	for seed := uint64(1); seed <= 8 && !t.Failed(); seed++ {
		play := forgetfulPlay()
		play.Deployment = Deployment{Computers: 1, Cores: 2, Slowness: 1.5, Spread: 1}
		play.Costs.Weigh(weight)
		if got := must.Get(play.Run(seed)); got.Late > 0 {
			t.Errorf("with seed %d, %d rows are late, and one waits %v", seed, got.Late, got.Worst)
		}
	}
}
