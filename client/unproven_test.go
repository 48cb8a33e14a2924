package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/frugal"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/bubble"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/proto/tidewater/v1/tidewaterv1connect"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// makeLastResort has the client turn to a node only after all the others.
func makeLastResort(c *Client, node Node) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, l := range c.links {
		if l.node.Address == node.Address {
			l.node.faults, l.node.askedLastUntil = fading{1000, time.Now().Add(time.Hour)}, time.Now().Add(time.Hour)
		}
	}
}

func refsInHistory(t *testing.T, c *Client, from Cursor, last uint64) (refs []string) {
	t.Helper()
	err := c.History(testContext(t), ledgertest.Signer(2, 0), from, last, func(r *receipt.Receipt, _ Cursor) error {
		refs = append(refs, r.Instruction.Ref)
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return refs
}

// startPaid starts a chain on which member 2 has been paid twice, at height 1.
func startPaid(t *testing.T, nodes int) *apitest.Chain {
	chain := startChain(t, nodes)
	chain.Offer(chain.Transfer("first", 1).Encode(), chain.Transfer("second", 1).Encode())
	chain.Step()
	chain.Step()
	return chain
}

func TestOldOutcomesDoNotPassForNewOnes(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startPaid(t, 1)
		c := warmClient(t, chain, []Node{startLiar(t, chain, 0, lie{watch: func(request *v1.FeedRequest) { request.FromHeight = 1 }})})
		ctx, cancel := context.WithTimeout(testContext(t), time.Second)
		defer cancel()
		c.Outcomes(ctx, ledgertest.Signer(2, 0), Cursor{}, func(r *receipt.Receipt, _ Cursor) error {
			t.Errorf("%q was passed on as new", r.Instruction.Ref)
			return nil
		})
	})
}

func TestNoProofInTimeIsNotTakenForAnEmptyChain(t *testing.T) {
	t.Parallel()
	var asked atomic.Int64
	for name, blocks := range map[string]func() error{
		"slow": func() error { time.Sleep(2 * queryStagger); return nil },
		"unavailable at first": func() error {
			if asked.Add(1) == 1 {
				return connect.NewError(connect.CodeUnavailable, errors.New("not yet"))
			}
			return nil
		},
	} {
		t.Run(name, bubble.Test(func(t *testing.T) {
			chain := startPaid(t, 1)
			c := warmClient(t, chain, []Node{startLiar(t, chain, 0, lie{blocks: blocks, response: func(response *v1.SettleResponse) {
				if response.GetFinal() != nil {
					response.Event = nil // So the client has to ask.
				}
			}})})
			if refs := refsInHistory(t, c, Cursor{}, 1); len(refs) > 0 {
				t.Errorf("%q were passed on as new", refs)
			}
		}))
	}
}

func TestOneNodesRefusalDoesNotEndTheOutcomes(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startPaid(t, 2)
		honest := nodesOf(chain)[0]
		c := warmClient(t, chain, []Node{honest, startLiar(t, chain, 1, lie{page: func(*v1.FeedResponse) error {
			return connect.NewError(connect.CodeUnauthenticated, errors.New("go away"))
		}})})
		makeLastResort(c, honest)
		if refs := refsInHistory(t, c, Cursor{Height: 1}, 1); len(refs) != 2 {
			t.Errorf("got %q", refs)
		}
	})
}

func TestAJuryOfLiarsIsNotBelievedBeforeEveryWorkingNodeIsAsked(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startChain(t, 22)
		honest := nodesOf(chain)[0]
		nodes := []Node{honest}
		for validator := 1; validator <= 7; validator++ {
			nodes = append(nodes, startLiar(t, chain, validator, falseRejections))
		}
		c := warmClient(t, chain, nodes)
		makeLastResort(c, honest)
		chain.Run(testInterval)
		for ref := range 3 {
			if _, err := c.Transfer(testContext(t), chain.Transfer(ref, 1)); err != nil {
				t.Fatal(err)
			}
		}
	})
}

// Decoding multiplies a message of empty elements by fifty.
func TestAHugeMessageIsNotDecoded(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startPaid(t, 1)
		c := startClient(t, Options{Genesis: chain.Genesis, Nodes: []Node{startLiar(t, chain, 0, lie{response: func(response *v1.SettleResponse) {
			if final := response.GetFinal(); final != nil {
				final.Receipts = []*v1.SubmissionReceipt{{Inclusion: make([]byte, 2*receipt.MaxSize)}}
			}
		}})}})
		eventually(t, "the node is dropped", func() bool {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			return connect.CodeOf(c.lastFailure) == connect.CodeResourceExhausted
		})
	})
}

