package client

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/history"
	"github.com/tidewater-clearing/tidewater/internal/protocol/merkle"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/bubble"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// rewriting changes each page that has entries.
func rewriting(change func(*history.Page) *history.Page) lie {
	return lie{page: func(response *v1.FeedResponse) error {
		if page := history.ReadPage(wire.NewReader(response.Page)); len(page.Entries) > 0 {
			response.Page = change(page).Append(nil)
		}
		return nil
	}}
}

// startLong starts a chain of four whose history takes two pages, and returns its refs.
func startLong(t *testing.T) (network *apitest.Chain, refs []string) {
	network = startChain(t, 4)
	for ref := range 70 {
		network.Offer(network.Transfer(ref, 1).Encode())
		network.Step()
		refs = append(refs, fmt.Sprint(ref))
	}
	network.Step()
	return network, refs
}

func refsInFeed(t *testing.T, c *Client) (refs []string) {
	must.Succeed(t, c.Feed(testContext(t), payer, FeedRequest{}, func(page *receipt.FeedPage) error {
		for _, outcome := range page.Outcomes {
			refs = append(refs, outcome.Instruction.Ref)
		}
		return nil
	}))
	return refs
}

// Every page that these liars send is true.
func TestNoTruePagesMakeAFeedSkipOrRepeatAnOutcome(t *testing.T) {
	testkit.Slow(t)
	bubble.Run(t, func(t *testing.T) {
		network, want := startLong(t)
		answering := func(member uint64) lie {
			return rewriting(func(*history.Page) *history.Page {
				page, _, _ := network.Nodes[0].Ledger().Feed(member, receipt.Cursor{}, receipt.Outcomes)
				return page
			})
		}
		for name, l := range map[string]lie{
			"a later start":        {watch: func(request *v1.FeedRequest) { request.FromNumber++ }},
			"only the head":        {watch: func(request *v1.FeedRequest) { request.FromNumber = 1000 }},
			"only the keys":        {watch: func(request *v1.FeedRequest) { request.Detail = v1.Detail_DETAIL_KEYS }},
			"the first page again": answering(payer.Member),
			"an idle member's":     answering(3),
			"one entry at a time":  rewriting(func(page *history.Page) *history.Page { return page.Narrowing()(0, 0) }),
			"a hash for an outcome": rewriting(func(page *history.Page) *history.Page {
				page.Entries[0].Items[0].Leaf = nil
				return page
			}),
		} {
			if got := refsInFeed(t, clientThatPrefers(t, network, startLiar(t, network, 3, l))); !slices.Equal(got, want) {
				t.Errorf("given %s, the feed has %q", name, got)
			}
		}
	})
}

func TestAFeedGoesOnWhereItsOnlyNodeBrokeOff(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		network, want := startLong(t)
		var pages atomic.Int64
		c := warmClient(t, network, []Node{own(startLiar(t, network, 0, lie{page: func(*v1.FeedResponse) error {
			if pages.Add(1)%2 == 0 {
				return connect.NewError(connect.CodeDeadlineExceeded, errors.New("the time is up"))
			}
			return nil
		}}))})
		if got := refsInFeed(t, c); !slices.Equal(got, want) {
			t.Errorf("the feed has %q", got)
		}
	})
}

func TestAFollowedNodeThatStallsIsLeft(t *testing.T) {
	testkit.Slow(t)
	bubble.Run(t, func(t *testing.T) {
		network := startPaid(t, 4)
		c := clientThatPrefers(t, network, nodesOf(network)[3])
		network.Nodes[3].Fail(apitest.CutOff)
		network.Offer(network.Transfer("third", 1).Encode())
		network.Step()
		network.Step()
		must.Succeed(t, c.feedUntil(testContext(t), payer, FeedRequest{Detail: receipt.Keys}, func(page *receipt.FeedPage) (bool, error) {
			return page.Next.Number == 3, nil
		}))
	})
}

func TestAnArchiveIsFoundOutsideThePool(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		network := startChain(t, poolSize+4, allRelays)
		network.Offer(network.Transfer("old", 1).Encode())
		network.Step()
		network.Step()
		var archive atomic.Int64
		var nodes []Node
		for validator := range network.Nodes {
			nodes = append(nodes, startLiar(t, network, validator, lie{page: func(*v1.FeedResponse) error {
				if int64(validator) != archive.Load() {
					return connect.NewError(connect.CodeNotFound, errors.New("pruned"))
				}
				return nil
			}}))
		}
		c := warmClient(t, network, nodes)
		for pool := c.workingRelays(); slices.Contains(pool, int(archive.Load())); {
			archive.Add(1)
		}
		if got := refsInFeed(t, c); !slices.Equal(got, []string{"old"}) {
			t.Errorf("the feed has %q", got)
		}
	})
}

func TestAnArchiveWhoseHandshakeIsSlowIsNotCalledOutOfReach(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		network := startPaid(t, 2)
		nodes := []Node{nodesOf(network)[0], startLiar(t, network, 1, lie{feed: noFeed})}
		network.Nodes[0].Fail(apitest.Paused)
		time.AfterFunc(greetingTimeout/2, func() { network.Nodes[0].Fail(apitest.None) })
		c := startClient(t, Options{Genesis: network.Genesis, Nodes: nodes})
		must.Succeed(t, c.Feed(testContext(t), payer, FeedRequest{Detail: receipt.Keys}, func(*receipt.FeedPage) error { return nil }))
	})
}

func TestARetiredTablesReceiptCountsOnlyIfTheHistoryHasIt(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		network := startChain(t, 2)
		founders, amendments := nodesOf(network), moveEveryone(network)
		network.Run(testInterval)
		c := startClient(t, Options{Genesis: network.Genesis, Nodes: founders})
		old := settleUntil(t, c, network, 0)[0]

		// Whoever has the first table's keys can give the same height another outcome.
		leaf := instruction.AppendLeaf(nil, network.Transfer("never sent", 1).AppendBody(nil), instruction.Settled, instruction.Salt{})
		eventually(t, "node 0 has the block", func() bool { return network.Nodes[0].Ledger().Final().Height >= old.Height })
		block := must.Get(network.Nodes[0].Ledger().Block(old.Height)).Block
		finality := network.Finalize(block, network.Child(block, chain.Results{Outcomes: merkle.Leaf(leaf)})).Finality

		network.StartChange(amendments...)
		settleUntil(t, c, network, 1)
		forged := must.Get(c.Verifier().Verify(receipt.Join(finality.Append(nil), receipt.AppendInclusion(nil, leaf, 0, 1, nil))))
		if _, err := c.Reprove(testContext(t), payer, forged); !errors.Is(err, ErrForged) {
			t.Errorf("the forgery gives %v", err)
		}
		fresh := must.Get(c.Reprove(testContext(t), payer, old))
		saved, err := c.Verifier().Verify(must.Get(fresh.MarshalJSON()))
		if err != nil || saved.Electorate.Epoch() != 1 || saved.Height != old.Height || saved.Time != old.Time || saved.LeafHash() != old.LeafHash() {
			t.Errorf("the genuine one gives %+v, %v", saved, err)
		}
	})
}
