package sim

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"
)

// A Measurement is what one run of a study measured.
type Measurement struct {
	Seed uint64
	// Kind says what happened in it.
	Kind  string
	Waits Waits
	// Heights counts the blocks of the time measured, and Retried those above iteration 0.
	Heights, Retried int
	Traffic          Traffic
	Peaks            Peaks
	// Tricks counts what attackers did, by name.
	Tricks map[string]int
	// Bans has the reason each time that an honest validator banned an attacker.
	Bans []string
}

// String is one line, for a study that takes hours and is read while it runs.
func (m Measurement) String() string {
	var tricks []string
	for _, name := range slices.Sorted(maps.Keys(m.Tricks)) {
		tricks = append(tricks, fmt.Sprint(name, " ", m.Tricks[name]))
	}
	return fmt.Sprintf("%-*s seed %5d  worst %5.2f s  retried %2d of %2d  bans %5d  leaf: %v  relay: %v  tricks: %s", nameWidth, m.Kind, m.Seed,
		m.Waits.Quantile(1).Seconds(), m.Retried, m.Heights, len(m.Bans), m.Peaks.Leaf, m.Peaks.Relay, strings.Join(tricks, ", "))
}

// Waits are lengths of time in rising order: as a rule, from submitting a
// transfer to holding its receipt.
type Waits []time.Duration

// Quantile returns the wait that this fraction of the waits didn't exceed.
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

// Summarize puts the results of many runs together. It needs at least one.
func Summarize(results []Measurement) Summary {
	worst := slices.MaxFunc(results, func(a, b Measurement) int { return cmp.Compare(a.Waits.Quantile(1), b.Waits.Quantile(1)) })
	summary := Summary{Runs: len(results), WorstSeed: worst.Seed}
	var waits Waits
	var heights, retried int
	for _, result := range results {
		waits, heights, retried = append(waits, result.Waits...), heights+result.Heights, retried+result.Retried
		summary.Bytes += result.Traffic.Received
		summary.MostBytes += result.Traffic.MostReceived
		summary.WorstP99 = max(summary.WorstP99, result.Waits.Quantile(0.99))
	}
	slices.Sort(waits)
	summary.Median, summary.P99, summary.Worst = waits.Quantile(0.5), waits.Quantile(0.99), waits.Quantile(1)
	summary.Bytes, summary.MostBytes = summary.Bytes/len(results), summary.MostBytes/len(results)
	summary.Retried = float64(retried) / float64(heights)
	return summary
}

const (
	nameWidth      = 28
	summaryHeading = " runs  median     p99  worst run's p99   worst  its seed  retried  KB/s in: median  busiest"
)

func (s Summary) row(name string) string {
	return fmt.Sprintf("%-*s%5d %6.2fs %6.2fs %15.2fs %6.2fs %9d %7.0f%% %16.1f %8d", nameWidth, name, s.Runs,
		s.Median.Seconds(), s.P99.Seconds(), s.WorstP99.Seconds(), s.Worst.Seconds(), s.WorstSeed,
		100*s.Retried, float64(s.Bytes)/1000, s.MostBytes/1000)
}

// Report writes a table of the waits in each kind of run, and in all.
func Report(out io.Writer, results []Measurement) {
	byKind := map[string][]Measurement{}
	for _, result := range results {
		byKind[result.Kind] = append(byKind[result.Kind], result)
	}
	fmt.Fprintf(out, "%-*s%s\n", nameWidth, "", summaryHeading)
	for _, kind := range slices.Sorted(maps.Keys(byKind)) {
		fmt.Fprintln(out, Summarize(byKind[kind]).row(kind))
	}
	if len(byKind) > 1 {
		fmt.Fprintln(out, Summarize(results).row("all"))
	}
	var peaks Peaks
	for _, result := range results {
		peaks.Leaf.raiseTo(result.Peaks.Leaf)
		peaks.Relay.raiseTo(result.Peaks.Relay)
	}
	fmt.Fprintf(out, "\nThe most that an honest validator did for consensus in a pair of heights:\n  a leaf   %v\n  a relay  %v\n", peaks.Leaf, peaks.Relay)
}
