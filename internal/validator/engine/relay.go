package engine

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/catchup"
	"github.com/tidewater-clearing/tidewater/internal/validator/mempool"
	"github.com/tidewater-clearing/tidewater/internal/validator/peer"
	"github.com/tidewater-clearing/tidewater/internal/validator/replica"
	"github.com/tidewater-clearing/tidewater/internal/validator/store"
	"github.com/tidewater-clearing/tidewater/internal/validator/timer"
)

var (
	// ErrHalted means that the validator has halted, and takes no more work.
	ErrHalted = errors.New("this validator has halted")
	// ErrLeaf means that it has no mempool, although it may have had one a moment ago.
	ErrLeaf = errors.New("this validator is no longer a relay")
)

// relay is what a relay has and a leaf lacks: the ledger, and all that feeds it.
type relay struct {
	engine  *Engine
	store   *store.Store
	replica *replica.Replica
	pool    *mempool.Pool
	catchUp *catchup.Service
	follower
	executor
	// final is the newest block that is final in the ledger.
	final chain.FinalBlock
	// promoted is set while the ledger is linked to consensus, and serving from the first time that it is.
	promoted, serving bool
	// asksRetired is set while it lacks history that only a retired archive may have.
	asksRetired bool
	// uses counts all that must end before the ledger can be closed: see release.
	uses   int
	closed bool
	// movedAt is when the ledger last advanced, or had no need to.
	movedAt time.Time
	// goal is the highest height that catching up has been asked to reach.
	goal uint64
}

// isRelay reports whether the ledger is linked to consensus.
func (e *Engine) isRelay() bool { return e.relay != nil && e.relay.promoted }

// openLedger waits for the disk, and uses nothing that the loop may change.
func (r *relay) openLedger() (err error) {
	e, c := r.engine, &r.engine.config
	if err := e.wakeLedger(); err != nil {
		return err
	}
	options := c.Store
	options.Seed, options.Locked = e.seedFor("store"), true
	if r.store, err = store.Open(c.Files, c.Data, options); err != nil {
		return err
	}
	settings := replica.Config{
		Store: r.store, Network: e.network, Versions: c.Versions, Seed: e.seedFor("replica"), Limits: c.Limits, NewVerifier: c.NewVerifier,
	}
	switch opening, err := c.Files.Open(c.Opening); {
	case err == nil:
		defer opening.Close()
		settings.Opening = io.NewSectionReader(opening, 0, opening.Size())
	case !errors.Is(err, fs.ErrNotExist):
		return err
	}
	r.replica, err = replica.Open(settings)
	return err
}

// start sets the mempool and catch-up to work on a ledger that is open.
func (r *relay) start(now time.Time) {
	e, c := r.engine, &r.engine.config
	r.movedAt, r.uses, r.executions = now, 1, map[chain.Hash]*execution{}
	r.setFinal(r.replica.Final(), r.replica.Results())
	if r.replica.IsBlank() {
		c.Log.Warn("without the opening positions, the ledger must start from a checkpoint", "file", c.Opening)
	}
	if change := r.replica.Succession().Change; change != nil {
		_ = c.History.Propose(change) // It fails if the change is done, or handovers are lost. Peers will tell.
	}
	e.hearOf(r.final.Finality)
	poolSeed := e.seedFor(fmt.Sprint("mempool ", now.UnixNano()))
	r.pool = mempool.New(mempool.Config{
		Network: c.History.Current(), Self: e.self, Final: r.final.Height, Seed: binary.LittleEndian.Uint64(poolSeed[:]), Health: &e.health,
		Jobs: r, Peers: channel{e, peer.Batch}, Verifier: r.replica.Verifier(), Store: r.store,
		Answered: r.isAnswered, Forged: e.foundFalse, Roster: batchers{e},
		CatchingUp: func(now time.Time) bool { return r.catchUp.Progressing(now) },
		Changed:    func(time.Time) { r.starved, r.news = false, true },
	}, now)
	r.catchUp = catchup.New(catchup.Config{
		Network: c.History.Current(), Self: e.self, Seed: e.seedFor(fmt.Sprint("catch-up ", now.UnixNano())), Health: &e.health,
		Jobs: r, Peers: channel{e, peer.CatchUp}, Store: r.store, Replica: r.replica, Logger: c.Log,
		Archive: c.Store.Archive, Arrived: r.pool.Arrived, Applied: r.fetched, Lacking: r.turnToRetired, ExtraPieces: c.ExtraPieces,
		MayRead: func(other stake.Index) bool { return e.roster.IsRelay(other) },
	})
	r.followRoster(now)
	e.keepLinks()
}

