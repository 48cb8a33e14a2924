package client

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/testkit/bubble"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// A callbackLog is the receipts that one instruction's callbacks have been given.
type callbackLog struct {
	mutex sync.Mutex
	told  []string
}

func (s *callbackLog) add(text string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.told = append(s.told, text)
}

func (s *callbackLog) all() []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.told)
}

func (s *callbackLog) await(t *testing.T, want ...string) {
	t.Helper()
	eventually(t, want[len(want)-1], func() bool {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if len(s.told) >= len(want) && !slices.Equal(s.told, want) {
			t.Fatalf("told %q, want %q", s.told, want)
		}
		return len(s.told) == len(want)
	})
}

var holder = ledgertest.Signer(1, 0)

// submitHeld submits a transfer that stays open until it is released.
func submitHeld(t *testing.T, c *Client, chain *apitest.Chain) *callbackLog {
	s := follow(t, c, chain)
	s.await(t, "step: on hold")
	return s
}

func follow(t *testing.T, c *Client, chain *apitest.Chain) *callbackLog {
	in, s := chain.Transfer("held", 1), new(callbackLog)
	in.Schedule.Hold = true
	in.Sign(chain.ID, holder)
	must.Succeed(t, c.Submit(testContext(t), in, func(r *receipt.Ending, err error) {
		if err != nil {
			s.add(err.Error())
		} else {
			s.add("ending: " + r.Outcome.String())
		}
	}, OnStep(func(step receipt.Step) { s.add("step: " + step.Outcome.String()) })))
	return s
}

func release(chain *apitest.Chain) {
	in := instruction.Instruction{Kind: instruction.Release, Ref: "release", By: 1, Target: "held", Expiry: 1 << 50}
	in.Sign(chain.ID, holder)
	chain.Offer(in.Encode())
}

func TestAnOpenTradeIsNoRelaysFault(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startChain(t, 3)
		c := warmClient(t, chain, nodesOf(chain))
		chain.Run(testInterval)
		s := submitHeld(t, c, chain)
		c.mutex.Lock()
		queued, outstanding := slices.ContainsFunc(c.queue, func(s *submission) bool { return s.outstanding > 0 }), c.slotsTaken()
		c.mutex.Unlock()
		if queued || outstanding > 0 {
			t.Errorf("relays are still judged by it: %t; it takes up room: %t", queued, outstanding > 0)
		}
		status := must.Get(c.Status(testContext(t), holder, "held"))
		if status.Stage != v1.Stage_STAGE_OPEN || status.Receipt.Outcome != instruction.OnHold {
			t.Errorf("its status is %+v", status)
		}
		again := submitHeld(t, c, chain) // A retry gets the newest step, and waits too.
		release(chain)
		s.await(t, "step: on hold", "ending: settled")
		again.await(t, "step: on hold", "ending: settled")
		eventually(t, "nothing is kept", func() bool {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			return len(c.awaitingSettlement)+len(c.submissions) == 0
		})
	})
}

func TestAnEndingComesThoughTheRelaysThatOwedItHaveFailed(t *testing.T) {
	t.Parallel()
	for _, fault := range []apitest.Fault{apitest.Killed, apitest.Paused, apitest.CutOff} {
		t.Run(string(fault), bubble.Test(func(t *testing.T) {
			chain := startChain(t, 4)
			c := warmClient(t, chain, nodesOf(chain))
			chain.Nodes[0].Fail(apitest.Overloaded) // so that it gets no copy
			chain.Run(testInterval)
			s := submitHeld(t, c, chain)
			for _, node := range chain.Nodes[1:] {
				node.Fail(fault)
			}
			chain.Nodes[0].Fail(apitest.None)
			release(chain)
			s.await(t, "step: on hold", "ending: settled")
		}))
	}
}

func TestAnEndingThatIsWithheldIsAskedForElsewhere(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startChain(t, 3)
		c := warmClient(t, chain, nodesOf(chain))
		chain.Run(testInterval)
		s := submitHeld(t, c, chain)
		c.mutex.Lock()
		// Under another number, the relays' receipts no longer reach it. And its copies grow old.
		awaitingSettlement := c.awaitingSettlement[0]
		delete(c.submissions, awaitingSettlement.number)
		c.lastNumber++
		awaitingSettlement.number, c.submissions[c.lastNumber] = c.lastNumber, awaitingSettlement
		for i := range awaitingSettlement.copies {
			awaitingSettlement.copies[i].sent = time.Now().Add(-renewTime)
		}
		c.mutex.Unlock()
		release(chain)
		s.await(t, "step: on hold", "ending: settled")
	})
}

