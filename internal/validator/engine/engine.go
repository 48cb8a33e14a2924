// Package engine is a whole validator as one deterministic state machine.
//
// It joins consensus, the mempool, catch-up and the replica, and makes every decision
// that lies between them. Messages and the time go in; messages, jobs and a deadline come
// out. It has no goroutines, clock or randomness of its own, so package node can run it on
// a real machine, and the simulator on an imagined one, and both run the same validator.
//
// Every validator has a driver (driver.go), which carries out what consensus asks for, and
// an outbox (outbox.go), which holds a vote back until it is on disk. A leaf is no more than
// that. A relay (relay.go) also has a mempool, and an executor (executor.go) that moves its
// ledger along behind consensus. All that is slow happens in jobs: see package job.
//
// When the stake table changes, a validator follows who is who (membership.go), and may gain or
// lose its ledger (role.go). One that has lost track of the others asks for an introduction (introductions.go).
package engine

import (
	"crypto/ed25519"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/job"
	"github.com/tidewater-clearing/tidewater/internal/validator/ledger"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay/health"
	"github.com/tidewater-clearing/tidewater/internal/validator/peer"
	"github.com/tidewater-clearing/tidewater/internal/validator/replica"
	"github.com/tidewater-clearing/tidewater/internal/validator/roster"
	"github.com/tidewater-clearing/tidewater/internal/validator/store"
	"github.com/tidewater-clearing/tidewater/internal/validator/store/disk"
	"github.com/tidewater-clearing/tidewater/internal/validator/timer"
)

// A Transport carries messages to other validators. *peer.Transport is the real one, and
// explains the methods. None of them may block, or call the engine.
type Transport interface {
	Send(to stake.Index, channel peer.Channel, payload []byte) bool
	Keep(peers []stake.Index)
	Ban(peer stake.Index, reason string)
	Update(peer.Directory)
	Ask(address string, key ed25519.PrivateKey, question []byte)
	Caller() string
}

// Config is a validator's identity and surroundings.
type Config struct {
	// History need know only the genesis. The engine extends it.
	History *epoch.History
	// ReadKeys returns the validator's keys, oldest first, and at least one. It is called
	// again, off the loop, when the chain names a key that the validator lacks.
	ReadKeys func() ([]roster.Key, error)
	// Self counts only if none of the keys is in the table. It is roster.Nobody, or from a MovedError.
	Self     stake.Index
	Versions replica.Versions
	// Seed must be secret, and new at every start.
	Seed [32]byte
	// Founders are the addresses of the validators in the genesis. If they are nil, it asks for them
	// at the addresses in Join.
	Founders []epoch.Addresses
	Join     []string

	Files disk.FS
	// Data is the directory for all that the validator writes.
	Data string
	// Opening is the file of opening positions, without which a relay must start from a checkpoint.
	// Store says how much history to keep. A leaf uses neither.
	Opening string
	Store   store.Options

	Transport Transport
	Jobs      job.Runner
	Audience  Audience
	Log       *slog.Logger

	// WrapHost, if not nil, lets a test come between a ledger's follower and the blocks' contents.
	WrapHost func(Host) Host
	// Breach, if not nil, lets the simulator leave out a signing rule, to show that it is needed.
	Breach func(a, b chain.Statement) (chain.Rule, bool)
	// Limits and NewVerifier, if set, let the simulator shrink the ledger and stand in for desks' signatures.
	Limits      ledger.Limits
	NewVerifier func(instruction.KeySource) replica.Verifier
	// ExtraPieces is as in catchup.Config.
	ExtraPieces int
}

// An Engine is a validator. Its methods must be called one at a time, as must its jobs' Done,
// except for those that say that they are safe for concurrent use.
type Engine struct {
	config Config
	// network is the genesis's, and checks the proofs of every epoch.
	network *chain.Network
	membership
	introductions introductions
	health        health.View
	router        *overlay.Router
	outbox        outbox
	// relay is nil without a ledger. Turning is set while one is being opened or closed, and opened has it then too.
	relay    *relay
	turning  bool
	opened   *relay
	evidence *evidence
	closers  []io.Closer

	// now is the time of the last message or job, either of which can get a peer banned.
	now time.Time
	// core is the status of consensus as of its last call.
	core overlay.Status
	// stale is set when consensus may have something new to act on.
	stale bool
	// final is the newest block that is on disk as final, and has been announced.
	final chain.FinalBlock
	// level is set once it has caught up with the peers in reach, until it falls behind again.
	level bool
	alarm string
	// stopped says why it can't go on, when that is no alarm.
	stopped error
	// missed are the peers whose going has been logged.
	missed map[stake.Index]bool
	// gap is the first in an archive's history, or zero.
	gap    store.Gap
	status atomic.Pointer[Status]
}

// Open locks the data directory and recovers what is in it, which on a relay may take seconds.
// So it takes a clock, and reads it when that is done. Call Tick next.
func Open(config Config, clock func() time.Time) (*Engine, error) {
	e := &Engine{config: config, network: config.History.First(), stale: true, missed: map[stake.Index]bool{}}
	e.introductions.random = rand.New(rand.NewChaCha8(e.seedFor("introductions")))
	if err := e.open(clock); err != nil {
		return nil, errors.Join(err, e.Close())
	}
	e.publish()
	return e, nil
}