var falsePruning = rejecting(func(_, _ []byte) v1.Reason { return v1.Reason_REASON_USED })

func TestOneLiarCannotTurnARejectionIntoAFinalOutcome(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startChain(t, 7)
		chain.Run(testInterval)
		c := warmClient(t, chain, append(nodesOf(chain)[:3], startLiar(t, chain, 3, falsePruning)))
		for ref := range 4 {
			in := chain.Transfer(ref, 1)
			in.To.Member = 999
			if _, err := c.Transfer(testContext(t), in, payer); !errors.As(err, new(*UndecidedError)) || isUndecidedFor(err, instruction.Used) {
				t.Error(err)
			}
		}
	})
}

func TestOneLiarCannotCallARefFinalWhileTheOthersFail(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startChain(t, 7)
		forged := lie{status: func(status *v1.InstructionStatus) { status.Stage, status.Receipt = v1.Stage_STAGE_FINAL, []byte("x") }}
		pruned := lie{status: func(status *v1.InstructionStatus) {
			time.Sleep(100 * time.Millisecond) // to have the last word
			status.Stage = v1.Stage_STAGE_FINAL
		}}
		c := warmClient(t, chain, []Node{startLiar(t, chain, 0, forged), startLiar(t, chain, 1, pruned)})
		if _, err := c.Status(testContext(t), ledgertest.Signer(1, 0), "never sent"); err == nil || errors.Is(err, ErrPruned) {
			t.Errorf("got %v", err)
		}
	})
}

// Two relays of seven acknowledge an instruction that they know to be bad, and say that it is replicated.
func TestTwoLiarsCannotHoldBackARejection(t *testing.T) {
	testkit.Slow(t)
	bubble.Run(t, func(t *testing.T) {
		chain := startChain(t, 7, allRelays)
		swallowing := lie{response: func(response *v1.SettleResponse) {
			if acknowledgement := response.GetAcknowledgement(); acknowledgement != nil {
				acknowledgement.Rejections = nil
			}
		}}
		chain.Step()
		chain.Step()
		nodes := append(nodesOf(chain)[:5], startLiar(t, chain, 5, swallowing), startLiar(t, chain, 6, swallowing))
		answers := make(chan error, 10)
		for i := range cap(answers) { // Each client asks the relays in an order of its own.
			c, in := warmClient(t, chain, nodes), chain.Transfer(i, 1)
			in.To.Member, in.Signatures = 999, nil
			must.Do(c.Submit(t.Context(), signedBy(chain, in, payer), func(_ *receipt.Ending, err error) { answers <- err }))
		}
		chain.Run(testInterval)
		eventually(t, "all are answered", func() bool { return len(answers) == cap(answers) })
		for range cap(answers) {
			if err := <-answers; !errors.As(err, new(*UndecidedError)) {
				t.Errorf("got %v", err)
			}
		}
	})
}

// Until a node has acknowledged something, its link has the number of validator 0.
func TestANodeThatHoldsNoCopyCannotHaveAnotherPassedBy(t *testing.T) {
	c := offlineClient()
	s := c.enqueue(t)
	c.submissions = map[uint64]*submission{s.number: s}
	if c.onAskAgain(new(link), s.number); s.deferred.Has(0) {
		t.Error("the client no longer waits for validator 0")
	}
}

// The only relay takes it in, and no block ever gives it an outcome.
func TestAnInstructionThatFallsBelowItsBarWhilePendingIsSoonAnswered(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startChain(t, 1, keeping(0))
		chain.Nodes[0].Fail(apitest.Deceiving)
		in := chain.Transfer("~late", 1)
		// The client is shown no block, so its own rules never make it send the instruction again.
		c := warmClient(t, chain, []Node{startLiar(t, chain, 0, lie{response: func(response *v1.SettleResponse) {
			if response.GetFinal() != nil {
				response.Event = nil
			}
		}})})
		answer := make(chan error, 1)
		must.Do(c.Submit(testContext(t), signedNow(chain, in), func(_ *receipt.Ending, err error) { answer <- err }))
		eventually(t, "it is pending", func() bool { return submitted(chain) > 0 })
		other := chain.Transfer("other", 1)
		chain.Offer(signedBy(chain, other, payer).Encode())
		chain.Run(50 * time.Millisecond)
		if err := <-answer; !isUndecidedFor(err, instruction.CheckHistory) {
			t.Errorf("got %v", err)
		}
	})
}

// A counterparty can give a trade any number of steps.

