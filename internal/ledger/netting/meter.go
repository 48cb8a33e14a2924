package netting

import (
	"math/bits"
	"runtime"
	"slices"
	"sync"
)

// A Decision works out a Plan, a piece at a time. It only remembers how far it has got with a pure function, so any number
// of versions of a ledger can share it, and one that is lost can be made again from its Problem.
type Decision struct {
	mutex   sync.Mutex
	problem *Problem
	// The work has a goroutine of its own, which runs only while Within waits for it. The cleanup ends one that is given up.
	limits  chan int
	reports chan report
	cleanup runtime.Cleanup
	last    report
}

// A report says how many steps the work takes at least. The last one has the plan.
type report struct {
	steps int
	plan  *Plan
}

// Decide does no work yet. A Decision that is given up needs no closing.
func Decide(problem Problem) *Decision { return &Decision{problem: &problem} }

func (d *Decision) start() {
	problem, limits, reports := d.problem, make(chan int), make(chan report)
	go func() {
		m := &meter{weight: weightOf(problem), limits: limits, reports: reports}
		m.awaitLimit()
		plan := decide(problem, m)
		reports <- report{plan.Steps, plan}
	}()
	d.limits, d.reports, d.cleanup = limits, reports, runtime.AddCleanup(d, func(limits chan int) { close(limits) }, limits)
}

// Within returns the plan if it takes at most so many steps in all, and otherwise nil. The answer doesn't depend on earlier
// calls, but their work is not done again.
func (d *Decision) Within(steps int) *Plan {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.last.plan == nil && d.last.steps <= steps {
		if d.limits == nil {
			d.start()
		}
		d.limits <- steps
		if d.last = <-d.reports; d.last.plan != nil {
			d.cleanup.Stop()
		}
	}
	if d.last.steps > steps {
		return nil
	}
	return d.last.plan
}

// A meter counts a decision's steps, and pauses it at a limit. A step takes about 16 ns. The nil meter counts nothing.
type meter struct {
	// total is what has been spent, of which each counts as weight steps.
	total, weight, limit int
	limits               <-chan int
	reports              chan<- report
}

// weightOf allows for a problem that doesn't fit the processor's cache.
func weightOf(problem *Problem) int {
	if len(problem.Units) > 1<<16 {
		return 2
	}
	return 1
}

func (m *meter) steps() int { return m.total * m.weight }

func (m *meter) spend(steps int) {
	if m != nil {
		if m.total += steps; m.steps() > m.limit {
			m.pause()
		}
	}
}

func (m *meter) pause() {
	for m.steps() > m.limit {
		m.reports <- report{steps: m.steps()}
		m.awaitLimit()
	}
}

func (m *meter) awaitLimit() {
	limit, isWanted := <-m.limits
	if m.limit = limit; !isWanted {
		runtime.Goexit()
	}
}

// sortMetered can pause in the midst of a sort. What it spends in all depends only on the length, since another release of Go may
// compare differently.
func sortMetered[T any](m *meter, items []T, compare func(a, b T) int) {
	left := len(items) * bits.Len(uint(len(items)))
	slices.SortFunc(items, func(a, b T) int {
		if left > 0 {
			left--
			m.spend(1)
		}
		return compare(a, b)
	})
	m.spend(left)
}
