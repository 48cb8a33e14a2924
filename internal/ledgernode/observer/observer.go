// Package observer runs a ledger node that has no stake and no vote, so that a member need not trust a quorum.
//
// The ledger node is package ledgernode's, the same as a relay's. This package takes the place of its validator and its
// peers. It gets final blocks from a few relays' APIs, checks their certificates and every desk's signature, and hands
// them over one by one. The ledger node checks the rest, and never uses snapshot sync, since that would be to take a
// quorum's word for the state. Only a new observer that is given a bucket does that.
//
//	sources    which relays to follow, and when to give up on one
//	stream     turning one relay's messages into whole, proven blocks
//	blocks     checking their signatures, and handing them to the ledger node
//	handovers  following the stake table as it changes
//	survey     asking all relays for handovers that one of them may hide
//	ancestry   telling old blocks from what retired keys have forged
//	fork       halting when the chain has forked, and passing the proof on
//	restarts   stopping at a restart, until its owner has confirmed it
//	standing   telling the ledger node whether it may answer desks
//	forward    passing desks' submissions on to relays
//	skip       starting from a bucket's checkpoint
//	repair     fetching damaged blocks again
//
// It mostly waits for relays, so unlike the ledger node it is plain goroutines, and not a state machine.
package observer

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/p2p/roster"
	"github.com/tidewater-clearing/tidewater/internal/protocol/access"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// Config is an observer's identity and surroundings.
type Config struct {
	// Ledger configures the ledger node. Leave out its Table, Transport and Report. The observer uses the same history,
	// data directory and log.
	Ledger ledgernode.Config
	// OnLoop makes a call while nothing else calls the ledger node, and reports false if the ledger node has stopped.
	OnLoop func(call func(now time.Time)) bool

	Key ed25519.PrivateKey
	// Permit is called for each new stream, so that a renewed permit needs no restart.
	Permit func() (access.Permit, error)
	// Founders are the addresses of the validators in the genesis.
	Founders []epoch.Addresses
	// Standbys has the addresses of the founders' standbys.
	Standbys map[stake.Index]string
	// DeskHandovers is the path of the owner's handovers.json, beside which it confirms restarts. It need not exist.
	DeskHandovers string
}

// An Observer is safe for concurrent use. It is also the api.Pool to which its own API hands desks' submissions.
type Observer struct {
	*forwarder
	config  Config
	history *epoch.History
	log     *slog.Logger
	clock   func() time.Time

	node      *ledgernode.Node
	replica   *replica.Replica
	handovers *roster.Handovers
	relays    *relays
	checks    signatureChecks
	// applying is held while a block is checked and made final. It guards ancestors.
	applying  sync.Mutex
	ancestors ancestors
	surveys   surveys
	state

	// newDoubt is for new blocks. repairDoubts are for old ones, by height, since repairs go from gap to gap.
	newDoubt     doubt
	repairDoubts map[uint64]*doubt
}

// Open recovers the handovers and the ledger node. Whoever calls it must run that node's loop and jobs, and close it.
func Open(config Config, clock func() time.Time) (_ *Observer, err error) {
	ledger := config.Ledger
	o := &Observer{config: config, history: ledger.History, log: ledger.Log, clock: clock, repairDoubts: map[uint64]*doubt{}}
	o.movedAt = time.Now()
	rand.Read(o.nonce[:])
	if o.handovers, err = roster.OpenHandovers(ledger.Files, ledger.Data, o.history, o.log); err != nil {
		return nil, err
	}
	confirmed, err := o.takeConfirmed()
	if err != nil {
		return nil, err
	}
	o.relays = newRelays(roster.New(o.history, config.Founders), config.Standbys)
	if len(o.relays.all) == 0 {
		return nil, errors.New("the list of addresses gives the API of no relay")
	}
	ledger.Observer, ledger.Table, ledger.Transport = true, o.table(), ledgernode.NoPeers{}
	if o.node, err = ledgernode.Open(ledger, clock); err != nil {
		return nil, err
	}
	o.replica = o.node.Replica()
	o.proven, o.checks.verifier, o.checks.byDigest = o.replica.Final(), o.replica.Verifier(), map[chain.Hash]*signatureCheck{}
	if err = o.followRoster(); err == nil {
		o.forwarder, err = newForwarder(o.history, confirmed, o.relays.roster(), config.Standbys)
		o.spareMemory = ledger.SpareMemory
	}
	if err != nil {
		return nil, errors.Join(err, o.node.Close())
	}
	o.tell(clock())
	return o, nil
}

// LedgerNode returns the ledger node that the observer feeds with blocks.
func (o *Observer) LedgerNode() *ledgernode.Node { return o.node }

// Run follows the chain until ctx ends, the disk fails, or the network is restarted. End ctx when the ledger node halts. Once Run has returned,
// no submission is passed on to relays.
func (o *Observer) Run(ctx context.Context) error {
	defer o.client.Close()
	defer o.checks.running.Wait()
	group, running := errgroup.WithContext(ctx)
	for range sources {
		group.Go(func() error { return o.followRelays(running) })
	}
	group.Go(func() error { o.keepTelling(running); return nil })
	group.Go(func() error { o.keepRepairing(running); return nil })
	group.Go(func() error { o.keepCollecting(running); return nil })
	group.Go(func() error { return o.awaitRestart(running) })
	if err := group.Wait(); errors.Is(err, ErrRestarted) {
		return o.saveRestart()
	} else if ctx.Err() == nil {
		return err
	}
	if fork := o.node.Status().Fork; fork != nil {
		o.passOn(context.WithoutCancel(ctx), fork)
	}
	return nil
}

// parameters returns the network's parameters as of the observer's final block.
func (o *Observer) longestGap() time.Duration {
	return o.parameters().LongestGap(o.replica.Succession().Epoch.Version)
}

func (o *Observer) parameters() *genesis.Parameters { return &o.replica.Succession().Epoch.Parameters }
