package client

import (
	"fmt"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/internal/protocol/access"
	"github.com/tidewater-clearing/tidewater/internal/testkit/bubble"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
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
