package client

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/bubble"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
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

func startChain(t testing.TB, nodes int, adjustments ...func(*genesis.File)) *apitest.Chain {
	return startChainWithArchives(t, nodes, 0, adjustments...)
}

func startChainWithArchives(t testing.TB, nodes, archives int, adjustments ...func(*genesis.File)) *apitest.Chain {
	return apitest.StartOn(bubble.Listen, t, nodes, archives, adjustments...)
}

func nodesOf(chain *apitest.Chain) (nodes []Node) {
	for i, node := range chain.Nodes {
		nodes = append(nodes, Node{Address: node.Address, Name: chain.Genesis.Validators[i].Name})
	}
	return nodes
}

func startClient(t testing.TB, options Options) *Client {
	if options.Dial == nil {
		options.Dial = bubble.Dial
	}
	c, err := New(options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

// warmClient returns once its pool is full.
func warmClient(t testing.TB, chain *apitest.Chain, nodes []Node) *Client {
	c := startClient(t, Options{Genesis: chain.Genesis, Nodes: nodes})
	eventually(t, "the client is warm", func() bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		return count(c.links, func(l *link) bool { return l.working }) >= min(len(c.candidates), poolSize)
	})
	return c
}

func (c *Client) workingRelays() (validators []int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, l := range c.links {
		if l.working {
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

// submitMany submits transfers in separate submissions. The function that it returns
// waits until each has settled, and fails the test if one has not.
func submitMany(t *testing.T, c *Client, chain *apitest.Chain, prefix string, count int) (wait func()) {
	var answers sync.WaitGroup
	ctx := testContext(t)
	for i := range count {
		in := signedNow(chain, chain.Transfer(prefix+string(rune('A'+i)), uint64(i+1)))
		answers.Add(1)
		err := c.Submit(ctx, in, func(r *receipt.Ending, err error) {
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
		t.Run(string(fault), bubble.Test(func(t *testing.T) {
			chain := startChain(t, 5)
			c := warmClient(t, chain, nodesOf(chain))
			// These are replicated, and only their receipts are owed, when the nodes fail.
			before := submitMany(t, c, chain, "before", 10)
			for _, node := range chain.Nodes[1:] {
				node.Fail(fault)
			}
			after := submitMany(t, c, chain, "after", 10)
			chain.Run(testInterval)
			before()
			after()
		}))
	}
}

// No block is made, so only the client's timers can get the instructions through.
func TestResendingWaitsForNoBlock(t *testing.T) {
	t.Parallel()
	for _, fault := range []apitest.Fault{apitest.Killed, apitest.Paused, apitest.CutOff, apitest.CatchingUp, apitest.Censoring} {
		t.Run(string(fault), bubble.Test(func(t *testing.T) {
			chain := startChain(t, 4)
			c := warmClient(t, chain, nodesOf(chain))
			for _, node := range chain.Nodes[1:] {
				node.Fail(fault)
			}
			wait := submitMany(t, c, chain, "", 10)
			eventually(t, "the good node has them all", func() bool { return chain.Nodes[0].Submitted.Load() >= 10 })
			chain.Run(testInterval)
			wait()
		}))
	}
}

// These relays keep up with the chain and say in good faith that they have replicated
// everything, so nothing but the missing receipts gives them away.
func TestRelaysThatHearButAreNotHeardAreFoundOut(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		const unheard, transfers = 3, 10
		chain := startChain(t, 10, allRelays)
		c := warmClient(t, chain, nodesOf(chain)[:unheard+1])
		for _, node := range chain.Nodes[:unheard] {
			node.Fail(apitest.Unheard)
		}
		chain.Run(testInterval)
		submitMany(t, c, chain, "", 3*transfers)()
	})
}

func TestARelayThatSendsABacklogsReceiptsIsNotBehind(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startChain(t, 1)
		withheld := make(chan *v1.FinalReceipts, 1)
		c := warmClient(t, chain, []Node{startLiar(t, chain, 0, lie{response: func(response *v1.SettleResponse) {
			if final := response.GetFinal(); final.GetShared() != nil {
				response.Event = &v1.SettleResponse_Final{Final: &v1.FinalReceipts{Finality: final.Finality, Complete: true}}
				select {
				case withheld <- final:
				default:
				}
			}
		}})})
		must.Do(c.Submit(t.Context(), chain.Transfer("old", 1), func(*receipt.Ending, error) {}))
		chain.Run(testInterval)
		final, slow, began := <-withheld, &link{serving: true, connection: &Connection{client: c}}, time.Now()
		if answers, err := c.onFinal(t.Context(), slow, final); err != nil || len(answers) != 1 || slow.behind(slow.height+1, began) {
			t.Errorf("%d answers and %v, or the relay counts as behind", len(answers), err)
		}
	})
}

func allRelays(file *genesis.File) { file.Parameters.MinimumRelays = uint32(len(file.Validators)) }

func TestOnlyRelaysAreSentAnything(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startChain(t, 12, func(file *genesis.File) { file.Parameters.MinimumRelays = 1 })
		chain.Run(testInterval)
		unnamed := nodesOf(chain)
		var leaves []Node
		for i := range unnamed {
			if !chain.IsRelay(stake.Index(i)) {
				leaves = append(leaves, unnamed[i])
			}
			unnamed[i].Name = ""
		}
		submitMany(t, warmClient(t, chain, nodesOf(chain)), chain, "named", 10)()
		submitMany(t, startClient(t, Options{Genesis: chain.Genesis, Nodes: unnamed}), chain, "unnamed", 10)()
		for i, node := range chain.Nodes {
			if !chain.IsRelay(stake.Index(i)) && (node.Submitted.Load() > 0 || node.Connections.Load() > 1) {
				t.Errorf("leaf %d was called %d times, and sent %d instructions", i, node.Connections.Load(), node.Submitted.Load())
			}
		}
		if _, err := New(Options{Genesis: chain.Genesis, Nodes: leaves}); err == nil || len(leaves) == 0 {
			t.Errorf("a client of %d leaves alone: %v", len(leaves), err)
		}
	})
}

