package report

import (
	"bytes"
	_ "embed"
	"fmt"
	"html/template"
	"maps"
	"math"
	"os"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

//go:embed page.html
var pageText string

// maxPoints bounds a line's points, however long the run.
const maxPoints = 600

func (r *Report) writePage(path string) error {
	page := template.Must(template.New(PageFile).Funcs(template.FuncMap{
		"rate":  byteRate,
		"count": func(value int) string { return thousands(float64(value)) },
		"whole": thousands,
		"time":  func(at workload.Millis) Wait { return Wait(at) },
		"plus":  func(a, b float64) float64 { return a + b },
		"next":  func(index int) int { return index + 1 },
	}).Parse(pageText))
	run := r.record.Runs[0]
	charts := []*chart{r.waitChart(), r.throughputChart(), r.iterationChart(), r.stakeChart(), r.memoryChart()}
	var text bytes.Buffer
	err := page.Execute(&text, map[string]any{
		"Summary": &r.Summary, "Run": run, "Groups": groups, "Regions": len(r.workload.Regions()),
		"Date":   time.UnixMilli(run.Start).UTC().Format("2 January 2006, 15:04 MST"),
		"Charts": slices.DeleteFunc(charts, func(c *chart) bool { return c == nil }),
	})
	if err != nil {
		return err
	}
	return os.WriteFile(path, text.Bytes(), 0o644)
}

// bucket returns how much time one point of a chart covers. It is a whole number of block intervals. Otherwise some
// points would hold more blocks than others, and the line would show a false ripple.
func (r *Report) bucket() workload.Millis {
	interval := max(1, workload.Millis(r.record.Runs[0].Parameters.BlockInterval))
	return interval * (1 + r.end/interval/maxPoints)
}

func (r *Report) waitChart() *chart {
	bucket := r.bucket()
	buckets := make([][]Wait, r.end/bucket+1)
	for row := range r.answers {
		due := r.workload.Transfers[row].At / bucket
		if !r.workload.Transfers[row].Scheduled() {
			buckets[due] = append(buckets[due], r.wait(row))
		}
	}
	var median, high, worst []point
	for index, waits := range buckets {
		summary := Summarize(waits)
		at := func(wait Wait) point {
			middle := min(workload.Millis(index)*bucket+bucket/2, r.end)
			switch {
			case len(waits) == 0:
				return point{middle, math.NaN()}
			case wait == Forever:
				return point{middle, math.Inf(1)}
			}
			return point{middle, float64(wait) / 1000}
		}
		median, high, worst = append(median, at(summary.P50)), append(high, at(summary.P99)), append(worst, at(summary.Max))
	}
	c := r.newChart("Wait for a verified receipt", "seconds, by when the row was due; no answer runs along the top", 230, max(11, highest(worst), highest(median)))
	c.rule(10, "10 s")
	c.plot("worst", "worst", worst)
	c.plot("main", "p99", high)
	c.plot("soft", "median", median)
	return c
}

func (r *Report) throughputChart() *chart {
	bucket := r.bucket()
	due, answered := make([]point, r.end/bucket+1), make([]point, r.end/bucket+1)
	for index := range due {
		due[index].at = workload.Millis(index)*bucket + bucket/2
		answered[index].at = due[index].at
	}
	// Receipts come a block at a time. Centring the buckets on the first block
	// keeps a little jitter from putting two blocks in one and none in the next.
	var shift workload.Millis
	if first := slices.IndexFunc(r.answers, (*record.Answer).Proven); first >= 0 {
		shift = (r.answers[first].Answered+bucket/2)%bucket - bucket
	}
	each := 1 / bucket.Duration().Seconds()
	for row, answer := range r.answers {
		due[r.workload.Transfers[row].At/bucket].value += each
		if answer.Outcome == record.Settled {
			answered[min(max(0, answer.Answered-shift)/bucket, r.end/bucket)].value += each
		}
	}
	c := r.newChart("Throughput", "transfers a second", 150, max(highest(due), highest(answered)))
	c.plot("soft", "due", due)
	c.plot("main", "settled", answered)
	return c
}

func (r *Report) iterationChart() *chart {
	// In emergency mode an iteration's number is drawn by lot, and says nothing of the time taken.
	top := r.record.Runs[0].Parameters.SequentialIterations
	c := r.newChart("Iteration of each block of transfers", "by when it was first reported final; emergency mode runs along the top", 100, float64(top))
	for _, final := range r.finals {
		if chain.IsClosing(final.Height) {
			continue
		}
		hint := fmt.Sprintf("height %d, iteration %d", final.Height, final.Iteration)
		c.Dots = append(c.Dots, dot{c.x(final.At), c.y(float64(final.Iteration)), string(r.decisionAt(final.Iteration)), hint})
	}
	c.Legend = []line{
		{Class: string(ordinary), Name: "first try"}, {Class: string(retried), Name: "retried"},
		{Class: string(emergencyMode), Name: "emergency mode"}, {Class: string(emergencyBlock), Name: "emergency block"},
	}
	return c
}

func (r *Report) stakeChart() *chart {
	if len(r.played) == 0 {
		return nil
	}
	var steps []point
	for _, presence := range r.Summary.Audit.Presence {
		if presence.From >= r.end {
			break
		}
		if len(steps) > 0 {
			steps[len(steps)-1].at = presence.From
		}
		steps = append(steps, point{presence.From, presence.Percent}, point{r.end, presence.Percent})
	}
	c := r.newChart("Stake connected", "per cent; it counts 10 s after it returns, or 30 s with a lost disk", 100, 100)
	c.rule(70, "70%")
	c.plot("main", "", steps)
	return c
}

func (r *Report) memoryChart() *chart {
	relays, leaves := map[workload.Millis][]int64{}, map[workload.Millis][]int64{}
	for _, sample := range r.record.Samples {
		switch {
		case sample.Resident == 0:
		case r.isRelay(sample.Validator):
			relays[sample.At] = append(relays[sample.At], sample.Resident)
		default:
			leaves[sample.At] = append(leaves[sample.At], sample.Resident)
		}
	}
	if len(relays)+len(leaves) == 0 {
		return nil
	}
	largest := sizes(relays, 1)
	c := r.newChart("Memory of a validator", "resident MB", 100, max(highest(largest), highest(sizes(leaves, 1))))
	c.plot("soft", "largest relay", largest)
	c.plot("main", "median relay", sizes(relays, 0.5))
	c.plot("worst", "median leaf", sizes(leaves, 0.5))
	return c
}

// sizes returns one quantile of the validators' memory, in megabytes, for each round of samples.
func sizes(rounds map[workload.Millis][]int64, quantile float64) (points []point) {
	for _, at := range slices.Sorted(maps.Keys(rounds)) {
		sorted := slices.Sorted(slices.Values(rounds[at]))
		points = append(points, point{at, float64(sorted[int(quantile*float64(len(sorted)-1))]) / megabyte})
	}
	return points
}
