package replica

import (
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/machine/job"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/storage/refindex"
)

// An archive finds an outcome of any age by its ref, in an index of all since the chain began. No block depends on this
// index, so nothing waits for it: it has a job queue of its own, and the newest refs are found in memory meanwhile.

// archivingLag is how many blocks wait to be indexed together.
const archivingLag = 4

// Crowded is the slowdown from which a machine counts as crowded.
const Crowded = 1.5

// On such a machine the index pauses for so many heights after a full step of old blocks.
const crowdedPause = 16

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
	// isPartial says that the index has skipped the heights from before a migration.
	isPartial atomic.Bool
	queue     refsQueue
	// readAt is what the final height was when a full step of old blocks had last been read. readSince is for noteRead.
	readAt    atomic.Uint64
	readSince int
	isCrowded atomic.Bool
	// These are for skipped_refs.go. lost is nil until repairs have said, and isRemade means that the index has gone back.
	lost     atomic.Pointer[losses]
	skipped  atomic.Pointer[skip]
	shelf    store.Shelf
	isRemade bool
	// takesAll means that it went back after a pass of repairs, and so leaves no repaired block for later.
	takesAll bool
	// working says that a job is running. Only the node's loop may use it.
	working bool
}

func (r *Replica) resumeArchiving() error {
	index := r.store.ArchivedRefs()
	if index == nil {
		return nil
	} else if err := r.loadSkip(); err != nil {
		return err
	}
	// An index that doesn't begin with the entry 0 lacks the oldest refs. It is made again, if the disk has their blocks.
	// One that begins with the entry 1 lacks only those from before a migration.
	if first := index.First(); index.Len() == 0 || r.store.Offloaded() == 0 && (first > 1 || first == 1 && r.oldestIndexable() == 1) {
		index.Seek(0)
		return nil
	}
	r.archived.isPartial.Store(index.First() > 0)
	if index.Len() == index.First() {
		return nil
	}
	last, err := index.Read(index.Len()-1, 1)
	if err != nil {
		return err
	}
	r.archived.last = placeOf(refOf(last[0]))
	r.archived.height.Store(last[0].Height - 1)
	return nil
}

// oldestIndexable returns the lowest height whose outcomes the disk has, or is fetching.
func (r *Replica) oldestIndexable() uint64 {
	if offloaded := r.store.Offloaded(); offloaded > 0 {
		return offloaded + 1
	} else if r.network.Origin.Height > 0 && r.shelves.inherited.Outcomes.IsEmpty() {
		return r.network.Origin.Height + 1
	}
	return 1
}

// SlowDown says how many times longer the node's work takes than it would with cores to itself.
func (r *Replica) SlowDown(factor float64) { r.archived.isCrowded.Store(factor >= Crowded) }

// startArchiving starts the index's next job if one is due, and goes on until none is.
func (r *Replica) startArchiving(jobs job.Runner) {
	index, progress := r.store.ArchivedRefs(), &r.archived
	if index == nil || progress.working {
		return
	}
	work := index.Compact
	if store.IsGap(index.Err()) {
		work = r.mendIndex
	} else if r.mayRefsWait() && progress.queue.hasRoom() {
		return
	} else if !index.CompactionDue() {
		if work = r.archiveSomeRefs; !r.archivingDue() {
			return
		}
	}
	progress.working = true
	jobs.Start(job.Job{Lane: job.Index, Cost: compactionCost, Work: func() error {
		if err := work(); !store.IsGap(r.store.ArchivedRefs().Err()) {
			return err
		}
		return r.store.Err() // The next job mends it.
	}, Done: func(time.Time) {
		progress.working = false
		r.startArchiving(jobs)
	}})
}

// mendIndex follows a read that has found the index damaged. What is lost is made again from the blocks.
func (r *Replica) mendIndex() error {
	r.archived.height.Store(0)
	r.archived.last, r.archived.isRemade = Place{}, true
	if err := r.store.ReopenArchivedRefs(); err != nil {
		return err
	}
	return r.resumeArchiving()
}

func (r *Replica) archivingDue() bool {
	final, progress := r.view.Load().final.Height, &r.archived
	next := progress.height.Load() + 1
	if _, queued := progress.queue.from(next); !queued && progress.isCrowded.Load() && final < progress.readAt.Load()+crowdedPause {
		return false
	}
	return next+archivingLag <= final+1 && progress.heldUpAt.Load() != final
}

// archiveSomeRefs adds the refs of the next few final blocks to the archive's index.
func (r *Replica) archiveSomeRefs() error {
	view, progress := r.view.Load(), &r.archived
	r.returnToSkipped()
	r.alignArchiving()
	var entries []refindex.Entry
	height := progress.height.Load()
	for end := min(height+blocksPerStep, view.final.Height); height < end && len(entries) < entriesPerStep; height++ {
		before := r.store.ArchivedRefs().Len() + uint64(len(entries))
		if r.leavesForLater(height+1, before) {
			continue
		}
		refs, isCertain, err := r.refsAt(height + 1)
		if err != nil && !isAbsent(err) {
			return err
		} else if err != nil || !isCertain {
			if passes, err := r.passOver(height+1, before); err != nil {
				return err
			} else if !passes {
				progress.heldUpAt.Store(view.final.Height) // The block is being repaired.
				break
			}
		}
		entries = appendEntries(entries, refs, progress.last)
	}
	for some := range slices.Chunk(entries, entriesPerStep) { // A lookup waits for one of these.
		if err := r.store.ArchivedRefs().Append(some); err != nil {
			return err
		}
	}
	if progress.height.Store(height); height < view.final.Height {
		return nil
	}
	return r.settleIndex()
}

