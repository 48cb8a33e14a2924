package trades

import (
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/invariant"
	"github.com/tidewater-clearing/tidewater/internal/ledger/btree"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// Keys counts the keys in all the queues.
func (q *Queues) Keys() int {
	q.pressure.catchUp()
	return q.unmatched.byTerms.Len() + q.unmatched.others.Len() + q.dated.Len() + q.alarms.Len() + q.fresh.Len() + q.short.Len() + q.otherLegs.Len() + q.links.keys.Len() +
		q.awaited.counts.Len() + q.awaited.releases.Len() + q.untried.Len() + q.debts.unpressed.Len() + q.debts.feared.Len() + q.debts.pending.Len() + q.debts.parts.Len() + q.owing.Len() + q.heirs.Len() + q.lastMoments.Len() +
		q.pressure.night.out.Len() + q.pressure.night.shared.Len() + q.pressure.due.out.Len() + q.pressure.due.in.words() + q.pressure.held.out.Len() + q.pressure.held.in.words() +
		q.debts.undelivered.Len() + q.debts.lent.Len() + q.debts.sweeps.Len() + q.debts.swept.Len() + q.debts.unmade.Len() + q.obstructed.Len() + q.transfers.Len()
}

// mostChecked keeps CheckInvariants from making a large day's tests quadratic.
const mostChecked = 2000

// CheckInvariants asserts what must hold of the open trades after every block.
func (x *Run) CheckInvariants() {
	if x.register.Len() > mostChecked {
		return
	}
	q, rebuilt := x.queues, QueuesOf(x.register)
	rebuilt.pressure.heedsHeldLocks = q.pressure.heedsHeldLocks
	invariant.Check(haveSameKeys(&q.dated, &rebuilt.dated) && q.alarms.agreesWith(&rebuilt.alarms) && haveSameKeys(&q.fresh, &rebuilt.fresh) &&
		haveSameKeys(&q.short, &rebuilt.short) && haveSameKeys(&q.otherLegs, &rebuilt.otherLegs) && haveSameKeys(&q.links.keys, &rebuilt.links.keys) &&
		haveSameKeys(&q.transfers, &rebuilt.transfers) && haveSameKeys(&q.owing, &rebuilt.owing) && haveSameKeys(&q.heirs, &rebuilt.heirs) && haveSameKeys(&q.obstructed, &rebuilt.obstructed) &&
		q.awaited.counts.Len() == rebuilt.awaited.counts.Len() && haveSameKeys(&q.awaited.releases, &rebuilt.awaited.releases) && haveSameKeys(&q.untried, &rebuilt.untried) && q.urgent == rebuilt.urgent && q.parked == rebuilt.parked && q.days.Len() == rebuilt.days.Len() && q.unagreed.Len() == rebuilt.unagreed.Len(),
		"the queues differ from those that the open trades make")
	for t := range x.register.from(0) {
		invariant.Check(q.unagreed.Get(t.pair()) == rebuilt.unagreed.Get(t.pair()), "the unagreed trades beside trade %d are miscounted", t.number)
		for leg := range t.owing {
			taken, brought := q.pressedFrom(leg.from, q.pressure.horizon), q.pressedTo(leg.from, q.pressure.horizon)
			wanted, expected := rebuilt.pressedFrom(leg.from, q.pressure.horizon), rebuilt.pressedTo(leg.from, q.pressure.horizon)
			isSame := q.countCredited(leg.to.Member, q.pressure.horizon) == rebuilt.countCredited(leg.to.Member, q.pressure.horizon)
			invariant.Check(taken == wanted && brought == expected && isSame, "the pressure beside trade %d is miscounted", t.number)
			kept, made := &q.debts, &rebuilt.debts
			invariant.Check(q.owedBy(kept.wordOf(leg.from)) == rebuilt.owedBy(made.wordOf(leg.from)) && *kept.risksOf(leg.from.Member) == *made.risksOf(leg.from.Member) &&
				kept.feared.Get(kept.wordOf(leg.from)) == made.feared.Get(made.wordOf(leg.from)), "the debts beside trade %d are miscounted", t.number)
		}
	}
	if x.Overtaking {
		return
	}
	invariant.Check(x.register.notices.Len() == 0, "the clock is done, but has notices to pass on")
	for t := range x.register.from(0) {
		invariant.Check(!x.isOverdue(t) && t.deferredTo == 0 && !x.register.filingOf(t).admitted, "the clock is done, but owes trade %d an outcome", t.number)
		invariant.Check(t.step != instruction.Failing || t.obstruction&3 != 0 || t.wakes != 0, "nothing would wake trade %d", t.number)
		if kind := state.Obstacle(t.obstruction >> 2); kind == state.Suspension || kind == state.Freeze {
			invariant.Check(x.barOn(t) != 0, "the clock is done, but trade %d waits for an obstacle that has gone", t.number)
		}
	}
	for key := range q.short.All() {
		invariant.Check(key.need() > x.Balance(key.lacks().key()), "the clock is done, but trade %d is covered", key.number())
	}
}

func haveSameKeys[Key btree.Words, Value any](a, b *btree.Tree[Key, Value]) bool {
	for key := range a.All() {
		if _, found := b.Find(key); !found {
			return false
		}
	}
	return a.Len() == b.Len()
}
