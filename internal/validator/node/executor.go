package node

import (
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/validator/catchup"
	"github.com/tidewater-clearing/tidewater/internal/validator/consensus"
	"github.com/tidewater-clearing/tidewater/internal/validator/mempool"
	"github.com/tidewater-clearing/tidewater/internal/validator/replica"
)

// executor moves the ledger along behind the core.
type executor struct {
	*node
	// wake is for the executor, and executed for the driver.
	wake, executed chan struct{}

	mutex      sync.Mutex
	branch     []*chain.Block
	branchAt   time.Time
	finals     []chain.FinalBlock
	executions map[chain.Hash]execution

	// nonceAt is the height of the block that holds the nonce, or 0; admitted says that the core knows.
	nonceAt  uint64
	admitted bool
	// laggingSince is when a sealed block's parent was first seen not to be final here.
	laggingSince time.Time
}

type execution struct {
	block   *chain.Block
	results chain.Results
}

func newExecutor(n *node) *executor {
	e := &executor{node: n, wake: make(chan struct{}, 1), executed: make(chan struct{}, 1), executions: map[chain.Hash]execution{}}
	e.remember(n.replica.Final().Block, n.replica.Results())
	return e
}

// follow takes the core's news. It never blocks.
func (e *executor) follow(branch []*chain.Block, finals []chain.FinalBlock) {
	if branch == nil && finals == nil {
		return
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if branch != nil {
		e.branch, e.branchAt = branch, e.Now()
	}
	e.finals = append(e.finals, finals...)
	signal(e.wake)
}

func (e *executor) resultsOf(block chain.Hash) (chain.Results, bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	execution, done := e.executions[block]
	return execution.results, done
}

// withAncestors returns a branch, and the executed blocks that lead up to it.
func (e *executor) withAncestors(branch []*chain.Block) []*chain.Block {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if len(branch) == 0 {
		return nil
	}
	blocks := slices.Clone(branch)
	for ancestor := e.executions[branch[0].Parent].block; ancestor != nil; ancestor = e.executions[ancestor.Parent].block {
		blocks = append(blocks, ancestor)
	}
	return blocks
}

func (e *executor) remember(block *chain.Block, results chain.Results) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.executions[block.Hash()] = execution{block, results}
}

func (e *executor) run(ctx context.Context) error {
	e.pool.Announce(e.nonce)
	timer := time.NewTimer(0)
	for {
		select {
		case <-e.wake:
		case <-timer.C:
		case <-ctx.Done():
			return nil
		}
		if err := e.finalize(); err != nil {
			return err
		}
		if err := e.catchUpIfBehind(ctx); err != nil {
			return err
		}
		e.admit()
		pause, err := e.executeNext()
		if err != nil {
			return err
		}
		timer.Reset(pause)
	}
}

func (e *executor) finalize() error {
	e.mutex.Lock()
	finals := e.finals
	e.finals = nil
	e.mutex.Unlock()
	for _, final := range finals {
		if final.Height <= e.replica.Final().Height {
			continue // Catching up got there first.
		}
		if err := e.replica.Finalize(final); err != nil {
			return err
		}
		e.applied(final)
		e.showFinal(final)
	}
	return nil
}

// applied tells everyone of a block that is final on disk.
func (e *executor) applied(final chain.FinalBlock) {
	e.api.Finalized(final)
	e.pool.Retire(final.Height, final.Batches)
	e.remember(final.Block, final.Finality.Results())
	e.metrics.countFinal(final)
	e.log.Debug("final", "height", final.Height, "iteration", final.Iteration, "batches", len(final.Batches))
	e.laggingSince = time.Time{}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	maps.DeleteFunc(e.executions, func(_ chain.Hash, old execution) bool { return old.block.Height < final.Height })
}

// executeNext executes one block of the branch if it can, and returns how long
// to wait before trying again.
func (e *executor) executeNext() (time.Duration, error) {
	idle := e.network.Parameters.BlockInterval.Duration()
	block, start := e.nextBlock()
	if block == nil {
		return idle, nil
	}
	if e.pool.Holds(block.Batches) == chain.Missing {
		// The core asks only once, and candidates of made-up batches can crowd that out.
		e.pool.FetchRatified(block.Batches)
		return idle, nil
	}
	if pause := start.Sub(e.Now()); pause > 0 {
		return pause, nil
	}
	batches := make([]*mempool.Batch, len(block.Batches))
	for i, digest := range block.Batches {
		if batches[i] = e.pool.Get(digest); batches[i] == nil {
			return idle, nil
		}
	}
	began := time.Now()
	results, err := e.replica.Execute(block, batches)
	if errors.Is(err, replica.ErrUnknownParent) {
		return idle, nil // Catching up has left this branch behind.
	} else if err != nil {
		return 0, err
	}
	e.metrics.timeExecution(began)
	e.remember(block, results)
	signal(e.executed)
	for _, b := range batches {
		e.noteNonces(block.Height, b.Nonces)
	}
	return 0, nil
}

