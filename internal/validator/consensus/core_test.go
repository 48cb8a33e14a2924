package consensus

import (
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/machine/timer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

const aRelay, aLeaf stake.Index = 0, 4

// A testCore is one core at height 1, whose peers and ledger node are played by the test. It is never admitted, and so signs nothing.
type testCore struct {
	*Core
	Hints
	chain *chaintest.Network
}

func newTestCore(t *testing.T, self stake.Index, adjustments ...func(*genesis.Parameters)) *testCore {
	network := chaintest.New(t, []uint64{20, 20, 20, 20, 10, 10}, func(file *genesis.File) {
		file.Parameters.MinimumRelays, file.Parameters.SequentialIterations, file.Parameters.IterationTimeout = 4, 2, 600
		for _, adjust := range adjustments {
			adjust(&file.Parameters)
		}
	})
	c := &testCore{chain: network}
	c.Core = New(Config{History: network.History, Self: self, Keyring: network.Keyring}, &timer.Clock{Now: time.UnixMilli(int64(network.Genesis.Time))})
	c.hints = c
	return c
}

func (c *testCore) Preselected() bool { return c.self == aLeaf }

func (c *testCore) wait(duration time.Duration) { c.clock.Now = c.clock.Now.Add(duration) }

// block returns a child of the origin.
func (c *testCore) block(iteration uint32) *chain.Block {
	block := &chain.Block{Header: c.chain.Origin.Following(iteration, chain.Results{})}
	if !c.network.IsSequential(iteration) && !c.network.IsEmergency(iteration) {
		block.Ticket = new(chain.Ticket)
	}
	return block
}
