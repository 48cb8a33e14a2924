package client

import (
	"math"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// "Replicated" is only a relay's word. A block shows it to be false, but that costs the submission one block, or two if the
// next has opened by then. So while a false word would be dear, or likely, the client has it seconded: it gives the
// submission to a few more relays, each once the one before has spoken.
//
// If the word was true, they have the batch already, say so at once, and make no other. If it was false, the first honest
// one batches the submission. So a seconder costs one relay a look at the envelope, and the network one batch in either case.
//
// That also tells a lie from a slow network. A block misses an honest relay's batch now and then, but the others have it.
// So a relay is caught only if a block has missed its copy and a later relay has turned out to lack it.
// journal/seconders.md has the measurements.
const (
	// seconders is how many a submission has for suspicionTime after a relay was caught, and while blocks take so long that a
	// miss costs two. Slow blocks may come of a lack of cores, and a seconder does about 40% of one relay's work on a row. So if
	// relays are slow to answer too, slow blocks alone bring one for each busyRelaysPerSeconder, and at least one.
	seconders, busyRelaysPerSeconder = 3, 48
	// mostSeconded is the number of copies at which seconding ends, however few of them count.
	mostSeconded = poolSize / 2
	// mostCaught leaves some batchers in the pool that have a clean record, however wrongly the client judges.
	mostCaught = poolSize / 2
)

// A record is what has come of a relay's words.
type record struct {
	// doubt is the mean of what its latest words have earned it, in steps of burden.
	doubt    fading
	caughtAt time.Time
}

func (r *record) note(burden float64, now time.Time) {
	r.doubt = fading{(r.doubt.at(now, faultMemory) + burden) / 2, now}
}

func (r *record) isCaught(now time.Time) bool { return now.Sub(r.caughtAt) < liarMemory }

func (r *record) burden(now time.Time) int {
	if r.isCaught(now) {
		return caughtBurden
	}
	return int(math.Round(r.doubt.at(now, faultMemory)))
}

// isWary reports whether some relay has lately been caught. Liars seldom come alone.
func (c *Client) isWary(now time.Time) bool {
	return slices.ContainsFunc(c.links, func(l *link) bool { return now.Sub(l.node.record.caughtAt) < suspicionTime })
}

// isInBacklog reports whether a submission would have to wait whoever had it, so that more copies would only be more work.
func (c *Client) isInBacklog(s *submission, now time.Time) bool {
	return c.cadence.isDown(now) || !s.express && c.patience.isCongested(now)
}

// secondersWanted returns how many relays should now second a word.
func (c *Client) secondersWanted(now time.Time) int {
	switch {
	case c.isWary(now):
		return seconders
	case !c.cadence.missCostsTwo():
		return 0
	case c.areRelaysBusy(now):
		return min(seconders, max(len(c.candidates)/busyRelaysPerSeconder, 1))
	}
	return seconders
}

// isMereWord reports whether a copy has been called replicated by a relay that needs seconding. The desk's own node needs none. An
// observer speaks before any batch is made, so a second one would have the submission batched again, and its own client does the seconding.
func (held relayCopy) isMereWord() bool {
	return held.replicated && !held.link.node.Own && held.link.validator < stake.MaxValidators
}

// haveSeconded sends each submission whose turn has come to its next seconder. A catch or a slow block also counts for the
// words that were given before it, since the next block may be about to miss those.
func (c *Client) haveSeconded(now time.Time) {
	if len(c.queue) == 0 {
		return
	}
	wanted := c.secondersWanted(now)
	for _, s := range c.queue {
		if c.isInBacklog(s, now) {
			continue
		}
		if s.seconders < wanted && slices.ContainsFunc(s.copies, relayCopy.isMereWord) {
			s.seconders = wanted
		}
		// What was sent after the newest block was made is in none that its tail has yet to read.
		if s.lacksSeconder() && c.hasHadItsSay(s.copies[len(s.copies)-1], now) && (s.sentAt.After(c.cadence.madeAt) || !c.awaitsTail(s)) {
			sentAt := s.sentAt
			c.sendCopy(s, now)
			s.sentAt = sentAt // Or liars could put the next block's verdict off, by speaking in turn.
		}
	}
}

func (s *submission) lacksSeconder() bool {
	return s.seconders > 0 && s.outstanding > 0 && !s.isDisputed() && len(s.copies) < mostSeconded && !s.isOverdue() && count(s.copies, relayCopy.counts) <= s.seconders
}

// hasHadItsSay reports whether to go on to the next relay. A new batch is first given time to reach that one, which would
// otherwise make another. It takes longer if it was slow to reach a few relays, or if votes are slow.
func (c *Client) hasHadItsSay(held relayCopy, now time.Time) bool {
	if held.replicated {
		return !held.isOwed && !held.wasNew || now.Sub(held.saidAt) >= min(max(held.saidAt.Sub(held.sent)/2, c.cadence.decisions[0]/4), longestSpread)
	}
	return now.After(held.spreadBy) && now.Sub(held.sent) > c.replicationTime(now)
}

// weighWords is called as a relay says that its copy is replicated. If that took it a while, it lacked what others had called so.
func (c *Client) weighWords(s *submission, last *relayCopy, now time.Time) {
	if c.isInBacklog(s, now) {
		return
	}
	last.wasNew = now.Sub(last.sent) > last.link.shortestTrip+last.link.lateness(now)+c.slack+doubtTime
	borneOut := 0.0
	if c.isWary(now) { // Otherwise it would only gather the desk's envelopes at fewer relays.
		borneOut = trustBurden
	}
	for i := range s.copies {
		switch held := &s.copies[i]; {
		case !held.replicated || held.wasLacked || held.saidAt.After(last.sent):
		case last.wasNew:
			held.wasLacked = true
			held.link.node.record.note(doubtBurden, now)
			c.catchIfFalse(*held, now)
		case held.isOwed || held.wasNew: // Any liar can say that it has what others have spread.
			held.link.node.record.note(borneOut, now)
		}
	}
}

func (c *Client) catchIfFalse(held relayCopy, now time.Time) {
	if !held.wasLacked || !held.wasMissed {
		return
	}
	held.link.node.record.caughtAt, held.link.missedAt = now, now
	caught := slices.DeleteFunc(slices.Clone(c.links), func(l *link) bool { return !l.node.record.isCaught(now) })
	if len(caught) > mostCaught {
		slices.MinFunc(caught, func(a, b *link) int { return a.node.record.caughtAt.Compare(b.node.record.caughtAt) }).node.record = record{}
	}
}
