package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/machine/job"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// A checkpoint's file has three parts: a section with the final block, a section with the commitment, and the ledger's
// snapshot. The last two are the checkpoint's "state", whose bytes are the same on every validator. The first part may
// differ, since the proof of the block's finality may have other signers.

// A checkpoint is taken as its block is executed, which costs nothing: the ledger only keeps what it needs to undo
// later changes. The checkpoint is hashed and saved later, in one pass.
//
// Its root must go into the results of the block half a checkpoint interval later. If the checkpoint has not been saved
// by then, there are two cases. A block that is already final comes with the root that a quorum signed, so a replay
// need not hash the whole ledger at every interval. For any other block, execution stops to hash the checkpoint. If
// execution waited for the checkpoint to become final and be saved, a run of unsealed heights could stop the chain for
// good.
type checkpoint struct {
	header     *chain.Header
	height     uint64
	commitment commitment
	// final is the checkpoint's block with its proof. It is set before the checkpoint falls due to be saved.
	final chain.FinalBlock

	mutex    sync.Mutex
	snapshot *ledger.Snapshot // nil once it is saved or given up
	name     *checkpointName  // nil until it is known
}

// maxUnsavedIntervals is how many checkpoint intervals may be replayed before a checkpoint is saved. Skipping the
// checkpoints in between makes catching up faster, and this limit bounds what must be replayed again after a crash.
const maxUnsavedIntervals = 16

func (e *execution) checkpointInterval() uint64 {
	return uint64(e.succession.Epoch.Parameters.CheckpointInterval)
}

// followCheckpoints does the work for checkpoints that belongs to the block just applied. At a multiple of the
// checkpoint interval it takes a checkpoint, and half an interval later it puts that checkpoint's roots in the summary.
func (r *Replica) followCheckpoints(e *execution) error {
	interval, c := e.checkpointInterval(), &e.commitment
	switch age := e.block.Height % interval; {
	case age == 0:
		r.takeBooksIfDue(c, r.ledger, &e.block.Header)
		c.next = &checkpoint{header: &e.block.Header, height: e.block.Height, commitment: *c, snapshot: r.ledger.Snapshot()}
	case age == interval/2 && c.next != nil:
		name, err := c.next.findName(e.summary)
		if err != nil {
			return fmt.Errorf("checkpoint %d: %w", c.next.height, err)
		}
		c.vouched, c.next = name, nil
		return c.vouchForBooks()
	}
	return nil
}

// scheduleCheckpoint is called for each block that becomes final, and decides whether the newest final checkpoint is
// now due to be saved. replayed says that the block came from a peer's history or our own, and not from consensus.
func (r *Replica) scheduleCheckpoint(e *execution, final chain.FinalBlock, replayed bool) {
	if taken := e.commitment.takenAt(final.Height); taken != nil {
		r.giveUpUnsaved()
		taken.final, r.unsaved = final, taken
	}
	switch c := r.unsaved; {
	case c == nil:
	case replayed && c.height < r.scheduled+maxUnsavedIntervals*e.checkpointInterval():
	case !replayed && !r.isTurnToSave(c, final.Height, e.checkpointInterval()):
	default:
		r.unsaved, r.scheduled = nil, c.height
		if overtaken := r.due.Swap(c); overtaken != nil {
			overtaken.release()
		}
	}
}

// isTurnToSave reports whether this relay should save a checkpoint, now that the given height is final.
//
// A block of transfers and its closing block are voted on one straight after the other. The block of transfers becomes
// final as that voting ends, and the machine then has a second to spare. The closing block becomes final in the middle
// of the next such voting. So relays save only when a block of transfers becomes final, and each waits for its own
// turn. With an interval of 32 there are seven turns, at 1, 3, ... 13 heights after the checkpoint, and the
// checkpoint's root is needed at 16.
func (r *Replica) isTurnToSave(c *checkpoint, final, interval uint64) bool {
	turns := interval/4 - 1
	return !chain.IsClosing(final) && final >= c.height+2*uint64(r.saveTurn*float64(turns))
}

func (r *Replica) giveUpUnsaved() {
	if r.unsaved != nil {
		r.unsaved.release()
		r.unsaved = nil
	}
}

// StartUpkeep starts the next background job that is due, and goes on until none is. A job saves a checkpoint, or
// compacts or extends a ref index. Call it on the loop after each change to the replica.
func (r *Replica) StartUpkeep(jobs job.Runner) {
	if r.upkeeping {
		return
	}
	upkeep := job.Job{Lane: job.Upkeep, Cost: compactionCost, Work: r.nextIndexWork()}
	if upkeep.Work != nil && r.indexTurns > 0 {
		r.indexTurns--
	} else if books := r.dueBooks.next(); books != nil { // These go before a checkpoint, since no start replays what is before that.
		upkeep.Cost, upkeep.Work = checkpointCost, func() error { return books.save(r.shelves.books) }
		r.indexTurns = indexTurnsPerCheckpoint
	} else if due := r.due.Swap(nil); due != nil {
		upkeep.Cost, upkeep.Work = checkpointCost, func() error { return errors.Join(due.save(r.store), r.shelves.prune(r.store)) }
		r.indexTurns = indexTurnsPerCheckpoint
	} else if upkeep.Work == nil {
		return
	}
	upkeep.Done = func(time.Time) {
		r.upkeeping = false
		r.StartUpkeep(jobs)
	}
	r.upkeeping = true
	jobs.Start(upkeep)
}

