package audit

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
)

// upsetOrders returns the orders whose endings a workload could not be sure of. It knows nothing of cut-offs, and counts
// on each dated trade being there when it falls due. An order that met a cut-off or came late also upsets those that
// share a scarce position with it, and they upset others in turn.
func (r *run) upsetOrders() map[*order]bool {
	awaitsDate := func(step *record.Step) bool { return step.Step == "awaiting date" || step.Step == repoOpened }
	var pending []*order
	for _, o := range r.orders {
		cameLate := o.Expected != 0 && o.Due > o.At && o.rival == o && !slices.ContainsFunc(o.steps, awaitsDate)
		if cameLate || r.putOffUntil(o) != 0 || o.answer != nil && r.mayHaveMissedCutOff(o) {
			pending = append(pending, o)
		}
	}
	opening, upset := r.openBooks(), map[*order]bool{}
	sharing := r.sharingScarcePositions(opening)
	for ; len(pending) > 0; pending = pending[1:] {
		upset[pending[0]] = true
		for _, leg := range opening.legs(pending[0].Terms) {
			pending = append(append(pending, sharing[leg.from]...), sharing[leg.to]...)
			delete(sharing, leg.from)
			delete(sharing, leg.to)
		}
	}
	return upset
}

// sharingScarcePositions lists the orders that move each position which opens with less than they all take from it.
func (r *run) sharingScarcePositions(opening books) map[*position][]*order {
	taken, sharing := map[*position]units{}, map[*position][]*order{}
	for _, o := range r.orders {
		for _, leg := range opening.legs(o.Terms) {
			taken[leg.from] = taken[leg.from].plus(leg.units)
		}
	}
	for _, o := range r.orders {
		for _, leg := range opening.legs(o.Terms) {
			for _, moved := range [...]*position{leg.from, leg.to} {
				if moved.least.isBelow(taken[moved]) {
					sharing[moved] = append(sharing[moved], o)
				}
			}
		}
	}
	return sharing
}