func (r *relay) followRoster(now time.Time) {
	network := r.engine.electorate()
	if r.isListed() {
		r.pool.Follow(now, network, r.engine.roster.Relays)
	}
	if r.engine.idle { // No relay would take its calls.
		r.catchUp.Follow(now, network, nil)
	} else {
		r.catchUp.Follow(now, network, r.engine.roster.Relays)
	}
}

// electorate returns the one that votes now, as far as this validator knows.
func (e *Engine) electorate() *chain.Network {
	if network, err := e.network.For(e.core.Electorate); err == nil && e.core.Electorate >= chain.Jointly(max(e.roster.Latest.Number, 1)) {
		return network
	}
	return e.config.History.Current()
}

// close may be called again, and on a ledger that has failed to open.
func (r *relay) close() error {
	if r.store == nil || r.closed {
		return nil
	}
	r.closed = true
	return r.store.Close()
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
	if timer.HasPassed(r.poolDeadline(), now) {
		r.pool.Tick(now)
	}
	if timer.HasPassed(r.catchUp.Deadline(), now) {
		r.catchUp.Tick(now)
	}
}

// isListed is false for an archive that has become a leaf. It has no part in the mempool, and doesn't follow the chain.
func (r *relay) isListed() bool { return r.engine.roster.IsRelay(r.engine.self) }

func (r *relay) poolDeadline() time.Time {
	if !r.isListed() {
		return time.Time{}
	}
	return r.pool.Deadline()
}

func (r *relay) deadline() time.Time {
	return timer.FirstDeadline(r.poolDeadline(), r.catchUp.Deadline(), r.patienceEnds(), r.heldUntil)
}

// advance does whatever has become possible. It looks at the state rather
// than at what has changed, so no order of events can skip a step.
func (r *relay) advance(now time.Time) {
	if r.promoted {
		r.follow(now)
	}
	r.checkBranch()
	r.startNextJob(now)
	if r.promoted {
		r.catchUpIfStuck(now)
	} else if final := r.engine.core.Final; final > r.goal && r.isListed() {
		r.goal = final
		r.catchUp.Reach(now, final)
	}
}

// knownFinal is the highest height that a seal shows to be final.
func (r *relay) knownFinal() uint64 { return max(r.forest.SealedHeight(), 1) - 1 }

// lags reports whether there are final blocks that neither the follower nor catching up has in hand.
func (r *relay) lags() bool {
	return r.promoted && r.knownFinal() > max(r.forest.Final().Height, r.goal)
}

// patienceEnds is when to stop waiting for the follower to get those blocks by itself, or zero if there are none.
func (r *relay) patienceEnds() time.Time {
	if !r.lags() {
		return time.Time{}
	}
	return r.movedAt.Add(r.engine.electorate().Parameters.BlockInterval.Duration())
}

// catchUpIfStuck fetches the chain in bulk if the ledger is over a pair of heights behind, or has for a while made no headway.
// The follower would check the signatures of blocks that are final already, which keeps a slow ledger behind.
func (r *relay) catchUpIfStuck(now time.Time) {
	if !r.lags() {
		r.movedAt = now
	} else if r.executed+2 < r.tipHeight() || r.catchUp.Active() || timer.HasPassed(r.patienceEnds(), now) {
		r.goal = r.knownFinal()
		r.catchUp.Reach(now, r.goal)
	}
}

// fetched takes the blocks that catching up has made final.
func (r *relay) fetched(now time.Time, finals []chain.FinalBlock) {
	for _, final := range finals {
		r.applied(now, Final{FinalBlock: final, Fetched: true})
	}
	if r.promoted {
		r.caughtUp(finals[len(finals)-1])
	}
}

// Replica returns the ledger that desks are served from, or nil. Use Borrow to keep it beyond the next call.
func (e *Engine) Replica() *replica.Replica {
	if e.relay == nil || !e.relay.serving {
		return nil
	}
	return e.relay.replica
}

// Store returns the store of that ledger.
func (e *Engine) Store() *store.Store {
	if e.Replica() == nil {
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

// Submit is mempool.Pool.Submit.
func (e *Engine) Submit(now time.Time, encoded [][]byte, spread func()) error {
	switch {
	case e.halted():
		return ErrHalted
	case e.relay == nil:
		return ErrLeaf
	}
	defer e.settle(now)
	return e.relay.pool.Submit(now, encoded, spread)
}

// Flooding is mempool.Pool.Flooding.
func (e *Engine) Flooding(encoded [][]byte) bool {
	return e.relay != nil && e.relay.pool.Flooding(encoded)
}

// PoolStats is mempool.Pool.Stats.
func (e *Engine) PoolStats() mempool.Stats {
	if e.relay == nil {
		return mempool.Stats{}
	}
	return e.relay.pool.Stats()
}