// indexTurnsPerCheckpoint is how many jobs for the ref indexes may run between the saving of two checkpoints. On a
// machine that is slow to save checkpoints, another is always due, so without these turns the indexes would never be
// compacted or extended. 16 steps of archiving index about 130,000 refs, which keeps up with the 100,000 or so that one
// checkpoint interval brings.
const indexTurnsPerCheckpoint = 16

// nextIndexWork returns the next piece of work for the histories, the recent places or the archive's index, or nil.
// They take turns, since on a slow disk one of them may always have work.
func (r *Replica) nextIndexWork() func() error {
	var due []func() error
	if r.shelves.entries.IsUpkeepDue() {
		due = append(due, r.shelves.entries.Upkeep)
	}
	if r.recallingDue() {
		due = append(due, r.recallSomeRefs)
	}
	if archived := r.store.ArchivedRefs(); archived != nil && archived.CompactionDue() {
		due = append(due, archived.Compact)
	} else if r.archivingDue() {
		due = append(due, r.archiveSomeRefs)
	}
	if len(due) == 0 {
		return nil
	}
	work := due[r.indexJobs.Load()%uint64(len(due))]
	return func() error { r.indexJobs.Add(1); return work() }
}

// How long it takes to save a checkpoint of three million positions, and to do one job for a ref index.
const checkpointCost, compactionCost = 250 * time.Millisecond, 4 * time.Millisecond

// findName returns the checkpoint's height and roots. If saving the checkpoint has not worked the roots out yet, it
// takes them from final, the summary of a block that is being replayed. If final is nil, it hashes the checkpoint now.
func (c *checkpoint) findName(final *Summary) (checkpointName, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.name == nil && final != nil {
		c.name = &checkpointName{c.height, final.vouched.root, final.vouched.holdings}
	} else if c.name == nil {
		if err := c.writeState(io.Discard); err != nil {
			return checkpointName{}, err
		}
	}
	return *c.name, nil
}

// save writes the checkpoint's file. It holds the mutex while it writes and hashes the state, but not while the file is
// synced, so that a block which needs the root never waits for a sync.
func (c *checkpoint) save(into *store.Store) error {
	defer c.release()
	return writeCheckpoint(into, checkpointHeader{final: c.final}, func(out io.Writer) error {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		return c.writeState(out)
	})
}

func (c *checkpoint) release() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.snapshot != nil {
		c.snapshot.Release()
		c.snapshot = nil
	}
}

// writeState writes the commitment and the ledger's snapshot to out. From what it writes it works out the checkpoint's
// roots, and fails if they differ from those that a final block gave. The caller holds the mutex.
func (c *checkpoint) writeState(out io.Writer) error {
	if c.snapshot == nil {
		return errors.New("saving it has failed")
	}
	hasher := newPieceHasher()
	out = io.MultiWriter(out, hasher)
	if err := writeSection(out, c.commitment.append(nil)); err != nil {
		return err
	}
	if err := c.snapshot.Write(out); err != nil {
		return err
	}
	name := c.commitment.nameOf(c.header, hasher.pieces(), c.snapshot.Contents)
	if c.name != nil && *c.name != name {
		return fmt.Errorf("%w: checkpoint %d has the roots %+v here, but %+v are final", ErrDiverged, c.height, name, *c.name)
	}
	c.name = &name
	return nil
}

// nameOf returns the roots of the checkpoint that was taken with this commitment.
func (c *commitment) nameOf(at *chain.Header, statePieces []chain.Hash, contents ledger.Contents) checkpointName {
	return checkpointName{at.Height, checkpointRoot(statePieces, c.usedRefs), newHoldingsTree(at, c.running, contents.Books).Root()}
}

// checkpointHeader is the first section of a checkpoint's file.
type checkpointHeader struct {
	final    chain.FinalBlock
	imported bool
}

func readCheckpointHeader(r *wire.Reader) checkpointHeader {
	return checkpointHeader{chain.ReadFinalBlock(r), r.Bool()}
}

func writeCheckpoint(into *store.Store, header checkpointHeader, writeState func(io.Writer) error) error {
	return into.WriteCheckpoint(header.final.Height, func(out io.Writer) error {
		if err := writeSection(out, wire.AppendBool(header.final.Append(nil), header.imported)); err != nil {
			return err
		}
		return writeState(out)
	})
}

func writeSection(out io.Writer, contents []byte) error {
	_, err := out.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(contents))), contents...))
	return err
}

// readSection decodes the next section of a stream of at most limit bytes.
func readSection[T any](from io.Reader, limit int64, read func(*wire.Reader) T) (value T, err error) {
	var length uint32
	if err := binary.Read(from, binary.BigEndian, &length); err != nil {
		return value, err
	}
	if int64(length) > limit {
		return value, fmt.Errorf("%w: a section is too long", wire.ErrMalformed)
	}
	contents := make([]byte, length)
	if _, err := io.ReadFull(from, contents); err != nil {
		return value, err
	}
	r := wire.NewReader(contents)
	value = read(r)
	return value, r.Finish()
}

// checkpointFile is an open checkpoint.
type checkpointFile struct {
	io.Closer
	checkpointHeader
	state *io.SectionReader
}

func openCheckpoint(from *store.Store, height uint64) (*checkpointFile, error) {
	file, err := from.OpenCheckpoint(height)
	if err != nil {
		return nil, err
	}
	whole := io.NewSectionReader(file, 0, file.Size())
	header, err := readSection(whole, file.Size(), readCheckpointHeader)
	if err == nil && header.final.Height != height {
		err = fmt.Errorf("%w: it is of height %d", store.ErrUnusable, header.final.Height)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	start, _ := whole.Seek(0, io.SeekCurrent) // can't fail
	return &checkpointFile{file, header, io.NewSectionReader(file, start, file.Size()-start)}, nil
}
