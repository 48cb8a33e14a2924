package client

import (
	"slices"
	"sync"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// An instruction that has had a step is in the ledger, and may stay open for weeks. No relay is at fault for that. So
// once all of a submission's items have had a step or an ending, the submission is "awaiting settlement". It leaves the
// queue by which relays are judged, and its list of copies now only says which relays will send the endings.
//
// Unless a tail finds its endings, such a submission is sent again if those relays fail. In case the present ones are withholding an ending, it also goes
// to one more relay each second, until those that hold it are credible or the whole pool does.
// There may be a million such items, and a relay must check each whole envelope again. So such a precaution goes only
// to a relay that is idle, and the relays' own speed sets a pace that leaves them free for new instructions.

const (
	// It takes reviewsPerRound to look at all the submissions that await settlement, and none looks at over awaitingPerReview.
	reviewsPerRound, awaitingPerReview = 8, 1024
	// resendsPerReview is how many items one review may send again, on average: 40,000 a second.
	resendsPerReview = 1024
	// renewalCost slows down renewals, which never end: each item counts as 64 against resendsPerReview.
	renewalCost = 64
	// A relay gets a copy only while it has fewer instructions than this in hand, since each may have it read old blocks while
	// new ones wait. The first is for a copy that is only a precaution.
	idleWindow, recallWindow = 256, 512
)

// A settlementWatch holds the submissions that are awaiting settlement. They stay in submissionTracker.submissions too.
type settlementWatch struct {
	awaitingSettlement []*submission
	awaitedItems       int // the items that await settlement, in any submission
	nextToReview       int
	abandoned          []abandonment
	// resends is how many more items may be sent again. Each review tops it up, to at most resendsPerReview. A large
	// submission may take it below zero.
	resends int
}

func (w *settlementWatch) countAwaited(s *submission, change int) {
	s.awaitingSettlement += change
	w.awaitedItems += change
}

// OnStep has each step of the instruction passed to a function, in order and before the ending. Like Submit's done, the
// function is called on one of the client's goroutines, which it must not hold up. If several steps happen while no
// relay has the instruction from this client, only the newest of them is passed on. To have every step, use Outcomes.
func OnStep(each func(receipt.Step)) SubmitOption {
	return func(o *submitOptions) { o.onStep = each }
}

// A stepSequencer passes an item's steps to the caller in the ledger's order, each at most once and
// none after the ending, although several relays bring them at the same time.
type stepSequencer struct {
	mutex  sync.Mutex
	onStep func(receipt.Step)
	height uint64
	order  uint32
	ended  bool
}

func (s *stepSequencer) pass(r *receipt.Receipt) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if step, _ := r.Step(); !s.ended && (r.Height > s.height || r.Height == s.height && r.Order > s.order) {
		s.height, s.order = r.Height, r.Order
		s.onStep(step)
	}
}

func (s *stepSequencer) end() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.ended = true
}

// noteOpen records that the ledger holds an instruction which has yet to settle. That may take weeks,
// so we no longer judge a relay by how soon it sends the final receipt.
func (c *Client) noteOpen(answers []answer, s *submission, it *item) []answer {
	if it.noteGap(); it.answered.Load() || it.awaitingSettlement {
		return answers
	}
	it.awaitingSettlement = true
	c.countAwaited(s, 1)
	return append(answers, c.leaveQueue(s, it))
}

func (c *Client) awaitSettlement(s *submission, now time.Time) {
	s.openedAt, s.extraCopies, c.awaitingSettlement = now, 0, append(c.awaitingSettlement, s)
}

