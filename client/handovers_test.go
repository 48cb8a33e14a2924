package client

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/bubble"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// settleUntil makes one transfer after another, until one is in a block of an epoch's own table.
func settleUntil(t *testing.T, c *Client, network *apitest.Chain, number uint32) (receipts []*receipt.Receipt) {
	t.Helper()
	for len(receipts) == 0 || receipts[len(receipts)-1].Electorate != chain.Alone(number) {
		r, err := c.Transfer(testContext(t), network.Transfer(fmt.Sprintf("%p %d %d", c, number, len(receipts)), 1))
		if err != nil || r.Outcome != instruction.Settled {
			t.Fatalf("got %+v, %v", r, err)
		}
		receipts = append(receipts, r.Receipt)
	}
	return receipts
}

// moveEveryone retires validator 0, has 1 move and replace its keys, and adds 2. Nodes 2 and 3 are the new ones.
func moveEveryone(network *apitest.Chain) []*epoch.Amendment {
	moved, newcomer := network.AddNode(1, "moved"), network.Newcomer("newcomer", 1)
	newcomer.Addresses.API = network.AddNode(2, "newcomer").Address
	return []*epoch.Amendment{
		network.Ordered(&epoch.SetStakes{Newcomers: []epoch.Newcomer{newcomer}, Stakes: []epoch.Stake{{Validator: 0}}}),
		network.Rotate(1, "moved", func(k *epoch.RotateKeys) { k.Addresses.API = moved.Address }),
	}
}

// A validator that has lost its keys is retired, and added again.
func TestADesksOwnNodeIsTheOneValidatorOfThatNameWithStake(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		for _, retired := range []bool{true, false} {
			network := startChain(t, 2)
			founders, again := nodesOf(network), network.Newcomer("again", 1)
			again.Name, again.Addresses.API = network.Genesis.Validators[0].Name, network.AddNode(2, "again").Address
			terms := &epoch.SetStakes{Newcomers: []epoch.Newcomer{again}}
			if retired {
				terms.Stakes = []epoch.Stake{{Validator: 0}}
			}
			network.Run(testInterval)
			c := startClient(t, Options{Genesis: network.Genesis, Nodes: founders})
			network.StartChange(network.Ordered(terms))
			settleUntil(t, c, network, 1)
			options := &Options{Nodes: []Node{{Name: again.Name, Address: again.Addresses.API, Own: true}}, OnlyNodes: true}
			ranked := latestTable(c.Verifier()).rank(options, rand.New(rand.NewPCG(0, 0)))
			if len(ranked) != 1 || ranked[0].Own != retired || retired && ranked[0].Address != again.Addresses.API {
				t.Errorf("the first of that name is retired: %t; the candidates are %+v", retired, ranked)
			}
		}
	})
}

func TestARunningClientStopsBelievingItsOwnNodeOnceANamesakeHasStake(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		for _, shared := range []bool{true, false} {
			network := startChain(t, 4)
			nodes, newcomer := nodesOf(network), network.Newcomer("newcomer", 1)
			nodes[0], newcomer.Addresses.API = own(nodes[0]), network.AddNode(4, "newcomer").Address
			if shared {
				newcomer.Name = nodes[0].Name
			}
			network.Run(testInterval)
			c := startClient(t, Options{Genesis: network.Genesis, Nodes: nodes})
			eventually(t, "its own node is believed", func() bool { return c.believes(stake.SetOf(0)) })
			network.StartChange(network.Ordered(&epoch.SetStakes{Newcomers: []epoch.Newcomer{newcomer}}))
			settleUntil(t, c, network, 1)
			c.mutex.Lock()
			c.followTable(c.now())
			c.mutex.Unlock()
			if believed := c.believes(stake.SetOf(0)); believed == shared {
				t.Errorf("its name is shared: %t; it is believed: %t", shared, believed)
			}
		}
	})
}

func TestItFollowsTheRelaysThroughAChangeAndPinsTheHandover(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		network := startChain(t, 2)
		founders := nodesOf(network)
		amendments := moveEveryone(network)
		network.Run(testInterval)
		options := Options{Genesis: network.Genesis, Nodes: founders, Handovers: filepath.Join(t.TempDir(), "handovers.json")}
		c := startClient(t, options)
		receipts := settleUntil(t, c, network, 0)
		network.StartChange(amendments...)
		receipts = append(receipts, settleUntil(t, c, network, 1)...)
		eventually(t, "it has only the new relays", func() bool {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			return len(c.links) == 2 && !slices.ContainsFunc(c.links, func(l *link) bool {
				return !l.working || l.node.Address == founders[0].Address || l.node.Address == founders[1].Address
			})
		})
		c.Close()

		offline := must.Get(receipt.NewVerifier(network.Genesis))
		must.Succeed(t, offline.LoadHandovers(options.Handovers))
		for _, r := range receipts {
			must.Get(offline.Verify(r.Compact()))
		}
		// The founders still answer with their old keys, as a thief of those would.
		_, err := startClient(t, options).Connect(founders[1]).Status(testContext(t))
		if err == nil || !strings.Contains(err.Error(), "has been replaced") {
			t.Errorf("a replaced key: %v", err)
		}
		// A desk that has only the genesis, and is told of the newcomer.
		settleUntil(t, startClient(t, Options{Genesis: network.Genesis, Nodes: []Node{{Address: network.Nodes[3].Address}}}), network, 1)
	})
}

