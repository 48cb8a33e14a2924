package client

import (
	"slices"
	"time"
)

// A submission goes to one relay. That puts it in a batch, sends the batch to the others, and says once they have it: the
// submission is then replicated. To start at two would make two batches, which every relay would have to check.
//
// There is one rule for sending it again. It goes to the next relay in the order of choice.go whenever it is overdue:
//
//   - Its relay has gone, refused or rejected it, fallen silent, or replicated nothing for a while. It then moves at once,
//     if some relay is doing better.
//   - A block has missed it, though it was replicated in good time. Its relay may have lied, and so may the next. So it
//     goes to several, however they are doing. A copy of what is replicated makes no second batch.
//   - It has only one relay's word, and a false one would be dear or likely: see word.go.
//   - It is the oldest, blocks come, and it has waited for two of them: see probe.
//
// So a client that reaches one honest relay of a moving chain gets its receipts, however wrongly it has judged them all.

const (
	// copiesPerMiss is how many more relays get a submission that a block has missed.
	copiesPerMiss = 4
	// maxBlocks is for how many blocks of transfers the client relies on a copy, since every relay may have lost its own.
	// It is twice the backlog that relays allow themselves.
	maxBlocks = 6
)

// A relayCopy is one relay's copy of a submission.
type relayCopy struct {
	link       *link
	sent       time.Time
	spreadBy   time.Time // when a relay in good health has cut it into a batch, and sent that round
	blocks     int       // cadence.blocks when it was sent
	replicated bool      // the relay has said that others have it
	saidAt     time.Time // when it did
	wasNew     bool      // that took it so long that it must have lacked the submission
	wasLacked  bool      // a later relay has turned out to lack it since
	wasMissed  bool      // a block has missed it since
	isOwed     bool      // no other had, so to replicate it shows that this relay works
	tailed     bool      // the relay was told to send no receipts
	rejected   bool      // the relay has rejected some of it
	referred   bool      // it has rejected some of it, which counts only after inquiryTime
	askAgainAt time.Time // if not zero, when to withdraw it, since the relay will not answer some of it
	objections int       // how many items the relay has objected to, if those wait for the rest: see rest.go
}

// live reports whether the relay does what the client needs of it. If a tail brings the receipts, its ledger may lag. But it
// must be up until the block, since only it knows which relays still lack its batch.
func (held relayCopy) live() bool {
	return !held.rejected && (held.link.isFit(held.tailed) || held.tailed && held.replicated && held.link.responding)
}

// counts reports whether the client relies on this copy. A relay's word that it is replicated is worth nothing once a block
// has missed another of that time.
func (held relayCopy) counts() bool {
	return held.live() && !(held.replicated && held.sent.Before(held.link.missedAt))
}

// reviewSubmissions gives whatever room the relays have to the express submissions, and what is left to the others.
func (c *Client) reviewSubmissions(now time.Time) []answer {
	answers := c.settleWithoutReceipts(now)
	c.queue = slices.DeleteFunc(c.queue, func(s *submission) bool { return s.outstanding == 0 })
	c.findMissed(now)
	c.backlogged = false
	c.handOut(true, now)
	c.handOut(false, now)
	c.haveSeconded(now)
	c.findHeldUp(now)
	c.reviewOvertaking()
	c.regather()
	c.askForRoom(now)
	c.probe(now)
	return answers
}

// countCopies works out what each relay has yet to replicate, and since when.
func (c *Client) countCopies() {
	for _, l := range c.links {
		l.unreplicated, l.owedSince, l.holdsCopies = 0, time.Time{}, false
	}
	for _, s := range c.queue {
		for _, held := range s.copies {
			if held.link.holdsCopies = held.link.holdsCopies || s.outstanding > 0; !held.replicated && s.outstanding > 0 {
				held.link.noteUnreplicated(s, held)
			}
		}
	}
}

