// Package steps sums up the relays' timelines of a run: how long after each block's opening they reached each step.
package steps

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
	"github.com/tidewater-clearing/tidewater/internal/link/timeline"
)

// Line returns a pair that a validator or its ledger node has logged, as a record keeps it.
func Line(validator int, pair timeline.Pair) record.Timeline {
	return record.Timeline{Validator: validator, Height: pair.Height, Iteration: pair.Iteration, At: pair.At}
}

// A Spread is a figure in milliseconds that half of some population is within, and one that nearly all are within.
type Spread struct {
	Median int64 `json:"median_ms"`
	Tail   int64 `json:"tail_ms"`
}

// Two more columns are about the rows that a block settled. Age is how long they had waited when it opened, and Answered
// is when they had their receipts. Their tail is the 99th percentile.
const (
	Age      timeline.Step = "age"
	Answered timeline.Step = "answered"
)

var columns = slices.Concat([]timeline.Step{Age}, timeline.Steps[1:], []timeline.Step{Answered})

// A Pair is the course of a block of transfers and its closing block over the whole network.
type Pair struct {
	Height    uint64 `json:"height"`
	Iteration uint32 `json:"iteration"`
	// Opened is on the workload's clock. It is the median of the relays.
	Opened int64 `json:"opened_ms"`
	Rows   int   `json:"rows"`
	// After has the time from each relay's own opening to each step. Relays count by their stake, and the tail is that of
	// 90% of it, which is about what a certificate needs when 30% of all stake is away.
	After map[timeline.Step]Spread `json:"after"`
}

// A Row is when a row was due, was sent and was answered, on the workload's clock.
type Row struct{ Due, Sent, Answered int64 }

type sample struct {
	value  int64
	weight float64
}

func spreadOf(samples []sample, tail float64) Spread {
	slices.SortFunc(samples, func(a, b sample) int { return cmp.Compare(a.value, b.value) })
	var total float64
	for _, s := range samples {
		total += s.weight
	}
	within := func(share float64) int64 {
		left := share * total
		for _, s := range samples {
			if left -= s.weight; left <= 0 {
				return s.value
			}
		}
		return samples[len(samples)-1].value
	}
	return Spread{within(0.5), within(tail)}
}

// Pairs returns the pairs that opened after zero, which is the workload's start in Unix milliseconds. rows are by height.
func Pairs(lines []record.Timeline, stakes []uint64, zero int64, rows map[uint64][]Row) (pairs []Pair) {
	byHeight, iterations := map[uint64]map[int]map[timeline.Step]int64{}, map[uint64]uint32{}
	for _, line := range lines {
		if byHeight[line.Height] == nil {
			byHeight[line.Height], iterations[line.Height] = map[int]map[timeline.Step]int64{}, line.Iteration
		}
		if relays := byHeight[line.Height]; relays[line.Validator] == nil {
			relays[line.Validator] = maps.Clone(line.At)
		} else {
			maps.Copy(relays[line.Validator], line.At)
		}
	}
	for _, height := range slices.Sorted(maps.Keys(byHeight)) {
		samples := map[timeline.Step][]sample{}
		for validator, steps := range byHeight[height] {
			if opened, seen := steps[timeline.Opened]; seen && validator < len(stakes) {
				for step, at := range steps {
					if step == timeline.Opened {
						at = opened + opened - zero
					}
					samples[step] = append(samples[step], sample{at - opened, float64(stakes[validator])})
				}
			}
		}
		if len(samples) == 0 {
			continue
		}
		if pair := newPair(samples, rows[height]); pair.Opened >= 0 {
			pair.Height, pair.Iteration = height, iterations[height]
			pairs = append(pairs, pair)
		}
	}
	return pairs
}

func newPair(samples map[timeline.Step][]sample, rows []Row) Pair {
	pair := Pair{Opened: spreadOf(samples[timeline.Opened], 1).Median, After: map[timeline.Step]Spread{}}
	delete(samples, timeline.Opened)
	for step, reached := range samples {
		pair.After[step] = spreadOf(reached, 0.9)
	}
	rows = slices.DeleteFunc(slices.Clone(rows), pair.IsRetry)
	if pair.Rows = len(rows); len(rows) > 0 {
		ages, answers := make([]sample, len(rows)), make([]sample, len(rows))
		for index, row := range rows {
			ages[index], answers[index] = sample{pair.Opened - row.Due, 1}, sample{row.Answered - pair.Opened, 1}
		}
		pair.After[Age], pair.After[Answered] = spreadOf(ages, 0.99), spreadOf(answers, 0.99)
	}
	return pair
}

// IsRetry reports whether a row that was answered with the pair's height was due too late to be in its block.
func (p Pair) IsRetry(row Row) bool { return row.Due > p.Opened+p.After[timeline.Validated].Median }

func writeLine(out io.Writer, label string, cell func(timeline.Step) string) {
	var line strings.Builder
	for _, step := range columns {
		fmt.Fprintf(&line, " %9s", cell(step))
	}
	fmt.Fprintf(out, "%-26s%s\n", label, line.String())
}

func writeSpreads(out io.Writer, label string, after map[timeline.Step]Spread) {
	writeLine(out, label, func(step timeline.Step) string {
		if spread, reached := after[step]; reached {
			return fmt.Sprintf("%d/%d", spread.Median, spread.Tail)
		}
		return "-"
	})
}

func writeHeading(out io.Writer, label string) {
	fmt.Fprintln(out, "Milliseconds after the opening: median/90% of the relays' stake, or median/99% of the rows")
	writeLine(out, label, func(step timeline.Step) string { return step })
}

// WritePairs prints a line for each pair.
func WritePairs(out io.Writer, pairs []Pair) {
	writeHeading(out, "block     opened s    rows")
	for _, pair := range pairs {
		writeSpreads(out, fmt.Sprintf("%-10s%8.2f%8d", fmt.Sprint(pair.Height, ".", pair.Iteration), float64(pair.Opened)/1000, pair.Rows), pair.After)
	}
}

// WritePeriods prints, for the time from each edge to the next, the median over its pairs of each figure. Pairs
// without rows count only if there are no others.
func WritePeriods(out io.Writer, pairs []Pair, edges []int64) {
	if len(pairs) > 0 {
		writeHeading(out, "the median pair")
	}
	for index, until := range edges[1:] {
		medians, tails := map[timeline.Step][]sample{}, map[timeline.Step][]sample{}
		isWithin := func(pair Pair) bool { return pair.Opened >= edges[index] && pair.Opened < until }
		hasRows := slices.ContainsFunc(pairs, func(pair Pair) bool { return isWithin(pair) && pair.Rows > 0 })
		for _, pair := range pairs {
			for step, spread := range pair.After {
				if isWithin(pair) && (pair.Rows > 0) == hasRows {
					medians[step], tails[step] = append(medians[step], sample{spread.Median, 1}), append(tails[step], sample{spread.Tail, 1})
				}
			}
		}
		typical := map[timeline.Step]Spread{}
		for step := range medians {
			typical[step] = Spread{spreadOf(medians[step], 1).Median, spreadOf(tails[step], 1).Median}
		}
		if len(typical) > 0 {
			writeSpreads(out, fmt.Sprintf("%d to %d s", edges[index]/1000, until/1000), typical)
		}
	}
}
