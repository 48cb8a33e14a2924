package audit

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
)

const (
	// cycleGap is the least time between two cycles of the settlement clock, which try the trades that wait.
	cycleGap millis = 1000
	// backlog is how many waiting trades it takes for the settlement clock to fall behind for long.
	backlog = 10_000
)

// A queue follows the trades that are due and wait, as the replay goes from block to block. None may stay covered for
// long, and none may lapse without having been found short. It leaves out repos, whose legs change.
type queue struct {
	*run
	books   books
	verdict *Tally
	// times has the time of each block in which a row that may stay open has a receipt.
	times map[uint64]millis
	// clockAt has the earliest time of the settlement clock in each block or a later one.
	clockAt []millis
	// patience is for how many heights a trade may stay covered.
	patience uint64

	// height is the next to end.
	height    uint64
	lastCycle millis
	joining   map[uint64][]*order
	waiting   []waiter
	// foundShort has the trades that lacked cover in the first cycle after they joined.
	foundShort map[*order]bool
	// low has the least that each position which this block has changed has held in it.
	low map[*position]units
}

type waiter struct {
	*order
	legs []leg
	// covered is the height since which it has had its cover, or 0.
	covered uint64
	untried bool
}

func (r *run) newQueue(books books, verdict *Tally) *queue {
	q := &queue{run: r, books: books, verdict: verdict, times: map[uint64]millis{}, height: r.past + 1, lastCycle: -never / 2}
	q.joining, q.foundShort, q.low = map[uint64][]*order{}, map[*order]bool{}, map[*position]units{}
	// Short blocks don't bring cycles any closer together. Each interval has two heights.
	q.patience = retryHeights
	if interval := millis(r.record.Runs[0].Parameters.BlockInterval); interval > 0 {
		q.patience = max(retryHeights, uint64(2*2*cycleGap/interval))
	}
	q.readTimes()
	heights := slices.Sorted(maps.Keys(q.times))
	for row, o := range r.orders {
		if o.row != row || !o.Waits() || o.ClosingAmount != 0 || o.lostRef() {
			continue
		}
		joins := uint64(math.MaxUint64)
		for _, step := range o.steps {
			if step.Step != "unmatched" {
				joins = min(joins, step.Height)
			}
		}
		due, _ := slices.BinarySearchFunc(heights, o.Due, func(height uint64, due millis) int { return cmp.Compare(q.times[height], due) })
		if due < len(heights) && joins != math.MaxUint64 {
			joins = max(joins, heights[due], q.height)
			q.joining[joins] = append(q.joining[joins], o)
		}
	}
	return q
}

func (q *queue) readTimes() {
	last := q.stated
	for height := range q.finals {
		last = max(last, height)
	}
	q.clockAt = slices.Repeat([]millis{never}, int(min(last, 1<<24))+1)
	note := func(place *record.Place) {
		if place.BlockTime != 0 {
			q.times[place.Height] = place.BlockTime
		}
		if place.Clock != 0 && place.Height < uint64(len(q.clockAt)) {
			q.clockAt[place.Height] = min(q.clockAt[place.Height], place.Clock)
		}
	}
	for _, o := range q.executed {
		note(&o.answer.Place)
	}
	for index := range q.record.Steps {
		note(&q.record.Steps[index].Place)
	}
	for height := len(q.clockAt) - 2; height >= 0; height-- {
		q.clockAt[height] = min(q.clockAt[height], q.clockAt[height+1])
	}
}

