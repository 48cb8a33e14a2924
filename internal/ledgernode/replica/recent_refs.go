package replica

import (
	"errors"
	"slices"
	"sync/atomic"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/places"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
)

// recentPlaces is how many outcomes a node can find by their refs without an archive's index: those of 12 minutes at
// 3,000 a second. They take 28 MB.
const recentPlaces = 1 << 21

// recentRefs is the places of recent outcomes. It begins empty, at the checkpoint that the ledger starts from. Jobs of
// upkeep then add the stored blocks before that, newest first, so that a start doesn't wait for them.
type recentRefs struct {
	*places.Index
	// unread is the height of the newest block that it lacks, and ended says that no more are to be added.
	unread atomic.Uint64
	ended  atomic.Bool
}

func newRecentRefs(start uint64) *recentRefs {
	recent := &recentRefs{Index: places.New(recentPlaces)}
	recent.unread.Store(start)
	return recent
}

// recallingDue reports whether a stored block is yet to be added. One that is being repaired is waited for.
func (r *Replica) recallingDue() bool {
	recent := r.view.Load().places
	height := recent.unread.Load()
	return height > 0 && !recent.ended.Load() && !slices.ContainsFunc(r.store.Gaps(), func(gap store.Gap) bool { return gap.First <= height && height <= gap.Last })
}

// recallSomeRefs adds a few more stored blocks to the places of recent outcomes. It is a job of the Upkeep lane.
func (r *Replica) recallSomeRefs() error {
	recent := r.view.Load().places
	for blocks, added := 0, 0; recent.unread.Load() > 0 && blocks < blocksPerStep && added < entriesPerStep; blocks++ {
		height := recent.unread.Load()
		switch outcomes, err := r.readOutcomes(height); {
		case err != nil && !isAbsent(err):
			return err
		case err != nil && !r.recallingDue(): // The read has just found it damaged.
			return nil
		case err == nil && recent.AddEarlier(indexedRefs(outcomes)):
			recent.unread.Store(height - 1)
			added += outcomes.Len()
		default:
			recent.ended.Store(true)
			return nil
		}
	}
	return nil
}

// isAbsent reports whether an error says only that the store doesn't have a block.
func isAbsent(err error) bool {
	return store.IsGap(err) || errors.Is(err, store.ErrPruned) || errors.Is(err, store.ErrNotFound)
}