func TestAWholePoolThatFailsIsReplaced(t *testing.T) {
	t.Parallel()
	for _, fault := range []apitest.Fault{apitest.Killed, apitest.Paused, apitest.Censoring, apitest.Deceiving} {
		t.Run(string(fault), bubble.Test(func(t *testing.T) {
			chain := startChain(t, poolSize+2, allRelays)
			c := warmClient(t, chain, nodesOf(chain))
			for _, relay := range c.workingRelays() {
				chain.Nodes[relay].Fail(fault)
			}
			chain.Run(testInterval)
			submitMany(t, c, chain, "", 30)()
		}))
	}
}

func TestABacklogGoesToRelaysThatComeBackAtTheirOwnPace(t *testing.T) {
	testkit.Slow(t)
	bubble.Run(t, func(t *testing.T) {
		const backlog = 2 * window
		chain := startChain(t, 4)
		for _, node := range chain.Nodes {
			node.Fail(apitest.CatchingUp)
		}
		c := startClient(t, Options{Genesis: chain.Genesis, Nodes: nodesOf(chain)})
		var answers sync.WaitGroup
		ctx := testContext(t)
		for i := range backlog {
			answers.Add(1)
			must.Do(c.Submit(ctx, signedNow(chain, chain.Transfer(i, 1)), func(_ *receipt.Ending, err error) {
				defer answers.Done()
				if err != nil {
					t.Error(err)
				}
			}))
		}
		// This one never replicates anything, so its window stays full.
		chain.Nodes[0].Fail(apitest.Censoring)
		eventually(t, "the first to come back has its share", func() bool { return submitted(chain) > 0 })
		time.Sleep(2 * minReplicationTime)
		if sent := submitted(chain); sent >= window+maxSubmissionItems {
			t.Errorf("one relay was sent %d instructions before it had replicated any", sent)
		}
		chain.Nodes[1].Fail(apitest.None)
		eventually(t, "the second has them all", func() bool { return chain.Nodes[1].Submitted.Load() >= backlog })
		chain.Run(testInterval)
		answers.Wait()
	})
}

func TestAStallCostsBoundedCopiesAndEndsByItself(t *testing.T) {
	testkit.Slow(t)
	bubble.Run(t, func(t *testing.T) {
		const nodes, transfers = 6, 10
		chain := startChain(t, nodes)
		c := warmClient(t, chain, nodesOf(chain))
		for _, node := range chain.Nodes {
			node.Fail(apitest.Censoring) // as when no other relay can be reached
		}
		wait := submitMany(t, c, chain, "", transfers)
		eventually(t, "every relay has been tried", func() bool { return len(c.workingRelays()) == 0 })
		time.Sleep(2 * slowReplication)
		if sent := submitted(chain); sent > transfers*nodes {
			t.Errorf("%d copies of %d transfers went to %d nodes", sent, transfers, nodes)
		}
		for _, node := range chain.Nodes {
			node.Fail(apitest.None)
		}
		chain.Run(testInterval)
		wait()
	})
}

func TestAnOverloadedNodeIsLeftAlone(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		const transfers = 20
		chain := startChain(t, 1)
		c := warmClient(t, chain, nodesOf(chain))
		chain.Nodes[0].Fail(apitest.Overloaded)
		start := time.Now()
		wait := submitMany(t, c, chain, "", transfers)
		time.Sleep(time.Second)
		// Each pause that the node asks for, half a second, ends with one submission.
		if sent, allowed := submitted(chain), transfers+1+int64(time.Since(start)/(500*time.Millisecond)); sent > 2*allowed {
			t.Errorf("%d instructions were sent to an overloaded node", sent)
		}
		chain.Nodes[0].Fail(apitest.None)
		chain.Run(testInterval)
		wait()
	})
}

func TestViaChoosesTheFirstNode(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startChain(t, 3)
		c := warmClient(t, chain, nodesOf(chain))
		c.mutex.Lock()
		defer c.mutex.Unlock()
		first := map[*link]bool{}
		for n := range 3 {
			var options submitOptions
			Via(n)(&options)
			first[c.choose(&submission{route: options.route}, time.Now())] = true
		}
		if len(first) != 3 {
			t.Errorf("three tries started at %d nodes", len(first))
		}
	})
}

func TestEverySubmissionIsAnsweredOnce(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startChain(t, 1)
		c := warmClient(t, chain, nodesOf(chain))
		answers := make(chan error, 3)
		done := func(_ *receipt.Ending, err error) { answers <- err }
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
	})
}

// Otherwise a relay that it fails over to would read its backlog in turn with all strangers at its address.
func TestEveryRelayOfThePoolIsShownAMembersSignature(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startChain(t, 4)
		c := warmClient(t, chain, nodesOf(chain))
		chain.Run(testInterval)
		must.Get(c.Transfer(testContext(t), chain.Transfer("payment", 1)))
		for _, node := range chain.Nodes {
			eventually(t, "each relay has checked a signature", func() bool { return node.Checked.Load() > 0 })
		}
	})
}
