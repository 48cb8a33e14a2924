package trades

import (
	"cmp"
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/btree"
	"github.com/tidewater-clearing/tidewater/internal/ledger/codec"
	"github.com/tidewater-clearing/tidewater/internal/ledger/rowlog"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// A checkpoint has none of the indexes. They are made afresh for a new ledger, and brought on for one that skips ahead.

// Load takes the rows that read puts, once the books have their accounts. Decoding them is most of a large ledger's start, so
// it shares that with another core, unless beside is nil.
func (r *Register) Load(read func(rowlog.Put) error, m *state.Members, books []*state.Book, calendar genesis.Calendar, beside func(func())) error {
	const atOnce = 4096
	var data []byte
	rows := make([]loadingRow, 0, atOnce)
	decode := func(some []loadingRow) error {
		return (&registerDecoder{members: m, books: books, calendar: calendar}).rows(some, data, r.numbered)
	}
	flush := func() (err error) {
		if half, done := len(rows)/2, make(chan error, 1); beside == nil {
			err = decode(rows)
		} else {
			beside(func() { done <- decode(rows[half:]) })
			err = cmp.Or(decode(rows[:half]), <-done)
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

// A loadingRow says where a trade's bytes are. Once those are decoded it has the trade, unless that has ended.
type loadingRow struct {
	number      uint64
	start, size int
	trade       *record
}

func (d *registerDecoder) rows(rows []loadingRow, data []byte, numbered uint64) (err error) {
	const ahead = 2
	d.Decoder = new(codec.Decoder)
	for i := 0; i < len(rows) && err == nil; i++ {
		if later := rows[min(i+ahead, len(rows)-1)]; later.size > 0 {
			d.prefetchAccounts(data[later.start:][:later.size])
		}
		if row := &rows[i]; row.size > 0 {
			if *d.Decoder = codec.DecoderOf(data[row.start:][:row.size]); row.number == 0 || row.number > numbered {
				d.Fail("an open trade has a number that was never given")
			}
			row.trade, err = d.trade(row.number), d.Finish()
		}
	}
	return err
}

// prefetchAccounts takes a row, whose first body follows the count of its sides and that body's length.
func (d *registerDecoder) prefetchAccounts(row []byte) {
	_, size := codec.Uvarint(row[1:])
	for _, account := range instruction.AccountsOf(row[1+max(size, 0):]) {
		if member, known := d.members.Index(account.Member); known {
			d.books[member].Accounts.Prefetch(account.ID)
		}
	}
}

// Index makes the totals and indexes of a register that has been loaded whole, and returns its queues.
func (r *Register) Index(beside func(func())) *Queues {
	queues := make(chan *Queues, 1)
	if frozen := *r; beside == nil {
		queues <- QueuesOf(&frozen)
	} else {
		beside(func() { queues <- QueuesOf(&frozen) })
	}
	var sizes []int
	for t := range r.from(0) {
		r.count(t, 1)
		for _, member := range t.members {
			sizes = append(sizes, make([]int, max(int(member)+1-len(sizes), 0))...)
			sizes[member]++
		}
	}
	for _, size := range sizes {
		r.byMember = append(r.byMember, make([]uint64, 0, size+size/8))
	}
	r.fillIndexes()
	return <-queues
}

// QueuesOf makes a register's queues. The keys of those by position are scattered, so it gathers them first.
func QueuesOf(r *Register) *Queues {
	q := &Queues{register: r, alarms: alarms{newest: r.numbered}}
	short, otherLegs := make([]shortKey, 0, r.Len()), make([]otherLegKey, 0, r.Len())
	q.debts.owed.low.Reserve(r.Len() * 3 / 2) // About half of all trades have two legs.
	for t := range r.from(0) {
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
// changes those and tip's queues, trade by trade, as one block would have. If most trades are new, it is quicker to start afresh.
func (r *Register) Follow(base, tip *Register, q *Queues, beside func(func())) {
	if r.cycle == tip.cycle {
		r.run.inherit(tip.run)
	}
	if r.Len() > 2*tip.Len() {
		*q = *r.Index(beside)
		return
	}
	loaded := r.byNumber
	q.recent = recentIndex{}
	var numbers []uint64
	for _, later := range [...]*recordTable{&tip.byNumber, &loaded} {
		for key := range later.changesSince(&base.byNumber) {
			numbers = append(numbers, key[0])
		}
	}
	slices.Sort(numbers)
	r.byNumber, r.byRef, r.byMember, r.refs, r.borrowed = tip.byNumber.fork(), tip.byRef, slices.Clone(tip.byMember), tip.refs, tip.borrowed
	r.aside = tip.aside
	for member, s := range tip.shares {
		own := r.ownShare(uint32(member))
		own.open, own.borrowed, own.claims, own.aside = s.open, s.borrowed, s.claims, s.aside
	}
	for _, number := range slices.Compact(numbers) {
		old, next := tip.trade(number), loaded.get(number).trade()
		r.replace(old, next)
		q.replace(tip.filingOf(old), r.filingOf(next))
	}
	for key, _, found := q.dated.First(); found && r.hasAdmitted(key); key, _, found = q.dated.First() {
		t := r.trade(key.number())
		q.replace(filing{t, false}, filing{t, true})
	}
}
