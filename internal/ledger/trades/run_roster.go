package trades

import (
	"iter"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/btree"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
	"github.com/tidewater-clearing/tidewater/internal/protocol/rule"
)

// A run takes every trade that is queued or has fallen due. But two million that stay short can't be netted again every two
// seconds. So on a deep book it is partial: it takes the fresh trades, and those that a search from them finds.
//
// Its set might then give a junior what a trade outside could have had. That trade is short, so the set must credit the
// position that it waits for. The run looks there once it has decided, and if it finds any, it decides again with them.
// Being found is a miss, so that no member can have its million trades fetched in every cycle.

// listedAtOnce is how many trades one step lists or copies, so that their memory can be fetched together.
const listedAtOnce = 256

// mostWindows bounds a partial run's fresh trades, since its search can't pause. Ten members' shares hold fewer, so they can't
// have a deep book netted whole in every cycle.
const mostWindows = 4

// mostSeekings is how often a partial run looks for seniors outside it. Those that it finds may cover further ones.
const mostSeekings = 2

// A roster is the units of a run. A unit is a trade, or a linked group.
type roster struct {
	// units has their precedences. A group's is its first trade's, with the best class of any.
	units btree.Set[precedence]
	// nextQueued and nextDue are where the listing of all trades goes on.
	nextQueued shortKey
	nextDue    datedKey

	isPartial bool
	// seekings counts the looks for seniors outside, and hasGrown says that the last has found one.
	seekings int
	hasGrown bool
	// sought has the queues that it has yet to look at, each by where it goes on.
	sought btree.Tree[shortKey, cover]
}

// A cover is what a position would hold with all that a set brings it, and the worst class in that set.
type cover struct{ quantity, junior uint64 }

func (r roster) fork() roster {
	r.units, r.sought = r.units.Fork(), r.sought.Fork()
	return r
}

// chooseTrades begins a run. It reports false if that must wait for another block.
func (x *Run) chooseTrades(n *nettingRun) bool {
	r, size := x.register, x.Limits.Window
	fresh, older := x.queues.fresh.Len()+x.countDue(mostWindows*size+1), x.queues.short.Len()-x.queues.fresh.Len()
	room, sweeps := fresh, r.cycle == RegularCycle && x.Now >= r.nextSweep
	if r.cycle == RegularCycle {
		room += size / 8
	}
	switch {
	case fresh > mostWindows*size || x.withTheirGroups(older) <= room:
		n.stage = listingQueued
	case sweeps && x.withTheirGroups(x.queues.short.Len()) <= size:
		n.stage, r.nextSweep = listingQueued, x.Now+int64(x.withTheirGroups(older)/sweptPerMillisecond)
	case x.Budget.Fits((fresh + 2*room) * (state.ListWork + state.SeekWork)):
		n.stage, n.roster.isPartial = copying, true
		x.listAll(&n.roster, x.searchFrom(fresh, sweeps))
	default:
		return false
	}
	return true
}

// withTheirGroups returns the most trades that a run may net for so many queued ones, since only one trade of a linked group is queued.
func (x *Run) withTheirGroups(queued int) int {
	if !rule.SweepsCountLinkedTrades.HoldsIn(x.Protocol) {
		return queued
	}
	return min(queued+x.queues.parked, queued*instruction.MaxGroup)
}

// dueFrom yields the keys of the trades that await a time which has come, from one on.
func (x *Run) dueFrom(first datedKey) iter.Seq[datedKey] {
	return func(yield func(datedKey) bool) {
		for key := range x.queues.dated.From(first) {
			if key.time() > x.Now || !yield(key) {
				return
			}
		}
	}
}

func (x *Run) countDue(most int) (count int) {
	for range x.dueFrom(datedKey{}) {
		if count++; count == most {
			break
		}
	}
	return count
}

// searchFrom returns the trades of a partial run, which has so many fresh ones.
func (x *Run) searchFrom(fresh int, sweeps bool) []*trade {
	w := x.newWindow(max(x.Limits.Window, fresh*4/3), fresh)
	for key := range x.queues.fresh.All() {
		w.offer(x.register.trade(key.number()))
	}
	for key := range x.dueFrom(datedKey{}) {
		w.offer(x.register.trade(key.number()))
	}
	if sweeps {
		w.sweep()
		x.register.nextSweep = x.Now + int64(x.withTheirGroups(len(w.trades)-fresh)/sweptPerMillisecond)
	} else {
		w.search()
	}
	return w.trades
}

