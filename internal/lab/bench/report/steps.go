package report

import (
	"bytes"
	"io"
	"os"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/spent"
	"github.com/tidewater-clearing/tidewater/internal/lab/steps"
)

func (r *Report) timeSteps() {
	rows := map[uint64][]steps.Row{}
	for row, answer := range r.answers {
		if transfer := &r.workload.Transfers[row]; answer.Proven() && !transfer.Scheduled() {
			rows[answer.Height] = append(rows[answer.Height], steps.Row{Due: int64(transfer.At), Sent: int64(max(answer.Sent, transfer.At)), Answered: int64(answer.Answered)})
		}
	}
	r.Summary.Pairs = steps.Pairs(r.record.Timelines, r.workload.Stakes(), r.record.Runs[0].Start, rows)
	if len(r.Summary.Pairs) == 0 {
		return
	}
	var faults []workload.Fault
	for _, fault := range r.played {
		faults = append(faults, fault.Fault)
	}
	run, edges := spent.New(r.record, r.Summary.Pairs, rows, faults), r.Summary.edges()
	r.Summary.TimeSpent = []spent.Period{run.Between(0, edges[len(edges)-1])}
	for index, until := range edges[1:] {
		r.Summary.TimeSpent = append(r.Summary.TimeSpent, run.Between(edges[index], until))
	}
}

// edges cut the run at each fault. One without faults is cut every 20 s, or into ten parts if it is long.
func (s *Summary) edges() []int64 {
	edges, end := []int64{0}, s.Pairs[len(s.Pairs)-1].Opened+1
	for _, fault := range s.Faults {
		edges = append(edges, int64(fault.At))
	}
	for length := max(20_000, end/10+1); len(s.Faults) == 0 && edges[len(edges)-1]+length < end; {
		edges = append(edges, edges[len(edges)-1]+length)
	}
	return append(edges, end)
}

func (r *Report) writeSteps(path string) error {
	var text bytes.Buffer
	steps.WritePairs(&text, r.Summary.Pairs)
	return os.WriteFile(path, text.Bytes(), 0o644)
}

func (s *Summary) printSteps(out io.Writer) {
	if len(s.Pairs) == 0 {
		return
	}
	steps.WritePeriods(out, s.Pairs, s.edges())
	if len(s.TimeSpent) > 0 {
		s.TimeSpent[0].Print(out)
	}
}
