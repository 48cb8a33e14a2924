package client

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/receipt"
)

func TestGroupsLeaveByTheTimetable(t *testing.T) {
	c, block := offlineClient(), time.UnixMilli(1_800_000_000_000)
	c.table.network = &chain.Network{Parameters: genesis.Parameters{BlockInterval: 2000}}
	if got := c.gatherTime(block); got != 40*time.Millisecond {
		t.Errorf("before it has seen a block, it gathers for %v", got)
	}
	c.frontier.blocks, c.frontier.blockTime = 1, uint64(block.UnixMilli())
	for after, want := range map[time.Duration]time.Duration{-1500: 40, 200: 600, 800: 610, 1700: 20, 1830: 10, 1920: 880, 2200: 600, 61_500: 220} {
		if got := c.gatherTime(block.Add(after * time.Millisecond)); got != want*time.Millisecond {
			t.Errorf("%d ms after a block, it gathers for %v, want %d ms", after, got, want)
		}
	}
}

// gatherUntilTold keeps the client from ending its gathering by the clock, and returns what ends it.
func (c *Client) gatherUntilTold() func() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	g := new(gathering)
	c.gathering = g
	return func() { c.signAndSend(g) }
}

func TestWhatIsGatheredIsSignedOnceAndEachGetsItsOwnAnswer(t *testing.T) {
	chain := apitest.Start(t, 4)
	c, ctx, seller := warmClient(t, chain, nodesOf(chain)), testContext(t), ledgertest.Signer(1, 0)
	send, answers := c.gatherUntilTold(), make(chan error, 8)
	for i := range cap(answers) {
		in := chain.Transfer(fmt.Sprint("T-", i), 1)
		if in.Signatures = nil; i == 0 {
			in.Kind, in.Currency, in.Amount = instruction.DVP, "USD", 1 // Its buyer never signs.
		}
		must.Succeed(t, c.Submit(ctx, in, func(r *receipt.Ending, err error) {
			if _, turnedAway := errors.AsType[*RejectedError](err); turnedAway != (i == 0) || i > 0 && (err != nil || r.Outcome != instruction.Settled) {
				answers <- fmt.Errorf("%s: got %+v, %v", in.Ref, r, err)
			} else {
				answers <- nil
			}
		}, SignWith(seller)))
	}
	send()
	chain.Run(testInterval)
	for range cap(answers) {
		must.Succeed(t, <-answers)
	}
	first, last := must.Get(c.Authorisation(ctx, seller, 1, "T-1")), must.Get(c.Authorisation(ctx, ledgertest.Signer(2, 0), 1, "T-7"))
	if a, b := first.Signed.Signatures[0], last.Signed.Signatures[0]; a.Bytes != b.Bytes || a.Path == b.Path {
		t.Errorf("they were not signed together: %+v and %+v", a, b)
	}
}

func TestClosingAnswersWhatIsStillBeingGathered(t *testing.T) {
	chain := apitest.Start(t, 4)
	c := startClient(t, Options{Genesis: chain.Genesis, Nodes: nodesOf(chain)})
	send := c.gatherUntilTold()
	var answers []error
	must.Succeed(t, c.Submit(t.Context(), chain.Transfer("T", 1), func(_ *receipt.Ending, err error) { answers = append(answers, err) }, SignWith(ledgertest.Signer(1, 0))))
	c.Close()
	send()
	if len(answers) != 1 || answers[0] != ErrClosed || len(c.slots) > 0 {
		t.Errorf("got %v, with %d outstanding", answers, len(c.slots))
	}
}

func TestAGroupGrowsBehindABacklogButNotForEver(t *testing.T) {
	for name, test := range map[string]struct{ backlogFor, want time.Duration }{
		"no backlog":  {0, 40 * time.Millisecond},
		"a short one": {time.Second, time.Second},
		"a long one":  {time.Minute, longestGathering},
	} {
		c, began := offlineClient(), time.UnixMilli(1_800_000_000_000)
		now, next := began, func() {}
		c.ctx, c.simulation = t.Context(), &Simulation{
			Now:   func() time.Time { return now },
			After: func(wait time.Duration, do func()) { next = func() { now = now.Add(wait); do() } },
		}
		c.network = c.table.network
		c.gather(unsignedItem{item: &item{done: func(*receipt.Ending, error) {}}})
		c.slots = make(chan struct{}, 1)
		for c.slots <- struct{}{}; c.gathering != nil; next() {
			c.backlogged = now.Sub(began) < test.backlogFor
		}
		if took := now.Sub(began); took < test.want || took > test.want+2*reviewInterval {
			t.Errorf("%s: it gathered for %v, want %v", name, took, test.want)
		}
	}
}

func TestAQuietMembersGroupLeavesOnTimeBesideAnothersFile(t *testing.T) {
	c := offlineClient()
	c.ctx, c.network, c.slots = t.Context(), c.table.network, make(chan struct{}, 1)
	c.simulation = &Simulation{Now: func() time.Time { return time.UnixMilli(0) }, After: func(time.Duration, func()) {}}
	c.addFor(t, 1, 20_000)
	c.slots <- struct{}{}
	c.gather(unsignedItem{item: &item{done: func(*receipt.Ending, error) {}}})
	if c.endGathering(c.gathering); c.gathering != nil {
		t.Error("it goes on gathering")
	}
}
