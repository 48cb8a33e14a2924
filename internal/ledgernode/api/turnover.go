package api

import "time"

// Until a newcomer has had its handshake and made a call, nothing tells it from a stranger at its address. If it were
// refused whenever that address holds the most, a stranger could keep it out for good. So some of the address's
// connections take turns: the younger half of those of whichever party has the most there.
//
// The older half stays, or a stranger that keeps dialling would drive out the desks that were there before it and have
// yet to prove a member. And each connection has slowCaller in which to prove one, and so to leave the stranger's party.

// newConnectionLimiter returns a limiter of which each claim is one connection.
func newConnectionLimiter(capacity int) *limiter {
	l := newLimiter(capacity)
	l.turnsOver = true
	return l
}

// turnOver closes a connection of an address whose turn has ended, and reports whether there was one.
func (l *limiter) turnOver(address party) bool {
	own, now := l.holders[address], time.Now()
	if own.total == 0 || now.Before(own.turnAt) {
		return false
	}
	byParty := map[party][]*claim{}
	var most []*claim
	for _, c := range own.claims {
		owner := c.connection.party()
		if byParty[owner] = append(byParty[owner], c); len(byParty[owner]) > len(most) {
			most = byParty[owner]
		}
	}
	next := most[len(most)/2]
	if own.turnAt = next.connection.openedAt.Add(slowCaller); len(most) == 1 {
		own.turnAt = now.Add(slowCaller)
	}
	if l.holders[address] = own; now.Before(own.turnAt) {
		return false
	}
	l.evict(next)
	return true
}
