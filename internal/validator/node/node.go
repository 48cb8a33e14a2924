// Package node runs a validator. It wires the other packages together and
// carries out the consensus core's effects; it makes no decision of its own.
//
// Two goroutines do that. The driver owns the core and the signing record, and
// waits for nothing but its own fsync. The executor owns the ledger's progress:
// it executes, finalizes and catches up, and may take its time.
package node

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/bls"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/api"
	"github.com/tidewater-clearing/tidewater/internal/validator/catchup"
	"github.com/tidewater-clearing/tidewater/internal/validator/config"
	"github.com/tidewater-clearing/tidewater/internal/validator/console"
	"github.com/tidewater-clearing/tidewater/internal/validator/mempool"
	"github.com/tidewater-clearing/tidewater/internal/validator/peer"
	"github.com/tidewater-clearing/tidewater/internal/validator/replica"
	"github.com/tidewater-clearing/tidewater/internal/validator/store"
	"github.com/tidewater-clearing/tidewater/internal/validator/store/disk"
)

// Options say which validator to run, and in what surroundings.
type Options struct {
	Home config.Home
	FS   disk.FS
	Now  func() time.Time
	Log  io.Writer
	// OwnsProcess lets the node tune the Go runtime.
	OwnsProcess bool
	// Shaper, if not nil, imitates a wide-area network.
	Shaper peer.Shaper
	// Rewire, if not nil, is called once before the node runs.
	Rewire func(*Wiring)
	// Voted, if not nil, is called whenever a new vote has been saved and sent.
	Voted func()
}

// node holds a validator's parts.
type node struct {
	Options
	log     *slog.Logger
	network *chain.Network
	self    stake.Index
	key     config.ValidatorKey
	near    stake.Set // the validators of its region
	// nonce is on its way into a block, to prove that time has moved on.
	nonce mempool.Nonce

	store     *store.Store
	replica   *replica.Replica
	transport *peer.Transport
	pool      *mempool.Pool
	catchUp   *catchup.Service
	api       *api.Server
	console   *console.Console
	evidence  *evidence
	driver    *driver
	executor  *executor
	metrics   *metrics
	status    status

	apiListener, adminListener net.Listener
	closers                    []func() error
}

// Run runs a validator until ctx ends, or until it can't go on safely.
func Run(ctx context.Context, options Options) error {
	n := &node{Options: options, log: newLogger(options.Home.Log, options.Log)}
	defer n.close()
	for _, step := range []func() error{n.identify, n.openStore, n.listen, n.sendNonce, n.openData, n.assemble} {
		if err := step(); err != nil {
			return err
		}
	}
	n.log.Info("started", "validator", n.self, "relay", n.network.IsRelay(n.self), "chain", n.network.ID,
		"final", n.replica.Final().Height, "api", n.apiListener.Addr().String())
	group, running := errgroup.WithContext(ctx)
	for _, part := range []func(context.Context) error{
		n.transport.Run, n.pool.Run, n.mend, n.fill, n.driver.run, n.executor.run, n.serveAPI, n.serveAdmin, n.watchDisk, n.paceCollector,
	} {
		group.Go(func() error { return part(running) })
	}
	if err := group.Wait(); err != nil && !errors.Is(err, context.Canceled) {
		return err
	}
	n.log.Info("stopped", "final", n.replica.Final().Height)
	return nil
}

func newLogger(settings config.Log, out io.Writer) *slog.Logger {
	options := &slog.HandlerOptions{Level: settings.Level}
	if settings.Format == "json" {
		return slog.New(slog.NewJSONHandler(out, options))
	}
	return slog.New(slog.NewTextHandler(out, options))
}

// identify finds this validator in the genesis by its keys.
func (n *node) identify() error {
	paths := n.Home.Paths
	file, err := genesis.Load(paths.Genesis)
	if err != nil {
		return err
	}
	if n.network, err = chain.NewNetwork(file); err != nil {
		return fmt.Errorf("%s: %w", paths.Genesis, err)
	}
	if n.key, err = config.ReadValidatorKey(paths.Key); err != nil {
		return err
	}
	voteKey, networkKey := bls.NewSecretKey(n.key.Vote).Public(), genesis.Key(n.key.Network.Ed25519()[32:])
	index := slices.IndexFunc(file.Validators, func(v genesis.Validator) bool { return v.VoteKey == voteKey && v.NetworkKey == networkKey })
	if index < 0 {
		return fmt.Errorf("%s: these are not the keys of a validator in %s", paths.Key, paths.Genesis)
	}
	n.self = stake.Index(index)
	return nil
}

func (n *node) openStore() (err error) {
	options := store.Options{KeepHeights: n.Home.History.KeepBlocks}
	if n.Home.History.Archive {
		options.KeepHeights = 0
	}
	if n.store, err = store.Open(n.FS, n.Home.Paths.Data, options); err != nil {
		return err
	}
	n.closers = append(n.closers, n.store.Close)
	return nil
}