// handOut sends the express submissions, or the others, oldest first. Those that have no copy go before those that are
// overdue, so while a backlog is being handed out, none of it is sent twice.
func (c *Client) handOut(express bool, now time.Time) {
	for _, hasCopy := range []bool{false, true} {
		roomForNew := c.anyRoom(!express, now)
		for _, s := range c.queue {
			if s.express != express || len(s.copies) > 0 != hasCopy || !s.isOverdue() || c.awaitsTail(s) {
				continue
			}
			for (roomForNew || s.isReplicated) && c.sendCopy(s, now) && s.extraCopies > 0 && s.outstanding > 0 {
			}
			if roomForNew = roomForNew && c.anyRoom(!express, now); !roomForNew && len(s.copies) == 0 {
				c.noteBacklog(s, now)
			}
		}
	}
}

func (s *submission) isOverdue() bool {
	return s.extraCopies > 0 || !slices.ContainsFunc(s.copies, relayCopy.counts)
}

func (c *Client) noteBacklog(unsent *submission, now time.Time) {
	if c.backlogged, unsent.foundNoRoom = true, true; !c.senders.isQuiet(unsent.sender) && slices.ContainsFunc(c.links, func(l *link) bool { return l.serving }) {
		c.patience.congestedAt = now
	}
}

// findMissed judges each submission by the newest block, once its receipts of that block have come.
func (c *Client) findMissed(now time.Time) {
	for _, s := range c.queue {
		if s.judgedAt == c.cadence.blocks || !c.hasReadNewest(s) {
			continue
		}
		s.judgedAt = c.cadence.blocks
		if s.isReplicated && len(s.copies) > 0 && c.wasSentInTime(s, s.sentAt, now) && (s.misses == 0 || !c.mayBeCrowdedOut(s)) {
			c.noteMiss(s, now)
		}
		s.copies = slices.DeleteFunc(s.copies, func(held relayCopy) bool {
			return c.cadence.blocks-held.blocks > maxBlocks && now.Sub(held.sent) > 2*c.replicationTime(now)
		})
	}
}

// wasSentInTime reports whether the newest block should have held a submission. If that block was slow to decide, relays
// are short of cores, and take as much longer over a busy member's.
func (c *Client) wasSentInTime(s *submission, sent, now time.Time) bool {
	margin := passMargin + c.slack
	if !s.express {
		margin += c.cadence.slowness(now)
	}
	return sent.Before(c.cadence.madeAt.Add(-margin))
}

func (c *Client) hasReadNewest(s *submission) bool {
	hasShown := func(l *link) bool { return l.height >= c.cadence.height }
	if s.isTailed() {
		return s.tail.complete >= c.cadence.height || s.tail.behindSince.IsZero() && slices.ContainsFunc(c.links, hasShown)
	}
	return slices.ContainsFunc(s.copies, func(held relayCopy) bool { return hasShown(held.link) })
}

// mayBeCrowdedOut reports whether a submission is a busy member's, the newest block has held older ones, and no newer one
// has got ahead. Blocks are then probably full, so one more relay is tried, and no third.
func (c *Client) mayBeCrowdedOut(s *submission) bool {
	return !s.express && !c.busyAnsweredAt.Before(c.cadence.learnedAt) && c.newestAnswered < s.number
}

func (c *Client) noteMiss(s *submission, now time.Time) {
	share := 1.0
	if !c.answeredAt.Before(c.cadence.learnedAt) { // The block has held others, so its proposer may only have been late.
		share = 0.5
	}
	for i, held := range s.copies {
		if held.rejected || !c.wasSentInTime(s, held.sent, now) {
			continue
		}
		s.copies[i].wasMissed = held.replicated
		c.catchIfFalse(s.copies[i], now)
		if l := held.link; !c.mayBeCrowdedOut(s) && l.missedAt.Before(c.cadence.learnedAt) {
			l.missedAt = now
		}
		held.link.node.blame(share, now)
	}
	switch s.misses++; {
	case s.isDisputed(): // Otherwise each liar that keeps its rejection back would cost another block.
		s.extraCopies = poolSize
	case !s.express && (s.misses == 1 || c.patience.isCongested(now)), c.heldUp[s.sender] > 0: // It may have come too late to be checked.
		if s.extraCopies = 1; !c.mayBeCrowdedOut(s) {
			s.seconders = max(s.seconders, seconders)
		}
	default:
		s.extraCopies = copiesPerMiss
	}
}

