package client

import (
	"time"

	"github.com/tidewater-clearing/tidewater/receipt"
)

// When a relay says that it has replicated a submission, we have only its word. The relay may have dropped the
// submission, or be slow, or reach only a few other relays that are cut off with it. The client finds out from the
// chain: a relay is "passed over" when a final block leaves out something that the relay was sent in good time. The
// client then relies on none of the copies at that relay, and sends them to relays that have not been passed over. That
// judgement can be wrong, so a submission that was left out also gets more copies, at any relays: see lacksExtraCopies.
//
// Blocks also leave things out when they are full, or their proposers censor, and then other relays would do no better.
// So a relay is measured against the best relay in the pool. If the best has nothing waiting, a block should hold
// whatever was sent 0.5 s before the block was made. If even the best has had something waiting for 2 s, the limit
// becomes 2 × 2 + 0.5 = 4.5 s. So while all relays have about as much waiting, none is passed over. Nor is any passed
// over during a stall, since no blocks are made.

// maxBlocks is for how many blocks of transfers the client relies on a copy, at most. After that the copy is withdrawn
// even if no relay does better, since every relay may have lost its copy. maxBlocks is twice the backlog that relays
// allow themselves.
const maxBlocks = 6

// A frontier says how far the chain has come, by the client's own clock.
type frontier struct {
	// blocks counts the blocks of transfers that the client has seen.
	blocks int
	// counted is what blocks was when countPasses last counted, so that each block is counted once.
	counted int
	// blockTime is the time in the newest final block's header. By the client's own clock, the client learned of that
	// block at learnedAt, and estimates that it was made at madeAt.
	blockTime         uint64
	learnedAt, madeAt time.Time
	// backlog is how long the oldest unanswered copy at the best relay had waited at madeAt, if that is over passMargin.
	backlog time.Duration
	// height is that of the newest block of transfers. cutShortAt is the last of which wasCutShort was true.
	height, cutShortAt uint64
	// gap is the time between the last two blocks, up to answerTimeout.
	gap time.Duration
	// answeredAt is when the last receipt came.
	answeredAt time.Time
}

// noteBlock estimates when a new final block was made, and withdraws the copies that have waited for over maxBlocks.
// The block's time is by its proposer's clock, which may differ from ours. So the estimate is never earlier than when
// the client learned of the previous block, unless that was under decisionTime ago, and never later than decisionTime
// ago. A closing block is ignored: it has its parent's time, and could not have held anything.
func (c *Client) noteBlock(block *receipt.Block, now time.Time) {
	f := &c.frontier
	if !c.cadence.note(block, now) {
		return
	}
	age := max(decisionTime, min(now.Sub(time.UnixMilli(int64(block.Time))), now.Sub(f.learnedAt)))
	f.madeAt, f.gap = now.Add(-age), min(now.Sub(f.learnedAt), answerTimeout)
	f.blockTime, f.learnedAt, f.blocks, f.height = block.Time, now, f.blocks+1, block.Height
	for _, l := range c.links {
		if c.backOff > 0 || l.refusals > 1 { // The block has made room.
			l.pausedUntil, l.refusals = now, 0
		}
	}
	for _, s := range c.queue {
		for len(s.copies) > 0 && f.blocks-s.copies[0].blocks > maxBlocks {
			s.failedBy.Add(s.copies[0].link.validator)
			s.withdraw(s.copies[0].link)
		}
	}
}

// passed reports whether the newest block should have held something that was sent at that time. It should have if the
// wait until the block was made is over twice the best relay's backlog, plus passMargin.
func (f *frontier) passed(sent time.Time) bool {
	return f.madeAt.Sub(sent) > 2*f.backlog+passMargin
}

// starves reports whether the newest block left out something that a relay was sent in good time, while no receipt at
// all has come since the client learned of that block.
func (f *frontier) starves(l *link) bool {
	return f.answeredAt.Before(f.learnedAt) && f.madeAt.Sub(l.clearedTo) > passMargin
}

// findPassedOver decides which relays the newest block has passed over, among the relays that have sent all their
// receipts for that block. For the next suspicionTime, such a relay gets a submission's first copy only if no other
// relay can take it, even once all that it holds has been answered.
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
		if l.working && !l.overloaded && !l.pressure.isRecent(now) && !l.isWitness() {
			c.frontier.backlog = min(c.frontier.backlog, c.frontier.madeAt.Sub(l.clearedTo))
		}
	}
	// What came too late for the block is no sign that the block was full. If it counted, a spare that every relay
	// happened to get 50 ms before the block would excuse a relay that had been sitting on a submission for 600 ms.
	if c.frontier.backlog <= passMargin {
		c.frontier.backlog = 0
	}
	c.frontier.backlog = max(c.frontier.backlog, c.leastBacklog(&c.frontier), c.slack)
	if count(c.links, func(l *link) bool { return l.pressure.isRecent(now) }) > len(c.links)/2 { // Then blocks are full.
		c.frontier.backlog = max(c.frontier.backlog, c.frontier.gap/2)
	}
	isRead := c.tailsAreCurrent()
	if isRead && c.wasCutShort() {
		c.frontier.cutShortAt = c.frontier.height
	}
	for _, l := range c.links {
		if l.height >= c.final && isRead {
			l.passedOver = c.frontier.passed(l.clearedTo) && !(c.frontier.cutShortAt == c.frontier.height && c.frontier.tookPart(l))
		}
		if l.passedOver || l.stuck(c.replicationTime(), c.judging(now)) {
			l.node.suspect(now)
		}
	}
}

// tookPart reports whether the newest block holds something that only this relay had, and all that the block before should have.
func (f *frontier) tookPart(l *link) bool {
	return l.delivered > 0 && l.delivered >= f.height && !f.passed(l.clearedTo.Add(f.gap))
}

// wasCutShort reports whether the newest block has left out the last envelopes of most of a busy member's relays. Then
// its proposer was slow, and to move all that those relays hold would only make the others late for the next block.
func (c *Client) wasCutShort() bool {
	f := &c.frontier
	cut := count(c.links, func(l *link) bool { return f.tookPart(l) && f.passed(l.clearedTo) })
	return cut >= hastyCopies && 2*cut > count(c.links, f.tookPart)
}

// countPasses adds one to the passes of each submission that the newest block has left out although it was sent in good
// time. It first gives the block's receipts time to arrive.
func (c *Client) countPasses(now time.Time) {
	f := &c.frontier
	if f.counted == f.blocks || now.Sub(f.learnedAt) < lagMargin || !c.tailsAreCurrent() {
		return
	}
	f.counted = f.blocks
	for _, s := range c.queue {
		if len(s.copies) > 0 && f.passed(s.copies[0].sent) {
			s.passes, s.wasCutOff = s.passes+1, s.passes == 0 && f.cutShortAt == f.height
		}
	}
}
