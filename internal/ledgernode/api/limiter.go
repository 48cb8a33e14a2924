package api

import (
	"net/netip"
	"slices"
	"sync"
	"time"
)

// Most calls need no key, so callers can be told apart only by their addresses. A fixed limit for each address would be
// too low for a firm behind one gateway, or too high to stop anyone. So nobody is limited while there is room. When
// there is no room, the address that holds the most loses a connection to make some. If that address is the one that is
// asking for more, its request is refused instead.

// A limiter shares one resource among addresses: connections, streams, calls or bytes.
type limiter struct {
	mutex   sync.Mutex
	free    int
	holders map[party]holder
	totals  map[netip.Prefix]int
	// byParty says that the parties at one address are told apart. A claim of up to petty is never refused.
	byParty bool
	petty   int
	// turnsOver says that an address's own claims make room for it in time: see turnover.go.
	turnsOver bool
}

// A holder is what one party holds of a limiter's resource. Its claims are oldest first, and none is empty.
type holder struct {
	total  int
	claims []*claim
	// turnAt is when turnOver need next look at them.
	turnAt time.Time
}

// A claim is the part of a limiter's resource that one call or connection has.
type claim struct {
	limiter    *limiter
	connection *connection
	amount     int
	// owner is who holds it, unless it is empty.
	owner party
}

func newLimiter(capacity int) *limiter {
	return &limiter{free: capacity, holders: map[party]holder{}, totals: map[netip.Prefix]int{}}
}

// newByteLimiter shares maxHeldBytes. A stranger can take them all, so a desk at its address has petty ones with which to
// prove a member, and then takes room from the stranger.
func newByteLimiter() *limiter {
	l := newLimiter(maxHeldBytes)
	l.byParty, l.petty = true, pettyBytes
	return l
}

// claim returns an empty claim.
func (l *limiter) claim(by *connection) *claim { return &claim{limiter: l, connection: by} }

// grow adds to a claim, and reports whether it could. If there is no room, it takes room from an address that holds
// more than this address would, or else from such a party at this address. It fails if there is neither.
func (c *claim) grow(amount int) bool {
	l := c.limiter
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if c.amount == 0 {
		if c.owner = (party{address: c.connection.address}); l.byParty {
			c.owner = c.connection.party()
		}
	}
	for l.free < amount && c.amount+amount > l.petty {
		if !l.evictFor(c.owner, amount) && !(l.turnsOver && l.turnOver(c.owner)) {
			return false
		}
	}
	if amount > 0 {
		own := l.holders[c.owner]
		if c.amount == 0 {
			own.claims = append(own.claims, c)
		}
		c.amount, own.total, l.free = c.amount+amount, own.total+amount, l.free-amount
		l.holders[c.owner] = own
		l.totals[c.owner.address] += amount
	}
	return true
}

// release empties the claim, which may then grow again.
func (c *claim) release() {
	c.limiter.mutex.Lock()
	defer c.limiter.mutex.Unlock()
	c.limiter.empty(c)
}

// evictFor empties the newest claim of the party that holds the most, at the address that holds the most. If no address
// holds more than the asker's would, it looks only among the parties at the asker's own, for one that holds more than the
// asker would. It closes the claim's connection, which ends a call whatever it is waiting for.
func (l *limiter) evictFor(asker party, amount int) bool {
	loser, most, spared := asker.address, l.totals[asker.address]+amount, l.holders[asker].total+amount
	for address, total := range l.totals {
		if total > most {
			loser, most, spared = address, total, 0
		}
	}
	var largest holder
	for owner, other := range l.holders {
		if owner.address == loser && other.total > largest.total {
			largest = other
		}
	}
	if largest.total <= spared {
		return false
	}
	l.evict(largest.claims[len(largest.claims)-1])
	return true
}

func (l *limiter) evict(c *claim) {
	c.connection.hangUp()
	l.empty(c)
}

func (l *limiter) empty(c *claim) {
	if c.amount == 0 {
		return
	}
	if l.totals[c.owner.address] -= c.amount; l.totals[c.owner.address] == 0 {
		delete(l.totals, c.owner.address)
	}
	own := l.holders[c.owner]
	own.claims = slices.DeleteFunc(own.claims, func(other *claim) bool { return other == c })
	own.total, l.free, c.amount = own.total-c.amount, l.free+c.amount, 0
	l.holders[c.owner] = own
	if own.total == 0 {
		delete(l.holders, c.owner)
	}
}
