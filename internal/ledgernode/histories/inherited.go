package histories

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"io"
	"iter"
	"slices"
	"sync"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/protocol/merkle"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/internal/storage/record"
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
// span of heights: where each block ends, and then the blocks. It is safe for concurrent use once Add is over.
type Inherited struct {
	shelf store.Shelf

	mutex  sync.Mutex
	listed []listedFile // in order
	// held are those on the shelf that are not known to be damaged.
	held map[span]bool

	// These are of the file that Add is filling.
	filling      span
	ends, blocks []byte
}

func openInherited(in *store.Store, name string) (*Inherited, error) {
	shelf, names, err := in.OpenShelf(name)
	inherited := &Inherited{shelf: shelf, held: map[span]bool{}}
	for _, name := range names {
		if file, valid := parseName(name); valid {
			inherited.held[file] = true
		}
	}
	return inherited, err
}

// IsEmpty reports whether the node has none of the files.
func (in *Inherited) IsEmpty() bool {
	in.mutex.Lock()
	defer in.mutex.Unlock()
	return len(in.held) == 0
}

func (in *Inherited) isWhole() bool {
	in.mutex.Lock()
	defer in.mutex.Unlock()
	return len(in.held) == len(in.listed)
}

// Listed yields each listed file's last height, and whether the node has the file. yield must not call in.
func (in *Inherited) Listed() iter.Seq2[uint64, bool] {
	return func(yield func(uint64, bool) bool) {
		in.mutex.Lock()
		defer in.mutex.Unlock()
		for _, file := range in.listed {
			if !yield(file.last, in.held[file.span]) {
				return
			}
		}
	}
}

// find returns the listed file that has a height, or zero. The mutex is held.
func (in *Inherited) find(height uint64) (_ listedFile, held bool) {
	at, _ := slices.BinarySearchFunc(in.listed, height, func(file listedFile, height uint64) int { return cmp.Compare(file.last, height) })
	if at == len(in.listed) || in.listed[at].after >= height {
		return listedFile{}, false
	}
	return in.listed[at], in.held[in.listed[at].span]
}

func (in *Inherited) lookUp(height uint64) (_ listedFile, held bool) {
	in.mutex.Lock()
	defer in.mutex.Unlock()
	return in.find(height)
}

// Open opens the file that has a height.
func (in *Inherited) Open(height uint64) (*store.PagedFile, error) {
	file, _ := in.lookUp(height)
	return in.shelf.Open(file.name())
}

// CheckSize returns store.ErrCorrupt unless the file that has a height is listed with that size.
func (in *Inherited) CheckSize(height uint64, size int64) error {
	if file, _ := in.lookUp(height); file.size != size {
		return store.ErrCorrupt
	}
	return nil
}

// Check is CheckSize for the whole contents.
func (in *Inherited) Check(height uint64, from record.Source) error {
	if err := in.CheckSize(height, from.Size()); err != nil {
		return err
	}
	file, _ := in.lookUp(height)
	return checkHash(from, 0, file.size, file.hash)
}

func checkHash(from io.ReaderAt, offset, size int64, want merkle.Hash) error {
	sum := sha256.New()
	if _, err := io.Copy(sum, io.NewSectionReader(from, offset, size)); err != nil {
		return err
	} else if merkle.Hash(sum.Sum(nil)) != want {
		return store.ErrCorrupt
	}
	return nil
}

func copying(from record.Source) func(io.Writer) error {
	return func(to io.Writer) error {
		_, err := io.Copy(to, io.NewSectionReader(from, 0, from.Size()))
		return err
	}
}

// Take keeps the file that has a height, if it passes Check.
func (in *Inherited) Take(height uint64, from record.Source) error {
	if err := in.Check(height, from); err != nil {
		return err
	}
	file, _ := in.lookUp(height)
	if err := in.shelf.Write(file.name(), copying(from)); err != nil {
		return err
	}
	in.mutex.Lock()
	defer in.mutex.Unlock()
	in.held[file.span] = true
	return nil
}

// Forget says that the file which has a height is damaged. It stays on the disk until it is replaced.
func (in *Inherited) Forget(height uint64) {
	in.mutex.Lock()
	defer in.mutex.Unlock()
	file, _ := in.find(height)
	delete(in.held, file.span)
}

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
	contents := slices.Concat(appendNumbers(nil, 0), in.ends, in.blocks)
	file := listedFile{in.filling, int64(len(contents)), sha256.Sum256(contents)}
	in.listed, in.filling, in.ends, in.blocks = append(in.listed, file), span{file.last, file.last}, in.ends[:0], in.blocks[:0]
	in.held[file.span] = true
	return in.shelf.Write(file.name(), copying(bytes.NewReader(contents)))
}

// Block reads a block. It fails with store.ErrPruned if the node has none of the files, and otherwise with a gap's error.
func (in *Inherited) Block(height uint64) (InheritedBlock, error) {
	file, held := in.lookUp(height)
	if in.IsEmpty() {
		return InheritedBlock{}, store.ErrPruned
	} else if !held {
		return InheritedBlock{}, fmt.Errorf("height %d, from before the migration: %w", height, store.ErrMissing)
	}
	r, err := in.read(file.span, height)
	if isLost(err) {
		in.Forget(height)
		err = fmt.Errorf("height %d, from before the migration, is damaged, and so %w", height, store.ErrMissing)
	}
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
