package audit

import (
	"cmp"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
)

// debts follows what each position owes to open trades, to tell which trades were not funded as
// docs/specification/settlement.md has it. A desk can miss any step, so this is only the least that is owed.
type debts struct {
	// entries are the trades that have yet to be counted, by the height at which they were seen to await their dates.
	entries []entry
	counted map[*order]bool
	// together are the newest endings, which may all be of one funded set.
	together []*order
	// unfunded are the trades whose set left a position that they debit with less than it owed.
	unfunded map[*order]bool
}

type entry struct {
	*order
	height uint64
}

func (r *run) debts() *debts {
	d := &debts{counted: map[*order]bool{}, unfunded: map[*order]bool{}}
	for _, o := range r.executed {
		at := slices.IndexFunc(o.steps, func(step *record.Step) bool { return step.Step == "awaiting date" })
		if at >= 0 && o.ClosingAmount == 0 && o.From != o.To && max(r.past, o.steps[at].Height) < o.answer.Height {
			d.entries = append(d.entries, entry{o, o.steps[at].Height})
		}
	}
	slices.SortFunc(d.entries, func(a, b entry) int { return cmp.Compare(a.height, b.height) })
	return d
}

// end is told of each ending in the chain's order, before that is booked.
func (d *debts) end(o *order, b books) {
	if len(d.together) > 0 && !mayShareASet(d.together[0], o) {
		d.closeSet(b)
	}
	for ; len(d.entries) > 0 && d.entries[0].height < o.answer.Height; d.entries = d.entries[1:] {
		d.counted[d.entries[0].order] = true
		for _, leg := range b.legs(d.entries[0].Terms) {
			leg.from.owed = leg.from.owed.plus(leg.units)
		}
	}
	if !d.counted[o] {
		return
	}
	delete(d.counted, o)
	d.together = append(d.together, o)
	for _, leg := range b.legs(o.Terms) {
		leg.from.owed = leg.from.owed.minus(leg.units)
	}
}

func mayShareASet(first, next *order) bool {
	return next.answer.Height == first.answer.Height && next.Due == first.Due && next.answer.Clock == first.Due && next.answer.Outcome == record.Settled
}

func (d *debts) closeSet(b books) {
	for _, o := range d.together {
		for _, leg := range b.legs(o.Terms) {
			if leg.from.most.isBelow(leg.from.owed) {
				d.unfunded[o] = true
			}
		}
	}
	d.together = d.together[:0]
}
