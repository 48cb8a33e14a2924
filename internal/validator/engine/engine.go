// Package engine is a validator as one deterministic state machine.
//
// Messages and the time go in; messages, jobs and a deadline come out. It has no goroutines, clock or randomness of its
// own, so package node can run it on a real machine, and the simulator can run the very same code on a simulated
// machine. All that is slow happens in jobs: see package job.
//
// Its driver (driver.go) carries out what consensus asks for, and its outbox (outbox.go) holds a vote back until it is
// on disk. It keeps no ledger. A relay talks to a ledger node (ledger_node.go), which is package ledgernode.
//
// When the stake table changes, a validator follows who is who (membership.go). A validator that has lost track of the
// others asks for an introduction (introductions.go).
package engine

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/link/condition"
	"github.com/tidewater-clearing/tidewater/internal/link/timeline"
	"github.com/tidewater-clearing/tidewater/internal/machine/job"
	"github.com/tidewater-clearing/tidewater/internal/machine/timer"
	"github.com/tidewater-clearing/tidewater/internal/p2p/health"
	"github.com/tidewater-clearing/tidewater/internal/p2p/peer"
	"github.com/tidewater-clearing/tidewater/internal/p2p/roster"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/protocol/versions"
	"github.com/tidewater-clearing/tidewater/internal/storage/datadir"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/validator/consensus"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
)

// A Transport carries messages to other validators. *peer.Transport is the real one, and
// explains the methods. None of them may block, or call the engine.
type Transport interface {
	peer.Links
	Shed(peer stake.Index, reason string)
	Recall()
	HangUp(peer stake.Index)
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
	// Self is the validator's index, unless its keys are only in another row of the table. Give roster.Nobody, or the
	// index from a MovedError.
	Self     stake.Index
	Versions versions.Set
	// Seed must be secret, and new at every start.
	Seed [32]byte
	// Founders are the addresses of the validators in the genesis. If they are nil, the validator asks for them at the
	// addresses in Join.
	Founders []epoch.Addresses
	Join     []string
	// Cores and IdleTime are as in overlay.Config.
	Cores    int
	IdleTime func() time.Duration
	// Slowdown is how many times longer the validator's start has taken than it would with a core to itself: see
	// stagger.go.
	Slowdown float64
	// MachineTime is as in consensus.Config.
	MachineTime func() (now time.Time, slewed time.Duration)

	Files disk.FS
	// Data is the directory for all that the validator writes.
	Data string

	Transport Transport
	Jobs      job.Runner
	Listener  Listener
	Log       *slog.Logger

	// Breach, if not nil, lets the simulator leave out a signing rule, to show that it is needed.
	Breach func(a, b chain.Statement) (chain.Rule, bool)
}

// An Engine is a validator. Its methods must be called one at a time, as must its jobs' Done,
// except for those that say that they are safe for concurrent use.
type Engine struct {
	config Config
	// hasBeenFull says that this relay has warned of having too many leaves, so that it warns only once.
	hasBeenFull bool
	// indispensable says that it has warned of having more stake than the slack.
	indispensable bool
	// network is that of the genesis. It can check the proofs of every known epoch.
	network *chain.Network
	membership
	introductions introductions
	health        health.View
	router        *overlay.Router
	outbox        outbox
	alarm         alarm
	// ledger is nil while there is no link to a ledger node, and standby while there is no second: see Twins.
	ledger, standby *ledgerNode
	twins           Twins
	stagger         stagger
	thaw            thaw
	shedding        shedding
	evidence        *evidence
	closers         []io.Closer

	// core is the status of consensus as of its last call.
	core overlay.Status
	// stale is set when consensus may have something new to act on, and so needs a Tick.
	stale bool
	// final is the newest block that is on disk as final, and has been announced.
	final chain.FinalBlock
	// toldFinal is the highest height that an earlier ledger node was told is final, and so may have reported to desks.
	toldFinal uint64
	// caughtUp is set once the validator has caught up with the peers that it can reach.
	caughtUp bool
	// stopped says why the validator can't go on, or is nil.
	stopped error
	// restarting is set while it saves a restart, and does nothing else.
	restarting bool
	consent    consent
	// roleChanges is as in Status.
	roleChanges uint64
	absences    absences
	steps       timeline.Timeline
	drought     condition.Drought
	status      atomic.Pointer[Status]
	// leafThrough is an epoch up to which the validator is known never to have been a relay.
	leafThrough atomic.Uint32
}

// Open locks the data directory and recovers what is in it, and then reads the clock. Call Tick next.
func Open(config Config, clock func() time.Time) (*Engine, error) {
	e := &Engine{config: config, network: config.History.First(), alarm: newAlarm(), stale: true}
	e.twins = Twins{seats: e, log: config.Log, versions: map[string]uint32{}}
	e.twins.referee.random = rand.New(rand.NewChaCha8(e.seedFor("twins")))
	e.introductions.random = rand.New(rand.NewChaCha8(e.seedFor("introductions")))
	if err := e.open(clock); err != nil {
		return nil, errors.Join(err, e.Close())
	}
	e.publish()
	return e, nil
}

