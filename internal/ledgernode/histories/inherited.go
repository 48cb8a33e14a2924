package histories

import (
	"bufio"
	"cmp"
	"io"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/protocol/merkle"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// An InheritedOutcome is an outcome of the chain that this one continues.
type InheritedOutcome struct {
	// Leaf is in this chain's encoding.
	Leaf    []byte
	UsesRef bool
}

// An InheritedBlock is all that the histories keep of such a chain's block.
type InheritedBlock struct {
	Height, Time uint64
	Outcomes     []InheritedOutcome
}

// ForCutter returns the block as a Cutter takes it. Each of its outcomes counts as of the block's time.
func (b InheritedBlock) ForCutter() Block {
	return Block{b.Height, b.Time, b.Time, len(b.Outcomes), func(index int) Leaf {
		leaf := b.Outcomes[index].Leaf
		body := leaf[1+len(instruction.Salt{}):] // Any progress after it does no harm.
		return Leaf{body, instruction.Outcome(leaf[0]), b.Outcomes[index].UsesRef, instruction.KeyOfRef(instruction.NameOf(body)), merkle.Leaf(leaf)}
	}}
}

// Inherited keeps the outcomes from before the chain's first block, which the store has no blocks for. Each file has a
// span of heights: where each block ends, and then the blocks. Block is safe for concurrent use once Add is over.
type Inherited struct {
	shelf store.Shelf
	files []span

	// These are of the file that Add is filling.
	filling      span
	ends, blocks []byte
}

// OpenInherited lists the files. It reads none of them.
func OpenInherited(in *store.Store) (*Inherited, error) { return openInherited(in, "inherited") }

func openInherited(in *store.Store, name string) (*Inherited, error) {
	shelf, names, err := in.OpenShelf(name)
	inherited := &Inherited{shelf: shelf}
	for _, name := range names {
		if file, valid := parseName(name); valid {
			inherited.files = append(inherited.files, file)
		}
	}
	return inherited, err
}

// IsEmpty reports whether the node has none of the old chain's outcomes.
func (in *Inherited) IsEmpty() bool { return len(in.files) == 0 }

// Add stores the block of the next height, from 1 on. Call Flush after the last.
func (in *Inherited) Add(block InheritedBlock) error {
	in.blocks = appendNumbers(in.blocks, block.Time)
	for _, outcome := range block.Outcomes {
		in.blocks = wire.AppendBool(wire.AppendBytes(in.blocks, outcome.Leaf), outcome.UsesRef)
	}
	if in.filling.last, in.ends = block.Height, appendNumbers(in.ends, uint64(len(in.blocks))); len(in.blocks) < segmentBytes {
		return nil
	}
	return in.Flush()
}

// Flush durably writes what has been added.
func (in *Inherited) Flush() error {
	if len(in.blocks) == 0 {
		return nil
	}
	err := in.shelf.Write(in.filling.name(), func(to io.Writer) error {
		out := bufio.NewWriter(to) // It keeps its first error for Flush.
		out.Write(appendNumbers(nil, 0))
		out.Write(in.ends)
		out.Write(in.blocks)
		return out.Flush()
	})
	in.files, in.filling, in.ends, in.blocks = append(in.files, in.filling), span{in.filling.last, in.filling.last}, in.ends[:0], in.blocks[:0]
	return err
}

// Block reads a block. It fails with store.ErrPruned if the node was not given it.
func (in *Inherited) Block(height uint64) (InheritedBlock, error) {
	at, _ := slices.BinarySearchFunc(in.files, height, func(file span, height uint64) int { return cmp.Compare(file.last, height) })
	if at == len(in.files) || in.files[at].after >= height {
		return InheritedBlock{}, store.ErrPruned
	}
	r, err := in.read(in.files[at], height)
	if err != nil {
		return InheritedBlock{}, err
	}
	block := InheritedBlock{Height: height, Time: r.Uint64()}
	for r.Remaining() > 0 {
		block.Outcomes = append(block.Outcomes, InheritedOutcome{r.Bytes(instruction.MaxLeafSize), r.Bool()})
	}
	return block, finish(r)
}

func (in *Inherited) read(heights span, height uint64) (*wire.Reader, error) {
	file, err := in.shelf.Open(heights.name())
	if err != nil {
		return nil, err
	}
	defer file.Close()
	bounds, err := readAt(file, 8*(height-heights.after-1), 2*8)
	if err != nil {
		return nil, err
	}
	start, end := bounds.Uint64(), bounds.Uint64()
	return readAt(file, 8*(heights.last-heights.after+1)+start, end-start)
}
