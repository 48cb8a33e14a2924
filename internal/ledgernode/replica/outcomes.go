package replica

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/merkle"
)

// archivedBlocks is how many older blocks' outcomes are kept once read.
const archivedBlocks = 4

// groupSize is a power of two, so that each group of leaves is a subtree.
const (
	groupLevels = 6
	groupSize   = 1 << groupLevels
)

// Excerpt is some leaves of one final block, with all that their receipts need.
// It is shared, and must not be changed.
type Excerpt struct {
	Final  chain.FinalBlock
	count  int
	seed   saltSeed
	groups []group      // empty where no leaf was asked for
	crown  *merkle.Tree // over the groups' roots
}

type group struct {
	leaves []ledger.Leaf
	salts  []instruction.Salt
	tree   *merkle.Tree
}

// Outcomes is an Excerpt that has every leaf of its block.
type Outcomes struct {
	Excerpt
	// refs is the block's Effects.Refs, or nil if the block was read back: see refsIn.
	refs []ledger.Ref
	// lacksCosignerRefs says that no leaf has one, which spares reading all the bodies again.
	lacksCosignerRefs bool
}

func (e *Excerpt) newGroup(at int, leaves []ledger.Leaf) group {
	return e.appendGroups(nil, at, leaves)[0]
}

// Len returns the number of leaves in the whole block.
func (e *Excerpt) Len() int { return e.count }

// Leaf returns an instruction's body and its outcome.
func (e *Excerpt) Leaf(index int) ([]byte, instruction.Outcome) {
	leaf := e.leaf(index)
	return leaf.Body, leaf.Outcome
}

func (e *Excerpt) leaf(index int) *ledger.Leaf {
	return &e.groups[index/groupSize].leaves[index%groupSize]
}

// AppendLeaf appends a leaf as it was hashed. Only its parties may be shown it.
func (e *Excerpt) AppendLeaf(out []byte, index int) []byte {
	return appendLeaf(out, e.leaf(index), e.groups[index/groupSize].salts[index%groupSize])
}

func appendLeaf(out []byte, leaf *ledger.Leaf, salt instruction.Salt) []byte {
	out = instruction.AppendLeaf(out, leaf.Body, leaf.Outcome, salt)
	if leaf.Progress != nil {
		out = leaf.Progress.Append(out)
	}
	return out
}

// Progress returns what a leaf says of its trade beyond the outcome.
func (e *Excerpt) Progress(index int) instruction.Progress {
	return e.groups[index/groupSize].leaves[index%groupSize].Said()
}

// Path returns a leaf's Merkle path.
func (e *Excerpt) Path(index int) []merkle.Hash {
	return e.AppendPath(nil, index)
}

// AppendPath appends a leaf's Merkle path to path, which saves the allocation that Path makes.
func (e *Excerpt) AppendPath(path []merkle.Hash, index int) []merkle.Hash {
	return e.crown.AppendPath(e.groups[index/groupSize].tree.AppendPath(path, index%groupSize), index/groupSize)
}

// AppendProof appends one proof for the leaves with these ascending indexes: see merkle.NewPartial.
func (e *Excerpt) AppendProof(proof []merkle.Hash, indexes []int) []merkle.Hash {
	return merkle.AppendProof(proof, e.count, indexes, func(level, index int) merkle.Hash {
		if level >= groupLevels {
			return e.crown.Node(level-groupLevels, index)
		}
		width := groupSize >> level
		return e.groups[index/width].tree.Node(level, index%width)
	})
}

// A Tally counts outcomes: the two kinds of ending, and the steps before one.
type Tally struct{ Settled, Refused, Steps int }

// Tally counts the block's outcomes.
func (o *Outcomes) Tally() (tally Tally) {
	for index := range o.count {
		switch _, outcome := o.Leaf(index); {
		case outcome == instruction.Settled:
			tally.Settled++
		case outcome.Ended():
			tally.Refused++
		default:
			tally.Steps++
		}
	}
	return tally
}

// archive caches the outcomes of blocks that have been read back from the store. It has one lock for whole blocks and
// one for excerpts, so those who read history can keep at most two cores busy.
type archive struct {
	// turns has a *sync.Mutex for each turnKey that has read an old block: see AwaitTurn.
	turns sync.Map

	readers readerCache

	mutex  sync.Mutex
	blocks [archivedBlocks]*Outcomes
	next   int
}