// sendNonce comes before the ledger is loaded, since it is several seconds from a
// nonce to the first height at which the validator may sign.
func (n *node) sendNonce() error {
	rand.Read(n.nonce[:])
	n.transport.DialEarly()
	n.closers = append(n.closers, n.transport.Close)
	relays := slices.DeleteFunc(n.network.Uplinks(n.self), func(relay stake.Index) bool { return relay == n.self })
	for _, relay := range relays[:min(len(relays), int(n.network.Parameters.Uplinks))] {
		mempool.OfferNonce(n.transport, relay, n.nonce)
	}
	return nil
}

func (n *node) openData() (err error) {
	n.givingWay(func() { n.replica, err = replica.Open(n.store, n.network, n.Home.Paths.Opening) })
	if err != nil {
		return err
	}
	n.closers = append(n.closers, func() error { n.replica.Close(); return nil })
	if n.evidence, err = openEvidence(n.FS, n.Home.Paths.Data); err != nil {
		return err
	}
	n.closers = append(n.closers, n.evidence.log.Close)
	return nil
}

// givingWay does the work of coming back. Where validators share a machine, a leaf
// lets those who vote go first, and the relays that are coming back too.
func (n *node) givingWay(work func()) {
	if n.network.IsRelay(n.self) {
		work()
	} else {
		inBackground(work)
	}
}

func (n *node) listen() (err error) {
	if n.apiListener, err = n.listenOn("listen.api", n.Home.Listen.API); err != nil {
		return err
	}
	if n.Home.Listen.Admin != "" {
		if n.adminListener, err = n.listenOn("listen.admin", n.Home.Listen.Admin); err != nil {
			return err
		}
	}
	peers, err := n.peers()
	if err != nil {
		return err
	}
	listener, err := n.listenOn("listen.peer", n.Home.Listen.Peer)
	if err != nil {
		return err
	}
	n.transport, err = peer.New(peer.Config{
		Self: n.self, Key: n.key.Network.Ed25519(), ChainID: n.network.ID, Peers: peers,
		Listener: listener, Shaper: n.Shaper, Logger: n.log,
	})
	return err
}

func (n *node) listenOn(field, address string) (net.Listener, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", field, err)
	}
	n.closers = append(n.closers, listener.Close)
	return listener, nil
}

func (n *node) peers() ([]peer.Peer, error) {
	addresses, err := config.ReadAddresses(n.Home.Paths.Addresses)
	if err != nil {
		return nil, err
	}
	validators := n.network.Genesis.Validators
	if len(addresses) != len(validators) {
		return nil, fmt.Errorf("%s: %d addresses for %d validators", n.Home.Paths.Addresses, len(addresses), len(validators))
	}
	peers := make([]peer.Peer, len(addresses))
	for i, address := range addresses {
		if address.Region != "" && address.Region == addresses[n.self].Region {
			n.near.Add(stake.Index(i))
		}
		peers[i] = peer.Peer{Key: validators[i].NetworkKey[:], Address: address.Peer, Relay: n.network.IsRelay(stake.Index(i))}
	}
	return peers, nil
}

func (n *node) assemble() (err error) {
	n.pool, err = mempool.New(mempool.Config{
		Network: n.network, Self: n.self, Transport: n.transport, Verifier: n.replica.Verifier(), Store: n.store, Logger: n.log,
	})
	if err != nil {
		return err
	}
	n.executor = newExecutor(n)
	n.catchUp = catchup.New(catchup.Config{
		Network: n.network, Self: n.self, Transport: n.transport, Store: n.store, Replica: n.replica,
		Archive: n.Home.History.Archive, Applied: n.executor.applied, Passed: n.executor.noteNonces, Logger: n.log,
	})
	wiring := n.wire()
	n.api = api.New(api.Backend{
		Network: n.network, Self: n.self, Ledger: n.replica, Pool: wiring.Door, Status: n.describe, Evidence: n.evidence.all,
		Interceptors: wiring.Interceptors,
	})
	n.console = console.New(console.Node{Network: n.network, Self: n.self, Status: n.consoleStatus})
	n.metrics = newMetrics(n)
	n.driver, err = newDriver(n, wiring)
	return err
}

func (n *node) mend(ctx context.Context) error {
	n.catchUp.Mend(ctx)
	return nil
}

func (n *node) fill(ctx context.Context) error {
	n.catchUp.Fill(ctx)
	return nil
}

func (n *node) watchDisk(ctx context.Context) error {
	select {
	case <-n.store.Failed():
		return fmt.Errorf("the disk has failed: %w", n.store.Err())
	case <-ctx.Done():
		return nil
	}
}

// close ignores errors: whatever matters was synced before anything relied on it.
func (n *node) close() {
	for _, close := range slices.Backward(n.closers) {
		_ = close()
	}
}
