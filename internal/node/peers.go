package node

import (
	"context"
	"crypto/ed25519"
	"net"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/node/pressure"
	"github.com/tidewater-clearing/tidewater/internal/p2p/peer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// A peerNode runs a state machine: a validator or a ledger node. Only an observer has no peers, and so no transport.
type peerNode struct {
	front
	loop         *loop
	transport    *peer.Transport
	peerListener net.Listener
	pressure     *pressure.Gauge
}

func newPeerNode(front front) peerNode {
	return peerNode{front: front, loop: newLoop(front.clock.Now), pressure: new(pressure.Gauge)}
}

func (p *peerNode) makeTransport(network chain.Hash, key ed25519.PrivateKey) {
	p.transport = peer.New(peer.Config{
		ChainID: network, Directory: peer.Directory{Key: key}, Version: slices.Max(p.versions), Shaper: p.Shaper, Logger: p.log,
		ForksResolvedTo: p.history.ResolvedTo(), Final: func() uint64 { return p.status().CatchUp.Height },
	})
	p.networkKey, p.loop.outgoing.Transport = p.transport.Key, p.transport
	p.loop.connect(p.transport)
}

func (p *peerNode) servePeers(ctx context.Context) error { return p.transport.Run(ctx, p.peerListener) }
