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

// Bug 1851.
func TestAReleaseInABacklogIsNotSignedWithALaterRowsTime(t *testing.T) {
	c, now := offlineClient(), time.UnixMilli(1_800_000_000_000)
	c.ctx, c.network = t.Context(), c.table.network
	c.simulation = &Simulation{Now: func() time.Time { return now }, After: func(time.Duration, func()) {}}
	given := map[string]int64{}
	for i, kind := range []instruction.Kind{instruction.Cancel, instruction.Release, instruction.Cancel, instruction.Release, instruction.Cancel} {
		in := &instruction.Instruction{Kind: kind, By: 1, Ref: fmt.Sprint(i), Target: fmt.Sprint("T", i)}
		must.Succeed(t, c.Submit(t.Context(), in, func(*receipt.Ending, error) {}, SignWith(payer)))
		given[in.Ref], now = now.UnixMilli(), now.Add(5*time.Second)
	}
	sealed, _ := c.seal(c.overtaking.unsealed[0].items)
	for _, it := range sealed {
		if in := it.instruction(); in.SignedAt() < given[in.Ref] || in.Kind == instruction.Release && in.SignedAt() != given[in.Ref] {
			t.Errorf("row %s is signed %d ms late", in.Ref, in.SignedAt()-given[in.Ref])
		}
	}
	if len(sealed) != len(given) {
		t.Errorf("%d are sealed", len(sealed))
	}
}

// Bug 1850. With no block since, what has waited in a queue is withheld.
func TestAnOldHoldIsWithheldOnlyBehindItsOwnTrade(t *testing.T) {
	c, now := offlineClient(), time.UnixMilli(1_800_000_000_000)
	c.ctx, c.network = t.Context(), c.table.network
	c.simulation = &Simulation{Now: func() time.Time { return now }, After: func(time.Duration, func()) {}}
	for _, in := range []instruction.Instruction{
		{Kind: instruction.Release, By: 1, Ref: "R", Target: "T"}, {Kind: instruction.Hold, By: 1, Ref: "H", Target: "T"}, {Kind: instruction.Hold, By: 1, Ref: "G", Target: "U"},
	} {
		must.Succeed(t, c.SubmitAsOf(t.Context(), &in, now.Add(-time.Hour), func(*receipt.Receipt, error) {}, SignWith(payer)))
	}
	withheld := ""
	for _, each := range c.withheld {
		withheld += each.draft.Ref
	}
	if withheld != "RH" {
		t.Errorf("it withholds %q", withheld)
	}
}
