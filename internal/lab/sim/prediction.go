package sim

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/lab/audit"
	"github.com/tidewater-clearing/tidewater/internal/lab/sim/costs"
	"github.com/tidewater-clearing/tidewater/internal/lab/steps"
)

const (
	// Never is the wait of a row that had no answer.
	Never = time.Duration(math.MaxInt64)
	// A Prediction explains the wait of explainedRows rows: the slowest, each from another part of the run. For each
	// it prints the explainedSteps longest steps.
	explainedRows, explainedSteps = 3, 4
)

// A Prediction is what a Play has measured.
type Prediction struct {
	// Rows counts the rows that were sent, and Unanswered those that got no answer. Late counts those that waited 10
	// s while 70% of stake was connected, going by the schedule of faults.
	Rows, Unanswered, Late int
	// These waits are over all rows, except any that had no answer and had waited under 10 s when the run was cut
	// short.
	Median, P99, Worst time.Duration
	// Chains has the waits of whole chains of rows, by their length, shortest wait first.
	Chains map[int][]time.Duration
	// Tables are those that were handed over to, with other stakes, keys or rules.
	Tables []audit.NewTable
	// Relay and Leaf are the mean loads of a relay and of a leaf while running, from the first row to the last.
	Relay, Leaf Load
	// Busiest says which validator took most in that time, with its ledger node, and for what.
	Busiest string
	// Busy is the share of their cores' time that the computers worked meanwhile: the least, the median and the most.
	Busy [3]float64
	// Short is the share of that time in which a relay called itself short of cores, on average.
	Short float64
	// RelayPeaks and LeafPeaks are the most that any did in one height.
	RelayPeaks, LeafPeaks [costs.Counts]Peak
	Stretches             []Stretch
	Slowest               []SlowRow
	Returns               []Return
	Pairs                 []Pair
	Steps                 []steps.Pair
}

// A Load is the cores that a validator takes for each activity, and how many of each counted thing it does in a
// second.
type Load struct {
	Cores [costs.Activities]float64
	Rates [costs.Counts]float64
}

// A Peak is the highest count that any validator had in one height. A height lasts from its first vote to the next
// height's first.
type Peak struct {
	Number int
	Node   string
	Height uint64
	Length time.Duration
}

// A SlowRow is where one row's wait went.
type SlowRow struct {
	Row       int
	Due, Wait time.Duration
	Steps     []Step
}

// A Step is part of a wait. Node is the validator that ended it, such as the last that a quorum needed.
type Step struct {
	For          string
	From, Length time.Duration
	Node, Doing  string
}

func loadOf(bill costs.Bill, factor float64) (load Load) {
	for activity, spent := range bill.Time {
		load.Cores[activity] = spent.Seconds() * factor
	}
	return load
}

// Total adds up its cores.
func (l Load) Total() (cores float64) {
	for _, part := range l.Cores {
		cores += part
	}
	return cores
}

// describe gives the total, and the shares of the largest activities, up to most of them.
func (l Load) describe(most int) string {
	var activities []costs.Activity
	for activity := range costs.Activities {
		activities = append(activities, activity)
	}
	slices.SortStableFunc(activities, func(a, b costs.Activity) int { return cmp.Compare(l.Cores[b], l.Cores[a]) })
	parts := []string{fmt.Sprintf("%.3f core", l.Total())}
	for _, activity := range activities[:most] {
		if share := 100 * l.Cores[activity] / l.Total(); share >= 1 {
			parts = append(parts, fmt.Sprintf("%.0f%% for %v", share, activity))
		}
	}
	return strings.Join(parts, ", ")
}

