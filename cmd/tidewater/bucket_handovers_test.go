package main

import (
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/receipt"
)

func TestABucketsCommandsLearnOfRestartsFromTheirOwnNode(t *testing.T) {
	t.Parallel()
	chain := apitest.Start(t, 1)
	id, verifier := chain.Restart(), must.Get(receipt.NewVerifier(chain.Genesis))
	askOwnNodeForHandovers(t.Context(), verifier, strings.TrimPrefix(chain.Nodes[0].Address, "https://"))
	if !verifier.History().Knows(id) {
		t.Errorf("they know only epoch %d", verifier.Epoch())
	}
}
