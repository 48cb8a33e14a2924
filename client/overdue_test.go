package client

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/bubble"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// submitOverdue returns a chain whose time is a minute behind, and whose node batches whatever it is sent, as a faulty
// one would. The client has been given a transfer that expired 20 s ago, and its answer comes on the channel.
func submitOverdue(ctx context.Context, t *testing.T) (*apitest.Chain, *Client, <-chan reply[*receipt.Ending]) {
	chain := startChain(t, 1)
	chain.Lag = time.Minute
	c, late, answers := warmClient(t, chain, nodesOf(chain)), chain.Transfer("late", 1), make(chan reply[*receipt.Ending], 1)
	late.Expiry, late.Signatures = time.Now().Add(-20*time.Second).UnixMilli(), nil
	must.Do(c.Submit(ctx, signedBy(chain, late, payer), func(r *receipt.Ending, err error) { answers <- reply[*receipt.Ending]{r, err} }))
	return chain, c, answers
}

func TestWhatHasExpiredIsSentOnlyOnceTheChainsTimeHasPassedThat(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain, c, answers := submitOverdue(testContext(t), t)
		stop := chain.Run(testInterval)
		must.Get(c.Transfer(testContext(t), chain.Transfer("timely", 1)))
		stop()
		chain.Lag = 0
		chain.Run(testInterval)
		if late := <-answers; late.err != nil || late.answer.Outcome != instruction.Expired {
			t.Errorf("got %+v, %v", late.answer, late.err)
		}
	})
}

func TestWhatIsKeptBackIsAnsweredWhenNobodyWaitsAnyMore(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		_, _, abandoned := submitOverdue(ctx, t)
		_, c, closed := submitOverdue(t.Context(), t)
		cancel()
		c.Close()
		if first, second := (<-abandoned).err, (<-closed).err; !errors.Is(first, context.Canceled) || !errors.Is(second, ErrClosed) {
			t.Errorf("got %v and %v", first, second)
		}
	})
}
