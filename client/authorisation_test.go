package client

import (
	"fmt"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/bubble"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

func TestAnAuthorisationIsProvenByTheTableInForce(t *testing.T) {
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

func TestACounterpartysKeyIsProvenByTheTableInForce(t *testing.T) {
	if openbug.Fails(t, 1477, "to the counterparty, it rests on a retired table") {
		return
	}
	bubble.Run(t, func(t *testing.T) {
		network := startChain(t, 2)
		founders, amendments := nodesOf(network), moveEveryone(network)
		network.Run(testInterval)
		c := startClient(t, Options{Genesis: network.Genesis, Nodes: founders})
		next := ledgertest.Signer(payer.Member, 1)
		must.Get(c.Instruct(testContext(t), &instruction.Instruction{Kind: instruction.ReplaceKey, By: payer.Member, Ref: "K", Key: next.Public()}, payer))
		in := network.Transfer("T", 1)
		in.Signatures = nil
		must.Get(c.Transfer(testContext(t), in, next))
		network.StartChange(amendments...)
		for c.Verifier().Epoch() == 0 {
			must.Get(c.Instruct(testContext(t), &instruction.Instruction{Kind: instruction.Void, By: payer.Member, Ref: fmt.Sprint("V", time.Now().UnixMilli())}, next))
		}
		for who, caller := range map[string]instruction.Signer{"sender": next, "counterparty": ledgertest.Signer(in.To.Member, 0)} {
			if must.Get(c.Authorisation(testContext(t), caller, payer.Member, "T")).Epoch == 0 {
				t.Errorf("to the %s, it rests on a retired table", who)
			}
		}
	})
}

func TestARelaysDenialDoesNotHideThatTheArchiveCannotTell(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		network := startChainWithArchives(t, 2, 1)
		for _, node := range network.Nodes {
			node.Fail(apitest.Unsigned)
		}
		network.Offer(network.Transfer("fetched", 1).Encode())
		network.Run(testInterval)
		for range 8 { // Either may be asked last.
			c := startClient(t, Options{Genesis: network.Genesis, Nodes: nodesOf(network)})
			time.Sleep(time.Second)
			if _, err := c.Authorisation(testContext(t), payer, payer.Member, "fetched"); connect.CodeOf(err) != connect.CodeUnavailable {
				t.Error(err)
			}
		}
	})
}
