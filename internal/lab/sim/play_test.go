//go:build !race

package sim

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/scenario"
	"github.com/tidewater-clearing/tidewater/internal/lab/sim/costs"
	"github.com/tidewater-clearing/tidewater/internal/machine/job"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

// smallPlay has ten validators with equal stakes, of which the first eight are relays, each on a computer of its own.
func smallPlay(length time.Duration, faults ...workload.Fault) Play {
	return playOf(10, length, faults...)
}

func playOf(validators int, length time.Duration, faults ...workload.Fault) Play {
	return playByRecipe(scenario.DefaultRecipe(), validators, length, faults...)
}

func playByRecipe(recipe scenario.Recipe, validators int, length time.Duration, faults ...workload.Fault) Play {
	recipe.Stakes, recipe.Members, recipe.Accounts, recipe.Bonds = slices.Repeat([]uint64{100}, validators), 12, 500, 50
	recipe.Rate, recipe.Duration = 300, length
	played := must.Get(scenario.Generate(recipe))
	played.Faults = faults
	deployment := Deployment{Computers: validators, Cores: 2, Slowness: 1, Spread: 1, Tunnelled: true}
	return Play{Deployment: deployment, Workload: played, Clients: 3, Parameters: withRelays(8), Costs: costs.Measured()}
}

func TestAWorkloadIsAnsweredInTimeThroughEveryKindOfOutageAndTheSameTwice(t *testing.T) {
	t.Parallel()
	first, second := []int{0, 1, 2}, []int{3, 4, 5}
	play := smallPlay(75*time.Second,
		workload.Fault{At: 3_000, Action: workload.Kill, Validators: first, PowerLoss: true},
		workload.Fault{At: 9_000, Action: workload.Restart, Validators: first[:1]},
		workload.Fault{At: 9_000, Action: workload.RestartEmptyDisk, Validators: first[1:2]},
		workload.Fault{At: 9_000, Action: workload.RestartOldDisk, Validators: first[2:], DiskFrom: new(workload.Millis(1_000))},
		workload.Fault{At: 40_000, Action: workload.Pause, Validators: second},
		workload.Fault{At: 48_000, Action: workload.Resume, Validators: second},
		workload.Fault{At: 60_000, Action: workload.Partition, Sides: [][]int{first, {3, 4, 5, 6, 7, 8, 9}}},
		workload.Fault{At: 70_000, Action: workload.Heal},
	)
	play.Loss = 0.001
	got := must.Get(play.Run(1))
	if got.Rows != len(play.Workload.Transfers) || got.Unanswered+got.Late > 0 || got.Median < time.Second {
		t.Errorf("of %d rows, %d are late and %d unanswered, and the median wait is %v", got.Rows, got.Late, got.Unanswered, got.Median)
	}
	// Every relay receives every transfer, of over 100 bytes, and checks its signatures. No leaf does either.
	if got.Relay.Rates[costs.BytesReceived] < 300*100 || got.RelayPeaks[costs.DeskChecks].Number < 12 || got.LeafPeaks[costs.DeskChecks].Number > 0 {
		t.Errorf("a relay's rates are %v, and the peaks are %v and %v", got.Relay.Rates, got.RelayPeaks, got.LeafPeaks)
	}
	if got.Leaf.Cores[costs.API] == 0 {
		t.Error("a leaf paid nothing for its final heights")
	}
	if again := must.Get(play.Run(1)); !reflect.DeepEqual(got, again) {
		t.Errorf("the same seed gave\n%+v and\n%+v", got, again)
	}
}

// Each group leaves 15 s after the last has come back, so those who returned are needed.
func TestDesksAreStillAnsweredAfterTheThirdGroupInTurnHasDroppedOut(t *testing.T) {
	t.Parallel()
	first, second, third := []int{0, 1, 8}, []int{2, 3, 4}, []int{5, 6, 7}
	play := smallPlay(70*time.Second,
		workload.Fault{At: 2_000, Action: workload.Kill, Validators: first, PowerLoss: true},
		workload.Fault{At: 12_000, Action: workload.Restart, Validators: first},
		workload.Fault{At: 27_000, Action: workload.Pause, Validators: second},
		workload.Fault{At: 37_000, Action: workload.Resume, Validators: second},
		workload.Fault{At: 52_000, Action: workload.Kill, Validators: third},
	)
	if got := must.Get(play.Run(1)); got.Late+got.Unanswered > 0 {
		t.Errorf("%d rows are late and %d unanswered", got.Late, got.Unanswered)
	}
}

