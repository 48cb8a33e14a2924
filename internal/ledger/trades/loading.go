package trades

import (
	"cmp"
	"math"
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/ledger/rowlog"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// Load takes the rows that read puts, once the books have their accounts. Decoding them is most of a large ledger's start, so
// it shares that with another core, unless beside is nil.
func (r *Register) Load(read func(rowlog.Put) error, m *state.Members, books []*state.Book, calendar genesis.Calendar, beside func(func())) error {
	const atOnce = 4096
	var data []byte
	rows := make([]loadingRow, 0, atOnce)
	own, other := newRowDecoder(m, books, calendar, r.numbered), newRowDecoder(m, books, calendar, r.numbered)
	flush := func() (err error) {
		if half, done := len(rows)/2, make(chan error, 1); beside == nil {
			err = own.decode(rows, data)
		} else {
			beside(func() { done <- other.decode(rows[half:], data) })
			err = cmp.Or(own.decode(rows[:half], data), <-done)
		}
		for _, row := range rows {
			r.byNumber.set(row.number, row.trade)
		}
		rows, data = rows[:0], data[:0]
		return err
	}
	err := read(func(number uint64, value []byte) error {
		if rows, data = append(rows, loadingRow{number: number, start: len(data), size: len(value)}), append(data, value...); len(rows) < atOnce {
			return nil
		}
		return flush()
	})
	return cmp.Or(err, flush())
}

// Follow gives a register that was loaded on top of base the totals and indexes of tip, which also comes from base. It then
// changes those and tip's queues, trade by trade, as one block would have. If many have changed, as in a night, it is quicker to start afresh.
func (r *Register) Follow(base, tip *Register, q *Queues, time int64, beside func(func())) {
	if r.cycle == tip.cycle {
		r.run.inherit(tip.run)
	}
	loaded := r.byNumber
	var numbers []uint64
	for _, later := range [...]*recordTable{&tip.byNumber, &loaded} {
		for key := range later.changesSince(&base.byNumber) {
			numbers = append(withRoom(numbers), key[0])
		}
	}
	if most := r.Len() / 3; len(numbers) > most || len(r.newlyAdmitted(q, most+1)) > most {
		*q = *r.Index(time, beside)
		return
	}
	q.recent = recentIndex{}
	slices.Sort(numbers)
	r.byNumber, r.byRef, r.byMember, r.refs, r.borrowed = tip.byNumber.fork(), tip.byRef, slices.Clone(tip.byMember), tip.refs, tip.borrowed
	r.aside = tip.aside
	for member, s := range tip.shares {
		own := r.ownShare(uint32(member))
		own.open, own.borrowed, own.claims, own.aside = s.open, s.borrowed, s.claims, s.aside
	}
	var old, next trade
	for some := range slices.Chunk(slices.Compact(numbers), fetchedAtOnce) {
		were, are := tip.byNumber.getAll(some), loaded.getAll(some)
		for i := range some {
			was, is := were[i].unpackAny(&old), are[i].unpackAny(&next)
			r.replacePacked(was, is)
			q.replace(tip.filingOf(was), r.filingOf(is))
		}
	}
	for t := range r.each(r.newlyAdmitted(q, math.MaxInt)) {
		q.replace(filing{t, false}, filing{t, true})
	}
}

// newlyAdmitted returns up to so many of the trades that the register has admitted, and the queues have not.
func (r *Register) newlyAdmitted(q *Queues, most int) (numbers []uint64) {
	for key := range q.dated.All() {
		if !r.hasAdmitted(key) || len(numbers) == most {
			break
		}
		numbers = append(withRoom(numbers), key.number())
	}
	return numbers
}
