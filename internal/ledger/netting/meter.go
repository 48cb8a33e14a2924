package netting

import (
	"math"
	"math/bits"
	"runtime"
	"slices"
	"sync"
)

// A Decision works out its plans, a piece at a time. It only remembers how far it has got with a pure function, so any number
// of versions of a ledger can share it, and one that is lost can be made again from its Problem.
type Decision struct {
	mutex   sync.Mutex
	problem *Problem
	// plans has those from the first on that are done, and the next takes at least so many steps.
	first int
	plans []*Plan
	steps int
	// The work has a goroutine of its own, which runs only while Within waits for it. The cleanup ends one that is given up.
	limits  chan int
	reports chan report
	cleanup runtime.Cleanup
}

// A report says how many steps a plan takes at least, or has the plan.
type report struct {
	steps int
	plan  *Plan
}

// Decide does no work yet, and none for the plans before the first. A Decision that is given up needs no closing.
func Decide(problem Problem, first int) *Decision { return &Decision{problem: &problem, first: first} }

// DecideAll returns all of a problem's plans as one.
func DecideAll(problem Problem) *Plan {
	d, all := Decide(problem, 0), new(Plan)
	for i := 0; !all.IsLast; i++ {
		plan := d.Within(i, math.MaxInt)
		all = &Plan{append(all.Slices, plan.Slices...), plan.Drained, all.Steps + plan.Steps, plan.IsLast}
	}
	return all
}

func (d *Decision) start() {
	problem, first, limits, reports := d.problem, d.first, make(chan int), make(chan report)
	go func() {
		m := &meter{weight: weightOf(len(problem.Units)), isFree: first > 0, limits: limits, reports: reports}
		m.awaitLimit()
		decide(problem, first, m, func(plan *Plan) {
			plan.Steps = m.steps()
			if reports <- (report{plan: plan}); !plan.IsLast {
				m.awaitLimit()
			}
		})
	}()
	d.limits, d.reports, d.cleanup = limits, reports, runtime.AddCleanup(d, func(limits chan int) { close(limits) }, limits)
}

// Within returns a plan if it takes at most so many steps, and otherwise nil. It must have returned the one before that, which was
// not the last. The answer doesn't depend on earlier calls, but their work is not done again.
func (d *Decision) Within(index, steps int) *Plan {
	for !d.Approach(index, steps) {
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if index -= d.first; index == len(d.plans) || d.plans[index].Steps > steps {
		return nil
	}
	return d.plans[index]
}

// stride is about how many steps Approach takes at once: a seventh of a second.
const stride = 1 << 23

// Approach does some of the work of Within, and reports whether none is left.
func (d *Decision) Approach(index, steps int) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	isDone := func() bool { return index < d.first+len(d.plans) || d.steps > steps }
	if isDone() {
		return true
	}
	if d.limits == nil {
		d.start()
	}
	d.limits <- steps
	last := <-d.reports
	if d.steps = last.steps; last.plan != nil {
		if d.plans = append(d.plans, last.plan); last.plan.IsLast {
			d.cleanup.Stop()
		}
	}
	return isDone()
}

// A meter counts a decision's steps, and pauses it at a limit. A step takes about 16 ns. The nil meter counts nothing.
type meter struct {
	// total is what has been spent after so many steps before. Each counts as weight steps.
	before, total, weight, limit int
	// asked is the steps that the caller allows. isFree says that an earlier plan has paid for the work in hand.
	asked   int
	isFree  bool
	limits  <-chan int
	reports chan<- report
}

// weightOf allows for a problem that doesn't fit the processor's cache.
func weightOf(units int) int {
	if units > 1<<16 {
		return 2
	}
	return 1
}

// begin counts the steps for a batch whose knots have about so many units. The first also pays for what has come before.
func (m *meter) begin(isLater bool, units int) {
	if m.before = m.steps(); isLater {
		m.before, m.limit, m.isFree = 0, min(m.asked, stride), false
	}
	m.total, m.weight = 0, weightOf(units)
}

func (m *meter) steps() int { return m.before + m.total*m.weight }

func (m *meter) spend(steps int) {
	if m != nil {
		if m.total += steps; m.steps() > m.limit {
			m.pause()
		}
	}
}

func (m *meter) pause() {
	for m.steps() > m.limit {
		if m.isFree {
			m.reports <- report{}
		} else {
			m.reports <- report{steps: m.steps()}
		}
		m.awaitLimit()
	}
}

func (m *meter) awaitLimit() {
	asked, isWanted := <-m.limits
	if !isWanted {
		runtime.Goexit()
	}
	if m.asked, m.limit = asked, m.steps()+stride; !m.isFree {
		m.limit = min(m.limit, asked)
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
