package client

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/bubble"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/receipt"
)

var payer = ledgertest.Signer(1, 0)

func own(node Node) Node {
	node.Own = true
	return node
}

func TestALiarCannotChooseTheReasonOfATrueRejection(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startChain(t, 4)
		chain.Run(testInterval)
		nodes := append(nodesOf(chain)[:2], startLiar(t, chain, 3, falseRejections))
		for _, last := range nodes {
			c, in := warmClient(t, chain, nodes), chain.Transfer("bad", 1)
			makeLastResort(c, last)
			in.To.Member, in.Signatures = 999, nil
			if _, err := c.Transfer(testContext(t), in, payer); !errors.As(err, new(*UndecidedError)) || !strings.Contains(err.Error(), "to_member") {
				t.Errorf("got %v", err)
			}
		}
	})
}

// startSilent starts a relay that settles as usual, and says nothing more of one kind until the test ends.
func startSilent[Response proto.Message](t *testing.T, chain *apitest.Chain, validator int) Node {
	return startLiar(t, chain, validator, lie{any: func(response proto.Message) {
		if _, is := response.(Response); is {
			<-t.Context().Done()
		}
	}})
}

// clientThatPrefers turns to the liar, which is the last of four, before the others.
func clientThatPrefers(t *testing.T, chain *apitest.Chain, liar Node) *Client {
	honest := nodesOf(chain)[:3]
	c := warmClient(t, chain, append(honest, liar))
	for _, node := range honest {
		makeLastResort(c, node)
	}
	return c
}

func TestASilentRelayDoesNotStallTheHistory(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startPaid(t, 4)
		c := clientThatPrefers(t, chain, startSilent[*v1.FeedResponse](t, chain, 3))
		if refs := refsInHistory(t, c, Cursor{Height: 1}, 1); !slices.Equal(refs, []string{"first", "second"}) {
			t.Errorf("got %q", refs)
		}
	})
}

func TestASilentRelayHoldsUpNoOtherThatHasTheStatement(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startChain(t, 4, shortCheckpoints)
		for range 12 {
			chain.Step()
		}
		c := clientThatPrefers(t, chain, startSilent[*v1.GetStatementResponse](t, chain, 3))
		ctx, cancel := context.WithTimeout(t.Context(), listingTimeout) // So giving up on the silent one would be too late.
		defer cancel()
		if _, err := c.Statement(ctx, payer, 1); err != nil {
			t.Error(err)
		}
	})
}

func TestTheHistoryOfAPrunedBlockEndsInAnErrorOnlyIfNoNodeHasIt(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startPaid(t, 4)
		pruned := lie{page: func(*v1.FeedResponse) error {
			return connect.NewError(connect.CodeNotFound, errors.New("pruned"))
		}}
		first, second := startLiar(t, chain, 2, pruned), startLiar(t, chain, 3, pruned)
		for want, nodes := range map[error][]Node{ErrPruned: {first, second}, nil: {first, second, nodesOf(chain)[0]}} {
			err := warmClient(t, chain, nodes).History(testContext(t), payer, Cursor{Height: 1}, 1, func(*receipt.Receipt, Cursor) error { return nil })
			if !errors.Is(err, want) {
				t.Errorf("of %d nodes: %v", len(nodes), err)
			}
		}
	})
}

func TestWitnessesAreCalledWhenThePoolHoldsTooLittleStake(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startPaid(t, 3*poolSize+4)
		c := warmClient(t, chain, nodesOf(chain))
		links := func() int {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.witnessesNeededAt = time.Time{}
			return len(c.links)
		}
		if status, err := c.Status(testContext(t), payer, "new"); err != nil || status.Stage != v1.Stage_STAGE_UNKNOWN {
			t.Errorf("got %+v, %v", status, err)
		}
		eventually(t, "the witnesses are let go", func() bool { return links() == poolSize })
	})
}

func TestWitnessesJoinThePoolWhenItFails(t *testing.T) {
	testkit.Slow(t)
	bubble.Run(t, func(t *testing.T) {
		chain := startChain(t, poolSize+4, allRelays)
		c := warmClient(t, chain, nodesOf(chain))
		pool := c.workingRelays()
		c.mutex.Lock()
		c.callWitnesses(time.Now())
		c.witnessesNeededAt = time.Now().Add(time.Hour)
		c.mutex.Unlock()
		for _, relay := range pool {
			chain.Nodes[relay].Fail(apitest.Censoring)
		}
		chain.Run(testInterval)
		submitMany(t, c, chain, "", 1)()
	})
}

// For a while the client hears only from one relay of four, which is behind.
func TestTheFinalBlockIsNotWhereOneRelayPutsIt(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startChain(t, 4)
		for step := range 6 {
			if chain.Step(); step == 2 {
				chain.Nodes[1].Fail(apitest.CutOff)
			}
		}
		var nodes []Node
		for i, node := range chain.Nodes {
			if nodes = append(nodes, Node{Address: node.Address, Name: chain.Genesis.Validators[i].Name}); i != 1 {
				node.Fail(apitest.Paused)
			}
		}
		c := must.Get(New(Options{Genesis: chain.Genesis, Nodes: nodes, OnlyNodes: true, Dial: bubble.Dial}))
		defer c.Close()
		must.Get(c.awaitFinal(testContext(t), 1))
		soon, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		if block, err := c.Final(soon); err == nil {
			t.Errorf("one relay has put it at height %d", block.Height)
		}
		for _, i := range []int{0, 2, 3} {
			chain.Nodes[i].Fail(apitest.None)
		}
		// The stale relay and one other are credible together, and that other is not behind.
		if block := must.Get(c.Final(testContext(t))); block.Height != 5 {
			t.Errorf("it is at height %d", block.Height)
		}
	})
}

func TestOfTwoOwnNodesTheOneThatIsBehindIsNotBelievedForAnsweringFirst(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startChain(t, 4)
		for step := range 6 {
			if chain.Step(); step == 2 {
				chain.Nodes[0].Fail(apitest.CutOff)
			}
		}
		chain.Nodes[1].Fail(apitest.Paused)
		nodes := nodesOf(chain)
		c := must.Get(New(Options{Genesis: chain.Genesis, Nodes: []Node{own(nodes[0]), own(nodes[1])}, OnlyNodes: true, Dial: bubble.Dial}))
		defer c.Close()
		must.Get(c.awaitFinal(testContext(t), 1))
		time.AfterFunc(100*time.Millisecond, func() { chain.Nodes[1].Fail(apitest.None) })
		if listed := must.Get(c.Positions(testContext(t), payer)); listed.Height != 5 {
			t.Errorf("the positions are as of height %d", listed.Height)
		}
	})
}
