package client

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// Instructions travel in parcels, and all of failover is one rule, applied to
// every parcel at every review: enough nodes in good standing must hold it.
// Enough is one at first; Options.Copies as soon as that node says that other
// validators have it, or fails to; more if none of them soon says so; and in the
// end one, since then the parcel only needs someone to send its receipts. A copy
// stops counting when its node is suspected, turns part of it away, or lets a final
// block pass without it.
//
// No timer alone sends more than maxHedges further copies, so a stall of any
// length costs nothing beyond the pings.

const (
	// linger is how long a parcel waits for more instructions.
	linger = 4 * time.Millisecond
	// maxParcelItems keeps a parcel's check at the door to some milliseconds.
	maxParcelItems = 256

	maxHedges                    = 2
	minHedgeDelay, maxHedgeDelay = 400 * time.Millisecond, 2 * time.Second

	// inclusionTime is ample for an instruction to reach the proposers.
	inclusionTime = time.Second
	// maxPatience bounds, in blocks, the doubling wait before a copy lapses.
	maxPatience = 16
	// sweepInterval is how often callers' contexts are looked at.
	sweepInterval = 250 * time.Millisecond
)

// An item is one submitted instruction.
type item struct {
	ctx     context.Context
	encoded []byte
	done    func(*receipt.Receipt, error)
	// answered is set under the mutex. Reading it without saves verifying a receipt twice.
	answered atomic.Bool

	objectors stake.Set
	objection error // a *RejectedError, or ErrPruned
	// The objectors, by what they said.
	rejecters, pruners stake.Set
}

// A route says which node gets a parcel's first copy.
type route struct {
	fixed bool
	slot  uint
}

type parcel struct {
	number   uint64
	route    route
	created  time.Time
	items    []*item
	open     int // items not yet answered
	forming  bool
	disputed bool // some node rejected an item

	copies   []holding
	tried    stake.Set // the validators that have ever been sent it
	lastSent time.Time
	hedges   int
	lapses   int
	patience uint64 // blocks that the next copy may let pass
}

// A holding is one node's copy of a parcel.
type holding struct {
	link    *link
	sent    time.Time
	due     uint64 // the first height that can be expected to hold it
	spread  bool   // the node says that other validators have it
	refused bool   // the node rejected some of it
}

// outbox holds everything that is outstanding.
type outbox struct {
	forming    map[route]*parcel
	parcels    map[uint64]*parcel
	queue      []*parcel // the same, oldest first; answered ones leave at the next review
	lastNumber uint64
	lastSweep  time.Time
	// crowded says that the last review left a parcel with no node for want of
	// room. New ones then fill up, wait their turn, and each starts with one copy.
	crowded bool
	// backlogged says that most parcels are overdue: see backlog.go.
	backlogged bool

	spreadDelay time.Duration // smoothed, from sending to hearing that a parcel has spread
	lastSpread  time.Time
	// The highest block that has answered anything, and the youngest parcel answered.
	answeredHeight uint64
	answeredUpTo   time.Time
}

func (c *Client) add(entry *item, via route) {
	p := c.forming[via]
	if p == nil {
		c.lastNumber++
		p = &parcel{number: c.lastNumber, route: via, created: time.Now(), forming: true, patience: 2}
		c.forming[via], c.parcels[p.number], c.queue = p, p, append(c.queue, p)
		time.AfterFunc(linger, func() {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			if !c.crowded {
				c.dispatch(p)
			}
		})
	}
	p.items = append(p.items, entry)
	if p.open++; len(p.items) == maxParcelItems {
		c.dispatch(p)
	}
}

func (c *Client) dispatch(p *parcel) {
	if p.forming {
		p.forming = false
		delete(c.forming, p.route)
		if !c.crowded {
			c.place(p, time.Now())
		}
	}
}

func (c *Client) reviewParcels(now time.Time) (answers []answer) {
	sweep := now.Sub(c.lastSweep) > sweepInterval
	if sweep {
		c.lastSweep = now
	}
	room, crowded := c.anyRoom(now), false
	for _, p := range c.queue {
		if age := now.Sub(p.created); p.forming && age > linger && (room || age > sweepInterval) {
			c.dispatch(p)
		}
		if p.forming {
			crowded = crowded || !room
			continue
		}
		if sweep {
			answers = c.abandon(answers, p, func(it *item) error { return it.ctx.Err() })
		}
		if p.disputed {
			answers = c.abandon(answers, p, func(it *item) error { return c.verdict(p, it) })
		}
		if room && p.open > 0 && !c.place(p, now) {
			room = c.anyRoom(now)
		}
		crowded = crowded || !room && p.open > 0 && len(p.copies) == 0
	}
	c.crowded = crowded
	c.queue = slices.DeleteFunc(c.queue, func(p *parcel) bool { return p.open == 0 })
	return answers
}

// place sends the copies that a parcel lacks, and reports whether it could.
// Nodes under suspicion get one only if there are too few others.
func (c *Client) place(p *parcel, now time.Time) bool {
	p.copies = slices.DeleteFunc(p.copies, func(h holding) bool { return h.link.dropped })
	if held, spread := p.held(responsive.reachedBy); held > 0 && !spread && p.hedges < maxHedges && now.Sub(p.lastSent) > c.hedgeDelay()<<p.hedges &&
		(c.crowded || p.tried.Len() >= c.options.Copies) {
		p.hedges++
	}
	if c.backlogged && p.lapses < maxBacklogLapses {
		if placed, decided := c.placeInBacklog(p, now); decided {
			return placed
		}
	}
	for _, least := range [...]standing{trusted, responsive} {
		held, spread := p.held(least.reachedBy)
		enough := c.enough(p, spread, now)
		for ; held < enough; held++ {
			l := c.choose(p, least.reachedBy, now)
			if l == nil {
				break
			}
			c.sendCopy(p, l, now)
		}
		if held >= enough {
			c.reachQuorum(p, now)
			return true
		}
	}
	return false
}