func TestAPrunedStepIsAReasonToWait(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startChain(t, 2)
		chain.Run(testInterval)
		submitHeld(t, warmClient(t, chain, nodesOf(chain)), chain)
		c := warmClient(t, chain, []Node{startLiar(t, chain, 0, prunedSteps), startLiar(t, chain, 1, prunedSteps)})
		s := follow(t, c, chain)
		eventually(t, "it awaits settlement", func() bool {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			return len(c.awaitingSettlement) > 0
		})
		release(chain)
		s.await(t, "ending: settled")
	})
}

// prunedSteps answers a retry as a node does that no longer has its step.
var prunedSteps = lie{response: func(response *v1.SettleResponse) {
	if proof := response.GetFinal().GetShared(); proof != nil && !instruction.Outcome(proof.Leaves[1]).Ended() {
		response.GetFinal().Shared = nil
	}
	if acknowledgement := response.GetAcknowledgement(); acknowledgement.GetSubmission() > 0 {
		acknowledgement.Open = []uint32{0}
	}
}}

// Two relays of seven have the trade's copies, and may both withhold its ending. A third makes sure of an honest one.
func TestAnOpenTradeSoonGoesToRelaysOfWhichOneMustBeHonest(t *testing.T) {
	c, began := offlineClient(), time.Now()
	c.table.network.Table = must.Get(stake.NewTable(slices.Repeat([]uint64{1}, 7)))
	c.crowdOfLinks(7)
	s := c.enqueue(t)
	c.sendCopy(s, began)
	c.sendCopy(s, began)
	c.noteOpen(nil, s, s.items[0])
	for _, step := range []struct {
		after  time.Duration
		copies int
	}{{widenTime / 2, 2}, {2 * widenTime, 3}, {renewTime / 2, 3}, {2 * renewTime, 3}} {
		for range 100 {
			c.reviewAwaiting(nil, began.Add(step.after))
		}
		if len(s.copies) != step.copies {
			t.Errorf("after %v it has %d copies, not %d", step.after, len(s.copies), step.copies)
		}
	}
}

// openTrades gives a client of seven equal relays 30,000 open trades, each at two of them.
func openTrades(t *testing.T, now time.Time) *Client {
	c := offlineClient()
	c.table.network.Table = must.Get(stake.NewTable(slices.Repeat([]uint64{1}, 7)))
	c.crowdOfLinks(7)
	for range 300 {
		s := c.enqueue(t)
		for len(s.items) < 100 {
			s.items, s.outstanding = append(s.items, itemsOf(t.Context(), 0, 1)...), s.outstanding+1
		}
		c.sendCopy(s, now)
		c.sendCopy(s, now)
		for _, it := range s.items {
			c.noteOpen(nil, s, it)
		}
	}
	return c
}

// A countedContext counts how often it is asked whether it has ended.
type countedContext struct {
	context.Context
	asked int
}

func (c *countedContext) Err() error {
	c.asked++
	return c.Context.Err()
}

// holdOpen gives an offline client full submissions of open trades, each at both of its relays.
func (c *Client) holdOpen(ctx context.Context, submissions int) {
	for range submissions {
		c.lastNumber++
		s := &submission{number: c.lastNumber, outstanding: 1024}
		c.submissions[s.number] = s
		for range 1024 {
			s.items = append(s.items, itemsOf(ctx, 0, 1)...)
		}
		c.watchContexts(s)
		for _, l := range c.links {
			s.copies = append(s.copies, relayCopy{link: l, sent: time.Now(), replicated: true})
		}
		for _, it := range s.items {
			c.noteOpen(nil, s, it)
		}
	}
}

func TestReviewsLookAtNoOpenTradeUntilItsCallerGivesUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		c, counted := offlineClient(), &countedContext{Context: ctx}
		c.holdOpen(t.Context(), 1)
		c.holdOpen(counted, 20)
		if answers := c.reviewAwaiting(nil, time.Now()); len(answers) > 0 || counted.asked > 0 {
			t.Fatalf("a review gave %d answers, and looked at %d contexts", len(answers), counted.asked)
		}
		cancel()
		synctest.Wait()
		var answered []int
		for range 4 {
			answered = append(answered, len(c.reviewAwaiting(nil, time.Now())))
		}
		if !slices.Equal(answered, []int{8192, 8192, 4096, 0}) || len(c.submissions) != 1 {
			t.Errorf("reviews answered %v trades, and left %d submissions", answered, len(c.submissions))
		}
	})
}

