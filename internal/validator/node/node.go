// Package node runs a validator on a real machine. It gives an engine its sockets, disk,
// clock and threads, and connects it to the API, the console and the metrics. It decides nothing.
// It does the same for an observer, which shares with a validator all that is in front.go.
package node

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/bls"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/release"
	"github.com/tidewater-clearing/tidewater/internal/validator/api"
	"github.com/tidewater-clearing/tidewater/internal/validator/config"
	"github.com/tidewater-clearing/tidewater/internal/validator/console"
	"github.com/tidewater-clearing/tidewater/internal/validator/engine"
	"github.com/tidewater-clearing/tidewater/internal/validator/peer"
	"github.com/tidewater-clearing/tidewater/internal/validator/store"
	"github.com/tidewater-clearing/tidewater/internal/validator/store/disk"
)

// Options say which node to run, and in what surroundings.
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
	front
	self stake.Index
	key  config.ValidatorKey
	near stake.Set // the validators of its region

	transport    *peer.Transport
	peerListener net.Listener
	loop         *loop
	engine       *engine.Engine
}

// Run runs a validator or an observer until ctx ends, or until it can't go on safely.
func Run(ctx context.Context, options Options) error {
	if options.Home.IsObserver() {
		return runObserver(ctx, options)
	}
	n := &node{front: front{Options: options}, loop: newLoop(options.Now)}
	defer n.close()
	for _, step := range []func() error{n.prepare, n.identify, n.checkUnused, n.listen, n.listenForPeers, n.assemble} {
		if err := step(); err != nil {
			return err
		}
	}
	n.log.Info("started", "version", release.Version(), "validator", n.self, "relay", n.network.IsRelay(n.self), "chain", n.network.ID,
		"final", n.engine.Status().Final, "api", n.apiListener.Addr().String())
	n.loop.start(n.engine)
	if err := n.serve(ctx, n.transport.Run, n.watchEngine); err != nil {
		return err
	}
	n.log.Info("stopped", "final", n.engine.Status().Final)
	return nil
}

// identify finds this validator in the genesis by its keys.
func (n *node) identify() (err error) {
	paths, file := n.Home.Paths, n.network.Genesis
	if n.key, err = config.ReadValidatorKey(paths.Key); err != nil {
		return err
	}
	voteKey, networkKey := bls.NewSecretKey(n.key.Vote).Public(), genesis.Key(n.key.Network.Ed25519()[32:])
	index := slices.IndexFunc(file.Validators, func(v genesis.Validator) bool { return v.VoteKey == voteKey && v.NetworkKey == networkKey })
	if index < 0 {
		return fmt.Errorf("%s: these are not the keys of a validator in %s", paths.Key, paths.Genesis)
	}
	n.self, n.networkKey = stake.Index(index), n.key.Network.Ed25519()
	n.keepsLedger = n.network.IsRelay(n.self)
	return nil
}

func (n *node) listenForPeers() error {
	peers, err := n.peers()
	if err != nil {
		return err
	}
	if n.peerListener, err = n.listenOn("listen.peer", n.Home.Listen.Peer); err != nil {
		return err
	}
	n.transport, err = peer.New(peer.Config{
		Self: n.self, ChainID: n.network.ID, Directory: peer.Directory{Key: n.key.Network.Ed25519(), Peers: peers},
		Listener: n.peerListener, Shaper: n.Shaper, Logger: n.log,
	})
	return err
}

func (n *node) peers() ([]peer.Peer, error) {
	addresses, err := n.readAddresses()
	if err != nil {
		return nil, err
	}
	validators := n.network.Genesis.Validators
	peers := make([]peer.Peer, len(addresses))
	for i, address := range addresses {
		if address.Region != "" && address.Region == addresses[n.self].Region {
			n.near.Add(stake.Index(i))
		}
		peers[i] = peer.Peer{Keys: []genesis.Key{validators[i].NetworkKey}, Addresses: []string{address.Peer}, Relay: n.network.IsRelay(stake.Index(i))}
	}
	return peers, nil
}

func (n *node) assemble() (err error) {
	wiring, history := n.wire(), n.Home.History
	settings := engine.Config{
		Network: n.network, Self: n.self, Signer: wiring.Signer, Near: n.near,
		Files: n.FS, Data: n.Home.Paths.Data, Opening: n.Home.Paths.Opening,
		Store:     store.Options{Archive: history.Archive, KeepHeights: history.KeepBlocks},
		Transport: n.transport, Jobs: &n.loop.lanes, Audience: audience{n}, Log: n.log,
		WrapHost: wiring.WrapHost, NewVerifier: wiring.NewVerifier,
	}
	rand.Read(settings.Seed[:])
	if n.engine, err = engine.Open(settings, n.Now); err != nil {
		return err
	}
	n.loop.connect(n.transport)
	n.status = n.describe
	n.api = api.New(api.Backend{
		Network: n.network, Self: n.self, Ledger: n.engine.Replica(), Pool: wiring.Pool, ServesObservers: n.Home.Observers.Serve,
		Status: n.describe, Evidence: n.engine.Evidence, Interceptors: wiring.Interceptors,
	})
	n.console = console.New(console.Node{
		Network: n.network, Self: n.self, Status: n.consoleStatus, KeepsLedger: n.api.KeepsLedger, Block: n.api.StoredBlock,
		VersionOf: func(stake.Index) uint32 { return 0 },
	})
	n.metrics = newMetrics(n.network, n.status)
	n.metrics.watchValidator(n)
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
	return n.soundAlarm(ctx)
}

// close ignores errors: whatever matters was synced before anything relied on it.
func (n *node) close() {
	n.loop.stop()
	if n.engine != nil {
		_ = n.engine.Close()
	}
	n.closeListeners(n.peerListener)
}

// Found gives a validator that has never run its first signing record.
func Found(home config.Home) error { return engine.Found(disk.OS{}, home.Paths.Data) }

// OverrideRecord is engine.OverrideRecord for a stopped validator's home.
func OverrideRecord(home config.Home) error { return engine.OverrideRecord(disk.OS{}, home.Paths.Data) }
