package ledgernode

import (
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/mempool"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/link/timeline"
	"github.com/tidewater-clearing/tidewater/internal/machine/job"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
)

// What the ledger's work takes of a processor, for the simulator.
const (
	blockCost       = 500 * time.Microsecond
	instructionCost = 3 * time.Microsecond
)

// The executor moves the ledger along behind consensus. It executes each block of the branch as soon as it has the
// contents, since the next height can't be voted on until enough ledger nodes have the results. It finalizes blocks as
// they are proven final. It has one job at a time.
type executor struct {
	// branch is the chain of blocks from just above a final block up to the tip. It may end with blocks that are
	// not ratified yet: see follower.favourite and foreseeClosing.
	branch []hashedBlock
	// ratified counts the branch's blocks that are ratified, and checked those of them that checkBranch
	// has seen.
	ratified, checked int
	// executions has the newest final block, and those above it that were executed on any fork.
	executions map[chain.Hash]*execution
	// finals are the blocks that are proven final, and wait for a job to write them to disk.
	finals []finalization
	busy   bool
	// running is the block that the job is executing, or nil.
	running *attempt
	// starved is set while the next block's contents are missing.
	starved bool
	// heldUntil is when to execute a closing block that is being held back, or zero if none is.
	heldUntil time.Time
	// hasQuickCycles says that the last closing block with a long cycle took under quickCycle.
	hasQuickCycles bool
	// executed is the height of the highest block that has been executed.
	executed uint64
}

// A hashedBlock is a block of the branch, with its hash worked out once.
type hashedBlock struct {
	*chain.Block
	hash chain.Hash
}

// An attempt is an execution that is under way. Its job reads hasLost, and stops if that is set.
type attempt struct {
	hashedBlock
	hasLost atomic.Bool
}

type execution struct {
	block   *chain.Block
	batches []*mempool.Batch
	results chain.Results
	outlook ledger.Outlook
	// began and ended are its job's times.
	began, ended time.Time
	// holdEnds is when this block's closing block has been held back for long enough: see holdsBack.
	holdEnds time.Time
	// change is the change of epoch whose hash is in the results, if any.
	change *epoch.Change
}

type finalization struct {
	Final
	batches []*mempool.Batch
	// descendants are the blocks that prove it final, except on an observer.
	descendants []*chain.Block
	// proven is the block as TakeProven got it, on an observer. It is nil on any other node.
	proven *Proven
}

// takeBranch replaces the branch with the given ratified blocks, followed by the favourite if that is a child of the
// tip.
func (n *Node) takeBranch(now time.Time, ratified []*chain.Block, favourite *chain.Block) {
	n.branch, n.ratified, n.checked, n.starved = n.branch[:0], len(ratified), 0, false
	for _, block := range ratified {
		n.branch = append(n.branch, hashedBlock{block, block.Hash()})
	}
	if favourite != nil && favourite.Parent == n.forest.TipHash() {
		n.branch = append(n.branch, hashedBlock{favourite, favourite.Hash()})
	}
	n.stopLoser()
	n.pool.Ratified(now, ratified)
}

// stopLoser stops the block that is being executed, if a rival has taken its place in the branch. That would otherwise wait for it.
func (e *executor) stopLoser() {
	if a := e.running; a != nil && slices.ContainsFunc(e.branch, func(b hashedBlock) bool { return b.Height == a.Height && b.hash != a.hash }) {
		a.hasLost.Store(true)
	}
}

// startNextJob starts the executor's next job, unless one is running. Finalizing goes before executing, because desks
// are waiting for their receipts.
func (n *Node) startNextJob(now time.Time) {
	n.heldUntil = time.Time{}
	switch {
	case n.busy:
	case len(n.finals) > 0:
		n.startFinalizing()
	case !n.starved && (n.config.Observer || !n.catchUp.IsSkipping()):
		n.foreseeClosing()
		if next := slices.IndexFunc(n.branch, n.isExecutable); next >= 0 && !n.holdsBack(now, n.branch[next]) {
			n.startExecuting(now, n.branch[next])
		}
	}
}

// quickCycle is a time that keeps no receipt waiting for long, since the seal takes half of it anyway.
const quickCycle = 700 * time.Millisecond

// overlaps reports whether to execute a block's long cycle while that block is sealed. That spares the clock a third of a second
// in each pair of blocks, and has receipts wait for the cycle. So it is for nodes and networks that have time to spare.
func (e *executor) overlaps(parent *execution) bool {
	return e.hasQuickCycles || parent.outlook.IsQuick
}

