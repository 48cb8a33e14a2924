package observer

import (
	"context"
	"errors"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/validator/job"
	"github.com/tidewater-clearing/tidewater/internal/validator/replica"
	"github.com/tidewater-clearing/tidewater/internal/validator/store"
)

// keepUp saves checkpoints and compacts the ref index as they fall due.
func (o *Observer) keepUp(ctx context.Context) error {
	for {
		advanced := o.replica.Advanced()
		var jobs job.Manual
		o.replica.StartUpkeep(&jobs)
		if err := jobs.Drain(time.Now()); err != nil {
			return err
		}
		select {
		case <-advanced:
		case <-ctx.Done():
			return nil
		}
	}
}

// keepHistory reads through the history for damage, and fetches what is damaged again.
func (o *Observer) keepHistory(ctx context.Context) error {
	var scrubAt time.Time
	for turn := 0; pause(ctx, scrubInterval); turn++ {
		if time.Now().After(scrubAt) {
			finished, err := o.store.Scrub()
			if err != nil {
				o.config.Log.Error("can't read the history", "error", err)
			}
			if finished {
				scrubAt = time.Now().Add(scrubRest)
			}
		}
		if gaps := o.noteGaps(); len(gaps) > 0 {
			o.repair(ctx, gaps[turn%len(gaps)])
		}
		if err := o.store.SaveGaps(); err != nil {
			return err
		}
	}
	return nil
}

func (o *Observer) noteGaps() []store.Gap {
	gaps := o.store.Gaps()
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.gap = (store.Gap{})
	if len(gaps) > 0 && o.config.Store.Archive {
		o.gap = gaps[0]
	}
	return gaps
}

var errRepaired = errors.New("the block is repaired")

// repair has a random relay fill as much of a gap as it can.
//
// The observer has checked these heights once, and must get back the very same blocks, not others that a quorum
// has signed since. So it works from the top of the gap down, and takes a block only if its own child names it.
func (o *Observer) repair(ctx context.Context, gap store.Gap) {
	source := o.relays.any()
	for height := gap.Last; height >= gap.First && source != nil; height-- {
		child, err := o.replica.Block(height + 1)
		if err != nil {
			return // The ledger has yet to come by here again, and will store the block as it does.
		}
		s := &stream{Observer: o, relay: source, next: height, repairs: true, firstPatience: maxPatienceFactor * o.patience()}
		err = s.run(ctx, func(block *wholeBlock) error {
			if block.Hash() != child.Parent || block.Finality.Results() != child.Results {
				return errLie
			}
			return o.restore(block)
		})
		if !errors.Is(err, errRepaired) {
			o.config.Log.Debug("a repair failed", "height", height, "relay", source.number, "error", err)
			return
		}
	}
}

func (o *Observer) restore(block *wholeBlock) error {
	encoded := make([][]byte, len(block.batches))
	for i, batch := range block.batches {
		encoded[i] = batch.Signed()
	}
	if err := replica.CheckOutcomes(block.FinalBlock, block.outcomes); err != nil {
		return err
	}
	if err := o.store.Repair(block.FinalBlock, encoded, block.outcomes); err != nil {
		return err
	}
	return errRepaired
}
