package replica

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/histories"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/mempool"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// An unfinished block is one that the ledger has begun on top of those that are applied, with the batches so far.
type unfinished struct {
	mempool.HeadStart
	tree *treeBuilder
	// tolerance is the clocks', as of the parent.
	tolerance time.Duration
}

// StartAhead executes the batches with which a closing block's child is expected to begin, but for those that it has been given
// before. Execute goes on from there if its block does begin so, and otherwise undoes them. The batches must have been checked.
func (r *Replica) StartAhead(closing chain.Hash, start mempool.HeadStart) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	parent := r.applied[len(r.applied)-1]
	switch {
	case r.failure != nil || parent.hash != closing || !chain.IsClosing(parent.block.Height):
	case r.unfinished != nil && r.unfinished.Begins(start.Time, start.Batches):
		r.continueWith(start.Batches)
	default:
		r.undoTo(len(r.applied))
		r.begin(&chain.Block{Header: chain.Header{Height: parent.block.Height + 1, Time: start.Time}}, start.Batches, beginning{expected: r.usualCount})
	}
}

// hasBegun reports whether the unfinished block is the start of this one.
func (r *Replica) hasBegun(e *execution) bool {
	return r.unfinished != nil && r.applied[len(r.applied)-1].hash == e.block.Parent && e.block.Starts() == 0 && !e.block.Retires() &&
		r.unfinished.Begins(e.block.Time, e.batches) && r.limitsFor(e.block) == r.ledger.Limits
}

func (r *Replica) limitsFor(block *chain.Block) ledger.Limits {
	if r.mistakes != nil {
		return r.mistakes.Limits(block, r.limits)
	}
	return r.ledger.Limits
}

// A beginning says how to go about a block. It changes no result.
type beginning struct {
	// expected is about how many instructions the block will have, if that is more than those at hand.
	expected int
	// isUnopened says that the batches have not been opened, as nearly all of a live block's have.
	isUnopened bool
	beside     func(work func())
}

func (r *Replica) begin(block *chain.Block, batches []*mempool.Batch, how beginning) {
	parent := &r.applied[len(r.applied)-1].commitment
	u := &unfinished{mempool.HeadStart{Time: block.Time, Batches: batches}, newTreeBuilder(parent.saltSeed(batches), r.cutter, how.beside), r.ledger.ClockTolerance()}
	r.unfinished, u.tree.recorded = u, r.recorded[:0]
	r.bodies = mempool.BodiesAt(r.bodies, int64(block.Time), u.tolerance, batches...)
	defer clear(r.bodies)
	count := max(len(r.bodies), how.expected)
	r.cutter.Begin(parent.past.heads, histories.Block{Height: block.Height, Time: block.Time, Clock: parent.roots.clock, Count: count})
	if limits := r.limitsFor(block); limits != r.ledger.Limits {
		r.ledger.Limits = limits
	}
	r.ledger.Begin(ledger.Block{
		Time: int64(block.Time), Starts: block.Starts(), Retires: block.Retires(), Hurried: !chain.IsClosing(block.Height) || r.network.IsEmergency(block.Iteration),
		Bodies: r.bodies, Expected: count - len(r.bodies), Valid: !how.isUnopened && areValid(batches), Emitted: u.tree.follow,
	})
}

// continueWith takes all the unfinished block's batches so far, and executes the new ones.
func (r *Replica) continueWith(batches []*mempool.Batch) {
	u := r.unfinished
	if more := batches[len(u.Batches):]; len(more) > 0 {
		r.bodies, u.Batches = mempool.BodiesAt(r.bodies, int64(u.Time), u.tolerance, more...), batches
		defer clear(r.bodies)
		r.ledger.Continue(r.bodies, areValid(more))
	}
}

func areValid(batches []*mempool.Batch) bool {
	return !slices.ContainsFunc(batches, func(b *mempool.Batch) bool { return !b.IsValid() })
}

func (r *Replica) undoUnfinished() {
	if r.unfinished != nil {
		r.unfinished = nil
		r.cutter.Abandon()
		r.ledger.Undo()
	}
}
