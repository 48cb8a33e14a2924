package engine

import (
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
)

// consent is what a validator holds against a restart that only a peer has shown it. Operators' keys alone must not be able to
// take over a chain that is sound, so it gives up a final block only if it has halted, or its owner installs the restart.
type consent struct {
	// ledgerFinal and barred are what its ledger node last reported.
	ledgerFinal    chain.FinalBlock
	barred         epoch.BarredOperators
	hasHeardLedger bool
	// refused is the id of the last restart that it has refused, and refusedAt its final height then.
	refused   chain.Hash
	refusedAt uint64
	poll      restartPoll
}

// refuses reports whether a restart gives up the validator's final block, or its ledger's, and notes that.
func (c *consent) refuses(restart *epoch.Change, final chain.FinalBlock) bool {
	for _, block := range []chain.FinalBlock{final, c.ledgerFinal} {
		if block.Finality != nil && !restart.Restart.Keeps(block.Height, block.Hash()) {
			c.refused, c.refusedAt = restart.Hash(), final.Height
			return true
		}
	}
	return false
}

// awaited returns the id of a refused restart, or zero if the chain has moved on since.
func (c *consent) awaited(final uint64) chain.Hash {
	if final > c.refusedAt {
		return chain.Hash{}
	}
	return c.refused
}
