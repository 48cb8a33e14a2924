package client

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/bubble"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

func TestABacklogIsNotSentAgainAndAgainToRelaysThatAreFull(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startChain(t, 4)
		var offers atomic.Int64
		for _, node := range chain.Nodes {
			node.AtPool = func([][]byte) { offers.Add(1) }
		}
		d := startBusyDesk(t, chain, nodesOf(chain))
		time.Sleep(2 * pingInterval)
		for _, node := range chain.Nodes {
			node.Fail(apitest.Overloaded)
		}
		before, full := offers.Load(), 20*time.Second
		time.AfterFunc(full, func() {
			if refused := offers.Load() - before; refused > int64(len(chain.Nodes)) {
				t.Errorf("%d relays refused one envelope %d times", len(chain.Nodes), refused)
			}
			chain.Nodes[2].Fail(apitest.None)
		})
		if took := d.settle(d.transfers("", 2*quietLimit)...); took > full+roomInterval+3*testInterval {
			t.Errorf("the backlog waited %v after there was room", took-full)
		}
	})
}

// answerFor reviews an offline client for a while. Its relays answer each request after a delay, and are full or not.
// It counts the submissions, the questions and the pings.
func (c *Client) answerFor(now *time.Time, length, delay time.Duration, full bool) (submissions, questions, pings int) {
	for end := now.Add(length); now.Before(end); *now = now.Add(reviewInterval) {
		c.reviewLinks(*now)
		c.reviewSubmissions(*now)
		for _, l := range c.links {
			for len(l.unacknowledged) > 0 && now.Sub(l.unacknowledged[0].sent) >= delay {
				request, answer := <-l.outgoing, &v1.Acknowledgement{Full: full}
				switch {
				case request.Submission > 0:
					submissions++
				case request.Room != nil:
					questions++
				default:
					pings++
				}
				if full {
					answer.Retry = new(v1.RetryLater)
				}
				must.Get(c.acknowledge(l, answer, *now))
				c.onReplicated(l, request.Submission)
			}
		}
	}
	return submissions, questions, pings
}

func clientWithAClock() (*Client, *time.Time) {
	c, now := offlineClient(), new(time.UnixMilli(1_800_000_000_000))
	c.simulation = &Simulation{Now: func() time.Time { return *now }, Random: rand.New(rand.NewPCG(1, 0))}
	c.crowdOfLinks(poolSize)
	return c, now
}

func TestABacklogCostsFullRelaysNextToNothingAndLeavesSoonAfterTheyHaveRoom(t *testing.T) {
	c, now := clientWithAClock()
	c.options.Copies = 1
	for range 3 {
		*now = now.Add(2 * modelInterval)
		c.showBlock(*now, *now)
	}
	for range 500 {
		c.enqueue(t)
	}
	c.answerFor(now, modelInterval/2, reviewInterval, true)
	if submissions, questions, _ := c.answerFor(now, 4*time.Second, reviewInterval, true); submissions > 0 || questions > 4 || questions == 0 {
		t.Errorf("in 4 s the relays were sent %d submissions and %d questions", submissions, questions)
	}
	if submissions, _, _ := c.answerFor(now, 3*time.Second, reviewInterval, false); submissions != 500 {
		t.Errorf("%d of 500 were sent in the next 3 s", submissions)
	}
}

func TestRelaysThatAreAllSlowToAnswerGetNoMoreCopiesOrPings(t *testing.T) {
	const delay = 900 * time.Millisecond
	c, now := clientWithAClock()
	c.options.Copies = 1
	for _, l := range c.links {
		l.shortestTrip = time.Millisecond
	}
	c.answerFor(now, 2*delay, delay, false)
	for range 10 {
		c.enqueue(t)
		if submissions, _, pings := c.answerFor(now, 2*time.Second, delay, false); submissions != 1 || pings > poolSize {
			t.Fatalf("in 2 s they were sent %d copies of one submission, and %d pings", submissions, pings)
		}
	}
}

func TestOnlyBlocksThatFollowEachOtherWithoutABreakMakeTheClientPatient(t *testing.T) {
	const long = 3 * modelInterval / 2
	for name, test := range map[string]struct {
		made, learned [2]time.Duration
		want          bool
	}{
		"on time":                  {[2]time.Duration{modelInterval, modelInterval}, [2]time.Duration{modelInterval, modelInterval}, false},
		"one is late":              {[2]time.Duration{modelInterval, long}, [2]time.Duration{modelInterval, long}, false},
		"decided ever later":       {[2]time.Duration{modelInterval, modelInterval}, [2]time.Duration{long, long}, false},
		"dated late by a liar":     {[2]time.Duration{long, long}, [2]time.Duration{modelInterval, modelInterval}, false},
		"as fast as relays can go": {[2]time.Duration{long, long}, [2]time.Duration{long, long}, true},
	} {
		c, now := clientWithAClock()
		made := now.Add(-modelInterval)
		c.showBlock(made, *now)
		for i := range 2 {
			made, *now = made.Add(test.made[i]), now.Add(test.learned[i])
			c.showBlock(made, *now)
		}
		s := c.enqueue(t)
		c.sendCopy(s, c.frontier.madeAt.Add(-2*passMargin))
		if c.reviewSubmissions(*now); s.copies[0].link.passedOver == test.want || c.isCrowded() != test.want {
			t.Errorf("%s: the relay is passed over: %t", name, s.copies[0].link.passedOver)
		}
	}
}
