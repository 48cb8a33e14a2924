package chain_test

import (
	"errors"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
)

// branch makes a chain of the origin's table, and returns it with the seal of its last block.
func branch(n *chaintest.Network, name byte, length int) (lineage chain.Lineage) {
	block := n.Origin.Block
	for range length {
		block = n.Child(block, chain.Results{State: chain.Hash{name}})
		lineage.Headers = append(lineage.Headers, block.Header)
	}
	lineage.Seal = n.Certify(block.Statement(chain.Seal), 0, 1, 2)
	return lineage
}

func TestOnlySealsOfTwoChainsProveAFork(t *testing.T) {
	n := chaintest.New(t, []uint64{1, 1, 1, 1})
	for length := 1; length <= 5; length++ {
		if fork := chain.FindFork(branch(n, 1, 3), branch(n, 1, length)); fork != nil {
			t.Errorf("one chain, sealed at heights 3 and %d: %v", length, fork)
		}
		fork, err := chain.DecodeFork(chain.FindFork(branch(n, 1, 3), branch(n, 2, length)).Append(nil))
		if err != nil || fork.Verify(n.Network) != nil {
			t.Errorf("two chains, sealed at heights 3 and %d: %v", length, errors.Join(err, fork.Verify(n.Network)))
		}
	}
	low, high, rival := branch(n, 1, 2), branch(n, 1, 4), branch(n, 2, 4)
	for name, fork := range map[string]chain.Fork{
		"one seal twice":          {Lower: low.Seal, Higher: low.Seal},
		"no headers":              {Lower: low.Seal, Higher: high.Seal},
		"too few headers":         {Lower: low.Seal, Higher: high.Seal, Between: high.Headers[3:]},
		"too many headers":        {Lower: low.Seal, Higher: high.Seal, Between: high.Headers[1:]},
		"another chain's headers": {Lower: low.Seal, Higher: high.Seal, Between: rival.Headers[2:]},
		"headers that don't link": {Lower: low.Seal, Higher: high.Seal, Between: []chain.Header{rival.Headers[2], high.Headers[3]}},
		"the wrong way round":     {Lower: high.Seal, Higher: low.Seal},
		"only attested":           {Lower: high.Seal, Higher: n.Certify(rival.Seal.As(chain.Attest))},
		"short of a quorum":       {Lower: high.Seal, Higher: n.Certify(rival.Seal.Statement, 0, 1)},
	} {
		if fork.Verify(n.Network) == nil {
			t.Errorf("%s: it proves a fork", name)
		}
	}
}

func TestAForkIsProvenWhileAThirdOfStakeStillHasTheKeysThatSignedIt(t *testing.T) {
	n := chaintest.New(t, []uint64{1, 1, 1, 1})
	fork := chain.FindFork(branch(n, 1, 2), branch(n, 2, 2))
	n.Change(10, n.Rotate(0, "new"))
	if err := fork.Verify(n.Network); err != nil {
		t.Errorf("with two signers of four left: %v", err)
	}
	n.Change(20, n.Rotate(1, "newer"))
	if err := fork.Verify(n.Network); !errors.Is(err, chain.ErrRetiredKeys) {
		t.Errorf("with one left: %v", err)
	}
}

func TestATableThatSealsBeyondItsHandoverProvesAFork(t *testing.T) {
	n := chaintest.New(t, []uint64{1, 1, 1, 1})
	handover := chain.Lineage{Seal: n.Change(4, n.Rotate(3, "new")).Seal}
	if fork := chain.FindFork(handover, chain.Lineage{Seal: branch(n, 1, 3).Seal}); fork != nil {
		t.Errorf("a seal within its term: %v", fork)
	}
	if fork := chain.FindFork(handover, chain.Lineage{Seal: branch(n, 1, 9).Seal}); fork == nil || fork.Verify(n.Network) != nil {
		t.Errorf("a seal beyond its term: %v", fork)
	}
}

func TestTwoHandoversOfOneTableProveAFork(t *testing.T) {
	here, there := chaintest.New(t, []uint64{1, 1, 1, 1}), chaintest.New(t, []uint64{1, 1, 1, 1})
	founded, own := here.History.Fork(), here.Change(4, here.Rotate(0, "here"))
	change := there.Propose(there.Rotate(1, "there"))
	fork, err := chain.DecodeFork(here.History.ForkWith(there.Handover(change, 6)).Append(nil))
	if err != nil || errors.Join(fork.Verify(here.Network), fork.Verify(there.Network), fork.Verify(founded.First())) != nil {
		t.Fatalf("it is no proof to one side, or to a node that knows neither handover: %v", err)
	}
	later := here.Change(8, here.Rotate(0, "again"))
	for name, rival := range map[string]*epoch.Handover{"the same": own, "a later one": later, "one without a quorum": there.Handover(change, 6, 0, 1)} {
		unproven := chain.Fork{Lower: own.Seal, Higher: rival.Seal, Changes: [][]byte{own.Change.Append(nil), rival.Change.Append(nil)}}
		if unproven.Verify(here.Network) == nil {
			t.Errorf("%s proves a fork", name)
		}
	}
	if here.RetireKeys(20); !errors.Is(fork.Verify(here.Network), chain.ErrRetiredKeys) {
		t.Errorf("once its keys have retired: %v", fork.Verify(here.Network))
	}
}