// endBlocksBefore is called when the books hold all that came before a height, and nothing else.
func (q *queue) endBlocksBefore(height uint64) {
	for ; q.height < min(height, uint64(len(q.clockAt))); q.height++ {
		clear(q.low)
		for _, o := range q.joining[q.height] {
			q.waiting = append(q.waiting, waiter{order: o, legs: q.books.legs(o.Terms), untried: true})
		}
		now, isDated := q.times[q.height]
		if !isDated {
			now, isDated = q.times[q.height-1]
		}
		// Blocks without receipts hide their times, and so which of them ran cycles.
		hasCycle := q.height%2 == 0 && isDated && now >= q.lastCycle+cycleGap
		if hasCycle {
			q.lastCycle = now
		}
		isBehind := len(q.waiting) > backlog && (!isDated || q.clockAt[q.height] < now)
		q.waiting = slices.DeleteFunc(q.waiting, func(w waiter) bool {
			return w.answer == nil && w.openUntil < q.height || w.answer != nil && w.answer.Height <= q.height
		})
		for index := range q.waiting {
			w := &q.waiting[index]
			isCovered := isCovered(w.legs)
			if w.untried && q.height%2 == 0 && (isCovered || hasCycle) {
				w.untried, q.foundShort[w.order] = false, !isCovered
			}
			if !isCovered || isBehind || q.times[q.height] > w.GiveUp || q.putOffUntil(w.order) != 0 || q.opensAt(w.order, now) > now {
				w.covered = 0
			} else if w.covered = cmp.Or(w.covered, q.height); q.verdict.fails(q.height-w.covered > q.patience) {
				q.verdict.example("row %d was covered from height %d to %d, and still waited", w.row, w.covered, q.height)
			}
		}
	}
}

func (q *queue) noteLow(p *position) {
	if low, hasChanged := q.low[p]; !hasChanged || p.least.isBelow(low) {
		q.low[p] = p.least
	}
}

func isCovered(legs []leg) bool {
	return !slices.ContainsFunc(legs, func(l leg) bool { return l.mayBeShort() || l.mayOverflow() })
}

// mayLapse reports whether a trade that was told to wait may lapse on the books as they are. It always gets a first
// try, unless it gives up before it has entered, its other side has come or the network has opened. A desk that
// changes relays hears only the newest step, so the record can lack the one that shows that try.
func (q *queue) mayLapse(o *order, legs []leg) bool {
	place := &o.answer.Place
	return !isCovered(legs) || o.Kind == workload.Matched || o.ClosingAmount != 0 || q.foundShort[o] || q.putOffUntil(o) != 0 ||
		len(o.steps) == 0 && place.Clock == 0 || len(shortagesByTheClock(o, place, legs)) > 0 ||
		slices.ContainsFunc(o.steps, func(step *record.Step) bool { return shortages[step.Step] != "" }) ||
		slices.ContainsFunc(legs, func(l leg) bool {
			low, hasChanged := q.low[l.from]
			return hasChanged && low.isBelow(l.units)
		})
}

// shortages has the refusal that goes with each step that says what a trade lacks.
var shortages = map[string]string{"awaiting securities": shortOfSecurities, "awaiting cash": shortOfCash}

// shortSteps returns the steps that say what a trade lacks, in the chain's order.
func (r *run) shortSteps() (steps []*record.Step) {
	for index := range r.record.Steps {
		if step := &r.record.Steps[index]; shortages[step.Step] != "" && step.IsExact() && step.Height > r.past {
			steps = append(steps, step)
		}
	}
	slices.SortFunc(steps, func(a, b *record.Step) int { return comparePlaces(&a.Place, &b.Place) })
	return steps
}

// checkReason holds such a step against the books at its place.
func (p *replay) checkReason(o *order, step *record.Step) {
	terms := o.Terms
	if opening := o.opening(); opening != nil && comparePlaces(&opening.Place, &step.Place) < 0 {
		terms = o.lastLeg()
	} else if opening == nil && o.ClosingAmount != 0 {
		return // The record doesn't say which leg is short.
	}
	legs := p.books.legs(terms)
	allowed := append(possibleOutcomes(legs), shortagesByTheClock(o, &step.Place, legs)...)
	if p.reasons.fails(!slices.Contains(allowed, shortages[step.Step])) {
		p.reasons.example("row %d was %s at height %d, place %d, but the rules give %s", o.row, step.Step, step.Height, step.Order, allowed[0])
	}
}
