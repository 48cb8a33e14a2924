package node

import (
	"crypto/ed25519"
	"log/slog"
	"sync/atomic"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/p2p/peer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// Wiring is where a test can come between the parts of a validator, and of the ledger nodes that it runs in its own process.
type Wiring struct {
	Network *chain.Network
	Self    stake.Index
	Signer  chain.Signer
	// NetworkKey is the one that the validator started with.
	NetworkKey ed25519.PrivateKey
	Log        *slog.Logger

	// A test may set these. Tap sees the messages of both the validator and the ledger node. The rest apply only to the
	// ledger node.
	Tap          peer.Tap
	WrapHost     func(ledgernode.Host) ledgernode.Host
	NewVerifier  func(instruction.KeySource) replica.Verifier
	WrapPool     func(api.Pool) api.Pool
	Interceptors []connect.Interceptor

	validator  *peer.Transport
	ledgerNode atomic.Pointer[peer.Transport]
}

// Transport returns the transport that carries a channel. It is nil for a ledger node's channel if no ledger node has
// run yet.
func (w *Wiring) Transport(channel peer.Channel) *peer.Transport {
	if channel == peer.Consensus {
		return w.validator
	}
	return w.ledgerNode.Load()
}

// attach takes a ledger node's transport, before it runs.
func (w *Wiring) attach(transport *peer.Transport) {
	transport.Tap(w.Tap)
	w.ledgerNode.Store(transport)
}

func (v *validator) wire() {
	v.wiring = &Wiring{Network: v.network, Self: v.self, Signer: v.keys[0].Signer, NetworkKey: v.keys[0].Network, Log: v.log, validator: v.transport}
	if v.Rewire != nil {
		v.Rewire(v.wiring)
	}
	v.transport.Tap(v.wiring.Tap)
}
