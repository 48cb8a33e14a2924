package spent

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/link/timeline"
)

var rowSteps = [...]string{"due to sent", "sent to opened", "opened to sealed", "sealed to stored", "stored to verified", "in all"}

// A RowPhase is part of a row's wait. The steps of its block are those of the median machine.
type RowPhase struct {
	Name string `json:"name"`
	P50  int64  `json:"p50_ms"`
	P99  int64  `json:"p99_ms"`
	// Slowest is the mean over the 1% of rows that waited longest in all. Unlike percentiles, these add up.
	Slowest int64 `json:"slowest_ms"`
}

func rowPhases(blocks []block) (phases []RowPhase, missedShare float64) {
	var waits [len(rowSteps)][]int32
	var missed float64
	for _, b := range blocks {
		sealed, stored := b.Opened+b.by(timeline.Sealed, 50), b.Opened+b.by(timeline.Stored, 50)
		for _, row := range b.rows {
			if b.IsRetry(row) {
				continue
			}
			if row.Sent < b.previous {
				missed++
			}
			for step, wait := range [...]int64{row.Sent - row.Due, b.Opened - row.Sent, sealed - b.Opened, stored - sealed, row.Answered - stored, row.Answered - row.Due} {
				waits[step] = append(waits[step], int32(wait))
			}
		}
	}
	whole := slices.Clone(waits[len(waits)-1])
	slow := percentile(slices.Sorted(slices.Values(whole)), 99)
	for step, name := range rowSteps {
		var sum, count int64
		for row, wait := range waits[step] {
			if whole[row] >= slow {
				sum, count = sum+int64(wait), count+1
			}
		}
		slices.Sort(waits[step])
		phases = append(phases, RowPhase{name, int64(percentile(waits[step], 50)), int64(percentile(waits[step], 99)), sum / max(count, 1)})
	}
	return phases, share(missed, float64(len(whole)))
}
