// Package replica is a validator's copy of the ledger, kept in step with the
// chain and with its store. Consensus has it execute blocks and finalize them,
// the API reads from it, and catch-up exports and imports its checkpoints.
//
// A block is executed once, as soon as it is ratified. If another fork wins,
// the ledger is taken back to the common ancestor and the other blocks run.
// Readers only ever see final blocks, and only once they are on disk.
package replica

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/validator/ledger"
	"github.com/tidewater-clearing/tidewater/internal/validator/mempool"
	"github.com/tidewater-clearing/tidewater/internal/validator/store"
	"github.com/tidewater-clearing/tidewater/internal/validator/store/refindex"
)

// maxSpeculativeBlocks bounds the blocks that are executed but not final.
const maxSpeculativeBlocks = 1 << 14

var (
	// ErrDiverged means that this validator's results are not the ones that a
	// quorum signed. Its ledger can't be trusted, so it must stop.
	ErrDiverged = errors.New("this validator's ledger disagrees with the final chain")
	// ErrUnknownParent means that a block's parent is neither executed nor the
	// newest final block.
	ErrUnknownParent = errors.New("the block's parent has not been executed")
)

// Replica is safe for concurrent use.
type Replica struct {
	store    *store.Store
	network  *chain.Network
	verifier *instruction.Verifier
	view     atomic.Pointer[view]
	archive  archive
	offers   offers

	// mutex is held by whatever changes the ledger.
	mutex    sync.Mutex
	failure  error
	ledger   *ledger.Ledger
	executed map[chain.Hash]*execution
	// applied is the newest final block, then the fork that the ledger is on.
	applied []*execution
	jobs    sync.WaitGroup
	closing chan struct{}
}

// execution is a block and what came of it. All but the results are dropped
// when the ledger leaves its fork, and made again if it returns.
type execution struct {
	block   *chain.Block
	hash    chain.Hash
	batches []*mempool.Batch
	results chain.Results

	outcomes   *Outcomes
	refs       []refindex.Entry
	difference []byte
	summary    Summary
	commitment commitment
}

// Execute runs a block on its parent, which must be executed or the newest
// final block, and returns the results that its children must carry. The
// batches' signatures must have been checked by this validator or by a quorum.
func (r *Replica) Execute(block *chain.Block, batches []*mempool.Batch) (chain.Results, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	e, err := r.execute(block, batches)
	if err != nil {
		return chain.Results{}, err
	}
	return e.results, nil
}

func (r *Replica) execute(block *chain.Block, batches []*mempool.Batch) (*execution, error) {
	hash := block.Hash()
	if known := r.executed[hash]; known != nil || r.failure != nil {
		return known, r.failure
	}
	parent := r.executed[block.Parent]
	switch {
	case parent == nil || parent.block.Height+1 != block.Height:
		return nil, fmt.Errorf("height %d: %w", block.Height, ErrUnknownParent)
	case !slices.EqualFunc(block.Batches, batches, func(digest chain.Hash, b *mempool.Batch) bool { return b != nil && b.Digest == digest }):
		return nil, fmt.Errorf("height %d: these are not the block's batches", block.Height)
	case len(r.executed) > maxSpeculativeBlocks:
		return nil, fmt.Errorf("height %d: %d blocks are not yet final", block.Height, maxSpeculativeBlocks)
	}
	e := &execution{block: block, hash: hash, batches: batches}
	if err := r.fail(r.reach(e)); err != nil {
		return nil, err
	}
	r.executed[hash] = e
	return e, nil
}

// reach puts the ledger on a fork that includes e.
func (r *Replica) reach(e *execution) error {
	depth := int(e.block.Height - r.applied[0].block.Height)
	if depth < len(r.applied) && r.applied[depth] == e {
		return nil
	}
	if err := r.reach(r.executed[e.block.Parent]); err != nil {
		return err
	}
	r.undoTo(depth)
	return r.apply(e)
}

// undoTo leaves that many applied blocks, the final one included.
func (r *Replica) undoTo(length int) {
	for len(r.applied) > length {
		top := r.applied[len(r.applied)-1]
		if job := top.commitment.jobAt(top.block.Height); job != nil {
			job.abandon()
		}
		r.ledger.Undo()
		top.outcomes, top.refs, top.difference, top.commitment = nil, nil, nil, commitment{}
		r.applied = slices.Delete(r.applied, len(r.applied)-1, len(r.applied))
	}
}