// probe sends the oldest submission to the relay that has gone longest without a probe, and asks for its receipts there. It
// goes by nothing that the client has concluded of relays or tails.
func (c *Client) probe(now time.Time) {
	if c.cadence.isDown(now) { // The oldest is then old through no relay's fault, so its two blocks are yet to come.
		c.probedAt = now
	}
	if len(c.queue) == 0 || c.cadence.stall(now) > 0 || !c.uplink.hasRoom(c.links, now) {
		return
	}
	s, due := c.queue[0], c.judging(now).Add(-2*c.cadence.gap()-probeMargin)
	if s.outstanding == 0 || s.enteredAt.After(due) || c.probedAt.After(due) {
		return
	}
	var next *link
	for _, l := range c.links {
		if l.serving && s.copyAt(l) == nil && !l.isWitness() && !l.pressure.hasJustRefused(now) && len(l.unacknowledged) < maxUnacknowledged && (next == nil || l.probedAt.Before(next.probedAt)) {
			next = l
		}
	}
	if next != nil {
		c.probedAt, next.probedAt = now, now
		c.sendTo(next, s, false, now)
	}
}

// sendCopy sends the submission to one more relay, and reports whether any could take it.
func (c *Client) sendCopy(s *submission, now time.Time) bool {
	l := c.choose(s, now)
	if l != nil && !c.cutDown(s) {
		c.sendTo(l, s, s.isTailed(), now)
	} else if len(s.copies) >= min(len(c.links), poolSize) {
		s.extraCopies = 0
	}
	return l != nil
}

func (c *Client) sendTo(l *link, s *submission, tailed bool, now time.Time) {
	held := relayCopy{link: l, sent: now, blocks: c.cadence.blocks, isOwed: !s.isReplicated, tailed: tailed}
	held.spreadBy = now.Add(l.shortestTrip + c.cadence.untilCut(now.Add(l.shortestTrip/2+cutTime)) + cutTime + spreadTime)
	s.copies, s.sentAt, s.extraCopies, s.awaitsTailTo = append(s.copies, held), now, max(s.extraCopies-1, 0), 0
	if s.tried.Len() == 0 && !s.route.fixed {
		c.home = l
	}
	s.tried.Add(l.validator)
	c.trace("sent", s, l)
	out := c.address(s.request(tailed), l, s.envelopes...)
	if s.isBulk() && c.cadence.isDown(now) && !l.pressure.isRecent(now) { // Every desk has a backlog for it.
		l.pressure.askAt = now
	}
	if s.isBulk() && l.pressure.isRecent(now) {
		out.Room = s.roomRequest()
	}
	if !s.isReplicated {
		l.taken.add(s.weight(), now, time.Second)
	}
	l.noteUnreplicated(s, held)
	l.enqueue(s, out, now)
}

// patience is how long a relay is given to replicate a submission. A copy that reaches a second relay before the first's
// batch does is batched again. So on a network that is slow because it is full, impatience makes it slower still.
type patience struct {
	// slowest is about the longest that a first copy has lately taken.
	slowest fading
	// congestedAt is when the relays last had no room for a busy member.
	congestedAt time.Time
}

// note takes a sample. It takes several slow ones to raise the time by much.
func (p *patience) note(took time.Duration, now time.Time) {
	slowest := p.slowest.at(now, delayMemory)
	p.slowest = fading{max(min(float64(took), 2*max(slowest, float64(minReplicationTime))), slowest), now}
}

func (p *patience) isCongested(now time.Time) bool { return now.Sub(p.congestedAt) < congestionMemory }

// replicationTime is the patience, with an allowance for slow blocks. In an overload every relay takes a block or two.
func (c *Client) replicationTime(now time.Time) time.Duration {
	usual := max(time.Duration(c.patience.slowest.at(now, delayMemory))*5/4, minReplicationTime) + c.cadence.slowness(now)
	if c.patience.isCongested(now) {
		usual = answerTimeout
	}
	return min(usual, answerTimeout) + 2*c.cadence.overload()
}