// reviewAwaiting looks at the next few submissions that are awaiting settlement. It drops the items that callers have
// given up on, and sends a submission again if no working relay has it, or if all that have it may be liars. Any other
// may be renewed, but only while none of resendsPerReview has been spent.
func (c *Client) reviewAwaiting(answers []answer, now time.Time) []answer {
	c.resends = min(c.resends+resendsPerReview, resendsPerReview)
	spare := c.resends == resendsPerReview
	for range min(awaitingPerReview, (len(c.awaitingSettlement)+reviewsPerRound-1)/reviewsPerRound) {
		c.nextToReview %= len(c.awaitingSettlement)
		s := c.awaitingSettlement[c.nextToReview]
		if s.awaitingSettlement == 0 {
			c.awaitingSettlement[c.nextToReview] = c.awaitingSettlement[len(c.awaitingSettlement)-1]
			c.awaitingSettlement = slices.Delete(c.awaitingSettlement, len(c.awaitingSettlement)-1, len(c.awaitingSettlement))
			continue
		}
		c.nextToReview++
		s.copies = slices.DeleteFunc(s.copies, func(held relayCopy) bool { return held.link.dropped })
		s.withdrawDeferred(now)
		switch {
		case s.isTailed():
			s.copies = nil
		case c.backlogged:
		case s.isUrgent(now):
			c.sendCopy(s, now)
		case len(c.followers(s, now)) == 0:
			if c.resends > 0 && c.sendCopy(s, now) {
				c.resends, spare = c.resends-len(s.items), false
			}
		case c.lacksHonestHolder(s, now) && c.sendCopy(s, now):
		case spare && c.renew(s, now):
			c.resends, spare = c.resends-renewalCost*len(s.items), false
		}
	}
	return c.reviewAbandoned(answers)
}

// lacksHonestHolder reports whether all the relays that hold a submission may be liars, and the newest has had widenTime.
func (c *Client) lacksHonestHolder(s *submission, now time.Time) bool {
	if len(s.copies) >= len(c.links) || now.Sub(s.copies[len(s.copies)-1].sent) <= widenTime {
		return false
	}
	return !c.credible(c.followers(s, now))
}

// followers returns the relays that are expected to send a submission's endings. One that is only late still counts for
// a while: it may be executing those very trades, and so are the relays that would be sent them instead. The more there
// are to send, the longer that while.
func (c *Client) followers(s *submission, now time.Time) (relays stake.Set) {
	patience := min(time.Duration(c.awaitedItems)*patiencePerItem, answerTimeout)
	for _, held := range s.copies {
		l := held.link
		if held.live() || !held.rejected && l.silence(now) < patience/4 && now.Sub(l.workedAt) < patience {
			relays.Add(l.validator)
		}
	}
	return relays
}

// renew sends a submission to one more relay if it has only one copy. Otherwise it moves the oldest
// copy to another relay, once that copy is older than renewTime. It reports whether it sent anything.
func (c *Client) renew(s *submission, now time.Time) bool {
	if len(s.copies) >= min(2, len(c.links)) {
		if now.Sub(s.copies[0].sent) < renewTime {
			return false
		}
		s.withdraw(s.copies[0].link)
	}
	return c.sendCopy(s, now)
}

// submitAfresh moves items that were awaiting settlement into a new submission of the same envelopes, because a relay has
// rejected them. The rules in rejections.go then decide whom to believe.
func (c *Client) submitAfresh(s *submission, indexes []uint32) {
	if len(indexes) == 0 {
		return
	}
	fresh := &submission{sender: s.sender, envelopes: s.envelopes, items: slices.Repeat([]*item{unwanted}, len(s.items))}
	awaiting := s.awaitingSettlement
	for _, index := range indexes {
		if it := s.items[index]; !it.answered.Swap(true) {
			it.leaveTail()
			c.countAwaited(s, -1)
			fresh.items[index] = it.successor()
			fresh.items[index].releasedSlot = true
		}
	}
	if s.awaitingSettlement < awaiting {
		c.forgetIfDone(s)
		c.enter(fresh)
	}
}

// roomForOpen is how many instructions a relay may have in hand and still get a copy, or 0 for any number.
func (s *submission) roomForOpen(now time.Time) int {
	switch {
	case s.isFollowed():
		return idleWindow
	case s.outstanding == 0 && !s.isUrgent(now):
		return recallWindow
	}
	return 0
}

// isUrgent reports whether a submission has only just opened, and no working relay owes its endings. It then waits behind
// none of the older ones.
func (s *submission) isUrgent(now time.Time) bool {
	return now.Sub(s.openedAt) < freshTime && !s.isFollowed()
}

// isFollowed reports whether a working relay owes the endings of a submission that waits for nothing else. Any further
// copy is then only a precaution.
func (s *submission) isFollowed() bool {
	return s.outstanding == 0 && slices.ContainsFunc(s.copies, relayCopy.live)
}
