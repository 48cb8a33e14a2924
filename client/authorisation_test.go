package client

import (
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/testkit/bubble"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

func TestAnAuthorisationIsProvenByTheTableInForce(t *testing.T) {
	if openbug.Fails(t, 1477, "rests on a retired table") {
		return
	}
	bubble.Run(t, func(t *testing.T) {
		network := startChain(t, 2)
		founders, amendments := nodesOf(network), moveEveryone(network)
		network.Run(testInterval)
		c := startClient(t, Options{Genesis: network.Genesis, Nodes: founders})
		old := settleUntil(t, c, network, 0)[0]
		network.StartChange(amendments...)
		settleUntil(t, c, network, 1)
		proof := must.Get(c.Authorisation(testContext(t), payer, payer.Member, old.Instruction.Ref))
		if err := c.checkHead(proof.Receipt.Block); err != nil {
			t.Errorf("the authorisation rests on a retired table: %v", err)
		}
	})
}
