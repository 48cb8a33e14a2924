package report

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
)

// paceWindow is long enough to hold several blocks, however large.
const paceWindow workload.Millis = 10_000

// Pace is what was offered and what was settled in the ten seconds after From.
type Pace struct {
	From    workload.Millis `json:"from_ms"`
	Offered float64         `json:"offered_per_s"`
	Settled float64         `json:"settled_per_s"`
	// Waits are those of the ordinary rows that were due in that time.
	Waits
}

// Backlog is the stretch of a run in which the most rows were kept waiting. A wait is normal if it is at most two block
// intervals, and there is a backlog while more rows are waiting than fell due in the last two intervals.
type Backlog struct {
	From workload.Millis `json:"from_ms"`
	Gone Wait            `json:"gone_ms"`
	// Rows is the most that waited at once.
	Rows int `json:"rows"`
	// Peak and Lowest are the rows settled a second, in the best and the worst ten seconds of the backlog.
	Peak   float64 `json:"peak_per_s"`
	Lowest float64 `json:"lowest_per_s"`
	// NormalAfter is how long after Gone the waits were normal again: the time until the last row with a longer wait
	// was due.
	NormalAfter Wait `json:"normal_after_ms"`
}

// settledCurve counts the rows settled up to each moment. Receipts come a block at a time, so a window's count would
// depend on where its edges fall. Each block's rows are therefore spread over the time since the block before.
type settledCurve []settledBy

type settledBy struct {
	at   workload.Millis
	rows int
}

func (r *Report) settledCurve() settledCurve {
	answered := map[uint64][]workload.Millis{}
	for _, answer := range r.settled {
		answered[answer.Height] = append(answered[answer.Height], answer.Answered)
	}
	curve := settledCurve{{}}
	for _, height := range slices.Sorted(maps.Keys(answered)) {
		times, last := slices.Sorted(slices.Values(answered[height])), curve[len(curve)-1]
		curve = append(curve, settledBy{max(last.at+1, times[len(times)/2]), last.rows + len(times)})
	}
	return curve
}

func (c settledCurve) at(at workload.Millis) float64 {
	next, _ := slices.BinarySearchFunc(c, at+1, func(point settledBy, at workload.Millis) int { return cmp.Compare(point.at, at) })
	if next == len(c) {
		return float64(c[next-1].rows)
	}
	before, after := c[next-1], c[next]
	return float64(before.rows) + float64(after.rows-before.rows)*float64(at-before.at)/float64(after.at-before.at)
}

// rate returns the rows settled a second, in the paceWindow after a time.
func (c settledCurve) rate(from workload.Millis) float64 {
	return math.Round((c.at(from+paceWindow) - c.at(from)) / paceWindow.Duration().Seconds())
}

func (r *Report) measurePace() {
	curve := r.settledCurve()
	waits := make([][]Wait, max(r.lastRow, curve[len(curve)-1].at)/paceWindow+1)
	offered := make([]int, len(waits))
	for row := range r.workload.Transfers {
		transfer := &r.workload.Transfers[row]
		window := max(0, transfer.At) / paceWindow
		if offered[window]++; !transfer.Scheduled() {
			waits[window] = append(waits[window], r.wait(row))
		}
	}
	for window := range waits {
		from := workload.Millis(window) * paceWindow
		r.Summary.Pace = append(r.Summary.Pace, Pace{from, float64(offered[window]) / paceWindow.Duration().Seconds(), curve.rate(from), Summarize(waits[window])})
	}
	r.Summary.Backlog = r.findBacklog(curve)
}

// backlogStep is how finely a backlog's start and end are found.
const backlogStep workload.Millis = 100

func (r *Report) normalWait() workload.Millis {
	return workload.MillisOf(2 * r.record.Runs[0].Parameters.BlockInterval.Duration())
}

// findBacklog returns the run's largest backlog, or nil if that lasted for less than a paceWindow.
func (r *Report) findBacklog(curve settledCurve) *Backlog {
	normal := r.normalWait()
	due, answered, lastSlow := r.ordinaryRows(Wait(normal))
	var worst, current Backlog
	for at := workload.Millis(0); at <= r.deadline; at += backlogStep {
		if countUpTo(answered, at) >= countUpTo(due, at-normal) {
			if current.Gone = Wait(at); current.Rows > 0 && current.From == worst.From {
				worst = current
			}
			current = Backlog{From: at + backlogStep}
			continue
		}
		current.Gone, current.Rows = Forever, max(current.Rows, countUpTo(due, at)-countUpTo(answered, at))
		if current.Rows > worst.Rows {
			worst = current
		}
	}
	until := workload.Millis(min(worst.Gone, Wait(r.deadline)))
	if until-worst.From < paceWindow {
		return nil
	}
	worst.Lowest, worst.NormalAfter = math.Inf(1), Forever
	for from := worst.From; from+paceWindow <= until; from += backlogStep {
		worst.Peak, worst.Lowest = max(worst.Peak, curve.rate(from)), min(worst.Lowest, curve.rate(from))
	}
	if worst.Gone != Forever {
		worst.NormalAfter = max(0, Wait(lastSlow)-worst.Gone)
	}
	return &worst
}

// ordinaryRows returns the times at which the rows without a schedule were due, and the times at which they were
// answered, each sorted. lastSlow is when the last row was due that waited for longer than normal.
func (r *Report) ordinaryRows(normal Wait) (due, answered []workload.Millis, lastSlow workload.Millis) {
	for row := range r.workload.Transfers {
		transfer, wait := &r.workload.Transfers[row], r.wait(row)
		if transfer.Scheduled() {
			continue
		}
		if due = append(due, transfer.At); wait != Forever {
			answered = append(answered, r.answers[row].Answered)
		}
		if wait > normal {
			lastSlow = max(lastSlow, transfer.At)
		}
	}
	slices.Sort(due)
	slices.Sort(answered)
	return due, answered, lastSlow
}

func countUpTo(sorted []workload.Millis, at workload.Millis) int {
	count, _ := slices.BinarySearch(sorted, at+1)
	return count
}
