package apitest

import (
	"cmp"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// SetLag sets Lag on a chain that is running.
func (c *Chain) SetLag(lag time.Duration) {
	c.stepping.Lock()
	defer c.stepping.Unlock()
	c.Lag = lag
}

// SetClockBudget sets ClockBudget on a chain that is running.
func (c *Chain) SetClockBudget(budget int) {
	c.stepping.Lock()
	defer c.stepping.Unlock()
	c.ClockBudget = budget
}

// slowClock gives each node's ledger the chain's ClockBudget.
type slowClock struct{ chain *Chain }

func (s slowClock) Limits(_ *chain.Block, limits ledger.Limits) ledger.Limits {
	limits.Budget = cmp.Or(s.chain.ClockBudget, limits.Budget)
	return limits
}

func (slowClock) AlsoCovers(*chain.Block) []byte { return nil }