func (p *playing) predict() *Prediction {
	prediction := &Prediction{Rows: p.rows.sent, Unanswered: p.rows.sent - p.rows.answered, LeafPeaks: p.peaks[0], RelayPeaks: p.peaks[1]}
	samples := p.samples[:min(len(p.samples), int(p.Workload.LastRow().Duration()/sampleEvery)+2)]
	prediction.Relay, prediction.Leaf = p.meanLoad(samples, true), p.meanLoad(samples, false)
	prediction.Busy, prediction.Returns = p.busyShares(samples), p.returns()
	prediction.Stretches, prediction.Pairs, prediction.Steps = p.stretches(samples), p.pairs(), p.steps()
	prediction.Short, prediction.Busiest = p.shortages.share(), p.busiest(samples)
	p.addWaits(prediction)
	return prediction
}

func (p *playing) busiest(samples [][]sample) (description string) {
	var most float64
	for index, m := range p.world.machines {
		bill := samples[len(samples)-1][index].bill
		bill.Add(&samples[0][index].bill, -1)
		if load := loadOf(bill, m.computer.Slowness()/sampleEvery.Seconds()/float64(len(samples)-1)); load.Total() > most {
			most, description = load.Total(), fmt.Sprintf("%s, at a slowness of %.1f, took %s", m.name, m.computer.Slowness(), load.describe(int(costs.Activities)))
		}
	}
	return description
}

// busyShares returns the least, the median and the most of their time that the computers worked.
func (p *playing) busyShares(samples [][]sample) [3]float64 {
	busy := map[*computer]float64{}
	for index, m := range p.world.machines {
		busy[m.computer] = float64(samples[len(samples)-1][index].busy-samples[0][index].busy) / float64(time.Duration(len(samples)-1)*sampleEvery)
	}
	shares := slices.Sorted(maps.Values(busy))
	return [3]float64{shares[0], shares[len(shares)/2], shares[len(shares)-1]}
}

// loadOfComputer is the mean of all the computers, without their tunnels.
func (p *playing) loadOfComputer(samples [][]sample) Load {
	var sum costs.Bill
	for index := range p.world.machines {
		sum.Add(&samples[len(samples)-1][index].bill, 1)
		sum.Add(&samples[0][index].bill, -1)
	}
	return loadOf(sum, p.Slowness/sampleEvery.Seconds()/float64((len(samples)-1)*len(p.computers)))
}

func (p *playing) meanLoad(samples [][]sample, relays bool) (mean Load) {
	var awake float64
	for index, m := range p.world.machines {
		if m.relay != relays {
			continue
		}
		for _, each := range samples[1:] {
			if state := each[index].state; state != stateDown && state != statePaused {
				awake += sampleEvery.Seconds()
			}
		}
		bill := samples[len(samples)-1][index].bill
		bill.Add(&samples[0][index].bill, -1)
		for activity, spent := range bill.Time {
			mean.Cores[activity] += spent.Seconds() * m.computer.Slowness()
		}
		for count, number := range bill.Count {
			mean.Rates[count] += float64(number)
		}
	}
	for _, figures := range [][]float64{mean.Cores[:], mean.Rates[:]} {
		for index := range figures {
			figures[index] /= max(awake, sampleEvery.Seconds())
		}
	}
	return mean
}

func (p *playing) addWaits(prediction *Prediction) {
	var waited []SlowRow
	prediction.Chains, prediction.Tables = p.rows.chainWaits(), p.tables
	owedBy := audit.Deadlines(p.Workload, p.tables)
	for row, f := range p.rows.fates {
		due, wait := p.Workload.Transfers[row].WaitsUntil(), Never
		if f.answeredAt != 0 {
			wait = max(0, f.answeredAt-p.zero-due.Duration())
		} else if p.clock()-due.Duration() < promisedWait || p.rows.held[row] {
			continue
		}
		if deadline, owed := owedBy(&p.Workload.Transfers[row]); owed && cmp.Or(f.answeredAt, p.world.now)-p.zero >= deadline.Duration() {
			prediction.Late++
		}
		waited = append(waited, SlowRow{Row: row, Due: due.Duration(), Wait: wait})
	}
	if len(waited) == 0 {
		return
	}
	slices.SortStableFunc(waited, func(a, b SlowRow) int { return cmp.Compare(b.Wait, a.Wait) })
	prediction.Median, prediction.P99, prediction.Worst = waited[len(waited)/2].Wait, waited[len(waited)/100].Wait, waited[0].Wait
	for _, slow := range waited {
		isNear := func(other SlowRow) bool {
			return (slow.Due - other.Due).Abs() < min(max(other.Wait, promisedWait), grace)
		}
		if len(prediction.Slowest) < explainedRows && !slices.ContainsFunc(prediction.Slowest, isNear) {
			slow.Steps = p.stepsOf(slow.Row)
			prediction.Slowest = append(prediction.Slowest, slow)
		}
	}
}

