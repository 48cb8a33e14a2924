package spent

import (
	"reflect"
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
	"github.com/tidewater-clearing/tidewater/internal/lab/steps"
	"github.com/tidewater-clearing/tidewater/internal/link/timeline"
)

// tenMachines has one block, which opens at 40 s. Machine n stores it 100n+100 ms later, but the last has a second relay
// that takes 3 s. All compute with one of their two cores for half a second, and then do as the tick says.
func tenMachines(then record.Tick, faults ...workload.Fault) Period {
	const zero, opened = 7000, 40_000
	var recorded record.Record
	line := func(relay int, stored int64) {
		at := map[string]int64{timeline.Opened: zero + opened, timeline.Sealed: zero + opened + 80, timeline.Stored: zero + opened + stored}
		recorded.Timelines = append(recorded.Timelines, record.Timeline{Validator: relay, Height: 3, At: at})
	}
	line(19, 3000)
	for host := range 10 {
		line(host, int64(100*host+100))
		then.Host, then.From, then.Until = host, opened+500, opened+4500
		recorded.Runs = append(recorded.Runs, record.Run{Host: host, Start: zero, Validators: []int{host, host + 10}})
		recorded.Ticks = append(recorded.Ticks, record.Tick{Host: host, From: opened - 500, Until: opened + 500, User: 1000, Idle: 1000}, then)
	}
	rows := append(slices.Repeat([]steps.Row{{Due: 39_000, Sent: 39_010, Answered: 40_600}}, 49), steps.Row{Due: 37_000, Sent: 37_500, Answered: 43_000})
	rows = append(rows, steps.Row{Due: 50_000, Sent: 50_000, Answered: 50_010}) // A retry.
	pairs := []steps.Pair{{Height: 1, Opened: 38_000}, {Height: 3, Opened: opened, Rows: 50}}
	return New(&recorded, pairs, map[uint64][]steps.Row{3: rows}, faults).Between(0, 60_000)
}

func TestMachinesAndRowsAreTimedAndTheCoresCountUntilNineTenthsHaveFinished(t *testing.T) {
	got := tenMachines(record.Tick{Idle: 8000, Stalled: 900})
	want := Phase{timeline.Opened, timeline.Stored, "all of those", 10, 500, 900, 3000, 3000, Use{Computing: 0.278, Idle: 0.722, Stalled: 0.1}}
	if whole := got.Phases[len(phases)-1]; whole != want {
		t.Errorf("got %+v, want %+v", whole, want)
	}
	rows := []RowPhase{
		{"due to sent", 10, 500, 500}, {"sent to opened", 990, 2500, 2500}, {"opened to sealed", 80, 80, 80},
		{"sealed to stored", 420, 420, 420}, {"stored to verified", 100, 2500, 2500}, {"in all", 1600, 6000, 6000},
	}
	if !reflect.DeepEqual(got.Rows, rows) || got.Missed != 0.02 {
		t.Errorf("got %+v, of which %v missed a block", got.Rows, got.Missed)
	}
	if len(got.Last) != 1 || got.Last[0].Host != 9 || got.Last[0].LedgerNodes != 2 {
		t.Errorf("the last are %+v", got.Last)
	}
}

func TestTheLastMachineIsGivenItsCause(t *testing.T) {
	idle := record.Tick{Idle: 8000}
	for cause, got := range map[string]Period{
		causeFault:   tenMachines(idle, workload.Fault{At: 20_000, Validators: []int{19}}),
		causeStolen:  tenMachines(record.Tick{User: 4000, Stolen: 4000}),
		causeDisk:    tenMachines(record.Tick{Disk: 8000, Stalled: 4000}),
		causeBusy:    tenMachines(record.Tick{User: 4000, System: 2000, Interrupts: 2000}),
		causeWaiting: tenMachines(idle, workload.Fault{At: 9000, Validators: []int{19}}, workload.Fault{At: 20_000, Validators: []int{9}}),
	} {
		if !reflect.DeepEqual(got.Causes, map[string]int{cause: 1}) {
			t.Errorf("got %v, want %s", got.Causes, cause)
		}
	}
}
