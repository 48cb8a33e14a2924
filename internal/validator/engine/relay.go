package engine

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/catchup"
	"github.com/tidewater-clearing/tidewater/internal/validator/mempool"
	"github.com/tidewater-clearing/tidewater/internal/validator/peer"
	"github.com/tidewater-clearing/tidewater/internal/validator/replica"
	"github.com/tidewater-clearing/tidewater/internal/validator/store"
	"github.com/tidewater-clearing/tidewater/internal/validator/timer"
)

// ErrHalted means that the validator has raised an alarm, and takes no more work.
var ErrHalted = errors.New("this validator has halted")

// relay is what a relay has and a leaf lacks: the ledger, and all that feeds it.
type relay struct {
	engine  *Engine
	store   *store.Store
	replica *replica.Replica
	pool    *mempool.Pool
	catchUp *catchup.Service
	executor
	// movedAt is when the ledger last advanced, or had no need to.
	movedAt time.Time
	// goal is the highest height that catching up has been asked to reach.
	goal uint64
}

func openRelay(e *Engine, clock func() time.Time) (r *relay, err error) {
	c := &e.config
	r = &relay{engine: e}
	if err := r.openLedger(); err != nil {
		return nil, err
	}
	final := r.replica.Final()
	r.movedAt = clock()
	r.executions = map[chain.Hash]*execution{final.Hash(): {block: final.Block, results: r.replica.Results()}}
	poolSeed := e.seedFor("mempool")
	r.pool = mempool.New(mempool.Config{
		Network: c.Network, Self: c.Self, Final: final.Height, Seed: binary.LittleEndian.Uint64(poolSeed[:]), Health: &e.health,
		Jobs: jobs{e}, Peers: channel{e, peer.Batch}, Verifier: r.replica.Verifier(), Store: r.store,
		Answered: r.isAnswered, Forged: e.foundFalse,
		Changed: func(time.Time) { r.starved, e.stale = false, true },
	}, r.movedAt)
	r.catchUp = catchup.New(catchup.Config{
		Network: c.Network, Self: c.Self, Seed: e.seedFor("catch-up"), Health: &e.health,
		Jobs: jobs{e}, Peers: channel{e, peer.CatchUp}, Store: r.store, Replica: r.replica, Logger: c.Log,
		Archive: c.Store.Archive, Applied: r.fetched,
	})
	c.Transport.Keep(c.Network.Relays())
	return r, nil
}

func (r *relay) openLedger() (err error) {
	e, c := r.engine, r.engine.config
	c.Store.Seed = e.seedFor("store")
	if r.store, err = store.Open(c.Files, c.Data, c.Store); err != nil {
		return err
	}
	e.closers = append(e.closers, r.store)
	opening, err := c.Files.Open(c.Opening)
	if err != nil {
		return err
	}
	defer opening.Close()
	r.replica, err = replica.Open(replica.Config{
		Store: r.store, Network: c.Network, Opening: io.NewSectionReader(opening, 0, opening.Size()), Seed: e.seedFor("replica"),
		Limits: c.Limits, NewVerifier: c.NewVerifier,
	})
	return err
}

// seedFor gives each part a seed that says nothing of the others'.
func (e *Engine) seedFor(part string) [32]byte {
	return sha256.Sum256(append([]byte(part), e.config.Seed[:]...))
}

func (r *relay) isAnswered(in *instruction.Instruction) bool {
	_, found, _ := r.replica.FindTerms(in) // A failing disk stops the validator soon.
	return found
}

func (r *relay) receive(now time.Time, from stake.Index, on peer.Channel, payload []byte) {
	r.engine.health.Heard(from, now)
	if on == peer.Batch {
		r.pool.Receive(now, from, payload)
	} else {
		r.catchUp.Receive(now, from, payload)
	}
}

func (r *relay) tick(now time.Time) {
	if timer.HasPassed(r.pool.Deadline(), now) {
		r.pool.Tick(now)
	}
	if timer.HasPassed(r.catchUp.Deadline(), now) {
		r.catchUp.Tick(now)
	}
}

func (r *relay) deadline() time.Time {
	return timer.FirstDeadline(r.pool.Deadline(), r.catchUp.Deadline(), r.patienceEnds())
}

// advance does whatever has become possible. It looks at the state rather
// than at what has changed, so no order of events can skip a step.
func (r *relay) advance(now time.Time) {
	r.checkBranch()
	r.checkWithheldTip()
	r.startNextJob(now)
	r.catchUpIfStuck(now)
}

// knownFinal is the highest height that a seal shows to be final.
func (r *relay) knownFinal() uint64 { return max(r.engine.core.Sealed, 1) - 1 }

// lags reports whether there are final blocks that neither consensus nor catching up has in hand.
func (r *relay) lags() bool { return r.knownFinal() > max(r.engine.core.Final, r.goal) }

// patienceEnds is when to stop waiting for consensus to get those blocks by itself, or zero if there are none.
func (r *relay) patienceEnds() time.Time {
	if !r.lags() {
		return time.Time{}
	}
	return r.movedAt.Add(r.engine.config.Network.Parameters.BlockInterval.Duration())
}

// catchUpIfStuck fetches the chain in bulk if consensus is far behind, or has for a while made no headway.
func (r *relay) catchUpIfStuck(now time.Time) {
	if !r.lags() {
		r.movedAt = now
	} else if r.engine.core.Behind || r.catchUp.Active() || timer.HasPassed(r.patienceEnds(), now) {
		r.goal = r.knownFinal()
		r.catchUp.Reach(now, r.goal)
	}
}

// fetched takes the blocks that catching up has made final.
func (r *relay) fetched(now time.Time, finals []chain.FinalBlock) {
	for _, final := range finals {
		r.applied(now, Final{FinalBlock: final, Fetched: true})
	}
	r.engine.carryOut(now, r.engine.router.CaughtUp(now, finals[len(finals)-1]))
}

// host answers the questions that consensus has about blocks' contents.
type host struct {
	*mempool.Pool
	executor *executor
}

func (h host) Results(block chain.Hash) (chain.Results, bool) {
	if done := h.executor.executions[block]; done != nil {
		return done.results, true
	}
	return chain.Results{}, false
}

func (host) Change(chain.Hash) (*epoch.Change, bool) { return nil, false }

// Replica returns a relay's ledger, or nil on a leaf. It may be read concurrently.
func (e *Engine) Replica() *replica.Replica {
	if e.relay == nil {
		return nil
	}
	return e.relay.replica
}

// Store returns a relay's store, or nil on a leaf. It may be read concurrently.
func (e *Engine) Store() *store.Store {
	if e.relay == nil {
		return nil
	}
	return e.relay.store
}

// Err returns why a relay's store has failed, if it has. Whoever reads it may have found that out.
func (e *Engine) Err() error {
	if e.relay == nil {
		return nil
	}
	return e.relay.store.Err()
}

// Submit is mempool.Pool.Submit. It and the three below are only for relays.
func (e *Engine) Submit(now time.Time, encoded [][]byte, spread func()) error {
	if e.halted() {
		return ErrHalted
	}
	defer e.settle(now)
	return e.relay.pool.Submit(now, encoded, spread)
}

// Flooding is mempool.Pool.Flooding.
func (e *Engine) Flooding(encoded [][]byte) bool { return e.relay.pool.Flooding(encoded) }

// Vouches is mempool.Pool.Vouches.
func (e *Engine) Vouches(encoded [][]byte) []bool { return e.relay.pool.Vouches(encoded) }

// PoolStats is mempool.Pool.Stats.
func (e *Engine) PoolStats() mempool.Stats { return e.relay.pool.Stats() }
