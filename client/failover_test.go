package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/api/apitest"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// testInterval is the time between blocks; testTimeout only turns a hang into a failure.
const (
	testInterval = 200 * time.Millisecond
	testTimeout  = time.Minute
)

func testContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return ctx
}

func nodesOf(chain *apitest.Chain) (nodes []Node) {
	for i, node := range chain.Nodes {
		nodes = append(nodes, Node{Address: node.Address, Name: chain.Genesis.Validators[i].Name})
	}
	return nodes
}

func startClient(t testing.TB, options Options) *Client {
	c, err := New(options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

// warmClient returns once it is connected to as many nodes as it keeps warm.
func warmClient(t testing.TB, chain *apitest.Chain, nodes []Node) *Client {
	c := startClient(t, Options{Genesis: chain.Genesis, Nodes: nodes})
	eventually(t, "the client is warm", func() bool { return len(c.withStanding(trusted)) >= min(len(nodes), warmLinks) })
	return c
}

// withStanding returns the validators of the links that have it.
func (c *Client) withStanding(wanted standing) (validators []int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, l := range c.links {
		if l.serving && l.standing == wanted {
			validators = append(validators, int(l.validator))
		}
	}
	return validators
}

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("it never happened that %s", what)
		}
	}
}

// submitMany submits transfers in separate parcels. The function that it returns
// waits until each has settled, and fails the test if one has not.
func submitMany(t *testing.T, c *Client, chain *apitest.Chain, prefix string, count int) (wait func()) {
	var answers sync.WaitGroup
	ctx := testContext(t)
	for i := range count {
		in := chain.Transfer(prefix+string(rune('A'+i)), uint64(i+1))
		answers.Add(1)
		err := c.Submit(ctx, in, func(r *receipt.Receipt, err error) {
			defer answers.Done()
			if err != nil || r.Outcome != instruction.Settled || !r.Instruction.SameTerms(in) {
				t.Errorf("%s: got %+v, %v", in.Ref, r, err)
			}
		})
		if err != nil {
			t.Fatal(err)
		}
		time.Sleep(2 * linger)
	}
	return answers.Wait
}

func submitted(chain *apitest.Chain) (total int64) {
	for _, node := range chain.Nodes {
		total += node.Submitted.Load()
	}
	return total
}

var faults = []apitest.Fault{
	apitest.Killed, apitest.Paused, apitest.CutOff, apitest.CatchingUp, apitest.Overloaded, apitest.Censoring, apitest.Deceiving,
}

func TestOneGoodNodeIsEnough(t *testing.T) {
	t.Parallel()
	for _, fault := range faults {
		t.Run(string(fault), func(t *testing.T) {
			t.Parallel()
			chain := apitest.Start(t, 5)
			c := warmClient(t, chain, nodesOf(chain))
			// These have spread, and only their receipts are owed, when the nodes fail.
			before := submitMany(t, c, chain, "before", 10)
			for _, node := range chain.Nodes[1:] {
				node.Fail(fault)
			}
			after := submitMany(t, c, chain, "after", 10)
			chain.Run(testInterval)
			before()
			after()
		})
	}
}

// No block is made, so only the client's timers can get the instructions through.
func TestResendingWaitsForNoBlock(t *testing.T) {
	t.Parallel()
	for _, fault := range []apitest.Fault{apitest.Killed, apitest.Paused, apitest.CutOff, apitest.CatchingUp, apitest.Censoring} {
		t.Run(string(fault), func(t *testing.T) {
			t.Parallel()
			chain := apitest.Start(t, 4)
			c := warmClient(t, chain, nodesOf(chain))
			for _, node := range chain.Nodes[1:] {
				node.Fail(fault)
			}
			wait := submitMany(t, c, chain, "", 10)
			eventually(t, "the good node has them all", func() bool { return chain.Nodes[0].Submitted.Load() >= 10 })
			chain.Run(testInterval)
			wait()
		})
	}
}

// Only the first block becomes final, which is too soon for any copy to lapse.
func TestACopyGoesToANodeThatTheQuorumHears(t *testing.T) {
	t.Parallel()
	const unheard, transfers = 3, 10
	chain := apitest.Start(t, 10)
	c := warmClient(t, chain, nodesOf(chain)[:unheard+1])
	for _, node := range chain.Nodes[:unheard] {
		node.Fail(apitest.Unheard)
	}
	wait := submitMany(t, c, chain, "", transfers)
	chain.Step()
	chain.Step()
	waitForLater := submitMany(t, c, chain, "later", transfers)
	eventually(t, "the node that is heard has them all", func() bool { return chain.Nodes[unheard].Submitted.Load() >= 2*transfers })
	chain.Run(testInterval)
	wait()
	waitForLater()

	eventually(t, "first copies go to the node that is heard", func() bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		for range 20 {
			if l := c.choose(new(parcel), responsive.reachedBy, time.Now()); l == nil || l.validator != unheard || l.signers[2] == nil {
				return false
			}
		}
		return true
	})
}

func TestRelaysArePreferredAndReplacedByAnyNode(t *testing.T) {
	t.Parallel()
	for _, fault := range []apitest.Fault{apitest.Killed, apitest.Paused, apitest.Deceiving} {
		t.Run(string(fault), func(t *testing.T) {
			t.Parallel()
			chain := apitest.Start(t, 12, func(file *genesis.File) { file.Parameters.MinimumRelays = 1 })
			ranked, _ := rank(chain.Network.Network, nodesOf(chain))
			for i, candidate := range ranked {
				if relay := i < len(chain.Relays()); relay != (candidate.order < len(ranked)) {
					t.Errorf("node %d of %d relays has the order %d", i, len(chain.Relays()), candidate.order)
				}
			}
			c := warmClient(t, chain, nodesOf(chain))
			for _, relay := range chain.Relays() {
				chain.Nodes[relay].Fail(fault)
			}
			chain.Run(testInterval)
			submitMany(t, c, chain, "", 10)()
		})
	}
}

