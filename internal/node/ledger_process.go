package node

import (
	"context"
	"crypto/rand"
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/node/config"
	"github.com/tidewater-clearing/tidewater/internal/node/console"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// keptCheckpoints gives a peer that starts to fetch the newest about four minutes. It is also enough to read a statement
// of a list that is hashed as seldom as any.
const keptCheckpoints = 2 * ledger.MostTurns

// ledgerProcess is what every ledger node's process has, whether it is a validator's or an observer.
type ledgerProcess struct {
	peerNode
	node      *ledgernode.Node
	older     bucketLink
	executing prometheus.Histogram
	// build is zero in an observer, which vouches for nothing.
	build ownBuild
}

// settings returns the part of a ledger node's configuration that doesn't depend on where its blocks come from.
func (l *ledgerProcess) settings(listener ledgernode.Listener) ledgernode.Config {
	settings := ledgerSettings(l.Home, l.history, l.older.id())
	settings.Files, settings.Data, settings.Log, settings.Versions, settings.Mistakes = l.FS, l.data, l.log, l.Versions, l.Mistakes
	settings.WhileLoading, settings.Jobs, settings.Listener = l.whileLoading, &l.loop.lanes, listener
	if l.OwnsProcess {
		settings.SpareMemory = ownBudget().spare
	}
	return settings
}

// ledgerSettings returns what a home's configuration says of its ledger.
func ledgerSettings(home config.Home, history *epoch.History, bucket store.BucketID) ledgernode.Config {
	settings := ledgernode.Config{
		Beside: func(work func()) { go work() }, History: history, Opening: home.Paths.Opening, ArchiveByStake: home.History.ArchiveByStake,
		Store: store.Options{Archive: home.History.Archive || home.Bucket.IsSet(), Bucket: bucket, KeepHeights: home.History.KeepBlocks, KeepCheckpoints: keptCheckpoints},
	}
	settings.Store.KeepTime = time.Duration(min(home.History.KeepBlocks, math.MaxUint32)) * time.Second
	rand.Read(settings.Seed[:])
	return settings
}

// assemble makes the API, the console and the metrics. The backend need only say who the node is, and what it offers desks.
func (l *ledgerProcess) assemble(backend api.Backend, versionOf func(stake.Index) uint32) {
	backend.Network, backend.Status, backend.Evidence, backend.Now = l.network, l.describe, l.node.Evidence, l.trueTime
	l.api = api.New(backend)
	l.status = l.qualified(l.describe)
	l.console = console.New(console.Node{
		Network: l.network, Self: backend.Self, ObserverOf: backend.ObserverOf, Status: l.consoleStatus,
		KeepsLedger: backend.Ledger != nil, Block: l.api.StoredBlock, VersionOf: versionOf, Builds: backend.Builds,
	})
	l.metrics = newMetrics(&l.front)
	l.metrics.watchBucket(l.older.keeper)
}

// follow runs the node with its source of blocks and any other parts. It returns when ctx ends, when a part or the disk
// fails, or alarmTime after an alarm. An alarm stops the source at once. For a relay that closes the link, so the
// validator knows that it has no ledger node to rely on. After a fork it runs for as long as the link lasts, to show observers the proof.
func (l *ledgerProcess) follow(ctx context.Context, source func(context.Context) error, parts ...func(context.Context) error) error {
	defer func() { l.log.Info("stopped", "final", l.node.Status().Final.Height) }()
	if status := l.node.Status(); l.OwnsProcess && (status.Relay || status.Observer) {
		ownBudget().warnIfShort(l.log, int(status.Electorate.Parameters.MaxBlockBytes))
	}
	l.loop.start(l.node, func() (bool, error) { return l.node.Status().Alarm != "", l.node.Err() })
	untilAlarm := func(ctx context.Context) error {
		sound, stop := context.WithCancel(ctx)
		defer stop()
		go func() {
			_, _ = l.loop.wait(sound) // l.watch reports the result.
			if !l.node.Status().AwaitsValidator() {
				stop()
			}
		}()
		return source(sound)
	}
	return l.serve(ctx, append(parts, untilAlarm, l.watch, l.serveAdmin, l.keepBucket, l.keepReplayStarts)...)
}

func (l *ledgerProcess) watch(ctx context.Context) error {
	if halted, err := l.loop.wait(ctx); !halted {
		return err
	}
	if l.node.Status().AwaitsValidator() {
		return nil
	}
	return l.soundAlarm(ctx)
}

// close stops the node and releases its files and ports. It ignores errors: whatever matters was synced before anything
// relied on it.
func (l *ledgerProcess) close() {
	if l.older.stop != nil {
		l.older.stop()
	}
	l.loop.stop()
	if l.node != nil {
		_ = l.node.Close()
	}
	l.closeListeners(l.peerListener)
}

// Attested, Finalized and Executed implement ledgernode.Listener.

func (l *ledgerProcess) Attested(header chain.Header)     { l.attested(header) }
func (l *ledgerProcess) Finalized(final ledgernode.Final) { l.finalized(final) }
func (l *ledgerProcess) Executed(took time.Duration)      { l.executing.Observe(took.Seconds()) }
