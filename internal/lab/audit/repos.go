package audit

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
)

// A repo's row moves assets twice: at its step "repo opened", and the other way at its ending.

const repoOpened = "repo opened"

// opening returns the step at which the order has opened as a repo, or nil if no desk has seen one.
func (o *order) opening() *record.Step {
	if at := slices.IndexFunc(o.steps, func(step *record.Step) bool { return step.Step == repoOpened }); at >= 0 {
		return o.steps[at]
	}
	return nil
}

// hasOpened reports whether the order is a repo that is known to have opened.
func (o *order) hasOpened() bool {
	return o.ClosingAmount != 0 && (o.opening() != nil || o.answer != nil && o.answer.Outcome == record.Settled)
}

// lastLeg returns the terms that the order's ending is about.
func (o *order) lastLeg() workload.Terms {
	terms := o.Terms
	if o.hasOpened() {
		terms.From, terms.To, terms.Amount = terms.To, terms.From, terms.ClosingAmount
	}
	return terms
}

// openings returns the repos that were seen to open, in the chain's order.
func (r *run) openings() (repos []*order) {
	for row, o := range r.orders {
		if o.row == row && o.opening() != nil && o.opening().Height > r.past {
			repos = append(repos, o)
		}
	}
	slices.SortStableFunc(repos, func(a, b *order) int { return comparePlaces(&a.opening().Place, &b.opening().Place) })
	return repos
}

// bookOpenings books the openings up to a place in the chain.
func (p *replay) bookOpenings(upTo *record.Place) {
	for ; len(p.openings) > 0 && comparePlaces(&p.openings[0].opening().Place, upTo) <= 0; p.openings = p.openings[1:] {
		p.reach(p.openings[0].opening().Height)
		p.bookOpening(p.openings[0], &p.openings[0].opening().Place)
	}
}

func (p *replay) bookOpening(o *order, place *record.Place) {
	for _, leg := range p.books.legs(o.Terms) {
		if p.overdrafts.fails(leg.mustBeShort()) {
			p.overdrafts.example("row %d opened, taking %v from a position of %v", o.row, leg.units, leg.from)
		}
		p.move(leg, place)
	}
}
