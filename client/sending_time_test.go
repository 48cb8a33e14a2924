package client

import (
	"fmt"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/access"
	"github.com/tidewater-clearing/tidewater/internal/testkit/bubble"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/receipt"
)

func TestACallThatGivesItsTimeWaitsNoLongerThanItAsks(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startChain(t, 1)
		chain.Run(testInterval)
		c, held := warmClient(t, chain, nodesOf(chain)), chain.Transfer("held", 1)
		held.Schedule.Hold = true
		ctx, call := connect.NewClientContext(testContext(t))
		began := time.Now() // The bubble's clock is simulated.
		call.RequestHeader().Set(access.SentAtHeader, fmt.Sprint(began.Unix()+3))
		response := must.Get(c.Connect(nodesOf(chain)[0]).Service().Submit(ctx, &v1.SubmitRequest{Instructions: [][]byte{signedNow(chain, held).Encode()}, WaitMs: 6000}))
		if took := time.Since(began); took > 7*time.Second || response.Statuses[0].Stage != v1.Stage_STAGE_OPEN {
			t.Errorf("after %v it is at %v", took, response.Statuses[0].Stage)
		}
	})
}

// A relay hangs up on a message without a sending time, and so would each of the others in turn.
func TestPartOfAnEnvelopeIsSentAfreshWithItsSendingTime(t *testing.T) {
	const submittedAt = 1_700_000_000_000
	for index := range uint32(2) {
		c := offlineClient()
		items := itemsOf(t.Context(), 0, 2)
		items[0].submittedAt, items[1].submittedAt = submittedAt, submittedAt
		c.add(items, route{})
		open := c.queue[0]
		for _, it := range open.items {
			c.noteOpen(nil, open, it)
		}
		c.submitAfresh(open, []uint32{index})
		if got := c.queue[1].request(false).SentAtMs; got != submittedAt {
			t.Errorf("instruction %d is sent as of %d", index, got)
		}
	}
}

// Bug 1590.
func TestWhatHasWaitedInAQueueIsSignedAsOfItsOwnTime(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startChain(t, 1)
		chain.Run(testInterval)
		c, now := warmClient(t, chain, nodesOf(chain)), time.Now()
		ages, receipts := []time.Duration{0, time.Hour, 0, time.Minute, 48 * time.Hour, -time.Hour}, make(chan *receipt.Receipt, 6)
		for i, age := range ages {
			in := &instruction.Instruction{Kind: instruction.Release, By: 1, Ref: fmt.Sprint("R-", i), Target: fmt.Sprint(age)}
			must.Succeed(t, c.SubmitAsOf(testContext(t), in, now.Add(-age), func(r *receipt.Receipt, err error) { receipts <- must.Get(r, err) }, SignWith(ledgertest.Signer(1, 0))))
		}
		for range ages {
			in := (<-receipts).Instruction
			if want := now.Add(-max(0, must.Get(time.ParseDuration(in.Target)))).UnixMilli(); in.SignedAt() != want {
				t.Errorf("what has waited for %s is signed %d ms off", in.Target, in.SignedAt()-want)
			}
		}
	})
}
