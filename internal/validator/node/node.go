// Package node runs a validator on a real machine. It gives an engine its sockets, disk,
// clock and threads, and connects it to the API, the console and the metrics. It decides nothing.
// It does the same for an observer, which shares with a validator all that is in front.go.
package node

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/bls"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/release"
	"github.com/tidewater-clearing/tidewater/internal/validator/api"
	"github.com/tidewater-clearing/tidewater/internal/validator/config"
	"github.com/tidewater-clearing/tidewater/internal/validator/console"
	"github.com/tidewater-clearing/tidewater/internal/validator/engine"
	"github.com/tidewater-clearing/tidewater/internal/validator/peer"
	"github.com/tidewater-clearing/tidewater/internal/validator/replica"
	"github.com/tidewater-clearing/tidewater/internal/validator/roster"
	"github.com/tidewater-clearing/tidewater/internal/validator/store"
	"github.com/tidewater-clearing/tidewater/internal/validator/store/disk"
)

// relayCheckpoints are kept so that a peer which starts to fetch the newest has about two minutes before it is gone.
const relayCheckpoints = 8

// Options say which node to run, and in what surroundings.
type Options struct {
	Home config.Home
	FS   disk.FS
	Now  func() time.Time
	Log  io.Writer
	// Versions are those of the protocol that the node supports. If there are none, it supports the released ones.
	Versions replica.Versions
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
	keys []roster.Key

	transport    *peer.Transport
	peerListener net.Listener
	loop         *loop
	engine       *engine.Engine

	// backend is what each API server is made from, and giveBack returns the present one's ledger.
	backend       api.Backend
	giveBack      func()
	watchingRelay sync.Once
}

// Run runs a validator or an observer until ctx ends, or until it can't go on safely.
func Run(ctx context.Context, options Options) error {
	if options.Versions == nil {
		options.Versions = replica.Released()
	}
	if options.Home.IsObserver() {
		return runObserver(ctx, options)
	}
	for self := roster.Nobody; ; {
		err := runValidator(ctx, options, self)
		moved, isMoved := errors.AsType[*engine.MovedError](err)
		if !isMoved {
			return err
		}
		self = moved.Self // A newcomer has learnt its index, which every part is made with.
	}
}

func runValidator(ctx context.Context, options Options, self stake.Index) error {
	n := &node{front: front{Options: options}, self: self, loop: newLoop(options.Now)}
	defer n.close()
	if err := n.startUp(n.prepare, n.identify, n.listen, n.openEngine, n.listenForPeers); err != nil {
		return err
	}
	n.assemble()
	n.log.Info("started", "version", release.Version(), "validator", n.self, "relay", n.keepsLedger(), "chain", n.network.ID, "epoch", n.history.Latest().Number,
		"final", n.engine.Status().Final, "api", n.apiListener.Addr().String())
	n.loop.start(n.engine)
	if err := n.serve(ctx, n.servePeers, n.watchEngine, n.serveDesks); err != nil {
		return err
	}
	n.log.Info("stopped", "final", n.engine.Status().Final)
	return nil
}

// identify finds a founder by its keys. The engine finds any other validator, once it has read the handovers.
func (n *node) identify() (err error) {
	if n.keys, err = n.readKeys(); err != nil {
		return err
	}
	if founder, found := (roster.Epochs{Latest: n.history.Latest()}).Identify(n.keys); found {
		n.self = founder
	}
	return nil
}

func (n *node) readKeys() (keys []roster.Key, err error) {
	keyring, err := config.ReadKeyring(n.Home.Paths.Key)
	for _, key := range keyring {
		vote := bls.NewSecretKey(key.Vote)
		keys = append(keys, roster.Key{Vote: vote.Public(), Signer: vote, Network: key.Network.Ed25519()})
	}
	return keys, err
}

func (n *node) makeTransport() {
	n.transport = peer.New(peer.Config{
		ChainID: n.network.ID, Directory: peer.Directory{Key: n.keys[0].Network}, Version: slices.Max(n.versions), Shaper: n.Shaper, Logger: n.log,
	})
	n.networkKey, n.loop.outgoing.Transport = n.transport.Key, n.transport
}

// listenForPeers comes last. While a ledger opens, the kernel would accept every peer's call,
// and then the validator would both answer those and dial the same peers: two handshakes with each.
func (n *node) listenForPeers() (err error) {
	n.peerListener, err = n.listenOn("listen.peer", n.Home.Listen.Peer)
	return err
}

func (n *node) servePeers(ctx context.Context) error { return n.transport.Run(ctx, n.peerListener) }

func (n *node) openEngine() error {
	founders, err := n.readFounders()
	if err != nil {
		return err
	}
	n.makeTransport()
	wiring, history := n.wire(), n.Home.History
	settings := engine.Config{
		History: n.history, ReadKeys: n.readKeys, Self: n.self, Versions: n.Versions, Founders: founders, Join: n.Home.Peers.Join,
		Files: n.FS, Data: n.Home.Paths.Data, Opening: n.Home.Paths.Opening,
		Store:     store.Options{Archive: history.Archive, KeepHeights: history.KeepBlocks, KeepCheckpoints: relayCheckpoints},
		Transport: &n.loop.outgoing, Jobs: &n.loop.lanes, Audience: audience{n}, Log: n.log,
		WrapHost: wiring.WrapHost, NewVerifier: wiring.NewVerifier,
	}
	rand.Read(settings.Seed[:])
	if n.engine, err = engine.Open(settings, n.Now); err != nil {
		return err
	}
	n.self = n.engine.Status().Self
	n.backend = api.Backend{
		Network: n.network, Self: n.self, Pool: wiring.Pool, ServesObservers: n.Home.Observers.Serve,
		Status: n.describe, Evidence: n.engine.Evidence, Interceptors: wiring.Interceptors,
	}
	return nil
}

func (n *node) assemble() {
	n.loop.connect(n.transport)
	n.status = n.qualified(n.describe)
	n.console = console.New(console.Node{
		Network: n.network, Self: n.self, Status: n.consoleStatus, KeepsLedger: n.keepsLedger, Block: n.storedBlock, VersionOf: n.transport.Version,
	})
	n.metrics = newMetrics(n.network, n.status)
	n.metrics.watchValidator(n)
	n.newServer()
}

// watchEngine ends the node when a job or the disk fails, or some time after the engine has halted.
func (n *node) watchEngine(ctx context.Context) error {
	select {
	case <-n.loop.failed:
		return n.loop.failure
	case <-n.loop.alarm:
	case <-ctx.Done():
		return nil
	}
	stopped := n.engine.Status().Stopped
	if stopped == nil {
		return n.soundAlarm(ctx)
	}
	if _, moved := errors.AsType[*engine.MovedError](stopped); !moved {
		n.log.Error("this validator can't follow the chain, and has stopped", "reason", stopped)
		linger(ctx)
	}
	return stopped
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