func TestRowsAreAnsweredWhileStakesAndKeysChangeAndTheReturnIsTimed(t *testing.T) {
	t.Parallel()
	play, trace := smallPlay(30*time.Second,
		workload.Fault{At: 1_000, Action: workload.SetStake, Validators: []int{0, 9}, Stakes: []uint64{10, 190}},
		workload.Fault{At: 10_000, Action: workload.RotateKeys, Validators: []int{1, 2}},
		workload.Fault{At: 12_000, Action: workload.Kill, Validators: []int{0, 9}},
		workload.Fault{At: 20_000, Action: workload.Restart, Validators: []int{0, 9}},
	), new(strings.Builder)
	play.Trace = trace
	got := must.Get(play.Run(1))
	if got.Late+got.Unanswered > 0 || !strings.Contains(trace.String(), "HANDOVER to epoch 2") {
		t.Errorf("%d rows are late and %d unanswered, or the table didn't change twice", got.Late, got.Unanswered)
	}
	// The change has made a leaf of the first, and a relay of the second.
	if back := got.Returns[0]; len(back.Votes) != 2 || len(back.Ledgers) != 1 || back.Votes[0] < time.Second || back.Ledgers[0] >= promisedWait {
		t.Errorf("the return was %+v", back)
	}
}

func TestRowsAreLateOnComputersThatCannotCheckTheSignaturesInTime(t *testing.T) {
	t.Parallel()
	play := smallPlay(20 * time.Second)
	play.Costs.Signature = 50 * time.Millisecond // Twelve members sign five groups a second each.
	got := must.Get(play.Run(1))
	if got.Late == 0 || got.Worst < promisedWait {
		t.Errorf("%d rows are late, and the worst wait is %v", got.Late, got.Worst)
	}
}

func TestRelaysSayThatTheyAreShortOfCoresOnlyIfTheyAre(t *testing.T) {
	t.Parallel()
	play := smallPlay(20 * time.Second)
	if got := must.Get(play.Run(1)); got.Short > 0 {
		t.Errorf("with two cores each, they were short for %.2f of the time", got.Short)
	}
	play.Computers, play.Slowness = 1, 20
	if got := must.Get(play.Run(1)); got.Short < 0.5 {
		t.Errorf("with two slow cores between them, they were short for %.2f of the time", got.Short)
	}
}

// With 30% away the quorum needs every other validator, and one of those is paused for a while.
func TestTheLongestWaitIsPutDownToTheValidatorThatTheQuorumLacked(t *testing.T) {
	t.Parallel()
	expectWaitForPausedValidator(t, genesis.OldestVersion)
}

func TestAWaitForAReceiptIsPutDownToTheValidatorThatTheQuorumLacked(t *testing.T) {
	t.Parallel()
	expectWaitForPausedValidator(t, genesis.NewestVersion)
}

func expectWaitForPausedValidator(t *testing.T, version genesis.Version) {
	play := smallPlay(25*time.Second,
		workload.Fault{At: 1_000, Action: workload.Kill, Validators: []int{0, 1, 2}},
		workload.Fault{At: 8_000, Action: workload.Pause, Validators: []int{9}},
		workload.Fault{At: 20_000, Action: workload.Resume, Validators: []int{9}},
	)
	play.Version = version
	got := must.Get(play.Run(1))
	slowest, total := got.Slowest[0], time.Duration(0)
	for _, step := range slowest.Steps {
		total += step.Length
	}
	longest := slices.MaxFunc(slowest.Steps, func(a, b Step) int { return int(a.Length - b.Length) })
	if total != slowest.Wait || longest.Node != "v9" || !strings.Contains(longest.Doing, "paused") {
		t.Errorf("a wait of %v has steps of %v in all, and the longest is %+v", slowest.Wait, total, longest)
	}
	if got.Worst < promisedWait || got.Late > 0 {
		t.Errorf("the worst wait is %v, and %d rows count as late although only 60%% of stake was connected", got.Worst, got.Late)
	}
}

func TestAFaultThatCannotBePlayedIsRefused(t *testing.T) {
	if _, err := smallPlay(time.Second, workload.Fault{Action: "melt"}).Run(1); err == nil {
		t.Error("it ran")
	}
}

