package replica

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledger/rowlog"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/machine/job"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// A checkpoint is taken as its block is executed, which costs nothing: the ledger only keeps what it needs to undo
// later changes. A job then cuts it, which is to make and hash its new pieces. Another saves it, once it is final.
//
// Its root must go into the results of the block half a checkpoint interval later. If it has not been cut by then,
// execution stops to do that. If execution waited for the checkpoint to become final and be saved, a run of unsealed
// heights could stop the chain for good.
//
// Each is made from the one before, so all are cut, in order. But not all need be saved: one that isn't hands its pieces on.
type checkpoint struct {
	// height and time are its block's. The origin has no time.
	height, time uint64
	// final is the checkpoint's block with its proof. It is set before the checkpoint falls due to be saved, and never for
	// the chain's origin.
	final chain.FinalBlock
	// snapshot is held until the next checkpoint is final and cut.
	snapshot *ledger.Snapshot

	mutex sync.Mutex
	// commitment and previous are what it is cut from. The origin has no previous.
	commitment commitment
	previous   *checkpoint
	// isCut says that the fields below are set. Only fresh changes afterwards.
	isCut       atomic.Bool
	saved       ledger.Saved
	description *description
	name        checkpointName
	// fresh has those of its pieces that may not be in the store. It is nil once the checkpoint is saved.
	fresh map[chain.Hash][]byte
}

// maxUnsavedIntervals is how many checkpoint intervals may be replayed before a checkpoint is saved. Skipping the
// saves in between makes catching up faster, and this limit bounds what must be replayed again after a crash.
const maxUnsavedIntervals = 16

func (e *execution) checkpointInterval() uint64 {
	return uint64(e.succession.Epoch.Parameters.CheckpointInterval)
}

// checkpointStep reports whether the block is to take a checkpoint, or to vouch for the last.
//
// Where the gap between blocks varies, it skips the multiples of the interval that come much sooner than a height a second
// would bring them, and puts off the vouching likewise. So both take their usual time.
func (e *execution) checkpointStep() (takes, vouches bool) {
	const leastMillisecondsAHeight = 750
	c, height, interval := &e.commitment, e.block.Height, e.checkpointInterval()
	if epoch := e.succession.Epoch; !epoch.Parameters.IsPaced(epoch.Version) {
		return height%interval == 0, height%interval == interval/2 && c.next != nil
	}
	hasLasted := func(heights uint64) bool { return e.block.Time >= c.last.time+heights*leastMillisecondsAHeight }
	if c.next == nil {
		return height%interval == 0 && hasLasted(interval), false
	}
	return false, height >= c.next.height+interval/2 && hasLasted(interval/2)
}

// followCheckpoints does the work for checkpoints that belongs to the block just applied. At a multiple of the
// checkpoint interval it takes a checkpoint, and half an interval later it puts that checkpoint's roots in the summary.
func (r *Replica) followCheckpoints(e *execution) error {
	c := &e.commitment
	if e.block.Height == r.network.Origin.Height+1 {
		if !e.replayed { // The first checkpoint is made from the origin's, which is the whole ledger.
			r.uncut.Store(c.last)
		}
		if err := c.vouchForBooks(); err != nil {
			return err
		}
	}
	switch takes, vouches := e.checkpointStep(); {
	case takes:
		r.takeBooksIfDue(c, r.ledger, &e.block.Header)
		c.next = &checkpoint{height: e.block.Height, time: e.block.Time, commitment: *c, previous: c.last, snapshot: r.ledger.Snapshot()}
		if c.last = c.next; !e.replayed {
			r.uncut.Store(c.next)
		}
	case vouches:
		c.next.cut()
		c.vouched, c.next = c.next.name, nil
		return c.vouchForBooks()
	}
	return nil
}

// scheduleCheckpoint is called for each block that becomes final, and decides whether the newest final checkpoint is
// now due to be saved. replayed says that the block came from a peer's history or our own, and not from consensus.
func (r *Replica) scheduleCheckpoint(e *execution, final chain.FinalBlock, replayed bool) {
	if taken := e.commitment.takenAt(final.Height); taken != nil {
		taken.final, r.unsaved, r.held = final, taken, append(r.held, taken)
	}
	for len(r.held) > 1 && r.held[1].isCut.Load() {
		r.held[0].snapshot.Release()
		r.held[0], r.held = nil, r.held[1:]
	}
	switch c := r.unsaved; {
	case c == nil:
	case replayed && c.height < r.scheduled+maxUnsavedIntervals*e.checkpointInterval():
	case e.commitment.vouched.height != c.height && (replayed || r.scheduled < e.commitment.vouched.height):
		// If the chain stops here, a ledger that opens from this checkpoint must have one to offer: this, or the one before.
	case !replayed && !r.isTurnToSave(c, final.Height, e.checkpointInterval()):
	default:
		r.unsaved, r.scheduled = nil, c.height
		r.due.Store(c)
	}
}

// isTurnToSave reports whether this relay should save a checkpoint, now that the given height is final.
//
// A block of transfers and its closing block are voted on one straight after the other. The block of transfers becomes
// final as that voting ends, and the machine then has a second to spare. The closing block becomes final in the middle
// of the next such voting. So relays save only when a block of transfers becomes final, and each waits for its own
// turn. With an interval of 16 there are three turns, at 1, 3 and 5 heights after the checkpoint, and the
// checkpoint's root is needed at 8.
func (r *Replica) isTurnToSave(c *checkpoint, final, interval uint64) bool {
	turns := interval/4 - 1
	return !chain.IsClosing(final) && final >= c.height+2*uint64(r.saveTurn*float64(turns))
}

