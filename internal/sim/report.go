package sim

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
	"time"
)

// A Result is what one run of a study measured.
type Result struct {
	Seed uint64
	// Kind says what happened in it.
	Kind  string
	Waits Waits
	// Heights counts the blocks of the time measured, and Retried those above iteration 0.
	Heights, Retried int
	Traffic          Traffic
}

// Waits are lengths of time in rising order: as a rule, from submitting a
// transfer to holding its receipt.
type Waits []time.Duration

// Quantile returns the wait that this fraction of them didn't exceed.
func (w Waits) Quantile(fraction float64) time.Duration {
	return w[min(len(w)-1, int(fraction*float64(len(w))))]
}

// A Summary is many runs put together.
type Summary struct {
	Runs int
	// Median, P99 and Worst are of all their transfers.
	Median, P99, Worst time.Duration
	// WorstP99 is the highest p99 of any one run.
	WorstP99  time.Duration
	WorstSeed uint64
	// Retried is the fraction of heights whose final block isn't of iteration 0.
	Retried float64
	// Bytes are what the median and the busiest validator receive in a second, on average.
	Bytes, MostBytes int
}

// Summarize needs at least one result.
func Summarize(results []Result) Summary {
	worst := slices.MaxFunc(results, func(a, b Result) int { return cmp.Compare(a.Waits.Quantile(1), b.Waits.Quantile(1)) })
	summary := Summary{Runs: len(results), WorstSeed: worst.Seed}
	var waits Waits
	var heights, retried int
	for _, result := range results {
		waits, heights, retried = append(waits, result.Waits...), heights+result.Heights, retried+result.Retried
		summary.Bytes += result.Traffic.Received / len(results)
		summary.MostBytes += result.Traffic.MostReceived / len(results)
		summary.WorstP99 = max(summary.WorstP99, result.Waits.Quantile(0.99))
	}
	slices.Sort(waits)
	summary.Median, summary.P99, summary.Worst = waits.Quantile(0.5), waits.Quantile(0.99), waits.Quantile(1)
	summary.Retried = float64(retried) / float64(heights)
	return summary
}

const summaryHeading = "runs\tmedian\tp99\tworst run's p99\tworst\tits seed\tretried\tKB/s in: median\tbusiest"

func (s Summary) row() string {
	return fmt.Sprintf("%d\t%.2f s\t%.2f s\t%.2f s\t%.2f s\t%d\t%.0f%%\t%.1f\t%d",
		s.Runs, s.Median.Seconds(), s.P99.Seconds(), s.WorstP99.Seconds(), s.Worst.Seconds(), s.WorstSeed, 100*s.Retried,
		float64(s.Bytes)/1000, s.MostBytes/1000)
}

func newTable(out io.Writer) *tabwriter.Writer { return tabwriter.NewWriter(out, 0, 0, 2, ' ', 0) }

// Report writes a table of the waits in each kind of run, and in all.
func Report(out io.Writer, results []Result) error {
	byKind := map[string][]Result{}
	for _, result := range results {
		byKind[result.Kind] = append(byKind[result.Kind], result)
	}
	table := newTable(out)
	fmt.Fprintf(table, "\t%s\n", summaryHeading)
	for _, kind := range slices.Sorted(maps.Keys(byKind)) {
		fmt.Fprintf(table, "%s\t%s\n", kind, Summarize(byKind[kind]).row())
	}
	if len(byKind) > 1 {
		fmt.Fprintf(table, "all\t%s\n", Summarize(results).row())
	}
	return table.Flush()
}
