// Package replay executes a ledger node's recent blocks again, to see whether another build gets the results that are final.
// It works on a copy, so the node may be running.
package replay

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/machine/job"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
)

const (
	// workFolder holds the copy. It is in the ledger's directory, since a hard link can't leave its volume.
	workFolder = "replaying"
	// furthestBack keeps an old archive from replaying its whole chain.
	furthestBack = 30 * 24 * time.Hour
)

// Config says what to replay.
type Config struct {
	// Ledger is the node's directory. Opening is its opening positions, or nil.
	Ledger  string
	Opening *io.SectionReader
	Network *chain.Network
	// Mistakes are nil in a sound build.
	Mistakes replica.Mistakes
	// Reached is called after each block. An error from it ends the replay.
	Reached func(height, last uint64) error
}

// A Span is the blocks in a row that gave their final results.
type Span struct {
	First, Last chain.Header
	// Busy is how many of them had instructions.
	Busy uint64
}

// Run replays up to the node's newest block, from the oldest state that has all the blocks after it. If a block gives other
// results, the error wraps replica.ErrDiverged.
func Run(c Config) (span Span, err error) {
	if !store.Exists(disk.OS{}, c.Ledger) {
		return span, fmt.Errorf("%s holds no ledger: run this on a relay, an archive or an observer", c.Ledger)
	}
	work := filepath.Join(c.Ledger, workFolder)
	lock, err := disk.OS{}.Lock(work + ".lock")
	if err != nil {
		return span, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(work), lock.Close()) }()
	copied, err := c.openCopy(work)
	if err != nil {
		return span, err
	}
	defer func() { err = errors.Join(err, copied.Close()) }()
	start, err := c.chooseStart(copied)
	if err != nil {
		return span, err
	}
	if start > c.Network.Origin.Height {
		c.Opening = nil
	}
	ledger, err := replica.Open(replica.Config{Store: copied, Network: c.Network, Opening: c.Opening, Mistakes: c.Mistakes})
	if err != nil {
		return span, err
	} else if ledger.IsBlank() {
		return span, fmt.Errorf("the checkpoint of height %d is damaged: replay on another node", start)
	}
	for height := start + 1; height <= copied.Height(); height++ {
		block, err := c.reach(ledger, copied, height)
		if err != nil {
			return span, err
		}
		if span.Last = block.Header; height == start+1 {
			span.First = block.Header
		}
		if len(block.Batches) > 0 {
			span.Busy++
		}
	}
	return span, nil
}

// openCopy copies the checkpoints before the blocks, so that the blocks reach them all.
func (c Config) openCopy(work string) (*store.Store, error) {
	files := guardedFS{linked: linked{}}
	folder := startsOf(c.Ledger, len(c.Network.Cuts()))
	starts, err := listStarts(folder)
	if err = errors.Join(err, os.RemoveAll(work)); err != nil {
		return nil, err
	}
	for _, at := range starts {
		if err := files.linked.add(filepath.Join(folder, fmt.Sprint(at)), work, checkpointParts...); err != nil {
			return nil, err
		}
	}
	if err := files.linked.add(c.Ledger, work, append(slices.Clone(checkpointParts), "chain", "repaired", "repaired-heights", "gaps")...); err != nil {
		return nil, err
	}
	return store.Open(files, work, store.Options{Origin: c.Network.Origin.Height})
}

// chooseStart returns the height to start from, and leaves the copy with no other checkpoint.
func (c Config) chooseStart(copied *store.Store) (start uint64, _ error) {
	newest, err := copied.Block(copied.Height())
	if err != nil {
		return 0, fmt.Errorf("there is no block to replay: %w", err)
	}
	lowest := copied.Oldest() - 1
	for _, gap := range copied.Gaps() {
		lowest = max(lowest, gap.Last)
	}
	starts := slices.DeleteFunc(copied.Checkpoints(), func(height uint64) bool {
		needs := copied.Needs(height)
		return len(needs) == 0 || slices.ContainsFunc(needs, func(piece chain.Hash) bool { return !copied.HasPiece(piece) })
	})
	if c.Opening != nil {
		starts = slices.Insert(starts, 0, c.Network.Origin.Height)
	}
	at := slices.IndexFunc(starts, func(height uint64) bool {
		next, err := copied.Block(height + 1)
		return height >= lowest && err == nil && next.Time+uint64(furthestBack.Milliseconds()) > newest.Time
	})
	if at < 0 {
		return 0, errors.New("this node has no checkpoint with all the blocks after it: wait a minute, or replay on another node")
	}
	for _, height := range copied.Checkpoints() {
		if height != starts[at] {
			err = errors.Join(err, copied.RemoveCheckpoint(height))
		}
	}
	return starts[at], err
}

// reach executes a block, unless opening the ledger has.
func (c Config) reach(ledger *replica.Replica, copied *store.Store, height uint64) (chain.FinalBlock, error) {
	if height <= ledger.Final().Height {
		return copied.Block(height)
	}
	block, replayed, err := ledger.ReplayStored()
	if err != nil {
		return block, err
	} else if !replayed {
		return block, fmt.Errorf("block %d is damaged here: replay on another node", height)
	}
	var upkeep job.Manual
	ledger.StartUpkeep(&upkeep)
	return block, errors.Join(upkeep.Drain(time.Time{}), c.Reached(height, copied.Height()))
}
