package apitest

import (
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// Restart keeps all of this chain, and gives up any other of the same genesis. It returns the restart's id. The chain must
// not be running.
func (c *Chain) Restart() chain.Hash {
	c.stepToBase()
	var kept []chain.Header
	for height := uint64(1); height < c.tip.Height; height++ {
		kept = append(kept, must.Get(c.Nodes[0].ledger.Block(height)).Header)
	}
	return c.Network.Restart(append(kept, c.tip.Header), ledgertest.Signer(0, 0), ledgertest.Signer(1, 0)).Change.Hash()
}

// RestartUntraced is Restart, but the restart lists no blocks, and declares a loss that it can't trace.
func (c *Chain) RestartUntraced() chain.Hash {
	c.stepToBase()
	terms := &epoch.Restart{Base: c.tip.Header, Lost: []epoch.LostBlock{{Height: c.tip.Height - 1}}}
	signed := c.SignRestart(c.History.Latest(), terms, ledgertest.Signer(0, 0), ledgertest.Signer(1, 0))
	must.Do(c.History.TakeRestart([]*epoch.Handover{signed}))
	return signed.Change.Hash()
}

func (c *Chain) stepToBase() {
	for c.Step(); !chain.IsClosing(c.tip.Height) || len(c.tip.Batches) > 0; {
		c.Step()
	}
}
