package replica

import (
	"slices"
	"sync/atomic"

	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/storage/refindex"
)

// An archive finds an outcome of any age by its ref, in an index of all since the chain began. No block depends on this
// index, so nothing waits for it: the archive builds it from its own blocks, whenever it has nothing else to do.

// archivingLag is how many blocks wait to be indexed together. They are few enough to be still in memory.
const archivingLag = recentBlocks - 2

// One step of indexing reads this many blocks, or stops once it has this many entries.
const blocksPerStep, entriesPerStep = 256, 8192

// archiveProgress is how far an archive has come in building its index of all refs.
type archiveProgress struct {
	// height is the last height whose refs are all in the index.
	height atomic.Uint64
	// last is the newest leaf in the index, which after a crash may be in the middle of a block.
	last Place
	// heldUpAt is what the final height was when an old block last could not be read. Indexing pauses until the final
	// height moves on, and then tries that block again.
	heldUpAt atomic.Uint64
}

func (r *Replica) resumeArchiving() error {
	index := r.store.ArchivedRefs()
	if index == nil {
		return nil
	}
	r.archived.height.Store(r.network.Origin.Height)
	if !index.Holds(0, index.Len()) { // Its first file is lost.
		index.Seek(0)
	}
	if index.Len() == 0 {
		return nil
	}
	last, err := index.Read(index.Len()-1, 1)
	if err != nil {
		return err
	}
	r.archived.last = placeOf(refOf(last[0]))
	r.archived.height.Store(max(last[0].Height-1, r.network.Origin.Height))
	return nil
}

func (r *Replica) archivingDue() bool {
	view := r.view.Load()
	return r.store.ArchivedRefs() != nil && r.archived.height.Load()+archivingLag <= view.final.Height && r.archived.heldUpAt.Load() != view.final.Height
}

// archiveSomeRefs adds the refs of the next few stored blocks to the archive's index. It is a job of the Upkeep lane.
func (r *Replica) archiveSomeRefs() error {
	view, progress := r.view.Load(), &r.archived
	var entries []refindex.Entry
	height := progress.height.Load()
	for end := min(height+blocksPerStep, view.final.Height); height < end && len(entries) < entriesPerStep; height++ {
		inDoubt := r.store.MayReplace(height + 1) // Asked first, since a false block may be replaced just after it is read.
		outcomes, err := r.recent(height + 1)
		if outcomes == nil {
			outcomes, err = r.readOutcomes(height + 1)
		}
		if isAbsent(err) || inDoubt {
			progress.heldUpAt.Store(view.final.Height) // The block is being repaired, and no ref can be taken back.
			break
		} else if err != nil {
			return err
		}
		entries = slices.Grow(entries, outcomes.Len())
		for _, ref := range refsIn(outcomes) {
			if placeOf(ref).compare(progress.last) > 0 {
				entries = append(entries, refindex.Entry{Key: ref.Key, Height: ref.Height, Leaf: ref.Leaf})
			}
		}
	}
	if err := r.store.ArchivedRefs().Append(entries); err != nil {
		return err
	}
	progress.height.Store(height)
	return nil
}

func refOf(entry refindex.Entry) ledger.Ref {
	return ledger.Ref{Key: entry.Key, Height: entry.Height, Leaf: entry.Leaf}
}

// archivedHeight returns the height up to which the archive's index finds every ref, or 0.
func (r *Replica) archivedHeight() uint64 {
	if index := r.store.ArchivedRefs(); index == nil || index.IsRebuilding() {
		return 0
	}
	return r.archived.height.Load()
}

// IsIndexing reports whether an archive has blocks whose refs it can't find yet, as it does just after a repair.
func (r *Replica) IsIndexing() bool {
	index := r.store.ArchivedRefs()
	return index != nil && (index.IsRebuilding() || r.view.Load().places.unread.Load() > r.archived.height.Load())
}