func TestItFindsThatALeafHasBecomeARelayWhenItsRelaysHaveGone(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		network := startChain(t, 12)
		network.Run(testInterval)
		nodes := nodesOf(network)
		network.Nodes[1].Fail(apitest.Killed)
		byName := startClient(t, Options{Genesis: network.Genesis, Nodes: []Node{nodes[1], nodes[11]}})
		network.StartChange(network.Ordered(&epoch.SetStakes{Stakes: []epoch.Stake{{Validator: 11, Amount: 5}}}))
		settleUntil(t, byName, network, 1)
		settleUntil(t, startClient(t, Options{Genesis: network.Genesis, Nodes: []Node{{Address: nodes[11].Address}}}), network, 1)
		byName.mutex.Lock()
		defer byName.mutex.Unlock()
		if !byName.credible(stake.SetOf(10, 11)) || byName.credible(stake.SetOf(0, 1, 2, 3)) {
			t.Error("it still weighs rejections by the old stakes")
		}
	})
}

func TestAHeightThatARetiredTableMadeUpIsForgotten(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		network := startChain(t, 1)
		network.Run(testInterval)
		c := warmClient(t, network, nodesOf(network))
		c.mutex.Lock()
		c.final = 1 << 40
		c.mutex.Unlock()
		network.StartChange(network.Ordered(&epoch.SetStakes{Stakes: []epoch.Stake{{Validator: 0, Amount: 2}}}))
		settleUntil(t, c, network, 1)
	})
}

// The block stands for one whose proof was being checked while another link brought the handover.
func TestAHeightThatATableMadeUpJustAsItRetiredIsNotTaken(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		network := startChain(t, 1)
		network.Run(testInterval)
		c := warmClient(t, network, nodesOf(network))
		forged := *must.Get(c.Final(testContext(t)))
		forged.Height = 1 << 40
		network.StartChange(network.Ordered(&epoch.SetStakes{Stakes: []epoch.Stake{{Validator: 0, Amount: 2}}}))
		settleUntil(t, c, network, 1)
		c.mutex.Lock()
		c.advance(&forged, c.now())
		c.mutex.Unlock()
		if c.noteProof(&forged); c.floorNow() >= forged.Height {
			t.Errorf("it now believes no answer from below height %d", c.floorNow())
		}
	})
}

// The client hears first from a table that is about to retire, and then the chain stands still at the handover.
func TestABlockThatARetiredTableMadeUpIsForgottenWithItsHeight(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		network := startChain(t, 1)
		stop := network.Run(testInterval)
		c := warmClient(t, network, nodesOf(network))
		forged := *must.Get(c.Final(testContext(t)))
		forged.Height, forged.Time = 1<<40, 1<<50
		stop()
		c.mutex.Lock()
		c.advance(&forged, c.now())
		c.mutex.Unlock()
		network.StartChange(network.Ordered(&epoch.SetStakes{Stakes: []epoch.Stake{{Validator: 0, Amount: 2}}}))
		for network.History.Latest().Number == 0 {
			network.Step()
		}
		network.Step() // The handover's block becomes final.
		eventually(t, "it drops the height", func() bool { return c.floorNow() < forged.Height && len(c.workingRelays()) > 0 })
		c.mutex.Lock()
		if c.hasPassed(c.now().Add(time.Hour).UnixMilli() - 1) {
			t.Error("it would send what has expired, going by the forged block's time")
		}
		c.mutex.Unlock()
		defer network.Run(100 * time.Millisecond)()
		if newest := must.Get(c.Final(testContext(t))); newest.Height == forged.Height {
			t.Error("it gives the forged block")
		}
	})
}

func TestItFetchesEveryPageOfHandoversEvenFromANodeThatIsCatchingUp(t *testing.T) {
	testkit.Slow(t)
	bubble.Run(t, func(t *testing.T) {
		const changes = 260
		network := startChain(t, 1)
		for i := range uint64(changes) {
			network.Change(2*i+2, network.Ordered(&epoch.SetStakes{Stakes: []epoch.Stake{{Validator: 0, Amount: i + 1}}}))
		}
		network.Nodes[0].Fail(apitest.CatchingUp)
		c := startClient(t, Options{Genesis: network.Genesis, Nodes: nodesOf(network)})
		if err := c.FetchHandovers(testContext(t)); err != nil || c.Verifier().Epoch() != changes {
			t.Errorf("it reached epoch %d: %v", c.Verifier().Epoch(), err)
		}
	})
}
