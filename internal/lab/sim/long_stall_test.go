package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/scenario"
	"github.com/tidewater-clearing/tidewater/internal/p2p/peer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

// playLongStall plays the outside checker's case long-stall. It returns what each validator sent in each third of the stall.
func playLongStall(t *testing.T) (sent [18][3]int) {
	const begins, third = 10 * time.Second, 50 * time.Second
	recipe, away := scenario.DefaultRecipe(), []int{0, 3, 6, 9, 12, 15}
	recipe.Stakes, recipe.Accounts, recipe.Bonds, recipe.Rate, recipe.Duration = slices.Repeat([]uint64{100}, 18), 2000, 50, 20, 170*time.Second
	play := playOf(len(recipe.Stakes), time.Second)
	play.Workload, play.Clients, play.Parameters = must.Get(scenario.Generate(recipe)), 6, withRelays(18)
	play.Workload.Faults = []workload.Fault{{At: 10_000, Action: workload.Kill, Validators: away}, {At: 160_000, Action: workload.Restart, Validators: away}}
	w := must.Get(play.newWorld(1))
	w.spy().lets = func(from, _ stake.Index, _ peer.Channel, payload []byte) bool {
		if part := (w.play.clock() - begins) / third; part >= 0 && part < 3 {
			sent[from][part] += len(payload)
		}
		return true
	}
	if got := must.Get(w.play.run()); got.Late+got.Unanswered > 0 {
		t.Errorf("%d rows are late, and %d unanswered", got.Late, got.Unanswered)
	}
	return sent
}

// isFlat has that checker's bound.
func isFlat(before, after int) bool { return 100*after <= 115*before }

func TestTrafficStaysFlatWhileDesksGoOnSendingInAStall(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	var second, last int
	for _, sent := range playLongStall(t) {
		second, last = second+sent[1], last+sent[2]
	}
	if second == 0 || !isFlat(second, last) {
		t.Errorf("validators sent %d bytes in the stall's second third, and %d in its last", second, last)
	}
}

func TestEachRelaysTrafficStaysFlatInAStall(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	if openbug.Fails(t, 691, "grew from") {
		return
	}
	for relay, sent := range playLongStall(t) {
		if !isFlat(sent[1], sent[2]) {
			t.Errorf("the traffic of relay %d grew from %d to %d bytes", relay, sent[1], sent[2])
		}
	}
}