// foreseeClosing adds a closing block with a long cycle to the branch, as soon as its parent is ratified and executed. That
// parent and its results determine it, so a quick node needn't be idle while the votes bring it.
func (e *executor) foreseeClosing() {
	if e.ratified == 0 || e.ratified < len(e.branch) {
		return
	}
	last := e.branch[len(e.branch)-1]
	if done := e.executions[last.hash]; done != nil && done.outlook.IsCycleLong && e.overlaps(done) && !chain.IsClosing(last.Height) {
		closing := &chain.Block{Header: last.Closing(done.results)}
		e.branch = append(e.branch, hashedBlock{closing, closing.Hash()})
	}
}

// holdsBack reports whether to put off executing a closing block, so that a long cycle of open trades in it doesn't
// delay receipts.
//
// The closing block's seal makes its parent final, and that needs none of the closing block's own results. But the
// executor does one job at a time, so if it began the cycle, finalizing the parent would wait behind it. So the closing
// block waits until its parent is final. It waits for at most an iteration's timeout: if no seal has come by then, the
// next height will soon need its results.
func (n *Node) holdsBack(now time.Time, block hashedBlock) bool {
	parent := n.executions[block.Parent]
	if !parent.outlook.IsCycleLong || n.overlaps(parent) || !chain.IsClosing(block.Height) || parent.block.Height <= n.final.Height {
		return false
	}
	if parent.holdEnds.IsZero() {
		parent.holdEnds = now.Add(n.electorate().Parameters.IterationTimeout.Duration())
	}
	if now.Before(parent.holdEnds) {
		n.heldUntil = parent.holdEnds
	}
	return !n.heldUntil.IsZero()
}

func (n *Node) isExecutable(block hashedBlock) bool {
	return n.executions[block.hash] == nil && n.executions[block.Parent] != nil
}

func (n *Node) startExecuting(since time.Time, block hashedBlock) {
	n.starved = n.pool.Holds(block.Block) != chain.Held
	if n.starved {
		return
	}
	done, cost := &execution{block: block.Block, began: since}, blockCost
	for _, digest := range block.Batches {
		batch := n.pool.Get(digest)
		done.batches = append(done.batches, batch)
		cost += instructionCost * time.Duration(batch.Count)
	}
	var err error
	var isResumed bool
	var deferred ledger.Deferrals
	outlook := n.executions[block.Parent].outlook
	isLong := chain.IsClosing(block.Height) && outlook.IsCycleLong
	n.running = &attempt{hashedBlock: block}
	hasLost := n.running.hasLost.Load
	n.startJob(job.Job{Cost: cost, IsStopped: hasLost}, func() error {
		if isResumed = n.replica.Resume(); !isResumed {
			return nil
		}
		done.results, err = n.replica.ExecuteUnless(hasLost, done.block, done.batches)
		if errors.Is(err, replica.ErrUnknownParent) || errors.Is(err, replica.ErrStopped) {
			return nil
		}
		done.change, done.outlook, deferred = n.replica.ChangeAfter(block.hash), n.replica.Outlook(), n.replica.Deferred()
		return err
	}, func(now time.Time) {
		switch n.running, done.ended = nil, now; {
		case !isResumed:
			return // The next job goes on with it.
		case errors.Is(err, replica.ErrStopped):
			n.noteLoser(done, true)
			return
		case err != nil:
			delete(n.executions, block.Parent) // Catching up has left that fork behind.
			return
		}
		n.executions[block.hash], n.executed, n.movedAt = done, max(n.executed, block.Height), now
		if isLong {
			n.hasQuickCycles = now.Sub(since) < quickCycle
		}
		n.reportExecuted(block.hash)
		n.config.Listener.Executed(now.Sub(since))
		// A block that begins a night takes long however few its instructions are. Its speed would shut the window on a backlog.
		if outlook.IsBehind || !done.outlook.IsBehind {
			n.pool.Executed(done.batches, now.Sub(since))
		}
		n.pool.Deferred(deferred)
	})
}

// noteLoser logs what a block has cost that was executed in vain, wholly or in part.
func (n *Node) noteLoser(lost *execution, wasStopped bool) {
	n.config.Log.Info("executed a block that lost", "height", lost.block.Height, "iteration", lost.block.Iteration, "began", lost.began.UnixMilli(),
		"took", lost.ended.Sub(lost.began), "stopped", wasStopped)
}