func TestRowsAreAnsweredInTimeWhileLiarsTakeTurnsAtTheBenchsBehaviours(t *testing.T) {
	t.Parallel()
	var faults []workload.Fault
	for turn, behaviour := range []workload.Behaviour{workload.Censor, workload.Equivocate, workload.LieAndFlood} {
		faults = append(faults, workload.Fault{At: workload.Millis(turn) * 10_000, Action: workload.Byzantine, Validators: []int{0, 1, 2}, Behaviour: behaviour})
	}
	play, trace := smallPlay(25*time.Second, faults...), new(strings.Builder)
	play.Trace = trace
	if got := must.Get(play.Run(1)); got.Late+got.Unanswered > 0 {
		t.Errorf("%d rows are late, and %d unanswered", got.Late, got.Unanswered)
	}
	if !strings.Contains(trace.String(), "TRICK") || !strings.Contains(trace.String(), " bans v") {
		t.Error("no liar played a trick, or none was banned")
	}
}

// crowdedReturn has 25 relays on one computer. Five hold 70% of stake. The others are away until 20 s, and each ledger
// node then has seconds of work to catch up on.
func crowdedReturn(length time.Duration, later ...workload.Fault) Play {
	var crowd []int
	for index := 5; index < 25; index++ {
		crowd = append(crowd, index)
	}
	away := []workload.Fault{{At: 1_000, Action: workload.Kill, Validators: crowd}, {At: 20_000, Action: workload.Restart, Validators: crowd}}
	play := playOf(25, length, append(away, later...)...)
	for index := range 5 {
		play.Workload.Validators[index].Stake = 934
	}
	play.Parameters.MinimumRelays, play.Deployment = 25, Deployment{Computers: 1, Cores: 4, Slowness: 1, Spread: 1}
	play.Costs.Start, play.Costs.Jobs[job.Ledger], play.Costs.Unpacking = 50*time.Millisecond, 30, 200*time.Microsecond
	return play
}

func TestRowsAreAnsweredInTimeWhenACrowdReturnsInABurstToTheComputerOfThoseWhoStayed(t *testing.T) {
	t.Parallel()
	play := crowdedReturn(50 * time.Second)
	for index := range play.Workload.Transfers {
		if at := &play.Workload.Transfers[index].At; *at > 20_000 {
			*at = 20_000 + (*at-20_000)/5
		}
	}
	if got := must.Get(play.Run(1)); got.Late+got.Unanswered > 0 {
		t.Errorf("%d rows are late and %d unanswered", got.Late, got.Unanswered)
	}
}

// Everything starts at once, and so in a crowd, but a moment later the cores are mostly idle.
func TestLedgerNodesAreBackInTimeAfterAPowerCutOfAComputerWithCoresToSpare(t *testing.T) {
	t.Parallel()
	play := crowdedReturn(40 * time.Second)
	everyone := append([]int{0, 1, 2, 3, 4}, play.Workload.Faults[0].Validators...)
	play.Workload.Faults = []workload.Fault{
		{At: 5_000, Action: workload.Kill, Validators: everyone, PowerLoss: true},
		{At: 8_000, Action: workload.Restart, Validators: everyone},
	}
	play.Costs.Jobs[job.Ledger], play.Costs.Unpacking = 1, 0
	for index := range 5 {
		play.Workload.Validators[index].Stake = 5_000 // The chain moves without the small ones.
	}
	if back := must.Get(play.Run(1)).Returns[0]; len(back.Ledgers) < len(everyone) || slices.Max(back.Ledgers) >= promisedWait {
		t.Errorf("the ledger nodes were back after %v", back.Ledgers)
	}
}

// 28% of stake leaves as soon as the crowd counts as connected. Check then needs most of the crowd's ledger nodes,
// whether or not their turns have come.
func TestLedgerNodesThatWaitForTheirTurnsStartOnceTheChainNeedsThem(t *testing.T) {
	t.Parallel()
	play := crowdedReturn(45*time.Second, workload.Fault{At: 30_000, Action: workload.Kill, Validators: []int{0, 1}})
	play.Costs.Jobs[job.Ledger], play.Costs.Unpacking = 10, 0
	if got := must.Get(play.Run(1)); got.Late+got.Unanswered > 0 {
		t.Errorf("%d rows are late and %d unanswered", got.Late, got.Unanswered)
	}
}

