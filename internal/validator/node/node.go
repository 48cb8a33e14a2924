// Package node runs a validator on a real machine. It gives an engine its sockets, disk,
// clock and threads, and connects it to the API, the console and the metrics. It decides nothing.
package node

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/bls"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/api"
	"github.com/tidewater-clearing/tidewater/internal/validator/config"
	"github.com/tidewater-clearing/tidewater/internal/validator/console"
	"github.com/tidewater-clearing/tidewater/internal/validator/engine"
	"github.com/tidewater-clearing/tidewater/internal/validator/peer"
	"github.com/tidewater-clearing/tidewater/internal/validator/store"
	"github.com/tidewater-clearing/tidewater/internal/validator/store/disk"
)

// alarmTime is how long a validator that has halted goes on serving its status and
// metrics before it exits, so that monitoring which looks every 15 s is sure to see why.
const alarmTime = 30 * time.Second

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

	transport *peer.Transport
	loop      *loop
	engine    *engine.Engine
	api       *api.Server
	console   *console.Console
	metrics   *metrics

	apiListener, adminListener, peerListener net.Listener
}

// Run runs a validator until ctx ends, or until it can't go on safely.
func Run(ctx context.Context, options Options) error {
	n := &node{Options: options, log: newLogger(options.Home.Log, options.Log), loop: newLoop(options.Now)}
	defer n.close()
	for _, step := range []func() error{n.identify, n.checkUnused, n.listen, n.assemble} {
		if err := step(); err != nil {
			return err
		}
	}
	n.log.Info("started", "validator", n.self, "relay", n.network.IsRelay(n.self), "chain", n.network.ID,
		"final", n.engine.Status().Final, "api", n.apiListener.Addr().String())
	n.loop.start(n.engine)
	group, running := errgroup.WithContext(ctx)
	for _, part := range []func(context.Context) error{n.transport.Run, n.serveAPI, n.serveAdmin, n.watchEngine, n.paceCollector} {
		group.Go(func() error { return part(running) })
	}
	if err := group.Wait(); err != nil && !errors.Is(err, context.Canceled) {
		return err
	}
	n.log.Info("stopped", "final", n.engine.Status().Final)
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

// checkUnused tells a second process on one home what is wrong, before it finds its ports taken.
func (n *node) checkUnused() error {
	lock, err := store.Lock(n.FS, n.Home.Paths.Data)
	if err != nil {
		return fmt.Errorf("%s: %w", n.Home.Paths.Data, err)
	}
	return lock.Close()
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
	if n.peerListener, err = n.listenOn("listen.peer", n.Home.Listen.Peer); err != nil {
		return err
	}
	n.transport, err = peer.New(peer.Config{
		Self: n.self, Key: n.key.Network.Ed25519(), ChainID: n.network.ID, Peers: peers,
		Listener: n.peerListener, Shaper: n.Shaper, Logger: n.log,
	})
	return err
}

func (n *node) listenOn(field, address string) (net.Listener, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", field, err)
	}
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
	wiring, history := n.wire(), n.Home.History
	settings := engine.Config{
		Network: n.network, Self: n.self, Signer: wiring.Signer, Near: n.near,
		Files: n.FS, Data: n.Home.Paths.Data, Opening: n.Home.Paths.Opening,
		Store:     store.Options{Archive: history.Archive, KeepHeights: history.KeepBlocks},
		Transport: n.transport, Jobs: &n.loop.lanes, Observer: observer{n}, Log: n.log,
		WrapHost: wiring.WrapHost, NewVerifier: wiring.NewVerifier,
	}
	rand.Read(settings.Seed[:])
	if n.engine, err = engine.Open(settings, n.Now); err != nil {
		return err
	}
	n.loop.connect(n.transport)
	n.api = api.New(api.Backend{
		Network: n.network, Self: n.self, Ledger: n.engine.Replica(), Pool: wiring.Pool,
		Status: n.describe, Evidence: n.engine.Evidence, Interceptors: wiring.Interceptors,
	})
	n.console = console.New(console.Node{Network: n.network, Self: n.self, Status: n.consoleStatus})
	n.metrics = newMetrics(n)
	return nil
}

// watchEngine ends the node when a job or the disk fails, or some time after an alarm.
func (n *node) watchEngine(ctx context.Context) error {
	var diskFailed <-chan struct{}
	if chainData := n.engine.Store(); chainData != nil {
		diskFailed = chainData.Failed()
	}
	select {
	case <-diskFailed:
		return fmt.Errorf("the disk has failed: %w", n.engine.Err())
	case <-n.loop.failed:
		return n.loop.failure
	case <-n.loop.alarm:
	case <-ctx.Done():
		return nil
	}
	select {
	case <-time.After(alarmTime):
	case <-ctx.Done():
	}
	return fmt.Errorf("%s; once that is explained, remove %s", n.engine.Status().Reason(), filepath.Join(n.Home.Paths.Data, engine.AlarmFile))
}

// close ignores errors: whatever matters was synced before anything relied on it.
func (n *node) close() {
	n.loop.stop()
	if n.engine != nil {
		_ = n.engine.Close()
	}
	for _, listener := range []net.Listener{n.apiListener, n.adminListener, n.peerListener} {
		if listener != nil {
			_ = listener.Close()
		}
	}
}

// Found gives a validator that has never run its first signing record.
func Found(home config.Home) error { return engine.Found(disk.OS{}, home.Paths.Data) }

// OverrideRecord is engine.OverrideRecord for a stopped validator's home.
func OverrideRecord(home config.Home) error { return engine.OverrideRecord(disk.OS{}, home.Paths.Data) }
