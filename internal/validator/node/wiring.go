package node

import (
	"log/slog"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/api"
	"github.com/tidewater-clearing/tidewater/internal/validator/engine"
	"github.com/tidewater-clearing/tidewater/internal/validator/peer"
	"github.com/tidewater-clearing/tidewater/internal/validator/replica"
)

// Wiring is where a test can come between a node's parts.
type Wiring struct {
	Network   *chain.Network
	Self      stake.Index
	Signer    chain.Signer
	Transport *peer.Transport
	Log       *slog.Logger

	// WrapHost and NewVerifier may be set, and the rest wrapped or replaced. Only a relay has a host, or takes submissions into its pool.
	WrapHost     func(engine.Host) engine.Host
	NewVerifier  func(instruction.KeySource) replica.Verifier
	Pool         api.Pool
	Interceptors []connect.Interceptor
}

func (n *node) wire() Wiring {
	wiring := Wiring{
		Network: n.network, Self: n.self, Signer: n.keys[0].Signer, Transport: n.transport, Log: n.log,
		Pool: n.loop,
	}
	if n.Rewire != nil {
		n.Rewire(&wiring)
	}
	return wiring
}