func (r *Replica) apply(e *execution) error {
	block := ledger.Block{Time: int64(e.block.Time), Bodies: bodiesOf(e.batches)}
	effects, err := r.ledger.Apply(block, history{r.store.Refs()})
	if err != nil {
		return err
	}
	e.outcomes = newOutcomes(effects.Leaves)
	e.refs = make([]refindex.Entry, len(effects.Refs))
	for i, ref := range effects.Refs {
		e.refs[i] = refindex.Entry(ref)
	}
	e.results.Outcomes = e.outcomes.crown.Root()
	e.commitment = r.applied[len(r.applied)-1].commitment
	e.difference = encodeDifference(e.batches, effects)
	e.summary = summarize(e.results.Outcomes, e.difference)
	e.commitment.extend(e.summary, e.refs)
	r.applied = append(r.applied, e)
	err = r.followCheckpoints(e)
	e.results.State = e.commitment.state()
	return err
}

// Finalize makes an executed block final. It must be the child of the last
// one, and its proof must have been verified. It is on disk when this returns.
func (r *Replica) Finalize(final chain.FinalBlock) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.finalize(final)
}

// Apply executes and finalizes the next block, whose proof has been verified.
func (r *Replica) Apply(final chain.FinalBlock, encodedBatches [][]byte) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	batches, err := decodeBatches(encodedBatches)
	if err != nil {
		return fmt.Errorf("height %d: %w", final.Height, err)
	}
	if _, err := r.execute(final.Block, batches); err != nil {
		return err
	}
	return r.finalize(final)
}

func (r *Replica) finalize(final chain.FinalBlock) error {
	e := r.executed[final.Hash()]
	switch {
	case r.failure != nil || e == r.applied[0]:
		return r.failure
	case e == nil || final.Parent != r.applied[0].hash:
		return fmt.Errorf("height %d is not an executed child of final height %d", final.Height, r.applied[0].block.Height)
	case e.results != final.Finality.Results():
		return r.fail(fmt.Errorf("%w: height %d gave %+v here, but %+v is final", ErrDiverged, final.Height, e.results, final.Finality.Results()))
	}
	if err := r.fail(r.reach(e)); err != nil {
		return err
	}
	difference := store.Differences{Outline: outline{e.commitment.vouched, []Summary{e.summary}}.append(nil), Each: [][]byte{e.difference}}
	if err := r.fail(r.store.Append(final, dataOf(e.batches), encodeRecord(e.outcomes, e.batches), difference)); err != nil {
		return err
	}
	return r.fail(r.commit(e, final))
}

func (r *Replica) commit(e *execution, final chain.FinalBlock) error {
	if err := r.store.Refs().Append(e.refs); err != nil {
		return err
	}
	r.ledger.Commit()
	e.outcomes.Final = final
	r.publish(final, e)
	if job := e.commitment.jobAt(final.Height); job != nil {
		job.final <- final
	}
	e.batches, e.outcomes, e.refs, e.difference = nil, nil, nil, nil
	r.applied = slices.Delete(r.applied, 0, 1)
	r.dropDeadForks()
	return nil
}

// dropDeadForks keeps only the final block and its descendants.
func (r *Replica) dropDeadForks() {
	byHeight := slices.SortedFunc(maps.Values(r.executed), func(a, b *execution) int { return cmp.Compare(a.block.Height, b.block.Height) })
	for _, e := range byHeight {
		if e != r.applied[0] && (e.block.Height <= r.applied[0].block.Height || r.executed[e.block.Parent] == nil) {
			delete(r.executed, e.hash)
		}
	}
}

// fail makes an error final, since the ledger and the store may now differ.
// It passes nil through.
func (r *Replica) fail(err error) error {
	if r.failure == nil {
		r.failure = err
	}
	return err
}

// Close stops the background work. The store stays open.
func (r *Replica) Close() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.stopJobs()
	r.failure = fs.ErrClosed
}

func decodeBatches(encoded [][]byte) (batches []*mempool.Batch, err error) {
	batches = make([]*mempool.Batch, len(encoded))
	for i, data := range encoded {
		if batches[i], err = mempool.Decode(data); err != nil {
			return nil, err
		}
	}
	return batches, nil
}

func dataOf(batches []*mempool.Batch) [][]byte {
	encoded := make([][]byte, len(batches))
	for i, b := range batches {
		encoded[i] = b.Data
	}
	return encoded
}

func bodiesOf(batches []*mempool.Batch) [][]byte {
	lists := make([][][]byte, len(batches))
	for i, b := range batches {
		lists[i] = b.Bodies
	}
	return slices.Concat(lists...)
}
