package chain_test

import (
	"cmp"
	"math"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
)

// rulesAsWritten transcribes docs/specification/protocol.md, for one order of the statements.
func rulesAsWritten(a, b chain.Statement) chain.Rule {
	switch {
	case a.Kind == b.Kind && (a.Kind == chain.Ratify || a.Kind == chain.Propose) && a.Height == b.Height && a.Iteration == b.Iteration && a != b:
		return chain.Once
	case (a.Kind == chain.Attest || a.Kind == chain.Seal) && b.Kind == chain.Ratify && b.Height > a.Height && b.Height == a.Height+1 && b.ParentIteration > a.Iteration:
		return chain.Lock
	case a.Kind == chain.Seal && b.Kind == chain.Ratify && b.Height == a.Height && b.Iteration < a.Iteration:
		return chain.SealRule
	}
	return ""
}

func TestBreachIsTheRulesAsWritten(t *testing.T) {
	var statements []chain.Statement
	for kind := chain.Propose; kind <= chain.Request; kind++ {
		for _, height := range []uint64{0, 1, 2, 3, math.MaxUint64} {
			for i := range uint32(3 * 3 * 2) {
				statements = append(statements, chain.Statement{Kind: kind, Height: height, Iteration: i % 3, ParentIteration: i / 3 % 3, Block: chain.Hash{byte(i / 9)}})
			}
		}
	}
	for _, a := range statements {
		for _, b := range statements {
			want := cmp.Or(rulesAsWritten(a, b), rulesAsWritten(b, a))
			if rule, broken := chain.Breach(a, b); broken != (want != "") || broken && rule != want {
				t.Fatalf("%v on iteration %d, and %v on iteration %d: got %q %t, want %q", a, a.ParentIteration, b, b.ParentIteration, rule, broken, want)
			}
		}
	}
}

func TestEvidence(t *testing.T) {
	network, other := fourValidators(t), chaintest.New(t, []uint64{1, 1, 1, 2})
	seal := chain.Statement{Kind: chain.Seal, Height: 5, Iteration: 1, Block: chain.Hash{1}}
	lower := chain.Statement{Kind: chain.Ratify, Height: 5, Block: chain.Hash{2}}
	if rule, err := (chain.Evidence{First: network.Vote(seal, 2), Second: network.Vote(lower, 2)}).Verify(network.Network); err != nil || rule != chain.SealRule {
		t.Errorf("got %q, %v", rule, err)
	}
	framed := network.Vote(lower, 3)
	framed.Signer = 2
	for name, vote := range map[string]chain.Vote{
		"an innocent vote":        network.Vote(seal.As(chain.Ratify), 2),
		"another signer":          network.Vote(lower, 3),
		"another's signature":     framed,
		"a vote on another chain": other.Vote(lower, 2),
	} {
		for _, evidence := range []chain.Evidence{{First: network.Vote(seal, 2), Second: vote}, {First: vote, Second: network.Vote(seal, 2)}} {
			if _, err := evidence.Verify(network.Network); err == nil {
				t.Errorf("accepted %s", name)
			}
		}
	}
}
