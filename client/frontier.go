package client

import (
	"time"

	"github.com/tidewater-clearing/tidewater/receipt"
)

// That a relay has replicated a submission is only its word. It may have dropped it, or be slow, or reach none but a few
// that are cut off with it. The client finds out from the chain: a relay is passed over when a final block leaves out
// something that it was sent in good time. None of its copies counts then, and they go to relays that have not been passed
// over. That judgement can be wrong, so what was left out also gets more copies, at any relays: see lacksExtraCopies.
//
// Blocks also leave things out when they are full, or their proposers censor, and other relays would do no better. So
// a relay is measured against the best in the pool. If the best has nothing waiting, a block should hold whatever was
// sent 0.5 s before it was made. If even the best has had something waiting for 2 s, that becomes 2 × 2 + 0.5 = 4.5 s.
// So while all have about as much waiting, none is passed over. Nor is any during a stall, which has no blocks.

// maxBlocks is for how many blocks of transfers a copy is relied on, even if no relay does better: they
// may all have lost theirs. It is twice the backlog that relays allow themselves.
const maxBlocks = 6

// A frontier says how far the chain has come, by the client's own clock.
type frontier struct {
	// blocks counts the blocks of transfers that the client has seen.
	blocks int
	// counted is the last of them whose passes have been counted.
	counted int
	// blockTime is the newest final block's own. The client learned of it at learnedAt, and reckons that it was made at madeAt.
	blockTime         uint64
	learnedAt, madeAt time.Time
	// backlog is how long before that the best relay was sent its oldest unanswered copy.
	backlog time.Duration
	// answeredAt is when the last receipt came.
	answeredAt time.Time
}

// noteBlock estimates when a new final block was made, and withdraws the copies that have waited for over maxBlocks.
// The block's time is by its proposer's clock, so the estimate is kept between when the client learned of the block
// before and decisionTime ago. A closing block is ignored: it has its parent's time, and could not have held anything.
func (c *Client) noteBlock(block *receipt.Block, now time.Time) {
	f := &c.frontier
	if block.Time == f.blockTime {
		return
	}
	age := max(decisionTime, min(now.Sub(time.UnixMilli(int64(block.Time))), now.Sub(f.learnedAt)))
	f.madeAt = now.Add(-age)
	f.blockTime, f.learnedAt, f.blocks = block.Time, now, f.blocks+1
	for _, s := range c.queue {
		for len(s.copies) > 0 && f.blocks-s.copies[0].blocks > maxBlocks {
			s.failedBy.Add(s.copies[0].link.validator)
			s.withdraw(s.copies[0].link)
		}
	}
}

// passed reports whether the newest block should have held something that was sent at that time. It
// should if that had waited over twice as long as anything at the best relay, plus a margin.
func (f *frontier) passed(sent time.Time) bool {
	return f.madeAt.Sub(sent) > 2*f.backlog+passMargin
}

// starves reports whether the newest block left out what a relay holds, and had nothing for the desk at all.
func (f *frontier) starves(l *link) bool {
	return f.answeredAt.Before(f.learnedAt) && f.madeAt.Sub(l.clearedTo) > passMargin
}

// findPassedOver decides which relays the newest block has passed over, among those that have sent all their receipts for
// it. Such a relay is a last resort for first copies for suspicionTime, even once all that it holds has been answered.
func (c *Client) findPassedOver(now time.Time) {
	for _, l := range c.links {
		l.clearedTo = c.frontier.madeAt
	}
	for _, s := range c.queue {
		for _, held := range s.copies {
			if !held.rejected && held.sent.Before(held.link.clearedTo) {
				held.link.clearedTo = held.sent
			}
		}
	}
	c.frontier.backlog = time.Hour // With no relay to compare them with, none is passed over.
	for _, l := range c.links {
		if l.working && !l.overloaded && !l.isWitness() {
			c.frontier.backlog = min(c.frontier.backlog, c.frontier.madeAt.Sub(l.clearedTo))
		}
	}
	for _, l := range c.links {
		if l.height >= c.final {
			l.passedOver = c.frontier.passed(l.clearedTo)
		}
		if l.passedOver || l.stuck(c.replicationTime(), now) {
			l.node.suspect(now)
		}
	}
}

// countPasses notes the submissions that the newest block has passed over, once its receipts have had time to arrive.
func (c *Client) countPasses(now time.Time) {
	f := &c.frontier
	if f.counted == f.blocks || now.Sub(f.learnedAt) < lagMargin {
		return
	}
	f.counted = f.blocks
	for _, s := range c.queue {
		if len(s.copies) > 0 && f.passed(s.copies[0].sent) {
			s.passes++
		}
	}
}