// alignArchiving skips the heights that the disk won't have, and starts again once it has got the oldest after all.
func (r *Replica) alignArchiving() {
	index, progress := r.store.ArchivedRefs(), &r.archived
	switch oldest := r.oldestIndexable(); {
	case oldest == 1 && progress.isPartial.Load():
		progress.height.Store(0)
		progress.last = Place{}
		progress.isPartial.Store(false)
		progress.skipped.Store(new(skip))
		progress.isRemade = true
		index.Seek(0)
	case progress.height.Load()+1 >= oldest:
	default:
		if r.store.Offloaded() > 0 {
			index.Seek(index.Len() + 2)
		} else if index.Len() == 0 { // Otherwise it has those refs already, though their files have been lost since.
			progress.isPartial.Store(true)
			index.Seek(1)
		}
		progress.height.Store(oldest - 1)
	}
}

// refsAt returns a final block's refs. A repaired block below a gap is not certain, since no chain of hashes leads to it. The
// index notes a hole there, so it denies nothing and will come back. Such a block has refs only if its proof stands alone.
func (r *Replica) refsAt(height uint64) (_ []ledger.Ref, isCertain bool, _ error) {
	if refs, queued := r.archived.queue.from(height); queued {
		return refs, true, nil
	}
	if height <= r.network.Origin.Height {
		block, err := r.shelves.inherited.Outcomes.Block(height)
		return r.noteRead(inheritedRefs(block)), true, err
	}
	isCertain = !r.store.MayReplace(height) // Asked first, since a false block may be replaced just after it is read.
	outcomes, err := r.readOutcomes(height)
	if err != nil || !isCertain && !r.standsAlone(outcomes.Final) {
		return nil, false, err
	}
	return r.noteRead(indexedRefs(outcomes)), isCertain, nil
}

// standsAlone reports whether a block's proof is enough to take it as final: retired keys could not have sealed it, and it is
// not from a time of which a fork is known.
func (r *Replica) standsAlone(final chain.FinalBlock) bool {
	isUnforked := r.network.Directory == nil || final.Height > r.network.Directory.ResolvedTo()
	return isUnforked && r.network.Keeps(&final.Header) && r.network.AreCredible(final.Finality.Seal)
}

// noteRead counts an old block by its refs. Empty heights cost next to nothing, and a migration skips a thousand or more.
func (r *Replica) noteRead(refs []ledger.Ref) []ledger.Ref {
	if r.archived.readSince += 1 + len(refs); r.archived.readSince >= entriesPerStep {
		r.archived.readSince = 0
		r.archived.readAt.Store(r.Final().Height)
	}
	return refs
}

// appendEntries appends the refs that come after a place.
func appendEntries(entries []refindex.Entry, refs []ledger.Ref, after Place) []refindex.Entry {
	entries = slices.Grow(entries, len(refs))
	for i, ref := range refs {
		isCosigners := i > 0 && refs[i-1].Leaf == ref.Leaf // A crash may have come between two refs of one leaf.
		if order := placeOf(ref).compare(after); order > 0 || order == 0 && isCosigners {
			entries = append(entries, refindex.Entry{Key: ref.Key, Height: ref.Height, Leaf: ref.Leaf})
		}
	}
	return entries
}

// forgetOffloadedRefs gives back the room of the refs whose blocks have been left to the bucket.
func (r *Replica) forgetOffloadedRefs() error {
	index, offloaded := r.store.ArchivedRefs(), r.store.Offloaded()
	first := index.First()
	count := sort.Search(int(max(index.Len(), first)-first), func(i int) bool {
		entries, err := index.Read(first+uint64(i), 1) // The store reports a failing disk.
		return err != nil || entries[0].Height > offloaded
	})
	return index.Forget(first + uint64(count))
}

func refOf(entry refindex.Entry) ledger.Ref {
	return ledger.Ref{Key: entry.Key, Height: entry.Height, Leaf: entry.Leaf}
}

// archivedHeight returns the height up to which the archive's index finds every ref of this chain, or 0. A bucket
// can't prove that it lacks a ref, so it doesn't count.
func (r *Replica) archivedHeight() uint64 {
	if r.store.Offloaded() > 0 {
		return 0
	}
	return r.indexedHeight()
}

// indexedHeight is like archivedHeight, but speaks only of the blocks that have not been left to a bucket.
func (r *Replica) indexedHeight() uint64 {
	if index := r.store.ArchivedRefs(); index == nil || index.IsRebuilding() || index.Err() != nil {
		return 0
	} else if skipped := r.archived.skipped.Load().Height; skipped > 0 {
		return min(r.archived.height.Load(), skipped-1)
	}
	return r.archived.height.Load()
}

// IsIndexing reports whether an archive has blocks whose refs or members' entries it can't find yet, as it does just after a repair.
func (r *Replica) IsIndexing() bool {
	return r.store.ArchivedRefs() != nil && (r.IndexLags() || r.archived.skipped.Load().Height > 0 || r.shelves.entries.HasHoles())
}

// MayMissLeaves reports whether a search can fail for a leaf that the node should have, and will have once it has repaired and
// indexed its blocks. It may wait for the disk.
func (r *Replica) MayMissLeaves() bool {
	return r.IndexLags() || len(r.store.Gaps()) > 0 || r.store.ArchivedRefs() != nil && r.archived.skipped.Load().Height > 0
}

// IsArchive reports whether the node is to keep every block, with desks' signatures.
func (r *Replica) IsArchive() bool { return r.store.IsArchive() }

// IndexLags reports whether an archive's index has yet to reach refs that are not in memory either. That mends itself.
func (r *Replica) IndexLags() bool {
	index, recent := r.store.ArchivedRefs(), r.view.Load().places
	return index != nil && (index.IsRebuilding() || index.Err() != nil || max(recent.unread.Load(), recent.Dropped()) > r.archived.height.Load())
}
