package trades

import (
	"cmp"
	"slices"
	"sync"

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

// Index makes the totals and indexes of a register that has been loaded whole, and returns its queues as of some time. The three
// parts of that change nothing that another reads.
func (r *Register) Index(time int64, beside func(func())) *Queues {
	q := &Queues{register: r, pressure: pressure{horizon: time}}
	var others sync.WaitGroup
	for _, fill := range [...]func(){q.fillRest, q.fillTrees} {
		if beside == nil {
			fill()
		} else {
			others.Add(1)
			beside(func() { defer others.Done(); fill() })
		}
	}
	for t := range r.from(0) {
		r.count(t, 1)
	}
	r.indexAfresh()
	others.Wait()
	return q
}

// QueuesOf makes a register's queues.
func QueuesOf(r *Register) *Queues {
	q := &Queues{register: r}
	q.fillRest()
	q.fillTrees()
	return q
}

// fillTrees makes those that most trades are in. Their keys are scattered, so it gathers them first.
func (q *Queues) fillTrees() {
	r := q.register
	short, otherLegs, fresh, owing := gathering[shortKey](r), gathering[otherLegKey](r), gathering[freshKey](r), gathering[owingKey](r)
	alarms, lastMoments, dated := gathering[alarmKey](r), gathering[alarmKey](r), gathering[[4]uint64](r)
	for t := range r.from(0) {
		keys := r.filingOf(t).keys()
		short, otherLegs, fresh, owing = gather(short, keys.short), gather(otherLegs, keys.otherLeg), gather(fresh, keys.fresh), gather(owing, t.owingKey())
		if alarms, lastMoments = gather(alarms, keys.alarm), gather(lastMoments, t.lastMomentKey()); keys.dated != (datedKey{}) {
			dated = append(dated, [4]uint64{keys.dated[0], keys.dated[1], keys.dated[2], uint64(t.dated())})
		}
	}
	q.fresh, q.owing, q.lastMoments = btree.SetOf(fresh), btree.SetOf(owing), btree.SetOf(lastMoments)
	q.alarms.filed, q.alarms.newest = btree.SetOf(alarms), r.numbered
	if q.short, q.otherLegs = btree.SetOf(short), btree.SetOf(otherLegs); len(short) > 0 {
		q.noteLacked(short[0])
	}
	btree.Sort(dated)
	for _, entry := range dated {
		q.dated.Put(datedKey(entry[:]), datedTrade(entry[3]))
	}
}

// gathering returns room for a key of each trade. What stays empty is never touched, and so takes no memory.
func gathering[Key btree.Words](r *Register) []Key { return make([]Key, 0, r.Len()) }

func gather[Key btree.Words](keys []Key, next Key) []Key {
	if next == *new(Key) {
		return keys
	}
	return append(keys, next)
}

// fillRest also adds up the next night, or the first transfer after a restart would have to.
func (q *Queues) fillRest() {
	r, p := q.register, &q.pressure
	due, later, largest := r.estimateLegs(p.horizon)
	if largest.legs >= leastNight {
		p.night.next = datedKey{uint64(largest.time)}
		p.night.next, later = p.night.end(), later-largest.legs
		p.night.out.low.Reserve(largest.legs)
		p.night.in.low.Reserve(largest.legs)
	}
	q.debts.unpressed.low.Reserve(later)
	p.due.out.low.Reserve(due)
	p.due.in.low.Reserve(due)
	for t := range r.from(0) {
		f := r.filingOf(t)
		q.replaceInRest(filing{}, f, &queueKeys{}, new(f.keys()))
	}
}

// leastNight is how many legs it takes for that.
const leastNight = 1 << 12

// A dueTime has about how many positions the trades debit that await it.
type dueTime struct {
	time int64
	legs int
}

// estimateLegs returns about how many positions the trades debit that are due by some time, and the others. It also returns the
// largest due time soon after. It looks at a sample.
func (r *Register) estimateLegs(time int64) (due, later int, largest dueTime) {
	const oneIn, sharing = 64, 8 // One leg in so many has the position of another.
	const each = oneIn - oneIn/sharing
	var t trade
	passed, soon := 0, map[int64]int{}
	for _, packed := range r.byNumber.from(0) {
		if passed++; passed%oneIn != 0 {
			continue
		}
		for range packed.unpack(&t).owing {
			if t.step != instruction.AwaitingDate || t.due <= time {
				due += each
				continue
			}
			if later += each; t.due <= time+nightsNotice {
				if soon[t.due] += each; soon[t.due] > largest.legs {
					largest = dueTime{t.due, soon[t.due]}
				}
			}
		}
	}
	return due, later, largest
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
			numbers = append(numbers, key[0])
		}
	}
	if 2*len(numbers) > r.Len() {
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
