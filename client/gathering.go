package client

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// A signature costs every relay as much as three transfers do, and a message costs the relay that takes it as much as a
// hundred. So a member's instructions are gathered, and go in one envelope.
//
// A member with nothing outstanding sends at once. Any other's envelopes leave up to four times for each block, as its
// cadence says, or as soon as they are large.

// An envelope is large at largeEnvelope instructions, unless they have come in under largeTime, as from a file. Its relay
// must send it some twenty times, so a busy member's go out sooner in pieces, through several.
const largeEnvelope, largeTime = 1024, 50 * time.Millisecond

// SignWith has the client sign the instruction in one envelope with the sender's others of about the same time. Each key
// then signs up to four times for each block, or once for each 1,024 instructions if that is more often.
//
// Unless the sender has nothing outstanding, the client keeps the instruction for up to two fifths of the gap between blocks, which
// seldom makes it miss a block, or for as long as relays have no room for the sender's earlier ones, unless it may go ahead: see docs/trades.md. The caller must not change the memory that the instruction points to. Any signatures that
// it has already, such as a counterparty's, are kept. If a key fails to sign, the answer wraps instruction.ErrCannotSign.
func SignWith(signers ...instruction.Signer) SubmitOption {
	return func(o *submitOptions) { o.signers, o.alone = signers, false }
}

// A platform is where the instructions wait that can leave together.
type platform struct {
	sender uint64
	route  route
	// signed says that they have been signed alone, and wait only to share a message.
	signed bool
	// ahead says that they pass their sender's backlog: see overtaking.go.
	ahead bool
}

// A gathering is the instructions that will be sealed and sent together.
type gathering struct {
	platform
	items   []*item
	beganAt time.Time
	// sealing has its items while they are being signed.
	sealing []*item
	// checks counts the times that its callers' contexts have been looked at.
	checks int
	// isOvertaken says that another of its sender's has left full. This one may never fill, so it waits for no backlog after that.
	isOvertaken bool
}

// isGivenUp reports, once in each contextCheck, whether a caller has given up. That is answered as the gathering is sealed.
func (g *gathering) isGivenUp(now time.Time) bool {
	checks := g.checks
	g.checks = int(now.Sub(g.beganAt) / contextCheck)
	return g.checks > checks && slices.ContainsFunc(g.items, func(it *item) bool { return it.ctx.Err() != nil })
}

// gatherings are those that still take more.
type gatherings map[platform]*gathering

// end returns a gathering's items. A second call for the same gathering returns nothing.
func (all gatherings) end(g *gathering) (items []*item) {
	if all[g.platform] == g {
		delete(all, g.platform)
	}
	items, g.items = g.items, nil
	return items
}

func (c *Client) gather(it *item, via route) {
	if c.heldUp[it.sender] > 0 {
		via = route{}
	}
	at := platform{it.sender, via, it.envelope != nil, it.isAhead}
	g := c.gatherings[at]
	if g == nil {
		g = &gathering{platform: at, beganAt: c.now()}
		c.gatherings[at], c.overtaking.unsealed = g, append(c.overtaking.unsealed, g)
		c.departAfter(c.gatherTime(at, g.beganAt), g)
	}
	g.items = append(g.items, it)
	if size := len(g.items); size == maxSubmissionItems || size%largeEnvelope == 0 && !c.backlogged && c.heldUp[g.sender] == 0 && c.now().Sub(g.beganAt) >= largeTime {
		delete(c.gatherings, at)
		for _, other := range c.gatherings {
			other.isOvertaken = other.isOvertaken || other.sender == g.sender && !g.ahead
		}
		c.departAfter(0, g)
	}
}

func (c *Client) gatherTime(at platform, now time.Time) time.Duration {
	if at.signed || at.ahead || c.senders[at.sender] == 0 {
		return linger
	}
	// A machine that is short of cores saves most by signing less often.
	return max(c.cadence.untilDeparture(c.lastCall(), now), min(c.slack/2, time.Second))
}

// lastCall is how long before a block an envelope must leave, to reach a proposer in the farthest region.
func (c *Client) lastCall() time.Duration {
	var farthest time.Duration
	for _, l := range c.links {
		farthest = max(farthest, l.shortestTrip)
	}
	if c.cadence.gap() > time.Second {
		return cutTime*3/2 + min(farthest, farthestTrip)/2
	}
	return cutTime + min(farthest, farthestTrip)*3/4
}

func (c *Client) departAfter(wait time.Duration, g *gathering) { c.after(wait, func() { c.depart(g) }) }

// depart seals and sends a gathering. But while an earlier envelope of its sender's is held up, it is left to grow.
// An envelope needs a signature of each counterparty in it, so in small ones a row costs the relays several times
// as much, just when they have no time to spare.
func (c *Client) depart(g *gathering) {
	c.mutex.Lock()
	isBehindBacklog := c.now().Sub(g.beganAt) < c.heldUp[g.sender] && !g.ahead && !g.isOvertaken && !g.isGivenUp(c.now())
	isStalled := c.now().Sub(g.beganAt) < c.cadence.stall(c.now()) && c.senders[g.sender] > 0 && !g.ahead
	if c.gatherings[g.platform] == g && (isBehindBacklog || isStalled || c.awaitsItsTurn(g, c.now())) {
		if isBehindBacklog {
			c.sendAhead(g.sender)
		}
		c.departAfter(reviewInterval, g)
		c.mutex.Unlock()
		return
	} else if c.gatherings[g.platform] == g && c.waitsForLastCall(g, c.now()) {
		c.departAfter(c.gatherTime(g.platform, c.now()), g)
		c.mutex.Unlock()
		return
	}
	items := c.gatherings.end(g)
	if slices.ContainsFunc(items, func(it *item) bool { return it.wasRegathered }) {
		slices.SortStableFunc(items, func(a, b *item) int { return cmp.Compare(a.submittedAt, b.submittedAt) })
	}
	g.sealing = append(g.sealing, items...)
	c.senders.count(g.sender, len(items)) // A key may be slow, and what comes meanwhile should be gathered.
	c.mutex.Unlock()

	sealed, answers := c.seal(items)

	c.mutex.Lock()
	c.senders.count(g.sender, -len(items))
	if len(items) > 0 {
		c.overtaking.noteSealed(g)
	}
	if c.ctx.Err() != nil {
		answers = failAll(answers, sealed, c.Err())
	} else {
		c.add(sealed, g.route)
	}
	c.mutex.Unlock()
	c.deliver(answers)
}