func TestAnAnswerOfEmptyElementsIsNotDecoded(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startPaid(t, 1)
		liar := startLiar(t, chain, 0, lie{any: func(response proto.Message) {
			if _, is := response.(*v1.GetStatusResponse); is {
				response.ProtoReflect().SetUnknown(bytes.Repeat([]byte{1<<3 | 2, 0}, 1<<20))
			}
		}})
		n := warmClient(t, chain, nodesOf(chain)).Connect(liar)
		for _, service := range []tidewaterv1connect.DeskServiceClient{n.service(), n.bulk(), n.whole()} {
			response, err := service.GetStatus(must.Get(n.as(testContext(t), payer)), &v1.GetStatusRequest{Refs: []string{"new"}})
			if !errors.Is(err, frugal.ErrTooManyElements) {
				t.Errorf("decoded %d statuses: %v", len(response.GetStatuses()), err)
			}
		}
	})
}

// listOf has a node list so many pages of a megabyte, and count those that it sends.
func listOf(pages int, sent *atomic.Int32) lie {
	return lie{positions: func(request *v1.ListPositionsRequest) *v1.ListPositionsResponse {
		sent.Add(1)
		page := &v1.ListPositionsResponse{Height: 99, Positions: []*v1.Position{{Account: strings.Repeat("a", 1<<20), Asset: "EUR"}}}
		if len(request.PageToken)+1 < pages {
			page.NextPageToken = append(request.PageToken, 0)
		}
		return page
	}}
}

func TestAListingIsKeptOnlyIfCredibleNodesSayThatItIsSoLong(t *testing.T) {
	testkit.Slow(t)
	bubble.Run(t, func(t *testing.T) {
		const pages = 10
		chain := startPaid(t, 4)
		var honest, lied atomic.Int32
		nodes := []Node{startLiar(t, chain, 0, listOf(pages, &honest)), startLiar(t, chain, 1, listOf(pages, &honest)), startLiar(t, chain, 2, listOf(200, &lied))}
		c := warmClient(t, chain, nodes)
		makeLastResort(c, nodes[0])
		if statement := must.Get(c.Positions(testContext(t), payer)); len(statement.Positions) != pages {
			t.Errorf("got %d positions", len(statement.Positions))
		}
		if most := int32(pages); lied.Load() > most {
			t.Errorf("the client read %d MiB from the liar, and not just %d", lied.Load(), most)
		}
	})
}

// slowList has a node list so many pages, each after a second. A liar's pages differ from the third on.
func slowList(pages int, isLiar bool) lie {
	return lie{positions: func(request *v1.ListPositionsRequest) *v1.ListPositionsResponse {
		time.Sleep(time.Second)
		page := &v1.ListPositionsResponse{Height: 99, Positions: []*v1.Position{{Account: cmp.Or(request.Account, "any"), Asset: "EUR", Quantity: 1}}}
		if isLiar && len(request.PageToken) >= 2 {
			page.Positions[0].Quantity++
		}
		if len(request.PageToken)+1 < pages {
			page.NextPageToken = append(request.PageToken, 0)
		}
		return page
	}}
}

func TestALongListingOutlastsItsContextAndALiarInItsMidst(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		const pages = 40
		chain := startPaid(t, 4)
		nodes := []Node{startLiar(t, chain, 0, slowList(pages, false)), startLiar(t, chain, 1, slowList(pages, false)), startLiar(t, chain, 2, slowList(pages, true))}
		c, shown := warmClient(t, chain, nodes), 0
		makeLastResort(c, nodes[0])
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		found := must.Get(c.PositionsIn(WithLongListings(ctx, LongListings{t.Context(), func(rows int) { shown = rows }}), payer, "ONE"))
		if !slices.Equal(found.Positions, slices.Repeat([]Position{{Account: "ONE", Asset: "EUR", Quantity: 1}}, pages)) || shown != pages-1 {
			t.Errorf("got %v, with progress up to %d", found.Positions, shown)
		}
	})
}

// Bug 1857.
func TestALongListingEndsOnceItsNodesHaveGone(t *testing.T) {
	testkit.Slow(t)
	bubble.Run(t, func(t *testing.T) {
		chain := startPaid(t, 4)
		c := warmClient(t, chain, []Node{startLiar(t, chain, 0, slowList(10, false)), startLiar(t, chain, 1, slowList(10, false))})
		until, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		cutOff := func(int) { // No node works, and none is called again.
			c.mutex.Lock()
			defer c.mutex.Unlock()
			for _, l := range slices.Clone(c.links) {
				c.drop(l, errors.New("cut off"), c.now())
			}
			c.candidates = nil
		}
		if _, err := c.Positions(WithLongListings(testContext(t), LongListings{Until: until, Progress: cutOff}), payer); err == nil || until.Err() != nil {
			t.Errorf("it ends with %v, and its caller's patience with %v", err, until.Err())
		}
	})
}