func BenchmarkAReviewOfAMillionOpenTrades(b *testing.B) {
	c := offlineClient()
	c.holdOpen(b.Context(), 1024)
	for b.Loop() {
		c.reviewAwaiting(nil, time.Now())
	}
}

func TestCopiesOfOpenTradesLeaveRoomForNewInstructions(t *testing.T) {
	began := time.Now()
	c := openTrades(t, began)
	for _, l := range c.links {
		l.unacknowledged = nil
	}
	for range 100 {
		c.reviewAwaiting(nil, began.Add(2*widenTime))
	}
	for _, l := range c.links {
		if l.inHand() > window/4 {
			t.Errorf("relay %d has %d copies to check before anything new", l.validator, l.inHand())
		}
	}
}

// A desk has opened a day's trades at once, and any of them may settle in the next block.
func TestManyOpenTradesSoonGoToRelaysOfWhichOneMustBeHonest(t *testing.T) {
	began := time.Now()
	c := openTrades(t, began)
	for after := time.Duration(0); after < 10*time.Second; after += reviewInterval {
		for _, l := range c.links {
			l.unreplicated, l.unacknowledged, l.outgoing = 0, nil, make(chan outgoing, maxUnacknowledged)
		}
		c.reviewAwaiting(nil, began.Add(after))
	}
	exposed := slices.DeleteFunc(c.awaitingSettlement, func(s *submission) bool { return len(s.copies) > 2 })
	if len(exposed) > 0 {
		t.Errorf("after 10 s, %d of 30,000 trades are only at relays that may all lie", 100*len(exposed))
	}
}

// A relay that has no room to note who is owed a receipt says so, and then sends none.
func TestAReceiptComesFromARelayThatMustBeAskedAgain(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startChain(t, 1)
		c := warmClient(t, chain, []Node{startLiar(t, chain, 0, lie{response: func(response *v1.SettleResponse) {
			if acknowledgement := response.GetAcknowledgement(); acknowledgement.GetSubmission() > 0 {
				acknowledgement.AskAgain = []uint32{0}
			} else if final := response.GetFinal(); final.GetComplete() {
				final.Shared = nil
			}
		}})})
		wait := submitMany(t, c, chain, "", 1)
		eventually(t, "it is sent", func() bool { return submitted(chain) > 0 })
		chain.Step()
		chain.Step()
		wait()
	})
}

func TestAwaitGetsAReceiptThoughOtherCallsHaveEveryPlaceForWaiting(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startPaid(t, 1)
		c, answered := warmClient(t, chain, nodesOf(chain)), make(chan error, 17)
		hog, request := c.Connect(nodesOf(chain)[0]), &v1.GetStatusRequest{Refs: slices.Repeat([]string{"never"}, 1024), WaitMs: 60_000}
		for range cap(answered) {
			call := must.Get(hog.as(t.Context(), ledgertest.Signer(2, 0)))
			go func() {
				_, err := hog.service().GetStatus(call, request)
				answered <- err
			}()
		}
		<-answered // It found no place.
		ctx, cancel := context.WithTimeout(t.Context(), testTimeout/2)
		defer cancel()
		if _, err := c.Await(ctx, payer, "first"); err != nil {
			t.Error(err)
		}
	})
}

func TestRelaysThatAreBusyWithADaysTradesKeepThemAndOthersGetThemOneAtATime(t *testing.T) {
	c, began := offlineClient(), time.Now().Add(freshTime+time.Second)
	c.holdOpen(t.Context(), 30)
	c.crowdOfLinks(3)
	for _, l := range c.links[:2] {
		l.working, l.workedAt = false, began
	}
	c.table.network.Table = must.Get(stake.NewTable([]uint64{1, 1, 1}))
	for want, after := range []time.Duration{answerTimeout / 2, answerTimeout} {
		for range 100 {
			c.reviewAwaiting(nil, began.Add(after))
		}
		if sent := len(c.links[2].unacknowledged); sent != want {
			t.Errorf("after %v, the third relay has been sent %d", after, sent)
		}
	}
	c.holdOpen(t.Context(), 1)
	fresh, now := c.submissions[c.lastNumber], began.Add(answerTimeout)
	fresh.openedAt, fresh.copies = now, fresh.copies[:2]
	for range 2 * reviewsPerRound {
		c.reviewAwaiting(nil, now)
	}
	if fresh.copyAt(c.links[2]) == nil {
		t.Error("trades that have just opened wait behind the old ones")
	}
}
