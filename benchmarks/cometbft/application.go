package main

import (
	"context"
	"errors"
	"sync"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/config"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// keepOutcomes is for how many heights a validator can serve proofs.
const keepOutcomes = 1024

// application is the state machine that CometBFT replicates. Its hash is the
// Merkle root of the last block's outcomes, so the next header proves them.
type application struct {
	abci.BaseApplication
	mempool *mempool
	ledger  *ledger
	pacer   *pacer

	mutex     sync.Mutex
	committed int64
	advanced  chan struct{} // closed and replaced when committed grows
	outcomes  map[int64][]byte
}

func newApplication(mempool *mempool, ledger *ledger, pacer *pacer) *application {
	return &application{mempool: mempool, ledger: ledger, pacer: pacer, advanced: make(chan struct{}), outcomes: map[int64][]byte{}}
}

func (a *application) InsertTx(_ context.Context, request *abci.RequestInsertTx) (*abci.ResponseInsertTx, error) {
	const codeInvalid = 1
	switch err := a.mempool.insert(request.Tx); {
	case errors.Is(err, errMempoolFull):
		return &abci.ResponseInsertTx{Code: abci.CodeTypeRetry}, nil
	case err != nil:
		return &abci.ResponseInsertTx{Code: codeInvalid}, nil
	}
	return &abci.ResponseInsertTx{}, nil
}

func (a *application) ReapTxs(context.Context, *abci.RequestReapTxs) (*abci.ResponseReapTxs, error) {
	return &abci.ResponseReapTxs{Txs: a.mempool.gossip()}, nil
}

func (a *application) PrepareProposal(_ context.Context, request *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	return &abci.ResponsePrepareProposal{Txs: a.mempool.oldest(request.MaxTxBytes)}, nil
}

func (a *application) ProcessProposal(_ context.Context, request *abci.RequestProcessProposal) (*abci.ResponseProcessProposal, error) {
	for _, bundle := range request.Txs {
		err := a.mempool.insert(bundle) // so that gossip arriving later isn't checked again
		if err != nil && !errors.Is(err, errMempoolFull) {
			return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_REJECT}, nil
		}
	}
	return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_ACCEPT}, nil
}

func (a *application) FinalizeBlock(_ context.Context, request *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	a.announce(request.Height) // the block and its commit are on disk, so desks needn't wait for execution
	a.pacer.pace()
	a.mempool.retire(request.Txs, request.Height)

	instructions, err := unbundle(request.Txs...)
	if err != nil {
		return nil, err
	}
	outcomes := make([]byte, len(instructions))
	var in instruction.Instruction
	for index, encoded := range instructions {
		if err := in.Parse(encoded); err != nil {
			return nil, err
		}
		outcomes[index] = byte(a.ledger.execute(&in, request.Time.UnixMilli()))
	}
	a.mutex.Lock()
	a.outcomes[request.Height] = outcomes
	delete(a.outcomes, request.Height-keepOutcomes)
	a.mutex.Unlock()

	results := make([]*abci.ExecTxResult, len(request.Txs))
	for index := range results {
		results[index] = &abci.ExecTxResult{}
	}
	return &abci.ResponseFinalizeBlock{TxResults: results, AppHash: outcomesRoot(instructions, outcomes)}, nil
}

func (a *application) announce(height int64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.committed = height
	close(a.advanced)
	a.advanced = make(chan struct{})
}

// awaitCommit waits until height is committed, and returns its parent's outcomes.
func (a *application) awaitCommit(ctx context.Context, height int64) ([]byte, error) {
	for {
		a.mutex.Lock()
		committed, advanced := a.committed, a.advanced
		outcomes, kept := a.outcomes[height-1]
		a.mutex.Unlock()
		switch {
		case committed >= height && (kept || height == 1):
			return outcomes, nil
		case committed >= height:
			return nil, errors.New("that height is too old")
		}
		select {
		case <-advanced:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// pacer opens a height every interval, or at once after a slow one, as
// Tidewater does. A fixed timeout_commit would instead add a whole pause to
// every height, however late it was.
type pacer struct {
	interval  time.Duration
	consensus *config.ConsensusConfig
	opened    time.Time
}

// pace runs on the goroutine that reads TimeoutCommit just afterwards.
func (p *pacer) pace() {
	now := time.Now()
	wait := max(0, p.opened.Truncate(p.interval).Add(p.interval).Sub(now))
	p.opened = now.Add(wait)
	p.consensus.TimeoutCommit = wait
}