// nextBlock returns the first block of the branch that hasn't been executed, and when to start.
func (e *executor) nextBlock() (block *chain.Block, start time.Time) {
	final := e.replica.Final().Height
	e.mutex.Lock()
	defer e.mutex.Unlock()
	next := slices.IndexFunc(e.branch, func(block *chain.Block) bool {
		_, done := e.executions[block.Hash()]
		return block.Height > final && !done
	})
	if next < 0 {
		return nil, start
	}
	block = e.branch[next]
	if next == len(e.branch)-1 {
		start = e.branchAt.Add(e.tipDelay(block))
	}
	return block, start
}

// tipDelay lets the votes that make the tip's parent final go first. Desks are waiting
// for those, and the tip's results aren't needed until the next height opens.
// Validators that share a machine start at different times. The mutex is held.
func (e *executor) tipDelay(tip *chain.Block) time.Duration {
	interval := e.network.Parameters.BlockInterval.Duration()
	opening := time.UnixMilli(int64(tip.Time)).Add(interval)
	slack := min(opening.Sub(e.branchAt)-interval*2/5, interval*2/5)
	lot := e.network.Genesis.Validators[e.self].NetworkKey[0]
	return slack/2 + slack/2*time.Duration(lot)/256
}

// mustCatchUp reports whether the core is far behind, or has for a while been
// unable to get a block that it knows to be final from the peers that it talks to.
func (e *executor) mustCatchUp(status consensus.Status) bool {
	final := e.replica.Final().Height
	switch {
	case status.Sealed <= final+1:
		e.laggingSince = time.Time{}
		return false
	case status.Behind && status.Final == final:
		return true
	case e.laggingSince.IsZero():
		e.laggingSince = time.Now()
		return false
	}
	return time.Since(e.laggingSince) >= e.network.Parameters.BlockInterval.Duration()
}

// catchUpIfBehind fetches the chain in bulk.
func (e *executor) catchUpIfBehind(ctx context.Context) error {
	status := e.status.get()
	if !e.mustCatchUp(status) {
		return nil
	}
	oldest := e.store.Oldest()
	e.log.Info("catching up", "final", e.replica.Final().Height, "sealed", status.Sealed)
	var err error
	e.givingWay(func() { err = e.catchUp.Run(ctx) })
	if errors.Is(err, catchup.ErrUnfinished) {
		e.log.Warn("still behind", "error", err)
	} else if err != nil {
		return err
	}
	final := e.replica.Final()
	e.log.Info("fetched the chain", "final", final.Height)
	e.remember(final.Block, e.replica.Results())
	e.laggingSince = time.Time{}
	if e.nonceAt == 0 && e.store.Oldest() > oldest {
		rand.Read(e.nonce[:]) // A jump may have skipped the last one's block.
		e.pool.Announce(e.nonce)
	}
	e.driver.post(func(core *consensus.Core, now time.Time) consensus.Effects { return core.CaughtUp(now, final) })
	return nil
}

// noteNonces looks for this start's nonce among those of a ratified block.
func (e *executor) noteNonces(height uint64, nonces []mempool.Nonce) {
	if e.nonceAt == 0 && slices.Contains(nonces, e.nonce) {
		e.nonceAt = height
		e.pool.Withdraw(e.nonce)
	}
}

// admit tells the core of the nonce's block, but only once the ledger is level:
// nothing may be signed on a stale one.
func (e *executor) admit() {
	status := e.status.get()
	if e.admitted || e.nonceAt == 0 || status.Behind || e.executedHeight()+1 < status.Ratified {
		return
	}
	e.admitted = true
	height := e.nonceAt
	e.status.noteNonce(height)
	e.driver.post(func(core *consensus.Core, now time.Time) consensus.Effects { return core.NonceRatified(now, height) })
}

func (e *executor) executedHeight() (height uint64) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, execution := range e.executions {
		height = max(height, execution.block.Height)
	}
	return height
}