// noteExecutions puts a final block of transfers in the timeline, and logs its rivals.
func (n *Node) noteExecutions(final *chain.Block) {
	winner := n.executions[final.Hash()]
	for _, done := range slices.SortedFunc(maps.Values(n.executions), func(a, b *execution) int { return a.began.Compare(b.began) }) {
		if done == winner {
			n.steps.Note(final.Height, timeline.Executing, done.began)
			n.steps.Note(final.Height, timeline.Executed, done.ended)
		} else if done.block.Height == final.Height {
			n.noteLoser(done, false)
		}
	}
}

func (n *Node) startFinalizing() {
	finals := n.finals
	n.finals = nil
	n.startJob(job.Job{Cost: blockCost * time.Duration(len(finals))}, func() (err error) {
		if err := n.store.KeepDescendants(finals[len(finals)-1].descendants); err != nil {
			return err
		}
		finals, err = finalize(n.replica, finals)
		return err
	}, func(now time.Time) {
		for _, final := range finals {
			if final.proven != nil {
				n.appliedProven(now, final)
				continue
			}
			final.LongestWait, final.MeanWait = n.pool.Ages(now, final.Batches)
			n.applied(now, final.Final)
		}
	})
}

// finalize makes blocks final in the replica, and runs off the loop. It skips any that catching up has made final
// already, and returns the others.
func finalize(own *replica.Replica, finals []finalization) ([]finalization, error) {
	height := own.Final().Height
	finals = slices.DeleteFunc(finals, func(final finalization) bool { return final.Height <= height })
	var blocks []chain.FinalBlock
	for _, final := range finals {
		// Usually the block has been executed, and this does nothing. But an observer executes each block only here,
		// and on a relay a snapshot sync may have undone the execution.
		if _, err := own.Execute(final.Block, final.batches); err != nil {
			return nil, err
		}
		blocks = append(blocks, final.FinalBlock)
	}
	if err := own.Finalize(blocks...); err != nil {
		return nil, err
	}
	for index, final := range finals {
		// An error can be ignored, since only the console and the metrics show the tally.
		if outcomes, err := own.Outcomes(final.Height); err == nil {
			finals[index].Outcomes = outcomes.Tally()
		}
	}
	return finals, nil
}

func (n *Node) startJob(next job.Job, work func() error, done func(now time.Time)) {
	n.busy, next.Lane, next.Work = true, job.Ledger, work
	next.Done = func(now time.Time) {
		n.busy = false
		done(now)
		n.replica.StartUpkeep(jobs{n})
	}
	jobs{n}.Start(next)
}

// applied takes a block that is final on disk, whether consensus or catching up brought it.
func (n *Node) applied(now time.Time, final Final) {
	if final.Height > n.final.Height+1 {
		clear(n.executions) // The replica has started afresh from a checkpoint.
	}
	if n.config.ArchiveByStake && (n.final.Height == n.network.Origin.Height || final.Electorate.Epoch() != n.final.Electorate.Epoch()) {
		jobs{n}.Start(job.Job{Lane: job.Ledger, Work: n.markArchive})
	}
	n.movedAt, n.starved = now, false
	if !chain.IsClosing(final.Height) {
		n.drought.Note(n.config.History.First().IsEmergency(final.Iteration), now)
		n.noteExecutions(final.Block)
	}
	n.notePace(now, &final.Header)
	n.steps.Finish(n.config.Log, &final.Header, timeline.Stored, now)
	n.setFinal(final.FinalBlock, final.Finality.Results())
	n.pool.Final(now, final.Block)
	n.reportProgress()
	n.reportExecuted(final.Hash())
	n.publish()
	final.Present = n.rollCall.Present
	n.config.Listener.Finalized(final)
}

func (n *Node) setFinal(final chain.FinalBlock, results chain.Results) {
	done := &execution{block: final.Block, results: results}
	if succession := n.replica.Succession(); succession.Change != nil && succession.ChangeHash() == results.Change {
		done.change = succession.Change
	}
	n.final = final
	n.keepFinal(final, done)
}

// keepFinal drops the executions up to a final block, and keeps one for that.
func (e *executor) keepFinal(final chain.FinalBlock, done *execution) {
	if earlier := e.executions[final.Hash()]; earlier != nil { // Its closing block may have been held back until now.
		done.outlook = earlier.outlook
	}
	maps.DeleteFunc(e.executions, func(_ chain.Hash, old *execution) bool { return old.block.Height <= final.Height })
	e.executions[final.Hash()], e.executed = done, max(e.executed, final.Height)
}
