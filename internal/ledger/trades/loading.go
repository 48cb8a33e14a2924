package trades

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/ledger/btree"
)

// A checkpoint has none of the indexes. They are made afresh for a new ledger, and brought on for one that skips ahead.

// Index makes the totals and indexes of a register that has been loaded whole, and returns its queues.
func (r *Register) Index() *Queues {
	for _, t := range r.byNumber.All() {
		r.count(t, 1)
	}
	r.indexAfresh()
	return QueuesOf(r)
}

// QueuesOf makes a register's queues. The keys of those by position are scattered, so it gathers them first.
func QueuesOf(r *Register) *Queues {
	q := &Queues{alarms: alarms{newest: r.numbered}}
	short, otherLegs := make([]shortKey, 0, r.Len()), make([]otherLegKey, 0, r.Len())
	for _, t := range r.byNumber.All() {
		f := r.filingOf(t)
		keys := f.keys()
		if q.replaceInRest(filing{}, f, &queueKeys{}, &keys); keys.short != (shortKey{}) {
			short = append(short, keys.short)
		}
		if keys.otherLeg != (otherLegKey{}) {
			otherLegs = append(otherLegs, keys.otherLeg)
		}
	}
	if q.short, q.otherLegs = btree.SetOf(short), btree.SetOf(otherLegs); len(short) > 0 {
		q.noteLacked(short[0])
	}
	return q
}

// Follow gives a register that was loaded on top of base the totals and indexes of tip, which also comes from base. It then
// changes those and tip's queues, trade by trade, as one block would have.
func (r *Register) Follow(base, tip *Register, q *Queues) {
	loaded := r.byNumber
	var numbers []uint64
	for _, later := range [...]*btree.Tree[[1]uint64, *trade]{&tip.byNumber, &loaded} {
		for key := range btree.Changes(&base.byNumber, later) {
			numbers = append(numbers, key[0])
		}
	}
	slices.Sort(numbers)
	r.byNumber, r.byRef, r.byMember, r.refs, r.borrowed = tip.byNumber.Fork(), tip.byRef, slices.Clone(tip.byMember), tip.refs, tip.borrowed
	for member, s := range tip.shares {
		r.ownShare(uint32(member)).open, r.shares[member].borrowed = s.open, s.borrowed
	}
	for _, number := range slices.Compact(numbers) {
		old, next := tip.trade(number), loaded.Get([1]uint64{number})
		r.replace(old, next)
		q.replace(tip.filingOf(old), r.filingOf(next))
	}
	for _, dated, found := q.dated.First(); found && r.filingOf(dated.trade).admitted; _, dated, found = q.dated.First() {
		q.replace(filing{dated.trade, false}, filing{dated.trade, true})
	}
}
