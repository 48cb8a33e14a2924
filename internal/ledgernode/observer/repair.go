package observer

import (
	"cmp"
	"context"
	"errors"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
)

// keepRepairing fetches the blocks that the ledger node has found damaged, since an observer's ledger node has no peers
// to ask.
func (o *Observer) keepRepairing(ctx context.Context) {
	for turn := 0; pause(ctx, repairInterval); turn++ {
		if gaps := o.node.Store().Gaps(); len(gaps) > 0 {
			o.repair(ctx, gaps[turn%len(gaps)])
		}
	}
}

var errRepaired = errors.New("the block is repaired")

// repair has a random relay fill as much of a gap as it can.
//
// The observer has checked these heights once, and must get back the very same blocks, not others that a quorum has
// signed since. So it works from the top of the gap down, and takes a block only if the stored block above it names it
// as its parent.
func (o *Observer) repair(ctx context.Context, gap store.Gap) {
	for ; gap.Last < o.node.Store().Height(); gap.Last++ { // The damage may go on above what has been asked for.
		if _, err := o.replica.Block(gap.Last + 1); !store.IsGap(err) {
			break
		}
	}
	source := o.relays.any()
	for height := gap.Last; height >= gap.First && source != nil; height-- {
		child, err := o.replica.Block(height + 1)
		if err != nil {
			// The block above is missing too. The ledger node has yet to replay these heights, and stores them as it
			// does.
			return
		}
		s := &stream{Observer: o, relay: source, next: height, repairs: true, firstPatience: maxPatienceFactor * o.patience()}
		err = s.run(ctx, func(block *wholeBlock) error {
			if !store.IsParent(block.FinalBlock, child) {
				return errLie
			}
			return o.restore(block)
		})
		if !errors.Is(err, errRepaired) {
			o.log.Debug("a repair failed", "height", height, "relay", source.number, "error", err)
			return
		}
	}
}

func (o *Observer) restore(block *wholeBlock) error {
	if err := replica.CheckOutcomes(block.FinalBlock, block.outcomes); err != nil {
		return err
	}
	o.repairDoubts[block.Height] = cmp.Or(o.repairDoubts[block.Height], new(doubt))
	block, err := o.repairDoubts[block.Height].resolve(block)
	if err != nil {
		return err
	}
	delete(o.repairDoubts, block.Height)
	encoded := make([][]byte, len(block.batches))
	for i, batch := range block.batches {
		encoded[i] = batch.Signed()
	}
	if err := o.node.Store().Repair(block.FinalBlock, encoded, block.outcomes); err != nil {
		return err
	}
	return errRepaired
}
