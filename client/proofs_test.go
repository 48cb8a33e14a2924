package client

import (
	"bytes"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/testkit/bubble"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/receipt"
)

func TestOnlyATrueProofOfTheSameBlockStandsInForAnother(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startChain(t, 4)
		sealedBy := func(signers ...stake.Index) []byte {
			proof := *chain.Nodes[0].Ledger().Final().Finality
			proof.Seal = chain.Certify(proof.Seal.Statement, signers...)
			return proof.Append(nil)
		}
		settleDirectly(chain)
		forged, first, second := sealedBy(0), sealedBy(0, 1, 2), sealedBy(1, 2, 3)
		var known knownProofs
		for range len(known.byHeight) {
			chain.Step()
		}
		later, verifier := sealedBy(0, 1, 2), must.Get(receipt.NewVerifier(chain.Genesis))
		for i, step := range [][2][]byte{{forged, forged}, {first, first}, {second, first}, {forged, first}, {later, later}} {
			if !bytes.Equal(known.inPlaceOf(step[0], verifier), step[1]) {
				t.Errorf("proof %d has the wrong one in its place", i)
			}
		}
	})
}
