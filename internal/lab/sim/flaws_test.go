//go:build !race

package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/adversary"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
)

// playFlaw returns the figures, and how many ledger nodes raised an alarm. Every row must be answered in the end.
func playFlaw(t *testing.T, play Play) (got *Prediction, alarms int) {
	t.Helper()
	trace := new(strings.Builder)
	play.Trace = trace
	got, err := play.Run(1)
	must.Succeed(t, err)
	if got.Unanswered > 0 {
		t.Fatalf("%d rows of %d have no answer", got.Unanswered, got.Rows)
	}
	return got, strings.Count(trace.String(), "ALARM")
}

func miscomputing(validators []int, until workload.Millis) []workload.Fault {
	return []workload.Fault{
		{At: 3_000, Action: workload.Miscompute, Validators: validators},
		{At: until, Action: workload.Downgrade, Validators: validators},
	}
}

func TestDesksNoticeNothingWhileThirtyPercentComputesWrongResults(t *testing.T) {
	t.Parallel()
	got, alarms := playFlaw(t, smallPlay(25*time.Second, miscomputing([]int{0, 1, 2}, 20_000)...))
	if got.Worst >= promisedWait || alarms != 3 {
		t.Errorf("the worst wait is %v, and %d ledger nodes raised an alarm", got.Worst, alarms)
	}
}

// Thirty of forty are relays, so either half has 37.5% of stake. If each half made a certificate, validators would be
// split between two closing blocks.
func TestTwoHalvesOfTheLedgerNodesWithTwoBuildsStallUntilOneGoesBack(t *testing.T) {
	t.Parallel()
	var half []int
	for relay := 0; relay < 30; relay += 2 {
		half = append(half, relay)
	}
	if got, alarms := playFlaw(t, playOf(40, 8*time.Second, miscomputing(half, 16_000)...)); got.Worst < promisedWait || got.Late > 0 || alarms > 0 {
		t.Errorf("the worst wait is %v, %d rows are late, and %d ledger nodes raised an alarm", got.Worst, got.Late, alarms)
	}
}

// flawNextBlock gives some relays a flaw that first shows in the next block of transfers but one, and returns its height.
func flawNextBlock(w *world, flawed []*machine) (height uint64) {
	height = w.judge.nextHeight() + 2
	w.stepUntil(func() bool { return w.judge.highest >= height-2 })
	w.run(200 * time.Millisecond)
	for _, m := range flawed {
		m.flaw = workload.Flaw{From: time.UnixMilli(int64(w.judge.final[height-2].Time) + 1)}
	}
	return height
}

func downgrade(machines []*machine) {
	for _, m := range machines {
		release := m.holdDown()
		m.replaceFlaw(workload.Flaw{})
		release()
	}
}

// Half of the relays have a build with a flaw, as in the middle of a rolling upgrade. The halves are cut off from each
// other for three seconds, just as the first block that shows the flaw is ratified, so no collector sees a rival vote.
// The operators then put the old build back.
func TestTwoBuildsAndAShortCutDoNotStopTheChainForGood(t *testing.T) {
	w := unstarted(t, withRelays(8), slices.Repeat([]uint64{100}, 40)...)
	var extra time.Duration
	w.slowLedgers(func(*machine) time.Duration { return extra })
	w.warmUp()
	flawed := slices.DeleteFunc(slices.Clone(w.relays), func(m *machine) bool { return m.index%2 == 1 })
	height := flawNextBlock(w, flawed)
	extra = 500 * time.Millisecond
	w.stepUntil(func() bool { return w.judge.ratified >= height })
	w.run(200 * time.Millisecond)
	for _, m := range w.machines {
		m.side = 1 + int(m.index%2)
	}
	w.run(3 * time.Second)
	for _, m := range w.machines {
		m.side = 0
	}
	extra = 0
	w.run(20 * time.Second)
	downgrade(flawed)
	w.run(20 * time.Second)
	expectTransfer(t, w, promisedWait)
}

// Every ledger node has the flaw, so the first wrong closing block gets its certificate. Only half of the validators
// are shown it. The operators then put the old build back, the same ledger nodes certify the right block, and the other
// half ratify that. The Once rule keeps both halves where they are.
func TestLedgerNodesThatSignUnderTwoBuildsDoNotStopTheChainForGood(t *testing.T) {
	w := running(t, 8, slices.Repeat([]uint64{100}, 10)...)
	closing := flawNextBlock(w, w.relays) + 1
	ratifications := func() []*poll {
		return slices.DeleteFunc(slices.Clone(w.judge.polls[closing]), func(p *poll) bool { return p.statement.Kind != chain.Ratify })
	}
	w.screen = func(_, to *process, arrived message) bool {
		about, found := adversary.Subject(must.Get(overlay.Decode(arrived.payload)))
		isWrong := found && about.Height == closing && (len(ratifications()) == 0 || about.Block == ratifications()[0].statement.Block)
		return !isWrong || to.index%2 == 0
	}
	expect(t, w, time.Minute, "half ratify the wrong block", func() bool { return len(ratifications()) == 1 && ratifications()[0].signers.Len() == 5 })
	downgrade(w.relays)
	expect(t, w, time.Minute, "half ratify the right one", func() bool { return len(ratifications()) > 1 && ratifications()[1].signers.Len() == 5 })
	w.screen = nil
	expectTransfer(t, w, promisedWait)
	w.run(promisedWait)
	expectTransfer(t, w, promisedWait)
}

func TestLedgerNodesThatAllDisagreeStallUntilTheyGoBack(t *testing.T) {
	t.Parallel()
	faults := miscomputing([]int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}, 30_000)
	faults[0].Disagree = true
	if got, alarms := playFlaw(t, smallPlay(10*time.Second, faults...)); got.Worst < 2*promisedWait || got.Late > 0 || alarms > 0 {
		t.Errorf("the worst wait is %v, %d rows are late, and %d ledger nodes raised an alarm", got.Worst, got.Late, alarms)
	}
}

// The judge holds all to one chain throughout, so no block that was final under the bad build is replaced.
func TestAMendedBuildGoesOnFromWrongResultsThatAreFinal(t *testing.T) {
	t.Parallel()
	everyone := []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}
	got, alarms := playFlaw(t, smallPlay(30*time.Second,
		workload.Fault{At: 3_000, Action: workload.Miscompute, Validators: everyone},
		workload.Fault{At: 12_000, Action: workload.Kill, Validators: everyone},
		workload.Fault{At: 15_000, Action: workload.Mend, Validators: everyone, FlawedFrom: new(workload.Millis(3_000))},
		workload.Fault{At: 25_000, Action: workload.RestartEmptyDisk, Validators: everyone[:1]},
	))
	if got.Late > 0 || alarms > 0 {
		t.Errorf("%d rows are late, and %d ledger nodes raised an alarm", got.Late, alarms)
	}
}
