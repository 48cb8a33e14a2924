package report

import (
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
	"github.com/tidewater-clearing/tidewater/internal/lab/workload"
)

// Validator 0 hands its stake to 4. The tables vote jointly from 20 s to 40 s.
func TestDuringAChangeTheSmallerShareCounts(t *testing.T) {
	next := []uint64{0, 30, 30, 2, 38}
	for killed, want := range map[int][]span{
		0: {{0, 10_000}, {40_000, workload.Millis(Forever)}},
		4: {{0, 20_000}},
	} {
		run := soundRun()
		run.Validators = fiveValidators
		run.Observations = []record.Observation{seen(20_000, 2, record.Attested, 10), seen(40_000, 2, record.Attested, 20)}
		run.Record.Tables = []record.Table{{Height: 11, Epoch: 1, Joint: true, Stakes: next}, {Height: 21, Epoch: 1, Stakes: next}}
		run.play(fault(10, workload.Kill, killed, 3))
		report := run.report(t)
		if got := report.spans(func(p presence) bool { return p.connected.isEnough() }); !slices.Equal(got, want) {
			t.Errorf("without validator %d: connected for %v, want %v", killed, got, want)
		}
		if changes := report.Summary.Changes; len(changes) != 1 || changes[0].Started != 20_000 || changes[0].Done != 40_000 {
			t.Errorf("changes: %+v", changes)
		}
	}
}
