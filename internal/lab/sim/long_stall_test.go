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
)

// This is the outside checker's case long-stall, with its bound.
func TestTrafficStaysFlatWhileDesksGoOnSendingInAStall(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	const begins, third = 10 * time.Second, 50 * time.Second
	recipe, away := scenario.DefaultRecipe(), []int{0, 3, 6, 9, 12, 15}
	recipe.Stakes, recipe.Accounts, recipe.Bonds, recipe.Rate, recipe.Duration = slices.Repeat([]uint64{100}, 18), 2000, 50, 20, 170*time.Second
	play := playOf(len(recipe.Stakes), time.Second)
	play.Workload, play.Clients, play.Parameters = must.Get(scenario.Generate(recipe)), 6, withRelays(18)
	play.Workload.Faults = []workload.Fault{{At: 10_000, Action: workload.Kill, Validators: away}, {At: 160_000, Action: workload.Restart, Validators: away}}
	w, sent := must.Get(play.newWorld(1)), map[int]int{}
	w.spy().lets = func(_, _ stake.Index, _ peer.Channel, payload []byte) bool {
		sent[int((w.play.clock()-begins)/third)] += len(payload)
		return true
	}
	got := must.Get(w.play.run())
	if sent[1] == 0 || 100*sent[2] > 115*sent[1] {
		t.Errorf("validators sent %d bytes in the stall's second third, and %d in its last", sent[1], sent[2])
	}
	if got.Late+got.Unanswered > 0 {
		t.Errorf("%d rows are late, and %d unanswered", got.Late, got.Unanswered)
	}
}
