package replica

import (
	"encoding/binary"
	"errors"
	"io"
	"math"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
)

// The index of refs is in the chain's order, but a block that nobody has, or that is long in coming,
// must not cost all later refs their places. So the index passes over what is missing, and goes back once some of
// that has come. A note on disk says where, since an index with a hole must never show a ref to be unused.

const skipShelf, skipName = "archived-refs-skipped", "from"

// A skip is where the index first passed over a block. It is zero for none.
type skip struct {
	// Entries is the index's length before Height. Lost is how many blocks could not be had then.
	Height, Entries, Lost uint64
}

func (s skip) isFarBehind(entries uint64) bool {
	return s.Height > 0 && entries >= s.Entries+entriesPerReturn
}

// losses are the blocks that are missing: how many, and the last one's height.
type losses struct {
	count, last uint64
	// areShrinking says that more blocks are on their way.
	areShrinking bool
}

// While blocks keep coming, the index goes back only if it would read at most so many for each that is new.
const rereadsPerRepair = 4

// Later refs are in no index until it has passed them again. So while blocks keep coming, it goes back over fewer than so
// many entries, and takes no more repaired blocks once it has that many.
const entriesPerReturn = entriesPerStep

// IndexAround says which gaps the index may pass over. It never waits.
func (r *Replica) IndexAround(gaps []store.Gap) { r.noteLosses(gaps, false) }

// NoteRepairs is IndexAround for gaps that are still being filled.
func (r *Replica) NoteRepairs(gaps []store.Gap) { r.noteLosses(gaps, true) }

func (r *Replica) noteLosses(gaps []store.Gap, areShrinking bool) {
	lost := losses{areShrinking: areShrinking}
	for _, gap := range gaps {
		lost.count, lost.last = lost.count+gap.Last-gap.First+1, gap.Last
	}
	r.archived.lost.Store(&lost)
}

func (r *Replica) loadSkip() (err error) {
	progress := &r.archived
	if progress.shelf, _, err = r.store.OpenShelf(skipShelf); err != nil {
		return err
	}
	var noted skip
	file, err := progress.shelf.Open(skipName)
	if err == nil {
		defer file.Close()
		err = binary.Read(io.NewSectionReader(file, 0, file.Size()), binary.BigEndian, &noted)
	}
	if store.IsGap(err) {
		noted = skip{Height: 1, Lost: store.EndOfTime}
	} else if err != nil && !errors.Is(err, store.ErrNotFound) {
		return err
	}
	progress.skipped.Store(&noted)
	return nil
}

// passOver reports whether the index may go on without a block. So many entries come before it.
func (r *Replica) passOver(height, entries uint64) (bool, error) {
	progress := &r.archived
	lost := progress.lost.Load()
	if lost == nil || height > lost.last {
		return false, nil
	} else if progress.skipped.Load().Height > 0 {
		return true, nil
	}
	noted := &skip{height, entries, lost.count}
	progress.skipped.Store(noted)
	if err := r.store.ArchivedRefs().Sync(); err != nil { // It may replace the note of an earlier hole.
		return false, err
	}
	return true, progress.shelf.Write(skipName, func(to io.Writer) error { return binary.Write(to, binary.BigEndian, noted) })
}

// leavesForLater reports whether the index passes over a repaired block unread, so as to get to the later ones. So many
// entries come before it.
func (r *Replica) leavesForLater(height, entries uint64) bool {
	progress := &r.archived
	noted := *progress.skipped.Load()
	if progress.takesAll || !noted.isFarBehind(entries) || height <= r.network.Origin.Height || !r.store.MayReplace(height) {
		return false
	}
	noted.Lost = store.EndOfTime // It goes back after the pass, even if no other block comes.
	progress.skipped.Store(&noted)
	return true
}

// returnToSkipped takes the index back, if a block that it passed over may have come.
func (r *Replica) returnToSkipped() {
	progress := &r.archived
	switch noted, lost := *progress.skipped.Load(), progress.lost.Load(); {
	case noted.Height == 0:
		return
	case noted.Height > progress.height.Load()+1: // It has lost its end, or begun again.
	case lost == nil:
		return
	case lost.count >= noted.Lost:
		noted.Lost = lost.count
		progress.skipped.Store(&noted)
		return
	case lost.areShrinking && noted.isFarBehind(r.store.ArchivedRefs().Len()):
		return
	case lost.areShrinking && noted.Height+lost.count+rereadsPerRepair*min(noted.Lost-lost.count, math.MaxUint32) < r.Final().Height:
		return
	default:
		progress.height.Store(noted.Height - 1)
		progress.last, progress.takesAll = Place{}, !lost.areShrinking
		r.store.ArchivedRefs().Seek(noted.Entries)
	}
	progress.skipped.Store(new(skip))
	progress.isRemade = true
}

// settleIndex removes the note, and what was cut off the index, once the index has been made again without a hole.
func (r *Replica) settleIndex() error {
	index, progress := r.store.ArchivedRefs(), &r.archived
	if !progress.isRemade || progress.skipped.Load().Height > 0 {
		return nil
	} else if err := index.Sync(); err != nil {
		return err
	}
	progress.isRemade, progress.takesAll = false, false
	return progress.shelf.Remove(skipName)
}
