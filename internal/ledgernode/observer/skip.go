package observer

import (
	"context"
	"errors"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
)

// A bucket that fails is tried skipTries times, skipPause apart.
const skipTries, skipPause = 3, 2 * time.Second

// SkipIfNew moves an observer that has no block yet to a checkpoint, whose pieces fetch puts in its store. Call it before
// Run. The observer then takes the ledger up to there on the word of a quorum, and of the archive that saved it. If there is
// no checkpoint to be had, it checks the whole chain as usual. An error is the disk's, or ctx's.
func (o *Observer) SkipIfNew(ctx context.Context, fetch func(*store.Store) (*replica.Manifest, error)) error {
	if o.replica.Final().Finality != nil {
		return nil
	}
	for try := 1; ; try++ {
		if err := o.survey(ctx); err != nil { // The checkpoint's proof needs the handovers.
			return err
		}
		manifest, err := fetch(o.node.Store())
		if err == nil && manifest != nil {
			return o.skipTo(ctx, manifest)
		} else if err == nil {
			return nil
		} else if try == skipTries || !pause(ctx, skipPause) {
			o.log.Warn("the bucket gives no checkpoint, so the whole chain is checked; to try again, restart with an empty data directory", "error", err)
			return errors.Join(ctx.Err(), o.node.Store().WantPieces(nil))
		}
	}
}

func (o *Observer) skipTo(ctx context.Context, to *replica.Manifest) error {
	if err := o.handovers.Save(); err != nil {
		return err
	}
	o.mutex.Lock()
	o.proven = to.Final()
	o.mutex.Unlock()
	done := make(chan struct{})
	o.config.OnLoop(func(now time.Time) {
		o.tell(now)
		o.node.SkipTo(to, func() { close(done) })
	})
	select {
	case <-done:
	case <-ctx.Done():
		return ctx.Err()
	}
	o.log.Info("started from the bucket's checkpoint", "height", to.Height)
	return o.followRoster()
}
