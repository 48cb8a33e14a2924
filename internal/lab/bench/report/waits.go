package report

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
)

// Wait is a time in milliseconds, or Forever.
type Wait int64

// Forever is the wait for something that never came. JSON has it as null.
const Forever Wait = math.MaxInt64

// MarshalJSON implements json.Marshaler.
func (w Wait) MarshalJSON() ([]byte, error) {
	if w == Forever {
		return []byte("null"), nil
	}
	return strconv.AppendInt(nil, int64(w), 10), nil
}

// UnmarshalJSON implements json.Unmarshaler.
func (w *Wait) UnmarshalJSON(text []byte) error {
	*w = Forever
	return json.Unmarshal(text, (*int64)(w)) // null leaves it alone.
}

func (w Wait) String() string {
	if w == Forever {
		return "∞"
	}
	return fmt.Sprintf("%.2f s", float64(w)/1000)
}

// Waits sums up many waits.
type Waits struct {
	P50 Wait `json:"p50_ms"`
	P99 Wait `json:"p99_ms"`
	Max Wait `json:"max_ms"`
	// Unknown is how many never ended.
	Unknown int `json:"unknown"`
}

// Summarize sorts the waits, and takes percentiles by nearest rank.
func Summarize(waits []Wait) Waits {
	if len(waits) == 0 {
		return Waits{}
	}
	slices.Sort(waits)
	percentile := func(percent int) Wait { return waits[(len(waits)*percent+99)/100-1] }
	ended, _ := slices.BinarySearch(waits, Forever)
	return Waits{P50: percentile(50), P99: percentile(99), Max: percentile(100), Unknown: len(waits) - ended}
}

// wait runs from when the row was due, however late it was sent.
func (r *Report) wait(row int) Wait {
	if r.answers[row].Outcome == record.Unknown {
		return Forever
	}
	return Wait(r.answers[row].Answered - r.workload.Transfers[row].At)
}

// waitsBetween sums up the ordinary rows that were due from one time to another.
func (r *Report) waitsBetween(from, until workload.Millis) Waits {
	var waits []Wait
	for row := range r.workload.Transfers {
		if at := r.workload.Transfers[row].At; at >= from && at <= until && !r.workload.Transfers[row].Scheduled() {
			waits = append(waits, r.wait(row))
		}
	}
	return Summarize(waits)
}

func (r *Report) countAnswers() {
	summary, last := &r.Summary, r.lastRow
	first, apart := last, r.record.Runs[0].SidesApart
	for _, side := range r.record.Buyers {
		_, due := r.workload.Transfers[side.Row].SentAt(apart)
		summary.SendLag = max(summary.SendLag, side.Sent-due)
	}
	for row, answer := range r.answers {
		due, _ := r.workload.Transfers[row].SentAt(apart)
		first, summary.SendLag = min(first, r.workload.Transfers[row].At), max(summary.SendLag, answer.Sent-due)
		switch answer.Outcome {
		case record.Settled:
			summary.Settled++
		case record.Refused:
			summary.Refused++
		case record.Rejected:
			summary.Rejected++
		}
	}
	summary.SettledPerSecond = round(float64(len(r.settled))/max(1, (last-first).Duration().Seconds()), 1)
	summary.Ordinary = r.waitsBetween(0, last)
	r.summarizeSchedules()
}

func (r *Report) summarizeSchedules() {
	all, scheduled := make([]Wait, len(r.answers)), []Wait(nil)
	for row, answer := range r.answers {
		transfer := &r.workload.Transfers[row]
		all[row] = r.wait(row)
		switch {
		case r.isStillOpen(row):
			r.Summary.StillOpen++
		case transfer.Scheduled() && all[row] == Forever:
			scheduled = append(scheduled, Forever)
		case transfer.Scheduled():
			scheduled = append(scheduled, max(0, Wait(answer.Answered-max(transfer.At, transfer.Due))))
		}
		if answer.Netted {
			r.Summary.Netted++
		}
	}
	r.Summary.Waits = Summarize(all)
	if scheduled != nil {
		r.Summary.Scheduled = new(Summarize(scheduled))
	}
}

// isStillOpen reports whether a row is known to be in the ledger, waiting as it was told, when the run ends.
func (r *Report) isStillOpen(row int) bool {
	return r.answers[row].Outcome == record.Unknown && r.entered[row] != Forever && r.workload.Transfers[row].WaitsUntil()+Grace > r.deadline
}

func round(value float64, decimals int) float64 {
	return math.Round(value*math.Pow10(decimals)) / math.Pow10(decimals)
}