func TestLeavesStandInOnlyUntilRelaysAreBack(t *testing.T) {
	t.Parallel()
	chain := apitest.Start(t, 2*warmLinks, func(file *genesis.File) { file.Parameters.MinimumRelays = 1 })
	failRelays := func(fault apitest.Fault) {
		for _, relay := range chain.Relays() {
			chain.Nodes[relay].Fail(fault)
		}
	}
	failRelays(apitest.CatchingUp)
	c := startClient(t, Options{Genesis: chain.Genesis, Nodes: nodesOf(chain)})
	leaves := len(chain.Nodes) - len(chain.Relays())
	eventually(t, "every leaf stands in", func() bool { return len(c.withStanding(trusted)) == leaves })
	failRelays(apitest.None)
	eventually(t, "only relays are warm", func() bool {
		warm := c.withStanding(trusted)
		return len(warm) >= warmLinks && !slices.ContainsFunc(warm, func(v int) bool { return !chain.IsRelay(stake.Index(v)) })
	})
	chain.Run(testInterval)
	submitMany(t, c, chain, "", 10)()
}

func TestSuspicionOutlastsTheFaultAndGrows(t *testing.T) {
	var node candidate
	now := time.Now()
	for _, step := range []struct{ after, want time.Duration }{
		{0, minSuspicion},
		{minSuspicion / 2, minSuspicion}, // the same offence, still going on
		{2 * minSuspicion, 2 * minSuspicion},
		{3 * minSuspicion, 4 * minSuspicion},
		{2 * forgiveAfter, minSuspicion},
	} {
		now = now.Add(step.after)
		if node.suspect(now); node.suspectedUntil.Sub(now) != step.want {
			t.Fatalf("after %v it is suspected for %v, want %v", step.after, node.suspectedUntil.Sub(now), step.want)
		}
	}
}

func TestAStallCostsBoundedCopiesAndEndsByItself(t *testing.T) {
	t.Parallel()
	const nodes, transfers = 6, 10
	chain := apitest.Start(t, nodes)
	c := warmClient(t, chain, nodesOf(chain))
	for _, node := range chain.Nodes {
		node.Fail(apitest.Censoring) // as when no batcher can be reached
	}
	wait := submitMany(t, c, chain, "", transfers)
	eventually(t, "all hedges are sent", func() bool { return submitted(chain) >= transfers*(defaultCopies+maxHedges) })
	time.Sleep(2 * maxHedgeDelay)
	if sent := submitted(chain); sent > transfers*nodes {
		t.Errorf("%d copies of %d transfers went to %d nodes", sent, transfers, nodes)
	}
	for _, node := range chain.Nodes {
		node.Fail(apitest.None)
	}
	chain.Run(testInterval)
	wait()
}

func TestAnOverloadedNodeIsLeftAlone(t *testing.T) {
	t.Parallel()
	const transfers = 20
	chain := apitest.Start(t, 1)
	c := warmClient(t, chain, nodesOf(chain))
	chain.Nodes[0].Fail(apitest.Overloaded)
	start := time.Now()
	wait := submitMany(t, c, chain, "", transfers)
	time.Sleep(time.Second)
	// Each pause that the node asks for, half a second, ends with one parcel.
	if sent, allowed := submitted(chain), transfers+1+int64(time.Since(start)/(500*time.Millisecond)); sent > 2*allowed {
		t.Errorf("%d instructions were sent to an overloaded node", sent)
	}
	chain.Nodes[0].Fail(apitest.None)
	chain.Run(testInterval)
	wait()
}

func TestViaChoosesTheFirstNode(t *testing.T) {
	t.Parallel()
	chain := apitest.Start(t, 3)
	c := warmClient(t, chain, nodesOf(chain))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	first := map[*link]bool{}
	for n := range 3 {
		p := new(parcel)
		Via(n)(&p.route)
		first[c.choose(p, failing.reachedBy, time.Now())] = true
	}
	if len(first) != 3 {
		t.Errorf("three tries started at %d nodes", len(first))
	}
}

func TestEverySubmissionIsAnsweredOnce(t *testing.T) {
	t.Parallel()
	chain := apitest.Start(t, 1)
	c := warmClient(t, chain, nodesOf(chain))
	answers := make(chan error, 3)
	done := func(_ *receipt.Receipt, err error) { answers <- err }
	ctx, cancel := context.WithCancel(t.Context())
	if err := errors.Join(c.Submit(ctx, chain.Transfer("cancelled", 1), done), c.Submit(t.Context(), chain.Transfer("left", 1), done)); err != nil {
		t.Fatal(err)
	}
	cancel()
	if err := <-answers; !errors.Is(err, context.Canceled) {
		t.Errorf("a cancelled submission got %v", err)
	}
	c.Close()
	if err := <-answers; !errors.Is(err, ErrClosed) || len(answers) > 0 {
		t.Errorf("closing gave %v, and %d more answers", err, len(answers))
	}
	if err := c.Submit(t.Context(), chain.Transfer("late", 1), done); !errors.Is(err, ErrClosed) {
		t.Errorf("a closed client took a submission: %v", err)
	}
}
