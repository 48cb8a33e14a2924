package agent

import (
	"os"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/bubble"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// Bug 1853.
func TestTheAgentReadsItsUsedRefsBeforeRelaysPruneThem(t *testing.T) {
	cache := t.TempDir()
	bubble.Run(t, func(t *testing.T) {
		chain := apitest.StartOn(bubble.Listen, t, 1, 0)
		chain.Run(time.Second)
		nodes := []client.Node{{Address: chain.Nodes[0].Address, Name: chain.Genesis.Validators[0].Name}}
		c := must.Get(client.New(client.Options{Genesis: chain.Genesis, Nodes: nodes, Dial: bubble.Dial, Cache: cache}))
		defer c.Close()
		must.Get(Through(c).Settle(t.Context(), &instruction.Instruction{Kind: instruction.Cancel, By: 1, Ref: refPrefix + "1", Target: "T"}, ledgertest.Signer(1, 0)))
		time.Sleep(10 * time.Second)
		if len(must.Get(os.ReadDir(cache))) == 0 {
			t.Error("it has kept none of its refs")
		}
	})
}
