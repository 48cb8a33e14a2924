//go:build !race

package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/must"
	"github.com/tidewater-clearing/tidewater/internal/workload"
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

// Thirty of forty are relays, so either half has 37.5% of stake, which is enough for a certificate. If both got one,
// validators could be split between two closing blocks, and the Once rule would keep them so for ever.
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
