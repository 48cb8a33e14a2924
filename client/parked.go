package client

import (
	"slices"
	"sync"
	"time"

	"github.com/tidewater-clearing/tidewater/receipt"
)

// An instruction that has had a step is in the ledger, and may stay open for weeks. No relay is at
// fault for that. So a submission whose items have all had a step or an ending is parked: it leaves
// the queue by which relays are judged, and its copies now only say which relays will send the endings.
//
// A parked submission is sent again if those relays go, and now and then to another, in case they
// are withholding an ending. There may be a million such items, and a relay must check each one's
// signatures again. So they go at a pace that leaves the relays to new instructions.

const (
	// parkedPerReview is how many parked submissions one review looks at.
	parkedPerReview = 1024
	// resendsPerReview is how many items one review may send again, on average: 5,000 a second.
	resendsPerReview = 128
	// spareCost is how many times an item counts when a relay that works already has it.
	spareCost = 16
)

// parking holds the parked submissions. They stay in outbox.submissions too.
type parking struct {
	parked     []*submission
	nextParked int
	// resends is what is left of the allowance. A submission may overdraw it.
	resends int
}

// OnStep has each step of the instruction passed to a function, in order and before its ending. It is
// called as Submit's done is. Steps that came while no relay had the instruction from this client are
// left out, but for the newest. To have them all, use Outcomes.
func OnStep(each func(receipt.Step)) SubmitOption {
	return func(o *submitOptions) { o.onStep = each }
}

// A teller keeps an item's receipts in order, though several relays bring them at once.
type teller struct {
	mutex  sync.Mutex
	onStep func(receipt.Step)
	height uint64
	order  uint32
	ended  bool
}

func (t *teller) tell(r *receipt.Receipt) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if step, _ := r.Step(); !t.ended && (r.Height > t.height || r.Height == t.height && r.Order > t.order) {
		t.height, t.order = r.Height, r.Order
		t.onStep(step)
	}
}

func (t *teller) end() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.ended = true
}

// noteOpen takes an item that is known to be open in the ledger off the relays' accounts.
func (o *outbox) noteOpen(answers []answer, s *submission, it *item) []answer {
	if it.answered.Load() || it.parked {
		return answers
	}
	it.parked = true
	s.waiting++
	return append(answers, o.leaveQueue(s, it))
}

func (o *outbox) park(s *submission, now time.Time) {
	for i := range s.copies {
		if h := &s.copies[i]; !h.spread() {
			h.spreadAt = now // It has been released.
		}
	}
	s.passes, o.parked = 0, append(o.parked, s)
}

// reviewParked looks at the next few parked submissions.
func (c *Client) reviewParked(answers []answer, now time.Time) []answer {
	c.resends = min(c.resends+resendsPerReview, resendsPerReview)
	spare := c.resends == resendsPerReview
	for range min(parkedPerReview, len(c.parked)) {
		c.nextParked %= len(c.parked)
		s := c.parked[c.nextParked]
		answers = c.abandon(answers, s, func(it *item) error { return it.ctx.Err() })
		if s.waiting == 0 {
			c.parked[c.nextParked] = c.parked[len(c.parked)-1]
			c.parked = slices.Delete(c.parked, len(c.parked)-1, len(c.parked))
			continue
		}
		c.nextParked++
		s.copies = slices.DeleteFunc(s.copies, func(h holding) bool { return h.link.dropped })
		switch {
		case c.backlogged:
		case !slices.ContainsFunc(s.copies, holding.live):
			if c.resends > 0 && c.sendCopy(s, now) {
				c.resends, spare = c.resends-s.waiting, false
			}
		case spare && c.renew(s, now):
			c.resends, spare = c.resends-spareCost*s.waiting, false
		}
	}
	return answers
}

// renew sends a spare if one is lacking, or else moves the oldest copy if it is old enough.
func (c *Client) renew(s *submission, now time.Time) bool {
	if len(s.copies) >= min(c.options.Copies, len(c.links)) {
		if now.Sub(s.copies[0].sent) < renewTime {
			return false
		}
		s.withdraw(s.copies[0].link)
	}
	return c.sendCopy(s, now)
}

// unpark has an item start afresh, because a relay has objected to it. The usual rules then decide whom to believe.
func (c *Client) unpark(s *submission, it *item) {
	it.answered.Store(true)
	s.waiting--
	c.forgetIfDone(s)
	c.add(&item{ctx: it.ctx, encoded: it.encoded, done: it.done, teller: it.teller, roomless: true}, route{})
}
