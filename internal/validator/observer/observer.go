// Package observer is a node with no stake, which a member runs so that it need not trust a quorum.
//
// It takes final blocks from a few relays, and checks everything in them: the certificates, each
// desk's signature, and the results. It never jumps to a checkpoint, since that would be to take
// a quorum's word. Only a block that has passed reaches its replica, which is all that its API shows.
//
//	sources  which relays to follow, and when to give up on one
//	stream   turning one relay's messages into whole, proven blocks
//	check    checking a block, and the alarm if it is false
//	handovers following the stake table as it changes
//	status   whether it has caught up
//	forward  passing desks' submissions on to relays
//	upkeep   checkpoints, and repairing the history
//
// It votes on nothing, so unlike a validator it is plain goroutines, and not a state machine.
package observer

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"io"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-clearing/tidewater/internal/protocol/access"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/validator/ledgernode"
	"github.com/tidewater-clearing/tidewater/internal/validator/replica"
	"github.com/tidewater-clearing/tidewater/internal/validator/roster"
	"github.com/tidewater-clearing/tidewater/internal/validator/store"
	"github.com/tidewater-clearing/tidewater/internal/validator/store/disk"
)

// Config is an observer's identity and surroundings.
type Config struct {
	// History need know only the genesis. The observer extends it.
	History  *epoch.History
	Versions replica.Versions
	Key      ed25519.PrivateKey
	// Permit is called for each new stream, so that a renewed permit needs no restart.
	Permit func() (access.Permit, error)
	// Founders are the addresses of the validators in the genesis.
	Founders []epoch.Addresses

	Files         disk.FS
	Data, Opening string
	Store         store.Options

	// Finalized is told of each block that has passed and is on disk, in order.
	Finalized func(ledgernode.Final)
	Log       *slog.Logger
}

// An Observer is safe for concurrent use. It is the pool of its own API.
type Observer struct {
	*forwarder
	config    Config
	network   *chain.Network
	versions  []uint32
	handovers *roster.Handovers
	store     *store.Store
	replica   *replica.Replica
	relays    *relays
	checks    signatureChecks
	// applying is held while a block is checked and made final.
	applying sync.Mutex
	state
	// halted is closed once there is an alarm.
	halted chan struct{}
}

// Open locks the data directory and recovers what is in it.
func Open(config Config) (_ *Observer, err error) {
	o := &Observer{config: config, halted: make(chan struct{}), network: config.History.First(), versions: config.Versions.List()}
	o.startedAt, o.movedAt = time.Now(), time.Now()
	rand.Read(config.Store.Seed[:])
	if o.store, err = store.Open(config.Files, config.Data, config.Store); err != nil {
		return nil, err
	}
	if err := o.open(); err != nil {
		return nil, errors.Join(err, o.store.Close())
	}
	return o, nil
}

func (o *Observer) open() (err error) {
	c := &o.config
	if o.alarm, err = ledgernode.ReadAlarm(c.Files, c.Data); err != nil {
		return err
	}
	if o.alarm != "" {
		close(o.halted)
	}
	if o.handovers, err = roster.OpenHandovers(c.Files, c.Data, c.History, c.Log); err != nil {
		return err
	}
	o.relays = newRelays(roster.New(c.History, c.Founders))
	if len(o.relays.all) == 0 {
		return errors.New("the list of addresses gives the API of no relay")
	}
	opening, err := c.Files.Open(c.Opening)
	if err != nil {
		return err
	}
	defer opening.Close()
	settings := replica.Config{Store: o.store, Network: o.network, Versions: c.Versions, Opening: io.NewSectionReader(opening, 0, opening.Size())}
	if o.replica, err = replica.Open(settings); err != nil {
		return err
	}
	o.checks.verifier, o.checks.byDigest = o.replica.Verifier(), map[chain.Hash]*signatureCheck{}
	if o.forwarder, err = newForwarder(o.network, o.relays.roster()); err != nil {
		return err
	}
	return o.followRoster()
}

// Run follows the chain until ctx ends, the disk fails, or there is an alarm. Only a failure is an error.
func (o *Observer) Run(ctx context.Context) error {
	defer o.client.Close()
	group, running := errgroup.WithContext(ctx)
	for range sources {
		group.Go(func() error { return o.followRelays(running) })
	}
	group.Go(func() error { return o.keepUp(running) })
	group.Go(func() error { return o.keepHistory(running) })
	group.Go(func() error {
		select {
		case <-o.halted:
			return errHalted
		case <-o.store.Failed():
			return o.store.Err()
		case <-running.Done():
			return nil
		}
	})
	err := group.Wait()
	o.checks.running.Wait()
	if errors.Is(err, errHalted) {
		return nil
	}
	return err
}

// Close releases the data directory, once nothing uses the observer or its replica.
func (o *Observer) Close() error {
	o.client.Close()
	return o.store.Close()
}

// Replica returns the ledger, which holds only what has been checked.
func (o *Observer) Replica() *replica.Replica { return o.replica }