// Write prints it for a person.
func (p *Prediction) Write(out io.Writer) {
	fmt.Fprintf(out, "%d rows: %d late, %d without an answer. The wait was %s at the median, %s at p99 and %s at worst.\n",
		p.Rows, p.Late, p.Unanswered, inSeconds(p.Median), inSeconds(p.P99), inSeconds(p.Worst))
	for _, length := range slices.Sorted(maps.Keys(p.Chains)) {
		waits := p.Chains[length]
		fmt.Fprintf(out, "%d chains of %d took %s at the median and %s at worst.\n", len(waits), length, inSeconds(waits[len(waits)/2]), inSeconds(waits[len(waits)-1]))
	}
	for index, table := range p.Tables {
		fmt.Fprintf(out, "Epoch %d was handed over to at %s.\n", index+1, inSeconds(table.From.Duration()))
	}
	fmt.Fprintf(out, "A relay took %s.\nA leaf took %s.\n", p.Relay.describe(int(costs.Activities)), p.Leaf.describe(int(costs.Activities)))
	fmt.Fprintf(out, "The busiest, %s.\n", p.Busiest)
	fmt.Fprintf(out, "The computers were %.0f%% to %.0f%% busy, and %.0f%% at the median. Relays were short of cores for %.0f%% of the time.\n\n",
		100*p.Busy[0], 100*p.Busy[2], 100*p.Busy[1], 100*p.Short)
	fmt.Fprintf(out, "%-32s%14s  %-38s%14s  %s\n", "", "A relay, each s", "The most in a height", "A leaf, each s", "The most in a height")
	for count := range costs.Counts {
		fmt.Fprintf(out, "%-32v%15.1f  %-38v%14.1f  %v\n", count, p.Relay.Rates[count], p.RelayPeaks[count], p.Leaf.Rates[count], p.LeafPeaks[count])
	}
	for _, back := range p.Returns {
		back.write(out)
	}
	writeStretches(out, p.Stretches)
	for _, slow := range p.Slowest {
		slow.write(out)
	}
}

func (s SlowRow) write(out io.Writer) {
	fmt.Fprintf(out, "\nRow %d was due at %s, and its wait was %s. The longest of its %d steps were:\n", s.Row, inSeconds(s.Due), inSeconds(s.Wait), len(s.Steps))
	longest := slices.SortedStableFunc(slices.Values(s.Steps), func(a, b Step) int { return cmp.Compare(b.Length, a.Length) })
	for _, step := range s.Steps {
		if slices.Index(longest, step) >= explainedSteps {
			continue
		}
		fmt.Fprintf(out, "  from %s, %s for %s\n", inSeconds(step.From), inSeconds(step.Length), step.For)
		if step.Node != "" {
			fmt.Fprintf(out, "      %s: %s.\n", step.Node, step.Doing)
		}
	}
}

func (p Peak) String() string {
	if p.Number == 0 {
		return "0"
	}
	return fmt.Sprintf("%d (%s at %d, in %s)", p.Number, p.Node, p.Height, inSeconds(p.Length))
}

func inSeconds(length time.Duration) string {
	if length == Never {
		return "endless"
	}
	return fmt.Sprintf("%.2f s", length.Seconds())
}
