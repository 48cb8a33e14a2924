package scenario

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
)

func recipe(scenario string) Recipe {
	stakes := make([]uint64, 100)
	for rank := range stakes {
		stakes[rank] = 1_000_000 / uint64(rank+3)
	}
	small := DefaultRecipe()
	small.Stakes, small.Scenario = stakes, scenario
	small.Members, small.Accounts, small.Bonds = 10, 1000, 100
	small.Rate, small.BurstRate, small.Duration, small.FaultFor = 20, 100, 200*time.Second, 30*time.Second
	return small
}

func generate(t *testing.T, recipe Recipe) *workload.Workload {
	t.Helper()
	made, err := Generate(recipe)
	if err != nil {
		t.Fatal(err)
	}
	return made
}

func TestEveryScenarioSurvivesWritingAndReading(t *testing.T) {
	for _, scenario := range Scenarios {
		asked := recipe(scenario.Name)
		asked.Chains = 1
		dir, written := t.TempDir(), generate(t, asked)
		if err := written.Write(dir); err != nil {
			t.Fatal(err)
		}
		read, err := workload.Read(dir)
		if err != nil {
			t.Fatal(err)
		}
		if len(read.Faults) == 0 {
			read.Faults = nil
		}
		if !reflect.DeepEqual(read, written) || !reflect.DeepEqual(written, generate(t, asked)) {
			t.Errorf("%s: not the same when read back or generated again", scenario.Name)
		}
	}
}

func TestTrafficIsAsAsked(t *testing.T) {
	made := generate(t, recipe("healthy"))
	if len(made.Transfers) != 4000 {
		t.Errorf("%d rows, want 4000", len(made.Transfers))
	}
	first := map[string]workload.Terms{}
	var paid, retried, reused int
	for _, transfer := range made.Transfers {
		if err := instruction.CheckISIN(transfer.ISIN); err != nil {
			t.Fatal(err)
		}
		if transfer.Kind == workload.DVP {
			paid++
		}
		switch terms, seen := first[transfer.Ref]; {
		case !seen:
			first[transfer.Ref] = transfer.Terms
		case terms == transfer.Terms:
			retried++
		default:
			reused++
		}
	}
	if paid < 1800 || paid > 2200 || retried == 0 || reused == 0 {
		t.Errorf("%d DvP, %d retries, %d reused refs", paid, retried, reused)
	}
}

func TestVictimsHoldTheShare(t *testing.T) {
	for _, order := range VictimOrders {
		asked := recipe("outage")
		asked.Victims = order
		made := generate(t, asked)
		if share := made.Share(made.Faults[0].Validators); share > 0.3 || share < 0.285 {
			t.Errorf("%s: the victims hold %.4f", order, share)
		}
	}
	for scenario, quorate := range map[string]bool{"under-third": true, "third": false} {
		made := generate(t, recipe(scenario))
		total := made.Held(made.Everyone())
		left := total - made.Held(made.Faults[0].Validators)
		other := left + 1
		if quorate {
			other = left - 1
		}
		if 3*left > 2*total != quorate || 3*other > 2*total == quorate {
			t.Errorf("%s: leaves %d of %d, which is not at the edge", scenario, left, total)
		}
	}
	stampede := generate(t, recipe("stampede"))
	if crowd := stampede.Faults[0].Validators; len(crowd) != 40 || stampede.Share(crowd) > 0.3 {
		t.Errorf("the stampede has %d validators with %.3f of stake", len(crowd), stampede.Share(crowd))
	}
}

func TestRandomSchedulesCanBePlayedAndEndWhole(t *testing.T) {
	for seed := range uint64(100) {
		asked := recipe("random")
		asked.Seed, asked.Rate = seed, 0
		made := generate(t, asked)
		down := make([]bool, len(made.Validators))
		for _, fault := range made.Faults {
			if err := fault.Check(down); err != nil {
				t.Fatalf("seed %d: %+v: %v", seed, fault, err)
			}
		}
		if len(made.Faults) == 0 || slices.Contains(down, true) {
			t.Errorf("seed %d: %d faults, down at the end: %v", seed, len(made.Faults), down)
		}
	}
}

func TestStarvingAddsToAnOutageTheLargestLedgerNodesThatRemain(t *testing.T) {
	starve, twin := generate(t, recipe("starve")), generate(t, recipe("outage"))
	away, starved := starve.Faults[0].Validators, starve.Faults[1].Validators
	if !reflect.DeepEqual(starve.Transfers, twin.Transfers) || !slices.Equal(away, twin.Faults[0].Validators) {
		t.Error("the two differ in more than the starving")
	}
	if want := workload.Without(starve.LargestFirst(), away)[:4]; !slices.Equal(starved, want) {
		t.Errorf("starved %v, want %v", starved, want)
	}
}

func TestCrowdsEndJustAsTheVictimsFreeze(t *testing.T) {
	made := generate(t, recipe("deadlines"))
	due, lapsing := map[workload.Millis]int{}, map[workload.Millis]int{}
	for _, transfer := range made.Transfers {
		due[transfer.Due]++
		lapsing[transfer.GiveUp]++
	}
	if first, second := made.Faults[0], made.Faults[2]; due[first.At] != 20_000 || lapsing[second.At] != 20_000 || second.Action != workload.Pause {
		t.Errorf("%d fall due and %d lapse", due[first.At], lapsing[second.At])
	}
}
