package sim

import (
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

// onBusyCores has 20 validators share four cores, which their load nearly fills.
func onBusyCores(faults ...workload.Fault) Play { return onCoresWithRowsOf(31, faults...) }

func onCoresWithRowsOf(weight float64, faults ...workload.Fault) Play {
	play := playOf(20, 12*time.Second, faults...)
	play.Parameters, play.Deployment = withRelays(20), Deployment{Computers: 1, Cores: 4, Slowness: 1.5, Spread: 1}
	play.Costs.Weigh(weight)
	return play
}

// expectOnTimeInSpiteOf first plays it without the trouble, to show that the cores are not simply too few. So near the limit,
// any change of the draws may decide either run.
func expectOnTimeInSpiteOf(t *testing.T, bug int, play Play, atZero func(*world), trouble ...workload.Fault) {
	testkit.Slow(t)
	t.Parallel()
	if openbug.MayFail(t, bug, "with the trouble, [0-9]+ rows are late") {
		return
	}
	if got := must.Get(play.Run(2)); got.Late > 0 {
		t.Fatalf("a row waits %v anyway", got.Worst)
	}
	play.Workload.Faults = append(play.Workload.Faults, trouble...)
	w := must.Get(play.newWorld(2))
	w.play.atZero = func() { atZero(w) }
	if got := must.Get(w.play.run()); got.Late > 0 {
		t.Errorf("with the trouble, %d rows are late, and one waits %v", got.Late, got.Worst)
	}
}

// Each of these strikes six of twenty validators.
var (
	outageOfSix = workload.Fault{At: 1_000, Action: workload.Kill, Validators: []int{0, 1, 2, 3, 4, 5}}
	sixCensors  = workload.Fault{At: 1_000, Action: workload.Byzantine, Behaviour: workload.Censor, Validators: outageOfSix.Validators}
	cutOfSix    = workload.Fault{At: 3_000, Action: workload.Partition, OneWay: true, Sides: [][]int{outageOfSix.Validators, {6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19}}}
)

// floodTheRest plays strangers only as the quarter of a core that each relay's API allows them.
func floodTheRest(w *world) {
	const step = 10 * time.Millisecond
	for _, m := range w.machines[len(outageOfSix.Validators):] {
		strangers := m.ledgerNode.program.NewQueue()
		for at := time.Duration(0); at < grace; at += step {
			w.after(at, func() { strangers.Run(step/4, func() {}) })
		}
	}
}

func TestRowsAreOnTimeOnBusyCoresWhileStrangersFloodEveryRelay(t *testing.T) {
	expectOnTimeInSpiteOf(t, 46, onBusyCores(outageOfSix), floodTheRest)
}

func TestRowsAreOnTimeOnBusyCoresAsAOneWayCutBegins(t *testing.T) {
	expectOnTimeInSpiteOf(t, 298, onBusyCores(), func(*world) {}, cutOfSix)
}

func TestRowsAreOnTimeOnBusyCoresUnderCensorship(t *testing.T) {
	expectOnTimeInSpiteOf(t, 299, onBusyCores(), func(*world) {}, sixCensors)
}

// Bugs 46, 298 and 299 first showed with this lighter load.
func TestTheSameTroublesMakeNoRowLateWithLighterRows(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	for _, trouble := range []workload.Fault{outageOfSix, cutOfSix, sixCensors} {
		w := must.Get(onCoresWithRowsOf(18, trouble).newWorld(2))
		if trouble.Action == workload.Kill {
			w.play.atZero = func() { floodTheRest(w) }
		}
		if got := must.Get(w.play.run()); got.Late+got.Unanswered > 0 {
			t.Errorf("with a %s, %d rows are late and %d unanswered", trouble.Action, got.Late, got.Unanswered)
		}
	}
}

// Fifty leaves with 10% of stake equivocate, and two relays with 8% lie and flood.
func TestRowsAreOnTimeOnBusyCoresWhileAFifthLiesAndFloods(t *testing.T) {
	play, relays := playOf(120, 12*time.Second), onBusyCores()
	play.Parameters, play.Deployment = relays.Parameters, relays.Deployment
	play.Costs.Weigh(16)
	for index := range 20 {
		play.Workload.Validators[index].Stake = 2000
	}
	expectOnTimeInSpiteOf(t, 1063, play, func(*world) {},
		workload.Fault{At: 1_000, Action: workload.Byzantine, Behaviour: workload.Equivocate, Validators: play.Workload.Everyone()[20:70]},
		workload.Fault{At: 1_000, Action: workload.Byzantine, Behaviour: workload.LieAndFlood, Validators: []int{2, 3}})
}

// The relay can follow 9,000 rows a second on its 0.15 core, since it does come back while they flow.
func TestARelayThatIsShortOfCoresIsBackWithinTwentySeconds(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	if openbug.Fails(t, 1300, `was back after [0-9m.]+s`) {
		return
	}
	relay := []int{0}
	play := playOf(5, 240*time.Second, workload.Fault{At: 1_000, Action: workload.Starve, Validators: relay, Cores: 0.15},
		workload.Fault{At: 2_000, Action: workload.Kill, Validators: relay}, workload.Fault{At: 27_000, Action: workload.Restart, Validators: relay})
	play.Parameters, play.Version = withRelays(5), genesis.Version4 // Its return depends much on the draws.
	play.Costs.Weigh(30)
	if wait := must.Get(play.Run(1)).Returns[0].Ledgers[0]; wait > 20*time.Second {
		t.Errorf("its ledger node was back after %v", wait)
	}
}

// The relays that return carry 10,000 rows a second on their 0.35 core, and take 4.5 s of a core to load their ledgers.
func TestABlackStartsBacklogIsGoneWithinTwentySeconds(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	if openbug.Fails(t, 1405, `a row waits until [0-9.]+s after the restart`) {
		return
	}
	const darkness = 20 * time.Second
	play := playOf(10, 45*time.Second)
	play.Version = genesis.Version4 // With the draws of version 5, the run ends before the backlog does.
	all := play.Workload.Everyone()
	play.Workload.Faults = []workload.Fault{{At: 1_000, Action: workload.Starve, Validators: all, Cores: 0.35},
		{At: 3_000, Action: workload.Kill, Validators: all[:3], PowerLoss: true}}
	play.Parameters, play.Costs.Position = withRelays(10), 4500*time.Millisecond/time.Duration(len(play.Workload.Holdings))
	play.Costs.Weigh(33)
	if got := must.Get(play.Run(1)); got.Late+got.Unanswered > 0 {
		t.Fatalf("a row waits %v anyway", got.Worst)
	}
	play.Workload.Faults = append(play.Workload.Faults, workload.Fault{At: 3_000, Action: workload.Kill, Validators: all[3:], PowerLoss: true},
		workload.Fault{At: 23_000, Action: workload.Restart, Validators: all[3:]})
	if got := must.Get(play.Run(1)); got.Worst-darkness > 20*time.Second {
		t.Errorf("a row waits until %v after the restart", got.Worst-darkness)
	}
}

func TestCensorsMakeNoRowLateOnBusyCoresWhoeverProposes(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	if openbug.MayFail(t, 299, "rows are late") {
		return
	}
	if got := must.Get(onBusyCores(sixCensors).Run(6)); got.Late > 0 {
		t.Errorf("%d rows are late, and one waits %v", got.Late, got.Worst)
	}
}
