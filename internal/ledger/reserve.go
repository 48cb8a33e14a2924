package ledger

import (
	"iter"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// reserved returns how much of a position the trades of more than some priority could take once the ledger has caught
// up. Those are the due trades, and the short trades that are covered or that a backlog of due trades could cover. If
// there are too many to look at, it returns all that trades of those priorities want.
func (x *execution) reserved(key positionKey, priority instruction.Priority) (total uint64) {
	all, q := x.queues.wantedAbove(key, priority), x.backlog.ask(key.member)
	if all == 0 {
		return 0
	}
	for t := range x.contenders(key, priority, x.register.hasDueBacklog()) {
		if !q.mayLook() {
			return all
		}
		if t != nil && x.couldTake(t, q) {
			total = addCapped(total, t.debitOf(key))
		}
		if total > x.balance(key) {
			break
		}
	}
	return total
}

func (t *trade) debitOf(key positionKey) uint64 {
	for leg := range t.moving {
		if leg.from == key {
			return leg.quantity
		}
	}
	return 0
}

// couldTake reports whether a contender has to be reckoned with. Netting sees to its own candidates, as far as the
// other candidates could cover them.
func (x *execution) couldTake(t *trade, q *question) bool {
	b := &x.backlog
	if isOwedATry := !t.isShort() || t.need <= x.balance(t.lacks())+b.brought[t.lacks()]; isOwedATry && !b.netted[t.number] {
		return true
	}
	if _, known := b.hopeful[t.number]; !known {
		b.hopeful[t.number] = (x.register.hasDueBacklog() || x.mayAwaitSources(t)) && x.backlogCouldCover(t, q)
	}
	return b.hopeful[t.number]
}

// contenders yields the trades of more than some priority that debit a position, and are due or short. Unless
// allShort is set, the only short ones are DVPs whose other position is credited. It yields nil for a seek that finds none.
func (x *execution) contenders(key positionKey, priority instruction.Priority, allShort bool) iter.Seq[*trade] {
	return func(yield func(*trade) bool) {
		for above := instruction.Top; above > priority; above-- {
			if want := wantOf(key, above); !x.dueContenders(want, yield) || !x.otherLegContenders(want, allShort, yield) {
				return
			}
		}
		if !allShort {
			return
		}
		for short := range x.queues.short.from(queueHead(key)) {
			if short.lacks() != key.words() || short.priority() <= priority || !yield(x.register.trade(short.number())) {
				return
			}
		}
	}
}

func (x *execution) dueContenders(want wantKey, yield func(*trade) bool) (more bool) {
	for dated := range x.queues.dated.from(want.dated(0, 0)) {
		if dated.want() != want || dated.due() > x.register.lastCycle {
			break
		}
		if !yield(x.register.trade(dated.number())) {
			return false
		}
	}
	return true
}

// otherLegContenders yields the short DVPs that wait for their other position. To find those whose position is credited,
// it goes through both indexes by turns. So a buyer's many DVPs whose bonds have not come cost a seek or two.
func (x *execution) otherLegContenders(want wantKey, all bool, yield func(*trade) bool) (more bool) {
	for pivot := want.otherLeg(positionWords{}, 0, 0); ; {
		next, found := x.queues.otherLegs.seek(pivot)
		if !found || next.want() != want {
			return true
		}
		var t *trade
		if key := next.lacks().key(); all || next.need() <= x.balance(key)+x.backlog.brought[key] {
			t, pivot = x.register.trade(next.number()), want.otherLeg(next.lacks(), next.need(), next.number()+1)
		} else if credited, found := x.register.credited.seek(positionKey{key.party, key.asset + 1}.words()); found {
			pivot = want.otherLeg(credited, 0, 0)
		} else {
			return true
		}
		if !yield(t) {
			return false
		}
	}
}
