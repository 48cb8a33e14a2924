package scenario

import (
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func climb(t *testing.T, name string) *workload.Workload {
	asked := RecipeFor(name, 0.001)
	asked.Stakes = must.Get(stake.Generate("solana", 2000, 1))
	return generate(t, asked)
}

func faultsOf(made *workload.Workload, action workload.Action) []workload.Fault {
	return slices.DeleteFunc(slices.Clone(made.Faults), func(fault workload.Fault) bool { return fault.Action != action })
}

func TestTheRoughStartTwiceLeavesJustSeventyPercent(t *testing.T) {
	made := climb(t, "rough-start")
	returns, wiped, relapse := faultsOf(made, workload.Restart), faultsOf(made, workload.RestartEmptyDisk)[0], faultsOf(made, workload.Kill)[1]
	if first := made.Share(slices.Concat(returns[0].Validators, returns[1].Validators)); !isJustUnder(1-first, 0.3) {
		t.Errorf("%.3f of stake returns at first", first)
	}
	if lacking := made.Share(slices.Concat(wiped.Validators, relapse.Validators)); !isJustUnder(lacking, 0.3) || relapse.At < returns[2].At+10_000 {
		t.Errorf("%s, and then %s", made.Describe(wiped), made.Describe(relapse))
	}
}

func TestTheCrowdedDayNeedsNearlyAllThatIsHonestAndMakesNewRelays(t *testing.T) {
	made := climb(t, "crowded-day")
	relaysAt := func(at workload.Millis) []stake.Index {
		return chain.RelaysOf(must.Get(stake.NewTable(made.AsScheduled(at).Stakes())), genesis.DefaultParameters(), genesis.NewestVersion)
	}
	change, before := faultsOf(made, workload.SetStake)[1], relaysAt(0)
	added := slices.DeleteFunc(relaysAt(change.At), func(relay stake.Index) bool { return slices.Contains(before, relay) })
	if len(before) != 440 || len(added) < 80 {
		t.Errorf("there are %d relays, and the changes add %d", len(before), len(added))
	}
	lacking := slices.Concat(made.Faults[0].Validators, faultsOf(made, workload.RestartOldDisk)[0].Validators)
	if share := made.AsScheduled(change.At).Share(lacking); !isJustUnder(share, 0.32) {
		t.Errorf("%.3f of stake lies or is rolled back", share)
	}
}

func TestTheUpgradeDayNeverHasOverThirtyPercentAway(t *testing.T) {
	made := climb(t, "upgrade-day")
	drop, back := faultsOf(made, workload.Kill)[0], faultsOf(made, workload.Restart)[0]
	var upgraded []int
	for _, group := range faultsOf(made, workload.Upgrade) {
		away := group.Validators
		if group.At+10_000 > drop.At && group.At < back.At+10_000 {
			away = slices.Concat(away, drop.Validators)
		}
		if upgraded = append(upgraded, group.Validators...); made.Share(away) > 0.3 {
			t.Errorf("%s leaves %.3f away", made.Describe(group), made.Share(away))
		}
	}
	if len(upgraded) != len(made.Validators) || made.Share(drop.Validators) < 0.14 {
		t.Errorf("%d are upgraded, beside %s", len(upgraded), made.Describe(drop))
	}
}
