package audit

import (
	"maps"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
)

// upsetOrders returns the orders whose endings a workload could not be sure of. It knows nothing of cut-offs, and counts
// on each dated trade being there when it falls due. An order that met a cut-off or came late also upsets those that
// share a scarce position with it, and they upset others in turn. One that came late upsets only its own bond's.
func (r *run) upsetOrders() map[*order]bool {
	var late, cutOff []*order
	for _, o := range r.orders {
		if o.Expected != 0 && o.Due > o.At && o.rival == o && !o.hasAwaitedDate() {
			late = append(late, o)
		}
		if r.putOffUntil(o) != 0 || o.answer != nil && r.mayHaveMissedCutOff(o) {
			cutOff = append(cutOff, o)
		}
	}
	upset := r.spreadUpset(late, func(o *order) string { return o.ISIN })
	maps.Copy(upset, r.spreadUpset(cutOff, func(*order) string { return "" }))
	return upset
}

func (o *order) hasAwaitedDate() bool {
	return slices.ContainsFunc(o.steps, func(step *record.Step) bool { return step.Step == "awaiting date" || step.Step == repoOpened })
}

// A sharedPosition is a position, for the orders of one market.
type sharedPosition struct {
	*position
	market string
}

// spreadUpset returns some orders, and all that they upset within their own markets.
func (r *run) spreadUpset(pending []*order, marketOf func(*order) string) map[*order]bool {
	opening, upset := r.openBooks(), map[*order]bool{}
	sharing := r.sharingScarcePositions(opening, marketOf)
	for ; len(pending) > 0; pending = pending[1:] {
		upset[pending[0]] = true
		for _, leg := range opening.legs(pending[0].Terms) {
			for _, moved := range [...]sharedPosition{{leg.from, marketOf(pending[0])}, {leg.to, marketOf(pending[0])}} {
				pending = append(pending, sharing[moved]...)
				delete(sharing, moved)
			}
		}
	}
	return upset
}

// sharingScarcePositions lists the orders that move each position which opens with less than they all take from it.
func (r *run) sharingScarcePositions(opening books, marketOf func(*order) string) map[sharedPosition][]*order {
	taken, sharing := map[*position]units{}, map[sharedPosition][]*order{}
	for _, o := range r.orders {
		for _, leg := range opening.legs(o.Terms) {
			taken[leg.from] = taken[leg.from].plus(leg.units)
		}
	}
	for _, o := range r.orders {
		for _, leg := range opening.legs(o.Terms) {
			for _, moved := range [...]*position{leg.from, leg.to} {
				if key := (sharedPosition{moved, marketOf(o)}); moved.least.isBelow(taken[moved]) {
					sharing[key] = append(sharing[key], o)
				}
			}
		}
	}
	return sharing
}
