package report

import (
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
)

// queued offers 10 rows a second for 120 s, but 40 from 10 s to 40 s. Each second a block settles the oldest that it has room for.
func queued(room func(second int) int) *Report {
	r := &Report{workload: &workload.Workload{}, record: &record.Record{Runs: []record.Run{{Parameters: genesis.DefaultParameters()}}}, lastRow: 120_000, deadline: 150_000}
	for at := workload.Millis(0); at < r.lastRow; at += 25 {
		if at%100 == 0 || at >= 10_000 && at < 40_000 {
			r.workload.Transfers = append(r.workload.Transfers, workload.Transfer{At: at})
			r.answers = append(r.answers, &record.Answer{Outcome: record.Unknown})
		}
	}
	row := 0
	for second := 1; second <= 150; second++ {
		for order := 0; order < room(second) && row < len(r.answers) && r.workload.Transfers[row].At < workload.Millis(1000*second); order++ {
			r.answers[row] = &record.Answer{Outcome: record.Settled, Answered: workload.Millis(1000 * second), Place: place(uint64(second), uint32(order))}
			r.settled = append(r.settled, r.answers[row])
			row++
		}
	}
	r.measurePace()
	return r
}

func TestABacklogIsMeasured(t *testing.T) {
	if backlog := queued(func(int) int { return 40 }).Summary.Backlog; backlog != nil {
		t.Errorf("a network that keeps up has the backlog %+v", backlog)
	}
	steady := queued(func(int) int { return 20 }).Summary
	if b := steady.Backlog; b.Peak != 20 || b.Lowest != 20 || b.Gone < 95_000 || b.Gone > 100_000 || b.NormalAfter != 0 || b.Rows < 600 {
		t.Errorf("at a steady 20 a second: %+v", b)
	}
	if pace := steady.Pace[2]; pace.Offered != 40 || pace.Settled != 20 {
		t.Errorf("from 20 s: %+v", pace)
	}
	collapsing := queued(func(second int) int { return max(5, 20-second/30*15) }).Summary
	if b := collapsing.Backlog; b.Peak != 20 || b.Lowest != 5 || b.Gone != Forever || b.NormalAfter != Forever {
		t.Errorf("in a collapse: %+v", b)
	}
}