func (c *Client) sendCopy(p *parcel, l *link, now time.Time) {
	p.copies = append(p.copies, holding{link: l, sent: now, due: c.finalHeight() + p.patience})
	p.lastSent = now
	p.tried.Add(l.validator)
	l.send(p, now)
}

// reachQuorum adds a copy until, of every working node's newest certificate, some
// signer has one. Nodes that hear the quorum but are not heard keep up with the
// chain, and confirm each other's batches in good faith. They even count each
// other's votes, so only the certificates of other nodes give them away.
func (c *Client) reachQuorum(p *parcel, now time.Time) {
	if c.crowded || p.tried.Len() < c.options.Copies {
		return
	}
	if unreached := c.unreached(p); len(unreached) > 0 {
		l := c.choose(p, trusted.reachedBy, now)
		if l != nil && slices.ContainsFunc(unreached, func(signers stake.Set) bool { return signers.Has(l.validator) }) {
			c.sendCopy(p, l, now)
		}
	}
}

// unreached returns the signers of each such certificate of which none has the parcel.
func (r *roster) unreached(p *parcel) (quorums []stake.Set) {
	for _, l := range r.links {
		signed := func(h holding) bool { return h.link.standing > failing && l.signers[0].Has(h.link.validator) }
		if l.standing > failing && l.signers[0] != nil && !slices.ContainsFunc(p.copies, signed) {
			quorums = append(quorums, l.signers[0])
		}
	}
	return quorums
}

// enough is how many copies a parcel needs now. The first gets a head start: two
// that travel together may meet different batchers, and then every validator
// receives both.
func (c *Client) enough(p *parcel, spread bool, now time.Time) int {
	switch {
	case spread && (c.crowded || p.tried.Len() >= c.options.Copies):
		return 1
	case spread:
		return c.options.Copies
	case c.crowded || now.Sub(p.created) < c.hedgeDelay():
		return 1 + p.hedges
	}
	return c.options.Copies + p.hedges
}

// held counts the whole copies at the nodes that count, and says whether one of
// those has spread.
func (p *parcel) held(counts func(*link) bool) (count int, spread bool) {
	for _, h := range p.copies {
		if counts(h.link) && !h.refused {
			count++
			spread = spread || h.spread
		}
	}
	return count, spread
}

func (p *parcel) heldBy(l *link) bool { return p.copyAt(l) != nil }

func (p *parcel) copyAt(l *link) *holding {
	for i := range p.copies {
		if p.copies[i].link == l {
			return &p.copies[i]
		}
	}
	return nil
}

func (p *parcel) withdraw(l *link) {
	p.copies = slices.DeleteFunc(p.copies, func(h holding) bool { return h.link == l })
}

// request leaves answered items empty, so that the others keep their indexes.
func (p *parcel) request() *v1.SettleRequest {
	request := &v1.SettleRequest{Parcel: p.number, Instructions: make([][]byte, len(p.items))}
	for i, it := range p.items {
		if !it.answered.Load() {
			request.Instructions[i] = it.encoded
		}
	}
	return request
}

func (o *outbox) hedgeDelay() time.Duration {
	return min(max(2*o.spreadDelay, minHedgeDelay), maxHedgeDelay)
}

// lapse withdraws the copies that a node should have answered by this block,
// now that it has sent all its receipts for it.
func (c *Client) lapse(l *link, block *receipt.Block, now time.Time) {
	for _, p := range c.queue {
		h := p.copyAt(l)
		if p.open == 0 || h == nil || !h.overdue(block) {
			continue
		}
		// Waiting its turn behind older parcels is no fault of the node's,
		// and more copies would only lengthen the backlog.
		if c.answeredHeight >= block.Height && c.answeredUpTo.Sub(p.created) < inclusionTime {
			continue
		}
		if !h.refused {
			l.node.suspect(now)
		}
		p.withdraw(l)
		p.patience, p.lapses = min(2*p.patience, maxPatience), p.lapses+1
	}
}

// overdue reports whether the block came late enough to hold the copy. Its time
// can tell sooner than its height, but only if the clocks agree.
func (h *holding) overdue(block *receipt.Block) bool {
	return block.Height >= h.due+2 || block.Height >= h.due && int64(block.Time) > h.sent.Add(inclusionTime).UnixMilli()
}

// abandon answers each open item for which there is a reason with that reason.
func (o *outbox) abandon(answers []answer, p *parcel, reason func(*item) error) []answer {
	for _, it := range p.items {
		if it.answered.Load() {
			continue
		}
		if err := reason(it); err != nil {
			answers = o.conclude(answers, p, it, nil, err)
		}
	}
	return answers
}

// conclude answers an item, unless it has been answered already.
func (o *outbox) conclude(answers []answer, p *parcel, it *item, r *receipt.Receipt, err error) []answer {
	if it.answered.Swap(true) {
		return answers
	}
	if p.open--; p.open == 0 {
		delete(o.parcels, p.number)
	}
	if it.objection != nil {
		p.recount()
	}
	return append(answers, answer{it.done, r, err})
}
