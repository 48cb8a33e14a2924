package stored

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/format1"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/internal/storage/record"
)

// A Chain is what some nodes had stored between them. Each may have stopped at another height, and have other gaps.
type Chain struct {
	Genesis *genesis.File
	Tables  *format1.Tables
	// Height is that of the last block that any of them has.
	Height uint64
	// directories has the highest first.
	directories []*Directory
}

// OpenChain takes the data directories of validators, ledger nodes and observers alike.
func OpenChain(file *genesis.File, paths []string) (*Chain, error) {
	history, err := epoch.NewHistory(file, chain.BLS())
	if err != nil {
		return nil, err
	}
	c, heights := &Chain{Genesis: file, Tables: format1.NewTables(history)}, map[*Directory]uint64{}
	for _, path := range paths {
		directory, openErr := OpenDirectory(path)
		height, err := directory.Height()
		if err := cmp.Or(openErr, err, c.readHandovers(filepath.Join(path, "handovers"))); err != nil {
			return nil, err
		}
		if height > 0 {
			c.directories, c.Height, heights[directory] = append(c.directories, directory), max(c.Height, height), height
		}
	}
	slices.SortStableFunc(c.directories, func(a, b *Directory) int { return cmp.Compare(heights[b], heights[a]) })
	return c, nil
}

// readHandovers stops at one that is damaged or missing, since another node may have it.
func (c *Chain) readHandovers(folder string) error {
	numbers, err := numbered(folder)
	for _, number := range numbers {
		if number <= uint64(c.Tables.Latest().Number) {
			continue
		}
		path := filepath.Join(folder, fmt.Sprintf("%010d", number))
		contents, err := os.ReadFile(path)
		if err == nil {
			contents, err = record.CheckPage(contents, 0)
		}
		if err == nil {
			err = c.Tables.Extend(contents)
		}
		if errors.Is(err, record.ErrCorrupt) || errors.Is(err, epoch.ErrOtherBase) {
			break
		} else if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	return err
}

// A MissingError says that no node has a block.
type MissingError struct{ Height uint64 }

func (e *MissingError) Error() string {
	return fmt.Sprintf("the block of height %d is pruned, missing or damaged", e.Height)
}

// Block returns a copy that has desks' signatures, if there is one.
func (c *Chain) Block(height uint64) (found *RawBlock, err error) {
	for _, directory := range c.directories {
		block, err := directory.Block(height)
		if err != nil || block.isWhole() {
			return block, err
		}
		found = cmp.Or(found, block)
	}
	if found == nil {
		return nil, &MissingError{height}
	}
	return found, nil
}

// LastEvent returns the last height above floor whose block had an outcome or was sealed by two tables, or else floor.
func (c *Chain) LastEvent(floor uint64) (uint64, error) {
	for height := c.Height; height > floor; height-- {
		block, err := c.Block(height)
		if err != nil || block.isEvent() {
			return height, err
		}
	}
	return floor, nil
}

func (b *RawBlock) isEvent() bool { return HadOutcomes(b.Finality.Results()) || b.Electorate.IsJoint() }

// NewestCheckpoint returns nil if there is no sound one. It checks the checkpoint against the last block, if that commits to it.
func (c *Chain) NewestCheckpoint() (newest *Checkpoint, err error) {
	for _, directory := range c.directories {
		heights, err := directory.Checkpoints()
		if err != nil {
			return nil, err
		}
		for _, height := range slices.Backward(heights) {
			if newest != nil && height <= newest.Block.Height {
				break
			}
			if checkpoint, err := directory.Checkpoint(height, c.Genesis); err == nil {
				newest = checkpoint
			} else if !errors.Is(err, record.ErrCorrupt) {
				return nil, err
			}
		}
	}
	if newest == nil {
		return nil, nil
	}
	return newest, c.check(newest)
}

func (c *Chain) check(checkpoint *Checkpoint) error {
	height := checkpoint.Block.Height
	last, err := c.Block(max(c.Height, height))
	if err != nil {
		return err
	}
	if s := readSummary(wire.NewReader(last.record), last.FinalBlock); s.Checkpoint == height && s.Root != checkpoint.root {
		return fmt.Errorf("checkpoint %d is not the one that the chain commits to: move it away", height)
	}
	return cmp.Or(c.verify(checkpoint.Block), checkpoint.Enter(&checkpoint.Block.Header, c.Tables))
}

func (c *Chain) verify(block chain.FinalBlock) error {
	err := block.Verify(c.Tables.First())
	// The network may have stopped when two tables had attested this block's child, but had yet to seal a handover.
	if errors.Is(err, chain.ErrUnknownElectorate) && block.Seal().Statement == block.Statement(chain.Seal) {
		err = c.Tables.First().VerifyCertificate(block.Seal())
	}
	if errors.Is(err, chain.ErrUnknownElectorate) {
		return fmt.Errorf("the proof of height %d: %w: copy data/handovers from another node", block.Height, err)
	} else if err != nil {
		return fmt.Errorf("the proof of height %d: %w", block.Height, err)
	}
	return nil
}

// Walk visits the blocks from one height to another, both included. Each must be the child of the one before, and the
// last must have a true proof, so once Walk has succeeded they are all proven. Blocks are read and hashed ahead, on all cores.
func (c *Chain) Walk(ctx context.Context, first, last uint64, visit func(*Block) error) error {
	ahead, ctx := errgroup.WithContext(ctx)
	decoded := make(chan func() (*Block, error), 2*runtime.GOMAXPROCS(0))
	ahead.Go(func() error {
		defer close(decoded)
		for height := first; height <= last; height++ {
			raw, err := c.Block(height)
			if err != nil {
				return err
			}
			decode := sync.OnceValues(raw.Decode)
			select {
			case decoded <- decode:
				go decode()
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return nil
	})
	ahead.Go(func() error { return c.visitInOrder(decoded, visit) })
	return ahead.Wait()
}

func (c *Chain) visitInOrder(decoded <-chan func() (*Block, error), visit func(*Block) error) error {
	var parent *Block
	for decode := range decoded {
		block, err := decode()
		if err != nil {
			return err
		}
		if block.Height == 1 && block.Parent != c.Tables.First().Origin.Hash() {
			return errors.New("the blocks are of another chain than the genesis file")
		}
		if parent != nil && (block.Parent != parent.Hash() || block.Results != parent.Finality.Results()) {
			return fmt.Errorf("the block of height %d does not follow the one before it", block.Height)
		}
		if err := visit(block); err != nil {
			return err
		}
		parent = block
	}
	if parent == nil {
		return nil
	}
	return c.verify(parent.FinalBlock)
}
