package client

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/must"
	"github.com/tidewater-clearing/tidewater/internal/validator/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/validator/ledger/ledgertest"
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
	t.Parallel()
	chain := apitest.Start(t, 3)
	c := warmClient(t, chain, nodesOf(chain))
	chain.Run(testInterval)
	s := submitHeld(t, c, chain)
	c.mutex.Lock()
	queued, outstanding := slices.ContainsFunc(c.queue, func(s *submission) bool { return s.outstanding > 0 }), len(c.slots)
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
}

func TestAnEndingComesThoughTheRelaysThatOwedItHaveFailed(t *testing.T) {
	t.Parallel()
	for _, fault := range []apitest.Fault{apitest.Killed, apitest.Paused, apitest.CutOff} {
		t.Run(string(fault), func(t *testing.T) {
			t.Parallel()
			chain := apitest.Start(t, 4)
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
		})
	}
}

func TestAnEndingThatIsWithheldIsAskedForElsewhere(t *testing.T) {
	t.Parallel()
	chain := apitest.Start(t, 3)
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
}

func TestAPrunedStepIsAReasonToWait(t *testing.T) {
	t.Parallel()
	chain := apitest.Start(t, 2)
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
}

// prunedSteps answers a retry as a node does that no longer has its step.
var prunedSteps = lie{response: func(response *v1.SettleResponse) {
	if final := response.GetFinal(); final != nil {
		final.Receipts = slices.DeleteFunc(final.Receipts, func(r *v1.SubmissionReceipt) bool {
			return !instruction.Outcome(r.Inclusion[1]).Ended()
		})
	}
	if acknowledgement := response.GetAcknowledgement(); acknowledgement.GetSubmission() > 0 {
		acknowledgement.Pruned, acknowledgement.Open = []uint32{0}, []uint32{0}
	}
}}
