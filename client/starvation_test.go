package client

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAClientThatWasItselfHeldUpBlamesNoRelayForAWhile(t *testing.T) {
	c, now := offlineClient(), time.Now()
	c.noteReview(now)
	c.sendCopy(c.enqueue(t), now)
	holder := c.queue[0].copies[0].link
	holder.hangUp = func() {}
	review := func(after time.Duration) {
		now = now.Add(after)
		c.noteReview(now)
		c.reviewLinks(now)
	}
	if review(time.Second); !holder.working {
		t.Error("the relay is blamed for the second in which the client did not run")
	}
	for range answerTimeout / 2 / reviewInterval {
		review(reviewInterval)
	}
	if holder.working {
		t.Error("the relay is still excused")
	}
}

// The relay's answer may have been waiting all that time. This is bug 752.
func TestAClientThatHasStoodStillKeepsItsLinks(t *testing.T) {
	for _, still := range []time.Duration{9 * time.Second, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			c := offlineClient()
			holder := c.links[0]
			holder.hangUp, c.links, c.candidates = func() {}, c.links[:1], c.candidates[:1]
			c.review()
			time.Sleep(still)
			for range answerTimeout * 4 / 5 / reviewInterval {
				c.review()
				time.Sleep(reviewInterval)
			}
			if holder.dropped {
				t.Fatalf("after standing still for %v, it gives the relay less than %v", still, answerTimeout)
			}
			for i := answerTimeout / reviewInterval; i > 0 && !holder.dropped; i-- {
				c.review()
				time.Sleep(reviewInterval)
			}
			if !holder.dropped {
				t.Error("it never gives the relay up")
			}
		})
	}
}