// Block returns a final block without reading its contents. It fails as Outcomes does.
func (r *Replica) Block(height uint64) (chain.FinalBlock, error) {
	if final := r.Final(); height == final.Height {
		return final, nil
	}
	final, err := r.store.Block(height)
	if isAbsent(err) && r.IsInBucket(height) {
		return r.older.Load().Final(height)
	}
	return final, err
}

// Outcomes returns the outcomes of a final block. It fails with
// store.ErrNotFound above the final height, and store.ErrPruned below the history.
func (r *Replica) Outcomes(height uint64) (*Outcomes, error) {
	if recent, err := r.recent(height); recent != nil || err != nil {
		return recent, err
	}
	if r.IsInBucket(height) {
		block, err := r.wholeBlock(height)
		if err != nil {
			return nil, err
		}
		return decodeOutcomes(block.Final, block.Batches, block.Outcomes)
	}
	r.archive.mutex.Lock()
	defer r.archive.mutex.Unlock()
	for _, old := range r.archive.blocks {
		if old != nil && old.Final.Height == height {
			return old, nil
		}
	}
	outcomes, err := r.readOutcomes(height)
	if err == nil {
		r.archive.blocks[r.archive.next], r.archive.next = outcomes, (r.archive.next+1)%archivedBlocks
	}
	return outcomes, err
}

func (r *Replica) readOutcomes(height uint64) (*Outcomes, error) {
	listing, batches, err := r.readBlock(height)
	if err != nil {
		return nil, err
	}
	return decodeOutcomes(listing.Final, batches, listing.Outcomes)
}

// Excerpt is like Outcomes, but for a caller that needs only the leaves with these indexes, as when answering a retry.
// From an old block it reads and hashes little more than those leaves.
func (r *Replica) Excerpt(height uint64, indexes ...int) (*Excerpt, error) {
	if recent, err := r.recent(height); err != nil {
		return nil, err
	} else if recent != nil {
		return &recent.Excerpt, nil
	}
	excerpt, err := r.archive.readers.excerpt(height, indexes, func() (*recordReader, error) {
		final, record, parts, err := r.store.Skim(height)
		if err != nil {
			return nil, err
		}
		reader, err := readRecord(final, record, parts)
		if err != nil {
			parts.Rest()
		}
		return reader, err
	})
	if !store.IsGap(err) && !(errors.Is(err, store.ErrPruned) && r.IsInBucket(height)) {
		return excerpt, err
	}
	// Only a whole reading finds a repaired copy or the bucket's, or notes the damage for repair.
	block, err := r.wholeBlock(height)
	if err != nil {
		return nil, err
	}
	return r.archive.readers.excerpt(height, indexes, func() (*recordReader, error) { return readRecord(block.Final, block.Outcomes, block) })
}

// A turnKey keeps a member's reads of the disk from waiting behind its reads of the bucket.
type turnKey struct {
	member   uint64
	inBucket bool
}

// AwaitTurn lets each member have only one read of an old block under way, and returns the function that ends the turn.
// A member may have a thousand calls open, but they queue here first, so another member's read waits behind at most one
// of them. A recent block is in memory, and needs no turn.
func (r *Replica) AwaitTurn(member, height uint64) (release func()) {
	if recent, err := r.recent(height); recent != nil || err != nil {
		return func() {}
	}
	stored, _ := r.archive.turns.LoadOrStore(turnKey{member, r.IsInBucket(height)}, new(sync.Mutex))
	turn := stored.(*sync.Mutex)
	turn.Lock()
	return turn.Unlock
}

// ExcerptFor calls Excerpt once it is the member's turn: see AwaitTurn.
func (r *Replica) ExcerptFor(member, height uint64, indexes ...int) (*Excerpt, error) {
	defer r.AwaitTurn(member, height)()
	return r.Excerpt(height, indexes...)
}

// recent returns the outcomes of a final block if they are still in memory, and nil if they must be read from the
// store.
func (r *Replica) recent(height uint64) (*Outcomes, error) {
	view := r.view.Load()
	if height > view.final.Height {
		return nil, fmt.Errorf("height %d: %w", height, store.ErrNotFound)
	}
	for _, recent := range slices.Backward(view.recent) {
		if recent.Final.Height == height {
			return recent, nil
		}
	}
	return nil, nil
}

// IsRecent reports whether the outcomes from a height on can be read without the disk.
func (r *Replica) IsRecent(height uint64) bool {
	recent, notYet := r.recent(height)
	return recent != nil || notYet != nil
}
