package node

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"os"
	"runtime"
	"runtime/debug"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/custody"
	"github.com/tidewater-clearing/tidewater/internal/node/config"
	"github.com/tidewater-clearing/tidewater/internal/node/console"
	"github.com/tidewater-clearing/tidewater/internal/node/pressure"
	"github.com/tidewater-clearing/tidewater/internal/p2p/roster"
	"github.com/tidewater-clearing/tidewater/internal/protocol/bls"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/release"
	"github.com/tidewater-clearing/tidewater/internal/validator/engine"
)

// validator holds the parts of a validator's process.
type validator struct {
	peerNode
	self   stake.Index
	keys   []roster.Key
	wiring *Wiring

	engine     *engine.Engine
	supervisor supervisor
	// steps are the metrics of the engine's steps.
	steps [engine.Steps]prometheus.Histogram
	// slewed is how many nanoseconds the machine's clock has been slewed by since the start.
	slewed atomic.Int64
	// passage is where calls for the ledger node are passed on. Only the loop uses it.
	passage string
	duty    *custody.Duty
}

func runValidator(ctx context.Context, options Options, self stake.Index) error {
	v := &validator{peerNode: newPeerNode(newFront(options, options.Home.Paths.Data, "listen.admin", options.Home.Listen.Admin)), self: self}
	defer v.close()
	if err := v.startUpQuietly(v.prepare, v.identify, v.listenForAdmin, v.openEngine, v.listenForPeers); err != nil {
		return err
	}
	v.assemble()
	if v.OwnsProcess {
		calmMonitor()
	}
	status := v.engine.Status()
	v.log.Info("started", "version", release.Version(), "validator", v.self, "relay", status.Relay, "chain", v.network.ID, "epoch", v.history.Latest().Number,
		"final", status.Final, "staggered", status.Staggered, "api", v.Home.Listen.API)
	v.loop.start(v.engine, v.review)
	if err := v.serve(ctx, v.servePeers, v.watchEngine, v.serveAdmin, v.supervisor.run, v.adaptToPressure, v.watchClock); err != nil {
		return err
	}
	v.log.Info("stopped", "final", v.engine.Status().Final)
	return nil
}

// startUpQuietly is startUp on a thread of low priority, with few collections of garbage. When 20 validators start on
// one small machine, they then take less from those that are voting there. After a stall nobody is, and they lose nothing.
// Whatever follows runs at the usual priority, since a validator that stood back would be the last to learn that it is needed.
func (v *validator) startUpQuietly(steps ...func() error) error {
	const startPercent = 300 // Go then collects from 12 MB on.
	if !v.OwnsProcess || !v.hasLargeGenesis() {
		return startUp(steps...)
	}
	if os.Getenv("GOGC") == "" {
		defer debug.SetGCPercent(debug.SetGCPercent(startPercent))
	}
	quiet := background{niceness: startNiceness}
	defer quiet.stop()
	return quiet.run(func() error { return startUp(steps...) })
}

// hasLargeGenesis reports whether a start is dear enough to be worth a low priority, as it is from about a thousand
// validators on. A cheaper one would spare its neighbours little, and could still take seconds on a busy machine.
func (v *validator) hasLargeGenesis() bool {
	info, err := os.Stat(v.Home.Paths.Genesis)
	return err == nil && info.Size() >= 512<<10
}

// identify reads the validator's keys, and looks for them in the genesis to find its index. If the validator joined
// later, the engine finds its index, once it has read the handovers.
func (v *validator) identify() (err error) {
	if v.keys, err = v.readKeys(); err != nil {
		return err
	}
	if founder, found := (roster.Epochs{Latest: v.history.Latest()}).Identify(v.keys); found {
		v.self = founder
	}
	return nil
}

func (v *validator) readKeys() ([]roster.Key, error) { return readKeys(v.Home) }

func readKeys(home config.Home) (keys []roster.Key, err error) {
	keyring, err := config.ReadKeyring(home.Paths.Key)
	for _, key := range keyring {
		vote := bls.NewSecretKey(key.Vote)
		keys = append(keys, roster.Key{Vote: vote.Public(), Signer: vote, Network: key.Network.Ed25519(), Purpose: key.Purpose})
	}
	return keys, err
}

func (v *validator) listenForPeers() (err error) {
	v.peerListener, err = listenOn("listen.peer", v.Home.Listen.Peer)
	return err
}