func (e *Engine) open(clock func() time.Time) error {
	c := &e.config
	lock, err := store.Lock(c.Files, c.Data)
	if err != nil {
		return err
	}
	e.closers = append(e.closers, lock)
	if err := e.openMembership(); err != nil {
		return err
	}
	if e.evidence, err = openEvidence(c.Files, c.Data, c.Log); err != nil {
		return err
	}
	if e.alarm, err = ReadAlarm(c.Files, c.Data); err != nil {
		return err
	}
	if e.hadLedger() || c.History.Current().IsRelay(e.self) {
		e.relay = &relay{engine: e}
		e.opened = e.relay
		if err := e.relay.openLedger(); err != nil {
			return err
		}
		e.gap = e.relay.firstGap()
	}
	return e.openConsensus(clock())
}

// Close releases the data directory, once no job is running. It needn't sync:
// whatever matters was synced before anything relied on it.
func (e *Engine) Close() (err error) {
	if e.opened != nil {
		err = e.opened.close()
	}
	for _, closer := range slices.Backward(e.closers) {
		err = errors.Join(err, closer.Close())
	}
	return err
}

// Receive takes a message from an authenticated peer, and owns its payload.
func (e *Engine) Receive(now time.Time, from stake.Index, channel peer.Channel, payload []byte) {
	if e.halted() {
		return
	}
	e.now = now
	switch {
	case e.idle || e.roster.HasRetired(from):
		e.receiveAcrossRetirement(now, from, channel, payload)
	case channel == peer.Consensus:
		e.receiveConsensus(now, from, payload)
	case e.relay != nil:
		e.relay.receive(now, from, channel, payload)
	}
	e.settle(now)
}

// Link says that a connection to a peer was made, or that it broke or could not be made.
func (e *Engine) Link(now time.Time, other stake.Index, up bool) {
	if e.halted() || e.idle {
		return
	}
	e.logLink(other, up)
	if up {
		e.health.LinkChanged(other, true, now)
	} else {
		e.carryOut(now, e.router.Disconnected(now, other))
	}
	if e.relay != nil {
		e.relay.pool.Link(now, other, up && e.relay.isListed())
		e.relay.catchUp.Link(now, other, up)
	}
	e.settle(now)
}

// Tick acts on the time. Call it by Deadline.
func (e *Engine) Tick(now time.Time) {
	if e.halted() {
		return
	}
	e.stale = e.stale || timer.HasPassed(e.router.Deadline(), now)
	if e.relay != nil {
		e.relay.tick(now)
	}
	e.settle(now)
}

// Deadline returns when the engine next needs a Tick, or zero if it never will. Any call or job may change it.
func (e *Engine) Deadline() time.Time {
	switch {
	case e.halted():
		return time.Time{}
	case e.idle && e.relay != nil:
		return timer.FirstDeadline(e.introductions.askAt, e.relay.catchUp.Deadline())
	case e.idle:
		return e.introductions.askAt
	case e.relay == nil:
		return timer.FirstDeadline(e.router.Deadline(), e.introductions.askAt)
	}
	return timer.FirstDeadline(e.router.Deadline(), e.introductions.askAt, e.relay.deadline())
}

// settle ends every call. It lets each part act on what the others have done, until none has news.
func (e *Engine) settle(now time.Time) {
	for again := true; again && !e.halted(); again = e.hear(now) || e.stale {
		stale := e.stale
		e.stale = false
		if stale && !e.idle {
			e.carryOut(now, e.router.Tick(now))
		}
		e.followRoster(now)
		e.followRole(now)
		if e.relay != nil {
			e.relay.advance(now)
		}
	}
	if !e.halted() {
		e.askIfLost(now)
	}
	e.publish()
}

// jobs is the Runner that the engine gives its parts. After each job it lets every part act, as it
// does after a message.
type jobs struct{ *Engine }

func (j jobs) Start(slow job.Job) {
	var diverged error
	j.config.Jobs.Start(job.Job{
		Lane: slow.Lane, Cost: slow.Cost,
		Work: func() error {
			err := slow.Work()
			if errors.Is(err, replica.ErrDiverged) {
				diverged, err = err, nil
			}
			return err
		},
		Done: func(now time.Time) {
			j.now = now
			if diverged != nil {
				j.raiseAlarm(diverged)
			}
			if slow.Done != nil && !j.halted() {
				slow.Done(now)
			}
			j.settle(now)
		},
	})
}

// channel is the transport as one part sees it.
type channel struct {
	*Engine
	which peer.Channel
}

func (c channel) Send(to stake.Index, payload []byte) bool {
	return !c.halted() && c.config.Transport.Send(to, c.which, payload)
}

func (c channel) Ban(other stake.Index, reason string) {
	c.health.Ban(other, c.now)
	c.config.Transport.Ban(other, reason)
}