// The computer only just carries all 25 ledger nodes, and the burst comes once most of the crowd has had its turn.
func TestAComputerThatOnlyJustCarriesItsRelaysKeepsTheWaitAfterACrowdHasReturned(t *testing.T) {
	t.Parallel()
	if openbug.Fails(t, 77, "was back after") {
		return
	}
	play := crowdedReturn(66 * time.Second)
	for index := range play.Workload.Transfers {
		if at := &play.Workload.Transfers[index].At; *at > 50_000 {
			*at = 50_000 + (*at-50_000)/2
		}
	}
	got := must.Get(play.Run(1))
	if last := slices.Max(got.Returns[0].Ledgers); last >= promisedWait {
		t.Errorf("the last ledger node was back after %v", last)
	}
	if play.Workload.Faults = nil; got.Late > 0 && must.Get(play.Run(1)).Late == 0 {
		t.Errorf("%d rows are late after the return, and none if nobody leaves", got.Late)
	}
}

// Every 2 s, another 30% of stake is cut off from the rest, or is paused and so cut off from the desks too. The rows
// come at every moment of those 2 s, so some go to a relay just as it is cut off.
func TestRelaysThatAreCutOffInTurnKeepThePromisedWait(t *testing.T) {
	t.Parallel()
	const validators, away, length = 40, 12, 30 * time.Second
	for seed, paused := range []bool{false, true} {
		random, play := rand.New(rand.NewPCG(uint64(seed), 0)), playOf(validators, length)
		for at := workload.Millis(1_000); at.Duration() < length; at += 2_000 {
			order := random.Perm(validators)
			begin := workload.Fault{At: at, Action: workload.Partition, Sides: [][]int{order[:away], order[away:]}}
			end := workload.Fault{At: at + 2_000, Action: workload.Heal}
			if paused {
				begin = workload.Fault{At: at, Action: workload.Pause, Validators: order[:away]}
				end = workload.Fault{At: end.At, Action: workload.Resume, Validators: order[:away]}
			}
			play.Workload.Faults = append(play.Workload.Faults, begin, end)
		}
		if got := must.Get(play.Run(uint64(seed))); got.Unanswered > 0 || got.Worst >= promisedWait {
			t.Errorf("paused %t: %d rows are unanswered, and one waited %v", paused, got.Unanswered, got.Worst)
		}
	}
}

func TestTheGreyDayIsAnsweredInTime(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	play, recipe := playOf(10, time.Second), scenario.RecipeFor("grey-day", 0.002)
	recipe.Stakes, recipe.Members = play.Workload.Stakes(), 4
	play.Workload = must.Get(scenario.Generate(recipe))
	if got := must.Get(play.Run(1)); got.Rows != len(play.Workload.Transfers) || got.Unanswered+got.Late > 0 {
		t.Errorf("of %d rows, %d are late and %d unanswered", got.Rows, got.Late, got.Unanswered)
	}
}

// Every certificate needs all that is left after the outage, and so waits for the slowest computer, though the others
// have cores to spare.
func TestAnOutageKeepsTheWaitThoughOneNeededComputerIsFull(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	if openbug.Fails(t, 244, "rows are late") {
		return
	}
	play := smallPlay(30*time.Second, workload.Fault{At: 2_000, Action: workload.Kill, Validators: []int{0, 1, 2}})
	play.Cores, play.Spread = 1, 8
	play.Costs.Weigh(100)
	if got := must.Get(play.Run(1)); got.Late+got.Unanswered > 0 {
		t.Errorf("%d rows are late and %d unanswered", got.Late, got.Unanswered)
	}
}

// As when bug 269 showed, every height is in emergency mode, and a fifth of stake is down.
func TestNoMatchedTradeIsPassedOverTwiceWhileEveryHeightIsInEmergencyMode(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	play := smallPlay(30*time.Second, workload.Fault{At: 2_000, Action: workload.Kill, Validators: []int{0, 1}})
	play.Clients, play.Parameters.SequentialIterations = 0, 0
	for index := range play.Workload.Transfers {
		if row := &play.Workload.Transfers[index]; row.Kind == workload.DVP {
			row.Kind, row.GiveUp = workload.Matched, row.At+1
		}
	}
	for seed := range uint64(3) {
		if got := must.Get(play.Run(seed)); got.Unanswered > 0 || got.Worst >= 3*play.Parameters.BlockInterval.Duration() {
			t.Errorf("seed %d: %d rows are unanswered, and one ended %v after its give-up time", seed, got.Unanswered, got.Worst)
		}
	}
}
