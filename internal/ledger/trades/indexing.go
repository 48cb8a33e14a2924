package trades

import (
	"sync"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/btree"
	"github.com/tidewater-clearing/tidewater/internal/ledger/codec"
)

// A checkpoint has none of the indexes. They are made afresh for a new ledger, and brought on for one that skips ahead.

// Index makes the totals and indexes of a register that has been loaded whole, and returns its queues as of some time. It goes
// through the trades twice, on two cores unless beside is nil. Neither pass changes anything that the other reads.
func (r *Register) Index(time int64, beside func(func())) *Queues {
	q, sizes := &Queues{register: r, pressure: pressure{horizon: time}}, r.survey(time)
	var other sync.WaitGroup
	if beside == nil {
		q.fillRest(sizes)
	} else {
		other.Add(1)
		beside(func() { defer other.Done(); q.fillRest(sizes) })
	}
	indexer, keys := r.beginIndexes(sizes.refs, sizes.trades), new(treeKeys)
	for t := range r.from(0) {
		r.count(t, 1)
		indexer.add(t)
		keys.add(r.filingOf(t))
	}
	indexer.flush()
	q.fillTrees(keys)
	other.Wait()
	return q
}

// QueuesOf makes a register's queues.
func QueuesOf(r *Register) *Queues {
	q, keys := &Queues{register: r}, new(treeKeys)
	q.fillRest(r.survey(0))
	for t := range r.from(0) {
		keys.add(r.filingOf(t))
	}
	q.fillTrees(keys)
	return q
}

// treeKeys gathers the keys of the trees that most trades are in, since those come scattered.
type treeKeys struct {
	short               btree.Builder[shortKey, struct{}]
	otherLegs           btree.Builder[otherLegKey, struct{}]
	fresh               btree.Builder[freshKey, struct{}]
	owing               btree.Builder[owingKey, struct{}]
	alarms, lastMoments btree.Builder[alarmKey, struct{}]
	dated               btree.Builder[datedKey, datedTrade]
}

func (k *treeKeys) add(f filing) {
	keys := f.keys()
	gather(&k.short, keys.short)
	gather(&k.otherLegs, keys.otherLeg)
	gather(&k.fresh, keys.fresh)
	gather(&k.owing, f.owingKey())
	gather(&k.alarms, keys.alarm)
	gather(&k.lastMoments, f.lastMomentKey())
	if keys.dated != (datedKey{}) {
		k.dated.Put(keys.dated, f.dated())
	}
}

// gather leaves out a key that is zero. Any other ends with a trade's number.
func gather[Key btree.Words](keys *btree.Builder[Key, struct{}], next Key) {
	if next[len(next)-1] != 0 {
		keys.Add(next)
	}
}

func (q *Queues) fillTrees(k *treeKeys) {
	q.dated, q.short, q.otherLegs = k.dated.Tree(), k.short.Tree(), k.otherLegs.Tree()
	q.owing, q.fresh, q.lastMoments = k.owing.Tree(), k.fresh.Tree(), k.lastMoments.Tree()
	q.alarms.filed, q.alarms.newest = k.alarms.Tree(), q.register.numbered
	if first, _, found := q.short.First(); found {
		q.noteLacked(first)
	}
}

// fillRest also adds up the next night, or the first transfer after a restart would have to.
func (q *Queues) fillRest(sizes *survey) {
	p, d, night := &q.pressure, &q.debts, 0
	if sizes.largest.legs >= leastNight {
		p.night.next = datedKey{uint64(sizes.largest.time)}
		p.night.next, night = p.night.end(), sizes.largest.legs
	}
	large := [...]struct {
		*laggingSums
		positions int
	}{
		{&p.night.out.laggingSums, night}, {&p.night.in, night}, {&p.due.out.laggingSums, sizes.due}, {&p.due.in, sizes.due},
		{&p.held.out.laggingSums, 0}, {&p.held.in, 0},
		{&d.unpressed.laggingSums, sizes.later - night}, {&d.undelivered.laggingSums, 0}, {&d.parts.laggingSums, 0},
	}
	for _, each := range large {
		each.beginFilling(each.positions)
	}
	q.addAllToRest()
	for _, each := range large {
		each.endFilling()
	}
	p.noteAll()
}

func (q *Queues) addAllToRest() {
	r := q.register
	const ahead = 8
	var fetched [ahead]trade
	count := 0
	flush := func() {
		for i := range fetched[:count] {
			f := r.filingOf(&fetched[i])
			q.replaceInRest(filing{}, f, &noKeys, new(f.keys()))
		}
		count = 0
	}
	for _, packed := range r.byNumber.from(0) {
		t := packed.unpack(&fetched[count])
		if q.debts.assets.all.Prefetch(t.bond); t.isUnagreed() {
			q.unagreed.Prefetch(t.pair())
		}
		if count++; count == ahead {
			flush()
		}
	}
	flush()
}

// leastNight is how many legs it takes for that.
const leastNight = 1 << 12

// A survey says how large a register's indexes will be, so that each is made once. It is from a sample.
type survey struct {
	refs int
	// trades is by member.
	trades memberCounts
	// due and later count the positions that the trades debit which are due by some time, and the others. largest is the largest
	// due time soon after.
	due, later int
	largest    dueTime
}

// A dueTime has about how many positions the trades debit that await it.
type dueTime struct {
	time int64
	legs int
}

func (r *Register) survey(time int64) *survey {
	const oneIn, sharing = 64, 8 // One leg in so many has the position of another.
	const each = oneIn - oneIn/sharing
	var t trade
	s, soon := &survey{refs: r.Len()}, map[int64]int{}
	for packed := range r.byNumber.sample(oneIn) {
		s.refs += oneIn * int(codec.PackFlags(packed.unpack(&t).matched)+codec.PackFlags(t.request != nil))
		if s.trades.add(t.members[0], oneIn); t.members[1] != t.members[0] {
			s.trades.add(t.members[1], oneIn)
		}
		for range t.owing {
			if t.step != instruction.AwaitingDate || t.due <= time {
				s.due += each
				continue
			}
			if s.later += each; t.due <= time+nightsNotice {
				if soon[t.due] += each; soon[t.due] > s.largest.legs {
					s.largest = dueTime{t.due, soon[t.due]}
				}
			}
		}
	}
	return s
}
