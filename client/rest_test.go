package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// enqueueFile has so many instructions, which can't be signed again.
func (c *Client) enqueueFile(t *testing.T, rows int) *submission {
	s := c.enqueue(t)
	s.items, s.outstanding, s.express = itemsOf(t.Context(), 0, rows), rows, rows < quietLimit
	for _, it := range s.items {
		it.fixed = true
	}
	return s
}

// copiesIn counts those that are sent in some time without a block, while every relay gives the same acknowledgement.
func (c *Client) copiesIn(span time.Duration, said func() *v1.Acknowledgement) (copies int) {
	for end := time.Now().Add(span); time.Now().Before(end); time.Sleep(reviewInterval) {
		c.countCopies()
		c.reviewSubmissions(time.Now())
		for _, l := range c.links {
			for len(l.unacknowledged) > 0 {
				if <-l.outgoing; l.unacknowledged[0].submission != nil {
					copies++
				}
				must.Get(c.onAcknowledgement(l, said()))
			}
		}
	}
	return copies
}

func stalledClient() *Client {
	c := offlineClient()
	c.crowdOfLinks(poolSize)
	for range 2 {
		time.Sleep(modelInterval)
		c.showBlock(time.Now().Add(-modelDecision), time.Now())
	}
	time.Sleep(20 * time.Second)
	return c
}

// A relay that has not seen the chain move since it started can't reject a retry, and asks for it again.
func TestInAStallOneRetryDoesNotHaveItsEnvelopeSentAgain(t *testing.T) {
	askAgain := func() *v1.Acknowledgement { return &v1.Acknowledgement{AskAgain: []uint32{0}} }
	for rows, most := range map[int]int{4096: 1, 2: 1, 1: poolSize + 12} {
		synctest.Test(t, func(t *testing.T) {
			c := stalledClient()
			c.enqueueFile(t, rows)
			if copies := c.copiesIn(time.Minute, askAgain); copies > most {
				t.Errorf("an envelope of %d was sent %d times", rows, copies)
			}
			if c.showBlock(time.Now().Add(-modelDecision), time.Now()); rows == 1 && c.copiesIn(2*reviewInterval, askAgain) == 0 {
				t.Error("it is not sent again once blocks come")
			}
		})
	}
}

func TestARejectedRowGoesToOtherRelaysOnceTheRestOfItsFileIsAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := offlineClient()
		c.crowdOfLinks(poolSize)
		s := c.enqueueFile(t, 4096)
		reject := func() *v1.Acknowledgement {
			return &v1.Acknowledgement{Rejections: map[uint32]*v1.FieldError{0: unknownKey}}
		}
		if copies := c.copiesIn(time.Second, reject); copies != 1 {
			t.Fatalf("the file was sent %d times", copies)
		}
		for _, it := range s.items[1:] {
			c.conclude(nil, s, it, nil, errNotNeeded)
		}
		if c.copiesIn(time.Second, reject); s.outstanding > 0 {
			t.Error("the rejected row has no verdict")
		}
	})
}

func TestTheOldestIsNotProbedJustBecauseOfAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, taken := stalledClient(), func() *v1.Acknowledgement { return new(v1.Acknowledgement) }
		c.enqueueFile(t, 4096)
		copies := c.copiesIn(20*time.Second, taken)
		c.showBlock(time.Now().Add(-modelDecision), time.Now())
		if copies += c.copiesIn(modelInterval, taken); copies != 1 {
			t.Errorf("it was sent %d times", copies)
		}
	})
}

func TestARelayThatHasJustReturnedGetsOneFileAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := stalledClient()
		c.links = c.links[:1]
		oldest, next := c.enqueueFile(t, 2048), c.enqueueFile(t, 2048)
		if c.reviewSubmissions(time.Now()); len(oldest.copies) != 1 || len(next.copies) != 0 {
			t.Errorf("they have %d and %d copies", len(oldest.copies), len(next.copies))
		}
	})
}
