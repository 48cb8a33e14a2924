package node

import (
	"context"
	"crypto/ed25519"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/access"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/release"
	"github.com/tidewater-clearing/tidewater/internal/validator/api"
	"github.com/tidewater-clearing/tidewater/internal/validator/config"
	"github.com/tidewater-clearing/tidewater/internal/validator/console"
	"github.com/tidewater-clearing/tidewater/internal/validator/ledgernode"
	"github.com/tidewater-clearing/tidewater/internal/validator/observer"
	"github.com/tidewater-clearing/tidewater/internal/validator/store"
)

// observerNode holds an observer's parts.
type observerNode struct {
	front
	permit   access.Permit
	observer *observer.Observer
}

func runObserver(ctx context.Context, options Options) error {
	n := &observerNode{front: newFront(options, options.Home.Paths.Data, "listen.admin", options.Home.Listen.Admin)}
	defer n.close()
	if err := startUp(n.prepare, n.identify, n.listenForDesks, n.listenForAdmin, n.open); err != nil {
		return err
	}
	n.assemble()
	n.log.Info("started", "version", release.Version(), "observer_of", n.permit.Member, "key", n.permit.Observer, "permit_expires", n.permit.Expiry,
		"chain", n.network.ID, "final", n.status().Final.Height, "api", n.apiListener.Addr().String())
	if err := n.serve(ctx, n.follow, n.serveAPI, n.serveAdmin); err != nil {
		return err
	}
	n.log.Info("stopped", "final", n.status().Final.Height)
	return nil
}

func (n *observerNode) identify() error {
	key, permit, err := config.ReadObserver(n.Home.Paths, n.network.ID)
	secret := key.Network.Ed25519()
	n.networkKey, n.permit = func() ed25519.PrivateKey { return secret }, permit
	return err
}

func (n *observerNode) currentPermit() (access.Permit, error) {
	_, permit, err := config.ReadObserver(n.Home.Paths, n.network.ID)
	return permit, err
}

func (n *observerNode) open() error {
	founders, err := n.readFounders()
	if err != nil {
		return err
	}
	settings := observer.Config{
		History: n.history, Versions: n.Versions, Founders: founders, Key: n.networkKey(), Permit: n.currentPermit,
		Files: n.FS, Data: n.Home.Paths.Data, Opening: n.Home.Paths.Opening,
		Store:     store.Options{Archive: n.Home.History.Archive, KeepHeights: n.Home.History.KeepBlocks},
		Finalized: n.checked, Log: n.log,
	}
	n.observer, err = observer.Open(settings)
	return err
}

func (n *observerNode) assemble() {
	self := access.ObserverNumber(n.permit.Observer)
	n.status = n.qualified(n.observer.Status)
	n.api = api.New(api.Backend{
		Network: n.network, Self: self, ObserverOf: &n.permit.Member, Ledger: n.observer.Replica(), Pool: n.observer,
		Status: n.observer.Status, Evidence: func() []chain.Evidence { return nil }, // It sees no votes.
	})
	n.console = console.New(console.Node{
		Network: n.network, Self: self, ObserverOf: &n.permit.Member, Status: n.consoleStatus, KeepsLedger: true, Block: n.api.StoredBlock,
		VersionOf: func(stake.Index) uint32 { return 0 }, // It has no links to validators, only to their APIs.
	})
	n.metrics = newMetrics(n.network, n.status)
	n.metrics.gauge("permit_expiry_seconds", "When the observer's permit expires, in Unix time.", nil, func() uint64 {
		permit, _ := n.currentPermit() // One that can't be read has expired.
		return uint64(max(permit.Expiry.Unix(), 0))
	})
}

// checked passes on a block that has passed. Its proof is all that an observer hears of attestations.
func (n *observerNode) checked(final ledgernode.Final) {
	n.finalized(final)
	n.console.Attested(final.Finality.Latest().Statement)
}

// consoleStatus has only the signers of the newest certificates to show, as on a leaf.
func (n *observerNode) consoleStatus(context.Context) (console.Status, error) {
	var presence console.Presence
	if final := n.status().Final; final.Finality != nil {
		presence = console.Presence{Height: final.Height, Validators: slices.Clone(final.Finality.Seal.Signers)}
		presence.Validators.AddAll(final.Finality.Validation.Signers)
	}
	return n.showStatus(presence, false), nil
}

// follow ends the node when the disk fails, or some time after an alarm.
func (n *observerNode) follow(ctx context.Context) error {
	if err := n.observer.Run(ctx); err != nil || !n.status().Halted {
		return err
	}
	return n.soundAlarm(ctx)
}

func (n *observerNode) close() {
	if n.observer != nil {
		_ = n.observer.Close() // Whatever matters was synced before anything relied on it.
	}
	n.closeListeners()
}
