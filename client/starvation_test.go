package client

import (
	"testing"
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
