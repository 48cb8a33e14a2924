package replica

import (
	"encoding/binary"
	"fmt"
	"sync"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/chain"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/merkle"
	"github.com/tidewater-clearing/tidewater/internal/store"
	"github.com/tidewater-clearing/tidewater/internal/wire"
)

// archivedBlocks is how many older blocks' outcomes are kept once read.
const archivedBlocks = 4

// Outcomes is the leaves of one final block, with all that their receipts need.
// It is shared, and must not be changed.
type Outcomes struct {
	Final  chain.FinalBlock
	leaves []ledger.Leaf
	tree   *merkle.Tree

	indexing sync.Once
	byMember map[uint64][]int
}

func newOutcomes(leaves []ledger.Leaf) *Outcomes {
	hashes := make([]merkle.Hash, len(leaves))
	var contents []byte
	for i, leaf := range leaves {
		contents = instruction.AppendLeaf(contents[:0], leaf.Instruction, leaf.Outcome)
		hashes[i] = merkle.Leaf(contents)
	}
	return &Outcomes{leaves: leaves, tree: merkle.NewTree(hashes)}
}

// Len returns the number of leaves.
func (o *Outcomes) Len() int { return len(o.leaves) }

// Leaf returns an encoded instruction and its outcome.
func (o *Outcomes) Leaf(index int) ([]byte, instruction.Outcome) {
	return o.leaves[index].Instruction, o.leaves[index].Outcome
}

// Path returns a leaf's Merkle path.
func (o *Outcomes) Path(index int) []merkle.Hash { return o.tree.Path(index) }

// Concerning returns the indexes of the leaves that a member is a party to.
func (o *Outcomes) Concerning(member uint64) []int {
	o.indexing.Do(func() {
		o.byMember = map[uint64][]int{}
		var in instruction.Instruction
		for index, leaf := range o.leaves {
			_ = in.Parse(leaf.Instruction) // only a valid instruction gets a leaf
			for _, party := range [...]uint64{in.By, in.From.Member, in.To.Member, in.Subject} {
				if list := o.byMember[party]; in.Concerns(party) && (len(list) == 0 || list[len(list)-1] != index) {
					o.byMember[party] = append(list, index)
				}
			}
		}
	})
	return o.byMember[member]
}

// archive holds older outcomes. Its lock also keeps readers of history to one core.
type archive struct {
	mutex  sync.Mutex
	blocks [archivedBlocks]*Outcomes
	next   int
}

// Block returns a final block without reading its contents. It fails as Outcomes does.
func (r *Replica) Block(height uint64) (chain.FinalBlock, error) {
	if final := r.Final(); height == final.Height {
		return final, nil
	}
	return r.store.Block(height)
}

// Outcomes returns the outcomes of a final block. It fails with
// store.ErrNotFound above the final height, and store.ErrPruned below the history.
func (r *Replica) Outcomes(height uint64) (*Outcomes, error) {
	view := r.view.Load()
	if height > view.final.Height {
		return nil, fmt.Errorf("height %d: %w", height, store.ErrNotFound)
	}
	if recent := view.recent[height%recentBlocks]; recent != nil && recent.Final.Height == height {
		return recent, nil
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
	final, encodedBatches, err := r.readBlock(height)
	if err != nil {
		return nil, err
	}
	encodedLeaves, err := r.store.Outcomes(height)
	if err != nil {
		return nil, err
	}
	return decodeOutcomes(final, encodedBatches, encodedLeaves)
}

// CheckOutcomes verifies a final block's outcomes as another validator stores them.
func CheckOutcomes(final chain.FinalBlock, encodedBatches [][]byte, encodedLeaves []byte) error {
	_, err := decodeOutcomes(final, encodedBatches, encodedLeaves)
	return err
}

func decodeOutcomes(final chain.FinalBlock, encodedBatches [][]byte, encodedLeaves []byte) (*Outcomes, error) {
	batches, err := decodeBatches(encodedBatches)
	if err != nil {
		return nil, err
	}
	leaves, err := decodeLeaves(encodedLeaves, instructionsOf(batches))
	outcomes := newOutcomes(leaves)
	if err != nil || outcomes.tree.Root() != final.Finality.Results().Outcomes {
		return nil, fmt.Errorf("the outcomes of height %d: %w", final.Height, store.ErrCorrupt)
	}
	outcomes.Final = final
	return outcomes, nil
}

// encodeLeaves takes two bytes for most leaves, since the store has the batches:
// the outcome, and how far on in the block the instruction is. For one from an
// earlier block that is 0, and the instruction follows.
func encodeLeaves(leaves []ledger.Leaf) []byte {
	out := make([]byte, 0, 2*len(leaves))
	previous := int32(-1)
	for _, leaf := range leaves {
		if out = append(out, byte(leaf.Outcome)); leaf.Source == ledger.Earlier {
			out = wire.AppendBytes(append(out, 0), leaf.Instruction)
		} else {
			out, previous = binary.AppendUvarint(out, uint64(leaf.Source-previous)), leaf.Source
		}
	}
	return out
}

func decodeLeaves(encoded []byte, instructions [][]byte) ([]ledger.Leaf, error) {
	leaves := make([]ledger.Leaf, 0, len(instructions))
	previous := int32(-1)
	r := wire.NewReader(encoded)
	for r.Remaining() > 0 {
		leaf := ledger.Leaf{Outcome: instruction.Outcome(r.Byte()), Source: ledger.Earlier}
		switch step := r.Uvarint(); {
		case step == 0:
			leaf.Instruction = r.Bytes(instruction.MaxSize)
		case step < uint64(len(instructions)-int(previous)):
			previous += int32(step)
			leaf.Source, leaf.Instruction = previous, instructions[previous]
		default:
			r.Fail("no such instruction")
		}
		leaves = append(leaves, leaf)
	}
	return leaves, r.Finish()
}
