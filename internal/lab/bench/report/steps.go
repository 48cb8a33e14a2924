package report

import (
	"bytes"
	"io"
	"os"

	"github.com/tidewater-clearing/tidewater/internal/lab/steps"
)

func (r *Report) timeSteps() {
	rows := map[uint64][]steps.Row{}
	for row, answer := range r.answers {
		if transfer := &r.workload.Transfers[row]; answer.Proven() && !transfer.Scheduled() {
			rows[answer.Height] = append(rows[answer.Height], steps.Row{Due: int64(transfer.At), Answered: int64(answer.Answered)})
		}
	}
	r.Summary.Pairs = steps.Pairs(r.record.Timelines, r.workload.Stakes(), r.record.Runs[0].Start, rows)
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
	edges := []int64{0}
	for _, fault := range s.Faults {
		edges = append(edges, int64(fault.At))
	}
	steps.WritePeriods(out, s.Pairs, append(edges, s.Pairs[len(s.Pairs)-1].Opened+1))
}