func (e *Engine) open(clock func() time.Time) error {
	c := &e.config
	lock, err := datadir.Lock(c.Files, c.Data)
	if err != nil {
		return err
	}
	e.closers = append(e.closers, lock)
	records, err := e.openRecord()
	if err != nil {
		return err
	}
	if err := e.openMembership(); err != nil {
		return err
	}
	records = consensus.StillBinding(records, e.network)
	e.final = newestFinal(e.network.Origin, records)
	if e.evidence, err = openEvidence(c.Files, c.Data, c.Log); err != nil {
		return err
	}
	now := clock()
	e.openConsensus(now, records)
	random := rand.New(rand.NewChaCha8(e.seedFor("stagger")))
	e.stagger = newStagger(now, e.roster.Electorate(e.core.Electorate), e.self, e.core.Status, c.Slowdown, random)
	return e.recallAlarm()
}

// Close releases the data directory, once no job is running. It needn't sync:
// whatever matters was synced before anything relied on it.
func (e *Engine) Close() (err error) {
	for _, closer := range slices.Backward(e.closers) {
		err = errors.Join(err, closer.Close())
	}
	return err
}

// Receive takes a message from an authenticated peer, and owns its payload. Batches and catching up are for ledger nodes.
func (e *Engine) Receive(now time.Time, from stake.Index, channel peer.Channel, payload []byte) {
	if e.idle || channel != peer.Consensus || e.roster.HasRetired(from) {
		return
	}
	if e.halted() {
		if !overlay.IsForked(payload) {
			e.showFork(now, from)
		}
		if message, err := overlay.Decode(payload); err == nil && !e.isSilent() {
			e.lookForRestart(now, from, message)
		}
		return
	}
	if e.isThawing(now) {
		e.thaw.hold(from, payload)
		return
	}
	if !e.halted() {
		e.receiveConsensus(now, from, payload)
	}
	e.settle(now)
}

// Link says that a connection to a peer was made, or that it broke or could not be made.
func (e *Engine) Link(now time.Time, other stake.Index, up bool) {
	if e.halted() && up {
		e.showFork(now, other)
	}
	if e.halted() || e.idle {
		return
	}
	if up || e.needs(other) {
		e.absences.note(now, other, !up, e.logAbsence)
	}
	if up {
		e.health.LinkChanged(other, true, now)
	} else {
		e.carryOut(now, e.router.Disconnected(now, other))
	}
	e.settle(now)
}

// Tick acts on the time. Call it by Deadline.
func (e *Engine) Tick(now time.Time) {
	if !e.isSilent() {
		e.twins.review(now)
	}
	if e.halted() {
		e.settle(now)
		return
	}
	if e.isThawing(now) {
		return
	}
	e.absences.catchUp(now, e.logAbsence)
	e.stale = e.stale || timer.HasPassed(e.router.Deadline(), now)
	e.settle(now)
}

// ClockSet says that the machine's clock has just jumped.
func (e *Engine) ClockSet(now time.Time) {
	e.stale = true
	e.Tick(now)
}

// SlowDown is overlay.Router.SlowDown.
func (e *Engine) SlowDown(factor float64) {
	if !e.halted() && !e.idle {
		e.router.SlowDown(factor)
	}
}

// Deadline returns when the engine next needs a Tick, or zero if it never will. Any call or job may change it.
func (e *Engine) Deadline() time.Time {
	switch {
	case e.isSilent():
		return time.Time{}
	case e.idle || e.halted():
		return timer.FirstDeadline(e.introductions.askAt, e.stagger.deadline(), e.readKeysAt, e.twins.reviewAt)
	case !e.thaw.until.IsZero():
		return e.thaw.until
	}
	return timer.FirstDeadline(e.router.Deadline(), e.introductions.askAt, e.stagger.deadline(), e.readKeysAt, e.twins.reviewAt, e.shedding.deadline())
}

// settle runs at the end of every call of the engine. It lets each part act on what the others have done, until none
// has anything new.
func (e *Engine) settle(now time.Time) {
	for again := true; again && !e.halted(); again = e.stale {
		stale := e.stale
		e.stale = false
		if stale && !e.idle {
			e.carryOut(now, e.router.Tick(now))
		}
		e.followRoster(now)
	}
	if !e.isSilent() {
		e.askIfLost(now)
		e.followStagger(now)
	}
	if e.shedding.isDue(now) {
		e.config.Transport.Recall()
	}
	e.awaitKeys(now)
	e.publish()
}

// start begins a job, after which every part acts, as it does after a message.
func (e *Engine) start(slow job.Job) {
	e.config.Jobs.Start(job.Job{Lane: slow.Lane, Cost: slow.Cost, Work: slow.Work, Done: func(now time.Time) {
		if slow.Done != nil && !e.halted() {
			slow.Done(now)
		}
		e.settle(now)
	}})
}

func (e *Engine) halted() bool { return e.stopped != nil || e.restarting }

// isSilent reports whether the validator has halted for anything but a fork, and so has no more to do with its peers.
func (e *Engine) isSilent() bool { return e.halted() && e.alarm.fork == nil }

// stop halts a validator that can't go on. Unlike an alarm, this leaves no file, so the next start tries
// again.
func (e *Engine) stop(cause error) {
	if !e.halted() {
		e.stopped = cause
		e.closeLedgerLink()
	}
}

// seedFor derives a seed for one part of the engine. That seed reveals nothing about the other parts' seeds.
func (e *Engine) seedFor(part string) [32]byte {
	return sha256.Sum256(append([]byte(part), e.config.Seed[:]...))
}