// StartUpkeep starts the next background job that is due, and goes on until none is. A job saves a checkpoint, or
// compacts or extends a ref index. Call it on the loop after each change to the replica.
func (r *Replica) StartUpkeep(jobs job.Runner) {
	r.startArchiving(jobs)
	if r.upkeeping {
		return
	}
	saved := false
	upkeep := job.Job{Lane: job.Upkeep, Cost: compactionCost, Work: r.nextIndexWork()}
	if taken := r.uncut.Swap(nil); taken != nil { // A block will soon need its root.
		upkeep.Cost, upkeep.Work = cutCost, func() error { taken.cut(); return nil }
	} else if upkeep.Work != nil && r.indexTurns > 0 {
		r.indexTurns--
	} else if books := r.nextBooksToSave(); books != nil {
		upkeep.Cost, upkeep.Work = booksCost, func() error { return books.save(r.shelves.books) }
		r.indexTurns = indexTurnsPerCheckpoint
	} else if r.saving != nil || r.due.Load() != nil {
		if r.saving == nil {
			r.saving = r.due.Swap(nil)
		}
		due := r.saving
		upkeep.Cost, upkeep.Work = checkpointCost, func() (err error) { saved, err = r.saveSome(due); return err }
	} else if upkeep.Work == nil {
		return
	}
	upkeep.Done = func(time.Time) {
		if r.upkeeping = false; saved {
			r.saving, r.indexTurns, r.booksAhead = nil, indexTurnsPerCheckpoint, 0
		}
		r.StartUpkeep(jobs)
	}
	r.upkeeping = true
	jobs.Start(upkeep)
}

// mostBooksAhead is how many days' books a checkpoint that is due waits for. Books go first, since no start replays what is before
// a checkpoint, and a crash would then leave this node without them. But where days pass faster than their books can be saved,
// some are always waiting.
const mostBooksAhead = 2

// nextBooksToSave returns nil if none wait, or it is a checkpoint's turn.
func (r *Replica) nextBooksToSave() *dayBooks {
	if r.booksAhead == mostBooksAhead {
		return nil
	}
	books := r.dueBooks.next()
	if books != nil && (r.saving != nil || r.due.Load() != nil) {
		r.booksAhead++
	}
	return books
}

// indexTurnsPerCheckpoint is how many jobs for the ref indexes may run between the saving of two checkpoints. On a
// machine that is slow to save checkpoints, another is always due, so without these turns the indexes would never be
// extended.
const indexTurnsPerCheckpoint = 16

// nextIndexWork returns the next piece of work for the histories or the recent places, or nil.
// They take turns, since on a slow disk one of them may always have work.
func (r *Replica) nextIndexWork() func() error {
	var due []func() error
	if r.shelves.entries.IsUpkeepDue() {
		due = append(due, r.shelves.entries.Upkeep)
	}
	if r.recallingDue() && !r.mayRefsWait() {
		due = append(due, r.recallSomeRefs)
	}
	if len(due) == 0 {
		return nil
	}
	work := due[r.indexJobs.Load()%uint64(len(due))]
	return func() error { r.indexJobs.Add(1); return work() }
}

// How long it takes to save a day's books of three million positions, to cut a checkpoint at 3,000 transfers a second,
// to do one step of saving it, and to do one job for a ref index.
const booksCost, cutCost, checkpointCost, compactionCost = 250 * time.Millisecond, 40 * time.Millisecond, 2 * time.Millisecond, 4 * time.Millisecond

// abandon is for a checkpoint whose block is being undone. It waits for a job that is cutting it.
func (c *checkpoint) abandon() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isCut.Store(true)
	c.snapshot.Release()
}

// cut makes the checkpoint's pieces and roots, unless that has been done or is no longer wanted. It returns the pieces that are fresh.
func (c *checkpoint) cut() map[chain.Hash][]byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isCut.Load() {
		return c.fresh
	}
	c.fresh = map[chain.Hash][]byte{}
	keep := func(hash chain.Hash, data []byte) { c.fresh[hash] = data }
	if c.previous == nil {
		c.saved = c.snapshot.SaveFirst(keep)
	} else {
		earlier := c.previous.cut()
		c.saved = c.snapshot.Save(c.previous.saved, keep)
		c.description = newDescription(&c.commitment, rowlog.Cut(c.commitment.past.append(nil), keep), c.saved.Checkpoint)
		c.name = c.description.name(c.saved.Books)
		for _, piece := range c.description.pieces() {
			if data, found := earlier[piece.Hash]; found {
				keep(piece.Hash, data)
			}
		}
	}
	c.commitment, c.previous = commitment{}, nil
	c.isCut.Store(true)
	return c.fresh
}

func (c *checkpoint) stored() store.Checkpoint {
	return checkpointFile{c.description, c.final, false}.stored()
}

// saveSome does one step of saving a final checkpoint. On a slow disk all of them take seconds. The next checkpoint must be
// cut meanwhile, and the validator's ping answered.
func (r *Replica) saveSome(c *checkpoint) (saved bool, _ error) {
	fresh := c.cut()
	if ready, err := r.store.PrepareCheckpoint(c.stored(), fresh); err != nil || !ready {
		return false, err
	}
	return true, errors.Join(c.save(r.store), r.shelves.prune(r.store))
}

// save doesn't hold the mutex while it waits for the disk, so a block which needs the root never waits for a sync.
func (c *checkpoint) save(into *store.Store) error {
	fresh := c.cut()
	if fresh == nil || c.final.Finality == nil {
		return nil
	}
	if err := into.WriteCheckpoint(c.stored(), fresh); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.fresh = nil
	return nil
}
