package consensus

import (
	"math"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

const (
	// maxOwnVotes bounds the votes that a leaf keeps for sending again.
	maxOwnVotes = 32
	// roveEvery is the number of resends after which a stuck leaf changes one
	// uplink. A relay may answer every question and still drop votes.
	roveEvery = 3
	// fewestToRove is the number of uplinks below which it adds one instead.
	fewestToRove = 4
)

// leaf is the state of a validator that talks to a few relays only.
//
// There are no heartbeats: they would outnumber the votes. An uplink that stays
// quiet when it owes something is asked its position, and replaced if it doesn't
// answer that either.
type leaf struct {
	order   []stake.Index
	tried   int
	uplinks []uplink
	// relays names the uplinks. It is replaced, never modified: envelopes share it.
	relays  []stake.Index
	votes   []*Votes
	sentAt  time.Time
	present uint64
}

type uplink struct {
	// answerBy is zero when the relay owes nothing.
	answerBy time.Time
	asked    bool
	alive    bool
	// letDown is set once a warrant has come without the preview that it owed.
	letDown bool
}

func newLeaf(network *chain.Network, self stake.Index, near stake.Set) *leaf {
	order := network.Uplinks(self)
	count := min(len(order), int(network.Parameters.Uplinks))
	// When much stake is away, a quorum waits for the leaves, and a relay next door
	// saves each vote and certificate a trip. Only half of the uplinks are chosen
	// so, and each within its band, to keep the others' independence.
	for slot := count - count/2; slot < count; slot++ {
		for other := slot + count; other < len(order) && !near.Has(order[slot]); other += count {
			if near.Has(order[other]) {
				order[slot], order[other] = order[other], order[slot]
			}
		}
	}
	return &leaf{order: order, tried: count, uplinks: make([]uplink, count), relays: order[:count]}
}

func (l *leaf) heard(from stake.Index) {
	if slot := slices.Index(l.relays, from); slot >= 0 {
		l.uplinks[slot] = uplink{alive: true, letDown: l.uplinks[slot].letDown}
	}
}

func (c *Core) sendUp(message Message) {
	c.leaf.sentAt = c.now
	c.send(message, c.leaf.relays...)
}

func (c *Core) sendOwnVote(votes *Votes) {
	l := c.leaf
	l.votes = appendBounded(l.votes, maxOwnVotes, votes)
	c.sendUp(votes)
	if c.needs(votes.Statement) {
		c.expectAnswers(c.pace.answerWait())
	}
}

// resendOwnVotes keeps to the lowest validation once it has requested the emergency
// block. With none, the first good relay that it found would learn only of the request.
func (c *Core) resendOwnVotes(to ...stake.Index) {
	lowest := uint32(math.MaxUint32)
	for _, votes := range c.leaf.votes {
		if statement := votes.Statement; statement.Kind == chain.Validate && c.needs(statement) && c.network.Wave(statement.Iteration) == c.height.wave {
			lowest = min(lowest, statement.Iteration)
		}
	}
	for _, votes := range c.leaf.votes {
		if statement := votes.Statement; c.needs(statement) && (statement.Kind != chain.Validate || !c.height.requested || statement.Iteration == lowest) {
			c.send(votes, to...)
		}
	}
}

func (c *Core) expectAnswers(within time.Duration) {
	for slot := range c.leaf.uplinks {
		c.expectAnswer(slot, within)
	}
}

func (c *Core) expectAnswer(slot int, within time.Duration) {
	if link := &c.leaf.uplinks[slot]; link.answerBy.IsZero() {
		link.answerBy = c.after(within)
	}
}

func (c *Core) tendUplinks() {
	l := c.leaf
	for slot, relay := range l.relays {
		link := &l.uplinks[slot]
		switch {
		case link.answerBy.IsZero() || !c.due(link.answerBy):
		case link.asked:
			c.replaceUplink(relay)
		default:
			c.send(c.position(false), relay)
			link.asked, link.answerBy = true, c.after(c.pace.answerWait())
		}
	}
	if c.isCutOff() {
		for _, relay := range l.relays[1:] { // One stays, in case the fault is this leaf's own.
			c.replaceUplink(relay)
		}
	}
	if c.due(l.sentAt.Add(2 * c.pace.interval)) {
		c.sendUp(c.position(false)) // A leaf that isn't voting must still be served.
	}
}

// isCutOff reports whether every uplink has been asked, and not even the quickest has
// answered. That needs less patience than judging any one of them.
func (c *Core) isCutOff() bool {
	var last time.Time
	for _, link := range c.leaf.uplinks {
		if !link.alive || !link.asked {
			return false
		}
		last = later(last, link.answerBy)
	}
	return c.due(last.Add(c.pace.cutOffWait() - c.pace.answerWait()))
}

// rove tries another relay. A leaf can't tell which of its uplinks drop its votes,
// so one with few keeps them all: it could be giving up its only good one.
func (c *Core) rove(turn int) {
	if l := c.leaf; len(l.relays) >= fewestToRove {
		c.replaceUplink(l.relays[turn%len(l.relays)])
	} else {
		c.addUplink()
	}
}

// addUplink does nothing for a leaf that has enough.
func (c *Core) addUplink() {
	l := c.leaf
	if len(l.relays) >= fewestToRove {
		return
	}
	if next, found := c.nextRelay(); found {
		l.relays, l.uplinks = append(slices.Clip(l.relays), next), append(l.uplinks, uplink{})
		c.openUplink(len(l.relays) - 1)
	}
}

// dropUplink ignores a relay that has never answered, or a leaf would spin
// through all of them while none is up.
func (c *Core) dropUplink(relay stake.Index) {
	if slot := slices.Index(c.leaf.relays, relay); slot >= 0 && c.leaf.uplinks[slot].alive {
		c.replaceUplink(relay)
	}
}

// replaceUplink moves on to the next relay in this leaf's order, which may be
// the same one again if there is no other.
func (c *Core) replaceUplink(old stake.Index) {
	l := c.leaf
	slot := slices.Index(l.relays, old)
	if slot < 0 {
		return
	}
	if next, found := c.nextRelay(); found {
		l.relays = slices.Clone(l.relays)
		l.relays[slot] = next
	}
	delete(c.height.outlooks, old)
	c.openUplink(slot)
}

func (c *Core) nextRelay() (next stake.Index, found bool) {
	l := c.leaf
	for range l.order {
		next = l.order[l.tried%len(l.order)]
		l.tried++
		if !slices.Contains(l.relays, next) && !c.now.Before(c.banned[next]) {
			return next, true
		}
	}
	return 0, false
}

func (c *Core) openUplink(slot int) {
	l := c.leaf
	l.uplinks[slot] = uplink{asked: true, answerBy: c.after(c.pace.firstAnswerWait())}
	c.send(c.position(false), l.relays[slot])
	c.resendOwnVotes(l.relays[slot])
}