func (v *validator) openEngine() error {
	founders, _, err := v.readFounders()
	if err != nil {
		return err
	}
	v.makeTransport(v.network.ID, v.keys[0].Network)
	v.wire()
	settings := engine.Config{
		History: v.history, ReadKeys: v.readKeys, Self: v.self, Versions: v.Versions, Founders: founders, Join: v.Home.Peers.Join,
		Files: v.FS, Data: v.data, Transport: &v.loop.outgoing, Jobs: &v.loop.lanes, Listener: v, Log: v.log, Cores: runtime.GOMAXPROCS(0),
		MachineTime: v.machineTime, Slowdown: v.slowdownSoFar(),
	}
	if v.OwnsProcess {
		settings.IdleTime = pressure.Spare()
	}
	rand.Read(settings.Seed[:])
	if v.engine, err = engine.Open(settings, v.clock.Now); err != nil {
		return err
	}
	v.self = v.engine.Status().Self
	return nil
}

func (v *validator) assemble() {
	v.transport.HandleIntroductions(v)
	home := &v.Home
	v.duty = &custody.Duty{
		Self: v.self, Always: home.History.Archive || home.Bucket.IsSet(), ByStake: home.History.ArchiveByStake,
		Files: cmp.Or(v.LedgerFS, v.FS), Directory: home.Ledger.Data, Remote: home.Ledger.IsRemote(),
	}
	v.duty.Review(v.engine.Status().Roster.Latest)
	v.supervisor = supervisor{validator: v, changed: make(chan struct{}, 1), hurry: make(chan struct{})}
	v.api = api.New(api.Backend{Network: v.network, Self: v.self, Status: v.describe, Evidence: v.engine.Evidence})
	v.status, v.index = v.qualified(v.describe), func() stake.Index { return v.self }
	v.console = console.New(console.Node{
		Network: v.network, Self: v.self, Status: v.consoleStatus, Block: v.api.StoredBlock, VersionOf: v.transport.Version,
	})
	v.metrics = newMetrics(&v.front)
	v.metrics.watchValidator(v)
	v.slack = func(uint64) uint64 {
		if v.engine.Status().Relay {
			return relaySlack
		}
		return leafSlack
	}
}

// review follows each call of the engine.
func (v *validator) review() (halted bool, err error) {
	status := v.engine.Status()
	v.supervisor.note(status.Relay)
	if !v.Home.Ledger.IsRemote() {
		v.noteFirstBuild(status.Roster.Latest)
	}
	if status.Twins.Passage != v.passage {
		v.passage = status.Twins.Passage
		v.transport.PassOn(LedgerNetwork(v.network.ID), v.passage)
	}
	return status.Stopped != nil, nil
}

// watchEngine ends the validator when a job fails, or some time after the engine has halted. One that has halted for a
// fork stays up, to show its peers the proof.
func (v *validator) watchEngine(ctx context.Context) error {
	if halted, err := v.loop.wait(ctx); !halted {
		return err
	}
	status := v.engine.Status()
	if _, moved := errors.AsType[*engine.MovedError](status.Stopped); moved {
		return status.Stopped
	}
	v.log.Error("this validator can't follow the chain, and has stopped", "reason", status.Stopped)
	if status.Fork == nil {
		linger(ctx)
	}
	for v.engine.Status().Fork != nil && sleep(ctx, forkReviewInterval) {
	}
	return v.engine.Status().Stopped
}

// close stops the validator and releases its files and ports. It ignores errors: whatever matters was synced before
// anything relied on it.
func (v *validator) close() {
	v.loop.stop()
	if v.engine != nil {
		_ = v.engine.Close()
	}
	v.closeListeners(v.peerListener)
}

// Introduce and Introduced implement peer.Introducer.

func (v *validator) Introduce(question []byte) []byte { return v.engine.Introduce(question) }

func (v *validator) Introduced(address string, answer []byte) {
	v.loop.inTurn(func(time.Time) { v.engine.Introduced(address, answer) })
}

// Attested, Finalized, Voted and Timed implement engine.Listener.

func (v *validator) Attested(header chain.Header) { v.attested(header) }

func (v *validator) Finalized(outline chain.FinalBlock, present stake.Set) {
	v.finalized(ledgernode.Final{FinalBlock: outline, Present: present})
}

func (v *validator) Voted() {
	if v.Options.Voted != nil {
		v.Options.Voted()
	}
}

func (v *validator) Timed(step engine.Step, took time.Duration) {
	v.steps[step].Observe(took.Seconds())
}
