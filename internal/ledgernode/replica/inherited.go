package replica

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"io"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledger/refs"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/histories"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/storage/record"
	"github.com/tidewater-clearing/tidewater/internal/storage/refindex"
)

// WriteInheritedOpening writes the opening state of a chain that continues another, and puts its hashes in the genesis.
// past is what PastBuilder.Finish returned.
func WriteInheritedOpening(out io.Writer, file *genesis.File, past []byte, state *ledger.Snapshot) error {
	sum := sha256.New()
	if err := cmp.Or(writeSection(out, past), state.Write(io.MultiWriter(out, sum))); err != nil {
		return err
	}
	file.Predecessor.History, file.Opening = sha256.Sum256(past), genesis.Hash(sum.Sum(nil))
	return nil
}

// CheckOpening returns an error unless a node could start from the opening state at a path.
func CheckOpening(file *genesis.File, path string) error {
	opening, err := record.OpenFile(path)
	if err != nil {
		return err
	}
	defer opening.Close()
	_, state, err := readOriginPast(file, opening.SectionReader)
	if err == nil {
		_, err = ledger.Open(file, state, state.Size())
	}
	if err != nil {
		return fmt.Errorf("%s: %w; copy it again", path, err)
	}
	return nil
}

// inheritedRefs returns the first and the last outcome of each of a block's instructions.
func inheritedRefs(block histories.InheritedBlock) (refs []ledger.Ref) {
	for i, outcome := range block.Outcomes {
		body := outcome.Leaf[1+len(instruction.Salt{}):]
		if outcome.UsesRef || instruction.Outcome(outcome.Leaf[0]).Ended() && !instruction.Kind(body[0]).IsProceeds() {
			refs = append(refs, ledger.Ref{Key: instruction.KeyOfRef(instruction.NameOf(body)), Height: block.Height, Leaf: uint32(i)})
		}
	}
	return refs
}

// indexInherited adds a block's refs to an archive's index.
func indexInherited(index *refindex.Index, block histories.InheritedBlock) error {
	err := index.Append(appendEntries(nil, inheritedRefs(block), Place{}))
	for err == nil && index.CompactionDue() {
		err = index.Compact()
	}
	return err
}

// LacksInherited reports whether the chain continues another, whose history this node lacks some of.
func (r *Replica) LacksInherited() bool {
	return r.network.Origin.Height > 0 && !r.shelves.inherited.IsWhole()
}

// An InheritedUse is an instruction that was signed for the chain which this one continues.
type InheritedUse struct {
	instruction.Instruction
	// Batches are those of the block that it entered, as that chain stored them.
	Batches [][]byte
	// Leaf is its ending on that chain, or else its first outcome. Height is that outcome's.
	Leaf   []byte
	Height uint64
}

// FindInherited returns the last such use of a ref. Only an archive that has the old history can find one.
func (r *Replica) FindInherited(name refs.Name) (use InheritedUse, err error) {
	for place := range r.allPlaces(r.view.Load(), name, true) {
		if place.Height > r.network.Origin.Height {
			continue
		}
		block, err := r.shelves.inherited.Outcomes.Block(place.Height)
		if err != nil || place.Index >= len(block.Outcomes) {
			return use, cmp.Or(err, store.ErrUnusable)
		}
		if sender, ref := instruction.NameOf(block.Outcomes[place.Index].Leaf[1+len(instruction.Salt{}):]); sender != name.Sender || ref != name.Ref {
			continue
		}
		if use.Leaf == nil {
			use.Leaf, use.Height = block.Outcomes[place.Index].Leaf, place.Height
		}
		if block.Outcomes[place.Index].UsesRef {
			if use.Instruction, _, _, err = instruction.DecodeLeaf(use.Leaf); err == nil {
				use.Batches, err = r.shelves.inherited.BatchesOf(place.Height)
			}
			return use, err
		}
	}
	return use, store.ErrNotFound
}