// listQueued lists the next few queued trades, and reports false if there are none.
func (x *Run) listQueued(r *roster) bool {
	for key := range x.queues.short.From(r.nextQueued) {
		if x.wanted, r.nextQueued = append(x.wanted, key.number()), key.successor(); len(x.wanted) == listedAtOnce {
			break
		}
	}
	return x.listAll(r, x.unpacked())
}

// listDue is listQueued for those that have fallen due. Most of them will settle, so they join no queue until the run is over.
func (x *Run) listDue(r *roster) bool {
	for key := range x.dueFrom(r.nextDue) {
		if x.wanted, r.nextDue = append(x.wanted, key.number()), key.successor(); len(x.wanted) == listedAtOnce {
			break
		}
	}
	return x.listAll(r, x.unpacked())
}

func (x *Run) listAll(r *roster, trades []*trade) (any bool) {
	x.Charge(len(trades) * state.ListWork)
	for _, t := range x.warmed(&trades) {
		if unit, isReady := x.unitOf(t); isReady {
			r.units.Add(unit)
		}
	}
	return len(trades) > 0
}

// unitOf returns the key of a trade's unit, unless it has links that keep it from settling.
func (x *Run) unitOf(t *trade) (unit precedence, isReady bool) {
	if !t.hasLinks() {
		return t.precedence(), true
	}
	group, isReady := x.readyGroupOf(t)
	if !isReady {
		return unit, false
	}
	return unitKey(group), true
}

func unitKey(group []*trade) precedence {
	unit := group[0].precedence()
	unit[0] = classOf(group[0].priority, group[0].day)
	for _, other := range group[1:] {
		unit[0] = min(unit[0], classOf(other.priority, other.day))
	}
	return unit
}

func (r *roster) mayLackSeniors() bool { return r.isPartial && r.seekings < mostSeekings }

// beginSeeking notes the queues that may have a senior whose cover a set takes: those of the positions that it credits, and of
// those that have been credited since the last drain.
func (x *Run) beginSeeking(r *roster, set [][]decided, junior uint64) {
	r.seekings, r.hasGrown = r.seekings+1, false
	bring := func(key state.PositionKey, quantity uint64) {
		x.Charge(state.EventWork)
		if head, found := x.queues.seekShort(queueHead(key)); found && head.class() < junior {
			x.Charge(state.SeekWork)
			known, found := r.sought.Find(head)
			if !found {
				known = cover{x.Balance(key), junior}
			}
			r.sought.Put(head, cover{min(known.quantity+quantity, state.MaxPosition), junior})
		}
	}
	for _, s := range slices.Concat(set...) {
		if t := x.register.trade(s.number); t != nil {
			for _, leg := range t.legsOf(s.partOf(t)) {
				if leg.quantity > 0 {
					bring(leg.to, leg.quantity)
				}
			}
		}
	}
	for key := range x.register.stirred.All() {
		bring(positionWords(key[1:]).key(), 0)
	}
}

// seekSenior looks at one more trade of those queues, and reports false if there is none.
func (x *Run) seekSenior(r *roster) bool {
	from, cover, found := r.sought.First()
	if !found {
		return false
	}
	x.Charge(state.SeekWork)
	r.sought.Remove(from)
	switch next, found := x.queues.seekShort(from); {
	case !found || next.class() >= cover.junior:
	case next.need() > cover.quantity:
		r.sought.Put(next.needing(cover.quantity), cover)
	default:
		r.sought.Put(next.successor(), cover)
		x.fetchSenior(r, x.register.trade(next.number()))
	}
	return true
}

func (x *Run) fetchSenior(r *roster, old *trade) {
	unit, isReady := x.unitOf(old)
	if _, isListed := r.units.Find(unit); isListed || !isReady {
		return
	}
	t := new(*old)
	x.countMiss(t)
	if x.replace(old, t); t.wakes == 0 {
		r.units.Add(unit)
		r.hasGrown = true
	}
}
