// Package stored reads the files that release 0.1 left on disk, for the migration. It changes none of them, and
// executes nothing: the ledger's last state comes from a checkpoint, and from what later outcomes say has happened.
package stored

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/tidewater-clearing/tidewater/internal/format1"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/internal/storage/record"
)

// The kinds of record in a segment that are read here.
const kindBatch, kindBlock = 4, 5

// repairedHeights is how many heights share a file of repaired blocks.
const repairedHeights = 256

// A Directory is the data of one ledger node or observer. It is for one goroutine.
type Directory struct {
	Path string
	// unread are the segments that have yet to be searched for blocks, oldest first. The newest is searched first, so
	// that asking many nodes for their last blocks takes little reading.
	unread []uint64
	// blocks are those found so far, highest first.
	blocks []location
	// repaired has the copies in the file of repairs that begins at the height repairedFrom.
	repaired     map[uint64]*RawBlock
	repairedFrom uint64
}

type location struct {
	height, segment uint64
	offset          int64
}

// A RawBlock is a final block with its outcomes and batches, as they were stored.
type RawBlock struct {
	chain.FinalBlock
	Batches [][]byte
	record  []byte
}

// OpenDirectory takes a path that doesn't exist for an empty directory.
func OpenDirectory(path string) (*Directory, error) {
	segments, err := numbered(filepath.Join(path, "chain"))
	return &Directory{Path: path, unread: segments}, err
}

// numbered returns the files of a folder that are named by a number, in order.
func numbered(folder string) (numbers []uint64, err error) {
	entries, err := os.ReadDir(folder)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		if number, err := strconv.ParseUint(entry.Name(), 10, 64); err == nil {
			numbers = append(numbers, number)
		}
	}
	return numbers, err
}

func (d *Directory) file(folder string, number uint64) string {
	return filepath.Join(d.Path, folder, fmt.Sprintf("%016d", number))
}

// scan visits a file's sound records. A process that was killed may have left the last one torn.
func scan(path string, visit func(offset int64, kind byte, payload []byte)) error {
	file, err := record.OpenFile(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return record.Salvage(file, func(offset int64, kind byte, payload []byte) error {
		visit(offset, kind, payload)
		return nil
	}, func(int64) {})
}

// searchDownTo reads segments until it has found a block at or below a height, or has read them all.
func (d *Directory) searchDownTo(height uint64) error {
	for len(d.unread) > 0 && (len(d.blocks) == 0 || d.blocks[len(d.blocks)-1].height > height) {
		segment := d.unread[len(d.unread)-1]
		var found []location
		if err := scan(d.file("chain", segment), func(offset int64, kind byte, payload []byte) {
			if r := wire.NewReader(payload); kind == kindBlock && r.Uvarint() > 0 { // The count of its proof's headers.
				found = append(found, location{chain.ReadHeader(r).Height, segment, offset})
			}
		}); err != nil {
			return err
		}
		for _, at := range slices.Backward(found) {
			if len(d.blocks) == 0 || at.height < d.blocks[len(d.blocks)-1].height { // After damage, a height may be there twice.
				d.blocks = append(d.blocks, at)
			}
		}
		d.unread = d.unread[:len(d.unread)-1]
	}
	return nil
}

// Height returns that of the last block, or 0.
func (d *Directory) Height() (uint64, error) {
	if err := d.searchDownTo(math.MaxUint64); err != nil || len(d.blocks) == 0 {
		return 0, err
	}
	return d.blocks[0].height, nil
}

// Block returns nil for a block that is missing or damaged.
func (d *Directory) Block(height uint64) (*RawBlock, error) {
	block, err := d.logged(height)
	if errors.Is(err, record.ErrCorrupt) || errors.Is(err, fs.ErrNotExist) {
		block, err = nil, nil
	}
	if err != nil || block.isWhole() {
		return block, err
	}
	err = d.readRepaired(height - (height-1)%repairedHeights)
	return cmp.Or(d.repaired[height], block), err
}

// isWhole reports whether there is a block, and it has desks' signatures.
func (b *RawBlock) isWhole() bool {
	return b != nil && !slices.ContainsFunc(b.Batches, func(batch []byte) bool { return !format1.HasSignatures(batch) })
}

func (d *Directory) logged(height uint64) (*RawBlock, error) {
	err := d.searchDownTo(height)
	index, found := slices.BinarySearchFunc(d.blocks, height, func(at location, height uint64) int { return cmp.Compare(height, at.height) })
	if err != nil || !found {
		return nil, err
	}
	payload, err := d.read(d.blocks[index], kindBlock)
	if err != nil {
		return nil, err
	}
	r := wire.NewReader(payload)
	block := &RawBlock{FinalBlock: chain.ReadFinalBlock(r)}
	for _, digest := range block.FinalBlock.Batches {
		payload, err := d.read(location{segment: r.Uvarint(), offset: int64(r.Uvarint())}, kindBatch)
		batch, named := bytes.CutPrefix(payload, digest[:])
		if err != nil || !named {
			return nil, cmp.Or(err, record.ErrCorrupt)
		}
		block.Batches = append(block.Batches, batch)
	}
	block.record = r.Take(r.Remaining())
	return block, r.Finish()
}

func (d *Directory) read(at location, want byte) ([]byte, error) {
	file, err := record.OpenFile(d.file("chain", at.segment))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	kind, payload, err := record.Read(file, at.offset, nil)
	if err == nil && kind != want {
		return nil, record.ErrCorrupt
	}
	return payload, err
}

// readRepaired reads a file of blocks that were fetched again, and its sequels. A later copy replaces an earlier one.
func (d *Directory) readRepaired(first uint64) error {
	if d.repairedFrom == first {
		return nil
	}
	d.repaired, d.repairedFrom = map[uint64]*RawBlock{}, first
	for sequel, path := 1, d.file("repaired", first); ; sequel++ {
		err := scan(path, func(_ int64, _ byte, payload []byte) {
			r := wire.NewReader(bytes.Clone(payload))
			block := &RawBlock{FinalBlock: chain.ReadFinalBlock(r), record: r.Bytes(math.MaxInt)}
			for range block.FinalBlock.Batches {
				block.Batches = append(block.Batches, r.Bytes(math.MaxInt))
			}
			if r.Finish() == nil {
				d.repaired[block.Height] = block
			}
		})
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if err != nil {
			return err
		}
		path = fmt.Sprint(d.file("repaired", first), ".", sequel)
	}
}
