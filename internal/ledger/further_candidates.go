package ledger

import "github.com/tidewater-clearing/tidewater/instruction"

// If netting doesn't get all due and short trades, it could do lasting harm for want of one: leave a trade that has only
// one try uncovered, or spend what a trade with priority needs. So a cycle looks for those trades in particular.

// furtherShares divides Limits.Work into the room that each member is sure to have for further candidates.
const furtherShares = 64

// gatherFurther adds the sources of the due trades that don't wait. If some short trades are missing, it also adds those
// that the candidates could cover, and those that have priority over them.
func (x *execution) gatherFurther(c *candidates, due []*trade, hasAllShort bool) {
	limit := x.ledger.Limits.Work
	room := newAllowance(max(candidateWork*limit-len(c.trades), limit), max(limit/furtherShares, fewestLooks))
	for _, t := range due {
		if !t.wait && !x.isCovered(t) {
			x.gatherSources(c, t, room)
		}
	}
	if !hasAllShort {
		x.gatherCovered(c, room)
		x.gatherContenders(c, room)
		x.gatherCovered(c, room)
	}
}

// gatherSources adds the sources of a trade that is short, or would be, and the trade too if it has any.
func (x *execution) gatherSources(c *candidates, t *trade, room *allowance) {
	if member := t.memberInTurn(); room.has(member) {
		sources, _ := x.sourcesOf(t, x.backlog.ask(member))
		for _, source := range sources {
			c.add(t)
			if room.has(member) && c.add(source) {
				room.spend(member, 1)
			}
		}
	}
}

// gatherContenders adds the short trades that have priority over a candidate, if their sources could cover them.
func (x *execution) gatherContenders(c *candidates, room *allowance) {
	asked := map[wantKey]bool{}
	for _, t := range c.trades {
		for leg := range t.moving {
			want := wantOf(leg.from, t.priority)
			if asked[want] || x.queues.wantedAbove(leg.from, t.priority) == 0 {
				continue
			}
			asked[want] = true
			for contender := range x.contenders(leg.from, t.priority, true) {
				if !room.has(leg.from.member) {
					break
				}
				room.spend(leg.from.member, 1)
				if contender.isShort() {
					x.gatherSources(c, contender, room)
				}
			}
		}
	}
}

// gatherCovered adds the short trades that all the candidates together could cover. Otherwise netting could bring a DVP
// with priority its bonds, and spend its cash. Where there is no room for them, they count as due for a retry.
func (x *execution) gatherCovered(c *candidates, room *allowance) {
	for brought := x.backlog.brought; c.followed < len(c.trades); {
		var credited set[positionWords]
		for ; c.followed < len(c.trades); c.followed++ {
			for leg := range c.trades[c.followed].moving {
				brought[leg.to] = min(brought[leg.to]+leg.quantity, MaxPosition)
				credited.add(leg.to.words())
			}
		}
		for words := range credited.all() {
			if key := words.key(); !x.gatherCoveredAt(key, c, room) && x.isWantedAbove(key, instruction.Normal) {
				x.register.credited.add(words)
				x.backlog.retries, x.backlog.cutShort = true, true
			}
		}
	}
}

// gatherCoveredAt reports whether there was room for all.
func (x *execution) gatherCoveredAt(key positionKey, c *candidates, room *allowance) (complete bool) {
	if !room.has(key.member) {
		return false
	}
	work := -1 // The first seek is free, since most positions have no queue.
	defer func() { room.spend(key.member, work) }()
	for t := range x.covered(queueHead(key), x.balance(key)+x.backlog.brought[key], &work) {
		if !room.has(key.member) {
			return false
		}
		c.add(t)
		room.spend(key.member, 1)
	}
	return true
}
