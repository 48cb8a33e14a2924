package migration

import (
	"crypto/sha256"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/format1"
	"github.com/tidewater-clearing/tidewater/internal/format1/stored"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// restateOpen gives each open instruction that is in none of the kept blocks an outcome at the origin, which repeats its step and
// uses its ref. Desks go by their histories once the ledger has forgotten a ref, so without that it could settle twice.
func (c *conversion) restateOpen() error {
	block := &stored.Block{RawBlock: new(stored.RawBlock)}
	block.FinalBlock.Block = &chain.Block{Header: c.reached}
	block.Height = c.origin
	restate := func(in *format1.Instruction, step instruction.Outcome, progress instruction.Progress) {
		if in != nil && !c.begun[instruction.KeyOfRef(in.Sender(), in.Ref)] {
			c.secret = sha256.Sum256(in.AppendBody(c.secret[:]))
			block.Leaves = append(block.Leaves, stored.Leaf{Leaf: format1.Leaf{Instruction: in, Outcome: step, Progress: progress, Salt: instruction.Salt(c.secret[:])}, First: true})
		}
	}
	for _, trade := range c.state.Trades() {
		for _, side := range trade.Sides {
			restate(side, trade.Step, instruction.Progress{Total: trade.Total, Held: trade.Held, Cancelling: trade.Cancelling})
		}
		restate(trade.Request, instruction.CancellationRequested, instruction.Progress{})
	}
	for _, payout := range c.state.Payouts {
		restate(payout.Instruction, payout.Step, instruction.Progress{})
	}
	return c.past.Block(block.Height, block.Time, c.convertOutcomes(block))
}

// noteKept has each instruction use its ref at its first outcome in the blocks that are kept, and follows which of those are open.
func (c *conversion) noteKept(block *stored.Block) {
	for i := range block.Leaves {
		leaf := &block.Leaves[i]
		key, hasRef := instruction.KeyOfRef(leaf.Sender(), leaf.Ref), !leaf.IsVoid() && !leaf.Kind.IsProceeds()
		if leaf.First = leaf.First || hasRef && !c.begun[key]; leaf.First && !leaf.Outcome.Ended() {
			c.begun[key] = true
		} else if leaf.Outcome.Ended() && hasRef {
			delete(c.begun, key)
		}
		c.secret = sha256.Sum256(append(c.secret[:], leaf.Salt[:]...))
	}
}

// closeUnheldBonds takes a bond that nobody holds for repaid, unless the blocks that are kept show that it was in use.
func (c *conversion) closeUnheldBonds() {
	for _, asset := range c.state.Assets {
		if _, known := c.repaid[asset.Name]; !known && len(asset.Positions) == 0 && instruction.CheckISIN(asset.Name) == nil {
			c.repaid[asset.Name] = true
		}
	}
}
