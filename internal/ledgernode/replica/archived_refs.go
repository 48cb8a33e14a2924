package replica

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/storage/refindex"
)

// An archive can say what became of an instruction that the ledger has forgotten. It has a second index for that, of
// every ref since the chain began. No block depends on this index, so catching up doesn't wait for it: the archive
// builds the index from its own stored blocks, whenever it has nothing else to do.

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
	r.archived.last = placeOf(refOf(last[0], 0))
	r.archived.height.Store(last[0].Height - 1)
	return nil
}

// archivingGoal is the height up to which an archive should index refs: half way from the last height whose refs the
// ledger has forgotten to the final height. So refs are in the index well before the ledger forgets them.
func (v *view) archivingGoal() uint64 { return (v.refs.Forgotten.Height + v.final.Height) / 2 }

func (r *Replica) archivingDue() bool {
	view := r.view.Load()
	return r.store.ArchivedRefs() != nil && r.archived.height.Load() < view.archivingGoal() && r.archived.heldUpAt.Load() != view.final.Height
}

// archiveSomeRefs adds the refs of the next few stored blocks to the archive's index. It is a job of the Upkeep lane.
func (r *Replica) archiveSomeRefs() error {
	view, progress := r.view.Load(), &r.archived
	var entries []refindex.Entry
	height := progress.height.Load()
	for end := min(height+blocksPerStep, view.archivingGoal()); height < end && len(entries) < entriesPerStep; height++ {
		inDoubt := r.store.MayReplace(height + 1) // Asked first, since a false block may be replaced just after it is read.
		outcomes, err := r.readOutcomes(height + 1)
		if store.IsGap(err) || errors.Is(err, store.ErrPruned) || errors.Is(err, store.ErrNotFound) || inDoubt {
			progress.heldUpAt.Store(view.final.Height) // The block is being repaired, and no ref can be taken back.
			break
		} else if err != nil {
			return err
		}
		entries = appendLogged(entries, outcomes, progress.last)
	}
	if err := r.store.ArchivedRefs().Append(entries); err != nil {
		return err
	}
	progress.height.Store(height)
	return nil
}

// appendLogged appends an index entry for each of a block's outcomes that belongs in the ref log. It skips the outcomes
// up to and including the place after, which the index has already.
func appendLogged(entries []refindex.Entry, outcomes *Outcomes, after Place) []refindex.Entry {
	var in instruction.Instruction
	for index := range outcomes.Len() {
		leaf, at := outcomes.leaf(index), Place{Height: outcomes.Final.Height, Index: index}
		if leaf.IsLogged() && at.compare(after) > 0 && in.ParseBody(leaf.Body) == nil {
			terms := ledger.Terms(&in)
			entries = append(entries, refindex.Entry{Key: ledger.KeyOf(&in, terms, leaf.Outcome), Terms: terms, Height: at.Height, Leaf: uint32(index)})
		}
	}
	return entries
}

// hasArchived reports whether the index has every ref that the ledger has forgotten.
func (r *Replica) hasArchived(as *view) bool {
	return r.store.ArchivedRefs() != nil && r.archived.height.Load() >= as.refs.Forgotten.Height
}

// checkTooOld rejects an instruction that is too old, if this is an archive and knows that it was never carried out.
func (r *Replica) checkTooOld(in *instruction.Instruction) error {
	f := r.finderFor(in)
	if f.archived == nil || !r.hasArchived(f.view) {
		return nil
	}
	if _, answered, err := f.answer(in); answered || err != nil {
		return nil
	}
	problem := "is too old for the instruction to be carried out, and this archive shows that it never was"
	uses, _ := f.uses(in.Sender(), ledger.FirstKey(in.Sender(), in.Ref))
	if len(uses) > 0 {
		problem += fmt.Sprintf("; but another instruction used its ref, at height %d", slices.MinFunc(uses, byPlace).Height)
	}
	return &instruction.FieldError{Field: "stamp", Problem: problem}
}
