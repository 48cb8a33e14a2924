// Package spent says where a run's time went: when the machines finished each phase of a block, what their cores did
// until then, why the last one was last, and what a row waited for. It takes the machines' clocks to agree.
package spent

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
	"github.com/tidewater-clearing/tidewater/internal/lab/steps"
	"github.com/tidewater-clearing/tidewater/internal/link/timeline"
)

// A phase begins when half of the machines have reached one step, and ends for each when it reaches another.
type phase struct {
	from, to timeline.Step
	// awaits is what an idle machine is waiting for meanwhile.
	awaits string
}

var phases = []phase{
	{timeline.Opened, timeline.Held, "the proposal and its batches"},
	{timeline.Executing, timeline.Executed, "its own execution"},
	{timeline.Held, timeline.Validated, "the committee's votes"},
	{timeline.Validated, timeline.Ratified, "all stake's votes"},
	{timeline.Ratified, timeline.Closed, "the closing block and its votes"},
	{timeline.Closed, timeline.Sealed, "the seals"},
	{timeline.Sealed, timeline.Stored, "its own execution and disk"},
	{timeline.Opened, timeline.Stored, "all of those"},
}

// A Period sums up the blocks of transfers that opened in part of a run, and their rows.
type Period struct {
	From   int64      `json:"from_ms"`
	Until  int64      `json:"until_ms"`
	Blocks int        `json:"blocks"`
	Phases []Phase    `json:"phases"`
	Rows   []RowPhase `json:"rows"`
	// Missed is the share of rows that were sent before the block before theirs had opened.
	Missed float64 `json:"missed_share"`
	// Causes counts the blocks by why their last machine was last.
	Causes map[string]int `json:"causes"`
	Last   []Straggler    `json:"last"`
}

// A Phase has the median block's figures, in milliseconds after its opening.
type Phase struct {
	From   timeline.Step `json:"from"`
	To     timeline.Step `json:"to"`
	Awaits string        `json:"awaits"`
	// Machines is how many finished it. A machine has finished when all of its relays that ever do so have.
	Machines int64 `json:"machines"`
	Half     int64 `json:"half_ms"`
	Most     int64 `json:"ninety_ms"`
	Last     int64 `json:"last_ms"`
	// Worst is the last machine's time in the worst block.
	Worst int64 `json:"worst_ms"`
	// Use is that of those machines, from the phase's beginning until 90% had finished.
	Use Use `json:"use"`
}

// A finish is when a machine's last relay reached a step, after the block's opening.
type finish struct {
	host, relay int
	after       int64
}

type block struct {
	steps.Pair
	// finishes are in order of time.
	finishes map[timeline.Step][]finish
	// relays has how many ledger nodes of each host stored the block.
	relays map[int]int
	rows   []steps.Row
	// previous is when the block of transfers before it opened, or 0.
	previous int64
}

// A Run holds what is known of a run's blocks and machines.
type Run struct {
	blocks []block
	ticks  map[int][]record.Tick
	faults []workload.Fault
}

// New takes the pairs in order of height, and the rows by height. It leaves out the pairs that have no rows.
func New(recorded *record.Record, pairs []steps.Pair, rows map[uint64][]steps.Row, faults []workload.Fault) *Run {
	run, hosts, lines := &Run{ticks: map[int][]record.Tick{}, faults: faults}, map[int]int{}, map[uint64][]record.Timeline{}
	for _, machine := range recorded.Runs {
		for _, validator := range machine.Validators {
			hosts[validator] = machine.Host
		}
	}
	for _, tick := range recorded.Ticks {
		run.ticks[tick.Host] = append(run.ticks[tick.Host], tick)
	}
	for _, line := range recorded.Timelines {
		lines[line.Height] = append(lines[line.Height], line)
	}
	var previous int64
	for _, pair := range pairs {
		if pair.Rows > 0 {
			b := block{Pair: pair, rows: rows[pair.Height], previous: previous}
			b.noteFinishes(lines[pair.Height], hosts, recorded.Runs[0].Start)
			run.blocks = append(run.blocks, b)
		}
		previous = pair.Opened
	}
	return run
}

func (b *block) noteFinishes(lines []record.Timeline, hosts map[int]int, zero int64) {
	b.finishes, b.relays = map[timeline.Step][]finish{}, map[int]int{}
	for _, step := range timeline.Steps {
		byHost := map[int]finish{}
		for _, line := range lines {
			if at, reached := line.At[step]; reached {
				next := finish{hosts[line.Validator], line.Validator, at - zero - b.Opened}
				if other, has := byHost[next.host]; !has || next.after > other.after {
					byHost[next.host] = next
				}
				if step == timeline.Stored {
					b.relays[next.host]++
				}
			}
		}
		b.finishes[step] = slices.SortedFunc(maps.Values(byHost), func(a, b finish) int { return cmp.Or(cmp.Compare(a.after, b.after), a.host-b.host) })
	}
}

// by returns when a percentage of the machines had reached a step.
func (b *block) by(step timeline.Step, percent int) int64 {
	return percentile(b.finishes[step], percent).after
}

// percentile takes the nearest rank, or zero if there are no values.
func percentile[T any](sorted []T, percent int) (value T) {
	if len(sorted) > 0 {
		value = sorted[(len(sorted)*percent+99)/100-1]
	}
	return value
}

func median[T cmp.Ordered](values []T) T {
	return percentile(slices.Sorted(slices.Values(values)), 50)
}

// Between sums up the blocks that opened from one time until another.
func (r *Run) Between(from, until int64) Period {
	blocks := slices.DeleteFunc(slices.Clone(r.blocks), func(b block) bool { return b.Opened < from || b.Opened >= until })
	period := Period{From: from, Until: until, Blocks: len(blocks)}
	for _, phase := range phases {
		period.Phases = append(period.Phases, r.measure(phase, blocks))
	}
	period.Rows, period.Missed = rowPhases(blocks)
	period.Causes, period.Last = r.stragglers(blocks)
	return period
}

func (r *Run) measure(p phase, blocks []block) Phase {
	var machines, half, most, last []int64
	var used meter
	for _, b := range blocks {
		if finishes := b.finishes[p.to]; len(finishes) > 0 {
			machines, half = append(machines, int64(len(finishes))), append(half, b.by(p.to, 50))
			most, last = append(most, b.by(p.to, 90)), append(last, b.by(p.to, 100))
			for _, finish := range finishes {
				used.add(r.ticks[finish.host], b.Opened+b.by(p.from, 50), b.Opened+b.by(p.to, 90))
			}
		}
	}
	slices.Sort(last)
	return Phase{p.from, p.to, p.awaits, median(machines), median(half), median(most), median(last), percentile(last, 100), used.shares()}
}
