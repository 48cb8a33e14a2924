package client

import (
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/bubble"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// afterUntracedRestart returns a client of a chain that has kept the transfer "old", below a restart's list.
func afterUntracedRestart(t *testing.T) (*Client, *apitest.Chain) {
	chain := startChainWithArchives(t, 2, 2)
	settleDirectly(chain, chain.Transfer("old", 5))
	for range 4 {
		chain.Step()
	}
	id := chain.RestartUntraced()
	chain.Run(testInterval)
	c := startClient(t, Options{Genesis: chain.Genesis, Nodes: nodesOf(chain), ConfirmedRestarts: []genesis.Hash{id}})
	must.Get(c.Transfer(testContext(t), chain.Transfer("new", 1), payer))
	return c, chain
}

// Bug 1568.
func TestTheFeedsReceiptsVerifyAfterAnUntracedRestart(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		c, _ := afterUntracedRestart(t)
		var verified int
		must.Succeed(t, c.Feed(testContext(t), payer, FeedRequest{OfThisChain: true, Detail: receipt.Receipts}, func(page *receipt.FeedPage) error {
			for _, outcome := range page.Outcomes {
				if _, err := c.Verifier().Verify(must.Get(outcome.Receipt.MarshalJSON())); err != nil {
					return err
				}
				verified++
			}
			return nil
		}))
		if verified != 2 {
			t.Errorf("it has %d receipts", verified)
		}
	})
}

func TestAnAuthorisationThatIsFetchedAfterAnUntracedRestartVerifies(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		c, _ := afterUntracedRestart(t)
		fetched := must.Get(c.Authorisation(testContext(t), payer, payer.Member, "old"))
		_, err := c.Verifier().VerifyAuthorisation(must.Get(fetched.MarshalJSON()))
		must.Succeed(t, err)
	})
}

// afterTheArchivesAreLost returns the options of a desk that has used the ref "old", and cached that, before a restart. No node
// has the start of its history any more.
func afterTheArchivesAreLost(t *testing.T) (Options, *apitest.Chain) {
	chain := startChainWithArchives(t, 4, 4, keeping(0))
	settleDirectly(chain, chain.Transfer("old", 5))
	stop, desk := chain.Run(testInterval/2), Options{Genesis: chain.Genesis, Nodes: nodesOf(chain), Cache: t.TempDir()}
	c := startClient(t, desk)
	must.Get(c.LookUp(testContext(t), payer, "old"))
	c.Close()
	stop()
	desk.Nodes, desk.ConfirmedRestarts = nil, []genesis.Hash{chain.Restart()}
	chain.Run(testInterval / 2)
	for validator := range chain.Nodes {
		desk.Nodes = append(desk.Nodes, startPruned(t, chain, validator, func(request *v1.FeedRequest) error {
			if request.FromNumber == 0 && request.FromHeight <= 1 {
				return noFeed(request)
			}
			return nil
		}))
	}
	return desk, chain
}

// Bug 1556.
func TestADeskKeepsItsCacheOfRefsThroughARestart(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		desk, chain := afterTheArchivesAreLost(t)
		_, err := startClient(t, desk).Transfer(testContext(t), chain.Transfer("low", 1), payer)
		must.Succeed(t, err)
	})
}

func TestADeskWithoutACacheCanUseALowRefAfterTheArchivesAreLost(t *testing.T) {
	if openbug.Fails(t, 1556, "it is undecided") {
		return
	}
	bubble.Run(t, func(t *testing.T) {
		desk, chain := afterTheArchivesAreLost(t)
		desk.Cache = t.TempDir()
		if _, err := startClient(t, desk).Transfer(testContext(t), chain.Transfer("low", 1), payer); IsUndecided(err) {
			t.Errorf("it is undecided: %v", err)
		} else {
			must.Succeed(t, err)
		}
	})
}
