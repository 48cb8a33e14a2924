package node

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/observer"
	"github.com/tidewater-clearing/tidewater/internal/node/config"
	"github.com/tidewater-clearing/tidewater/internal/protocol/access"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/release"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// An observerNode is a ledger node's process in which package observer stands in for the validator and the peers.
type observerNode struct {
	ledgerProcess
	permit   access.Permit
	observer *observer.Observer
}

func runObserver(ctx context.Context, options Options) error {
	options.prepareHeap()
	for {
		err := observe(ctx, options)
		if paths := options.Home.Paths; errors.As(err, new(*receipt.UnconfirmedRestartError)) {
			return fmt.Errorf("%w --genesis %s --handovers %s --addresses %s", err, paths.Genesis, receipt.HandoversBeside(paths.Genesis), paths.Addresses)
		} else if !errors.Is(err, observer.ErrRestarted) {
			return err
		}
	}
}

func observe(ctx context.Context, options Options) error {
	n := &observerNode{ledgerProcess: ledgerProcess{peerNode: newPeerNode(newFront(options, options.Home.Paths.Data, "listen.admin", options.Home.Listen.Admin))}}
	defer n.close()
	if err := startUp(n.prepare, n.identify, n.listenForDesks, n.listenForAdmin, n.prepareBucket, n.open); err != nil {
		return err
	}
	backend := api.Backend{Self: access.ObserverNumber(n.permit.Observer), ObserverOf: &n.permit.Member, Ledger: n.node.Replica(), Pool: n.observer}
	// An observer can't tell validators' versions, since it talks only to their APIs.
	n.assemble(backend, func(stake.Index) uint32 { return 0 })
	n.metrics.gauge("permit_expiry_seconds", "When the observer's permit expires, in Unix time.", nil, func() uint64 {
		permit, _ := n.currentPermit() // A permit that can't be read shows as expired.
		return uint64(max(permit.Expiry.Unix(), 0))
	})
	n.log.Info("started", "version", release.Version(), "observer_of", n.permit.Member, "key", n.permit.Observer, "permit_expires", n.permit.Expiry,
		"chain", n.network.ID, "final", n.status().Final.Height, "api", n.apiListener.Addr().String())
	return n.follow(ctx, n.followRelays, n.serveAPI)
}

func (n *observerNode) followRelays(ctx context.Context) error {
	if b := n.older.bucket; b != nil {
		if err := n.observer.SkipIfNew(ctx, b.FetchCheckpoint); err != nil && ctx.Err() == nil {
			return err
		}
	}
	return n.observer.Run(ctx)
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
	founders, standbys, err := n.readFounders()
	if err != nil {
		return err
	}
	settings := observer.Config{Ledger: n.settings(n), OnLoop: n.loop.urgently, Key: n.networkKey(), Permit: n.currentPermit, Founders: founders, Standbys: standbys}
	settings.DeskHandovers = receipt.HandoversBeside(n.Home.Paths.Genesis)
	if n.observer, err = observer.Open(settings, n.clock.Now); err != nil {
		return err
	}
	n.node = n.observer.LedgerNode()
	return n.openBucket()
}

// Finalized implements ledgernode.Listener. It also shows the console the attestation in the block's proof, since an
// observer hears of attestations in no other way.
func (n *observerNode) Finalized(final ledgernode.Final) {
	n.finalized(final)
	n.console.Attested(final.Finality.Latest().Statement)
}