// findHeldUp notes the senders whose instructions come faster than the network takes them. Behind an envelope that has found
// no room, a gathering waits for as long as that takes. Behind one that is nearly late while blocks are slow, it waits for
// about a block, so that the relays are never left without work. No outage makes one so old, but slow votes do: see gatheringLimit.
func (c *Client) findHeldUp(now time.Time) {
	clear(c.heldUp)
	isSlow := c.cadence.slowness(now) > 0
	for _, s := range c.queue {
		switch {
		case s.outstanding == 0:
		case s.foundNoRoom && !s.isReplicated:
			c.heldUp[s.sender] = math.MaxInt64
		case isSlow && s.disputed == 0 && now.Sub(time.UnixMilli(s.submittedAt)) > overloadedWait:
			c.heldUp[s.sender] = max(c.heldUp[s.sender], c.gatheringLimit(longestGap, now))
		}
	}
}

// gatheringLimit shortens a wait for the next block, once nobody can tell when that opens. Rows that are kept here then miss blocks
// that would have had room for them, and each of those costs a slow pair. If relays have no room, large envelopes matter more.
// journal/rows-in-slow-pairs.md has the measurements.
func (c *Client) gatheringLimit(usual time.Duration, now time.Time) time.Duration {
	if c.cadence.gaps[0] <= max(longestGap, 2*c.cadence.interval) || c.patience.isCongested(now) {
		return usual
	}
	return min(usual, slowGathering)
}

// regather puts a sender's small envelopes that have found no room back in its gathering, all but the oldest. Each would
// otherwise take a turn at a full relay. It does so only once for each instruction, since keys may be slow.
func (c *Client) regather() {
	canRegather := func(it *item) bool { return it.gathered && !it.fixed && !it.wasRegathered && it.steppedAt == 0 }
	var hasOne map[uint64]bool
	for _, s := range c.queue {
		switch {
		case !s.foundNoRoom || s.isReplicated || s.outstanding == 0:
		case !hasOne[s.sender]:
			if hasOne == nil {
				hasOne = map[uint64]bool{}
			}
			hasOne[s.sender] = true
		case len(s.copies) == 0 && s.outstanding == len(s.items) && s.disputed == 0 && len(s.items) < largeEnvelope && count(s.items, canRegather) == len(s.items):
			for _, it := range s.items {
				c.signAgain(s, it).wasRegathered = true
			}
		}
	}
}

// waitsForLastCall reports whether to skip a departure, since blocks are slow and so are the relays' answers. They are
// then short of cores, and one envelope for each block has the fewest signatures.
//
// But such relays are often late with the last call too, and all its rows then lose a block. So while blocks still
// come on time, the departure at a quarter of the gap is kept. journal/where-the-time-goes.md has what that gains and costs.
func (c *Client) waitsForLastCall(g *gathering, now time.Time) bool {
	gap, left, slowness := c.cadence.gap(), c.cadence.untilBlock(now.Add(c.lastCall())), c.cadence.slowness(now)
	isKept := slowness < slowDecision && c.cadence.gaps[0] < max(c.cadence.interval, pacedInterval)*9/8 && left > gap*15/100 && left < gap*40/100
	return slowness > 0 && !isKept && !g.signed && !g.ahead && c.senders[g.sender] > 0 && now.Sub(g.beganAt) < c.gatheringLimit(gap, now) &&
		left < gap*3/4 && c.areRelaysBusy(now)
}

// areRelaysBusy reports whether over a quarter of the pool is slow to answer.
func (c *Client) areRelaysBusy(now time.Time) bool {
	return 4*count(c.links, func(l *link) bool { return l.lateness(now) >= delayStep }) > len(c.links)
}

// isInUse reports whether a relay has an envelope to replicate, or will probably get one that is about to leave. It is pinged
// more often meanwhile, because an envelope that is sent to a dead relay may have no time left for a second try.
func (c *Client) isInUse(l *link) bool {
	return !l.owedSince.IsZero() || l == c.home && len(c.gatherings) > len(c.heldUp)
}

// senders counts the instructions in each member's outstanding submissions.
//
// One client can serve many members, and a member's backlog should delay only that member. Relays see to that for what
// they have taken, but most of a backlog waits here. So a quiet member's submissions are express, and get the relays' room first.
type senders map[uint64]int

const quietLimit = 1024

func (s senders) isQuiet(member uint64) bool { return s[member] < quietLimit }

func (s senders) count(member uint64, change int) {
	if s[member] += change; s[member] == 0 {
		delete(s, member)
	}
}
