package record

import "github.com/tidewater-clearing/tidewater/internal/devnet/workload"

// Released is Workload.Released by this record's answers.
func (r *Record) Released(w *workload.Workload) (_ *workload.Workload, held map[int]bool) {
	first := map[int]workload.Millis{}
	for row := range w.Transfers {
		if behind := w.Transfers[row].Behind; behind > 0 {
			first[row-behind] = Never
		}
	}
	for index := range r.Answers {
		if at, followed := first[r.Answers[index].Row]; followed && r.Answers[index].Outcome != Unknown {
			first[r.Answers[index].Row] = min(at, r.Answers[index].Answered)
		}
	}
	return w.Released(func(row int) (workload.Millis, bool) { return first[row], first[row] != Never })
}
