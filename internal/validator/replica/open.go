package replica

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/validator/ledger"
	"github.com/tidewater-clearing/tidewater/internal/validator/store"
)

// base is a final state that a replica can go on from.
type base struct {
	final      chain.FinalBlock
	results    chain.Results
	ledger     *ledger.Ledger
	commitment commitment
}

func (b *base) refCount() uint64 { return b.commitment.refs.start(len(b.commitment.refs.pieces)) }

// Open starts from the newest sound checkpoint, or else from the opening
// positions, and takes over the differences of the heights after it. It drops whatever it finds
// damaged, and so may come up lower than it stopped: the node must catch up
// before it answers.
func Open(from *store.Store, network *chain.Network, openingPath string) (*Replica, error) {
	r := &Replica{store: from, network: network, closing: make(chan struct{})}
	r.offers.byHeight = map[uint64]*offer{}
	r.verifier = instruction.NewVerifier(network.ID, r.Key)
	if err := r.open(openingPath); err != nil {
		r.Close()
		return nil, fmt.Errorf("opening the ledger: %w", err)
	}
	return r, nil
}

func (r *Replica) open(openingPath string) error {
	start, err := r.newestBase(openingPath)
	if err != nil {
		return err
	}
	if err := r.store.Refs().Rewind(start.refCount()); err != nil {
		return err
	}
	if err := r.adopt(start); err != nil {
		return err
	}
	for r.Final().Height < r.store.Height() {
		if err := r.replayLeg(); errors.Is(err, store.ErrCorrupt) || errors.Is(err, store.ErrPruned) {
			return r.store.DropFrom(r.Final().Height + 1)
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (r *Replica) readBlock(height uint64) (chain.FinalBlock, [][]byte, error) {
	final, err := r.store.Block(height)
	if err != nil {
		return final, nil, err
	}
	batches, err := r.store.Batches(height)
	return final, batches, err
}

func (r *Replica) newestBase(openingPath string) (*base, error) {
	for _, height := range slices.Backward(r.store.Checkpoints()) {
		start, err := r.loadCheckpoint(height)
		if err == nil && start.refCount() <= r.store.Refs().Len() {
			return start, nil
		}
		if err != nil && !unusable(err) {
			return nil, err
		}
		if err := r.store.RemoveCheckpoint(height); err != nil {
			return nil, err
		}
	}
	return r.loadOpening(openingPath)
}

func (r *Replica) loadOpening(path string) (*base, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	opened, err := ledger.Open(r.network.Genesis, file, info.Size())
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	opening := r.network.Genesis.Opening
	return &base{r.network.Origin, chain.Results{State: opening}, opened, commitment{running: opening, expectedSize: info.Size()}}, nil
}

func (r *Replica) loadCheckpoint(height uint64) (*base, error) {
	file, err := openCheckpoint(r.store, height)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	// The checksums can't tell a data directory of another chain.
	if err := file.final.Verify(r.network); err != nil {
		return nil, fmt.Errorf("checkpoint %d is not of this chain: %w", height, err)
	}
	return r.readState(file.final, file.state, file.state.Size())
}

// readState reads a checkpoint's state, of at most size bytes.
func (r *Replica) readState(final chain.FinalBlock, state io.Reader, size int64) (*base, error) {
	hasher := newPieceHasher()
	state = io.TeeReader(state, hasher)
	c, err := readSection(state, size, readCommitment)
	if err != nil {
		return nil, err
	}
	if c.state() != final.Finality.Results().State {
		return nil, fmt.Errorf("%w: checkpoint %d is not of its block", store.ErrCorrupt, final.Height)
	}
	restored, err := ledger.Restore(r.network.Genesis.Roles, final.Height, state, size)
	if err != nil {
		return nil, err
	}
	c.next = finishedJob(final.Height, checkpointRoot(hasher.pieces(), c.refs.listing()), hasher.size)
	return &base{final, final.Finality.Results(), restored, c}, nil
}

// adopt makes start the final state. The store is behind it during an import,
// and after a crash in the middle of one.
func (r *Replica) adopt(start *base) error {
	if r.store.Height() < start.final.Height {
		if err := r.store.SkipTo(start.final.Height); err != nil {
			return err
		}
	}
	e := &execution{block: start.final.Block, hash: start.final.Hash(), results: start.results, commitment: start.commitment}
	r.ledger, r.applied, r.executed = start.ledger, []*execution{e}, map[chain.Hash]*execution{e.hash: e}
	r.publish(start.final, e)
	return nil
}
