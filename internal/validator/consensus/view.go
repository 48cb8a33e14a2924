package consensus

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/clocks"
	"github.com/tidewater-clearing/tidewater/internal/link/forest"
	"github.com/tidewater-clearing/tidewater/internal/machine/timer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/waits"
)

// A view is what every part of a core may read: who the validator is, the time, and the chain as far as it is known.
type view struct {
	*Electorates
	self   stake.Index
	forest *forest.Forest // blocks and certificates
	clock  *timer.Clock
	clocks *clocks.Keeper // where the true time is
	waits  waits.Table    // how long to wait
	hints  Hints          // as the last call of Advance gave them
}

// output is where the parts leave what they need done.
type output struct {
	Effects
	// missing are the blocks that the last Advance found it needed, and the change if it needs that.
	missing []chain.Hash
}

func (o *output) save(record Record) { o.Save = append(o.Save, record) }

// miss notes a block, or a change, that this call of Advance has found it needs.
func (o *output) miss(hash chain.Hash) {
	if !slices.Contains(o.missing, hash) {
		o.missing = append(o.missing, hash)
	}
}

// buildsOnTip reports whether a block is a child of the tip. For a block of transfers it is false until the tip's
// header is here, since only that header says who votes on the block and its closing block.
func (v *view) buildsOnTip(block *chain.Block) bool {
	return block.Parent == v.forest.TipHash() && (chain.IsClosing(block.Height) || v.forest.TipBlock() != nil)
}
