package client

import (
	"context"
	"errors"
	"strings"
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

// The chain lags by too little for a draft to be withheld as such.
func TestWhatHasOnlyJustExpiredIsWithheldToo(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startChain(t, 1)
		c, late := warmClient(t, chain, nodesOf(chain)), chain.Transfer("late", 1)
		c.mutex.Lock()
		tolerance := c.table.network.Parameters.ClockTolerance.Duration()
		c.mutex.Unlock()
		chain.SetLag(tolerance * 3 / 4)
		chain.Run(tolerance / 20)
		time.Sleep(2 * tolerance)
		must.Get(c.Final(testContext(t)))
		late.Expiry, late.Signatures = time.Now().UnixMilli()-1, nil
		if ending, err := c.Transfer(testContext(t), signedBy(chain, late, payer)); ending == nil || ending.Outcome != instruction.Expired {
			t.Errorf("got %+v, %v", ending, err)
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

// Bug 112. All validators' clocks are a minute slow, and the node batches whatever it is sent.
func TestADraftThatIsSubmittedWithNoKeyCountsAsOfItsSubmission(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain, warnings := startChain(t, 1), make(chan error, 100)
		chain.Lag = time.Minute
		c, draft := warmClient(t, chain, nodesOf(chain)), chain.Transfer("draft", 1)
		c.mutex.Lock()
		c.options.Warn = func(warning error) { warnings <- warning }
		tolerance := c.table.network.Parameters.ClockTolerance.Duration()
		c.mutex.Unlock()
		draft.Signatures = nil
		must.Do(draft.Sign(c.ChainID(), payer.At(time.Now().Add(-time.Hour))))
		chain.Run(time.Second)
		sent := time.Now()
		if early := sent.Sub(time.UnixMilli(int64(must.Get(c.Transfer(t.Context(), draft)).Time))); early > tolerance {
			t.Errorf("it counts as of %v before it was sent", early)
		}
		if len(warnings) == 0 || !strings.Contains((<-warnings).Error(), "behind this machine's clock") {
			t.Error("the desk is not told why it waits")
		}
	})
}

// dateAhead lets a client send what was signed earlier, though the chain makes no more blocks.
func dateAhead(chain *apitest.Chain) {
	chain.SetLag(-time.Minute)
	chain.Step()
	chain.Step()
}

// signedNow gives a transfer a signature that says so. It is then not withheld.
func signedNow(chain *apitest.Chain, in *instruction.Instruction) *instruction.Instruction {
	return signedBy(chain, in, payer.At(time.Now()))
}
