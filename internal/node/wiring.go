package node

import (
	"log/slog"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/internal/api"
	"github.com/tidewater-clearing/tidewater/internal/bls"
	"github.com/tidewater-clearing/tidewater/internal/chain"
	"github.com/tidewater-clearing/tidewater/internal/consensus"
	"github.com/tidewater-clearing/tidewater/internal/peer"
	"github.com/tidewater-clearing/tidewater/internal/stake"
)

// Wiring is where a test can come between a node's parts.
type Wiring struct {
	Network   *chain.Network
	Self      stake.Index
	Signer    chain.Signer
	Transport *peer.Transport
	Log       *slog.Logger

	// These may be wrapped or replaced.
	Host         consensus.Host
	Door         api.Pool
	Interceptors []connect.Interceptor
}

func (n *node) wire() Wiring {
	wiring := Wiring{
		Network: n.network, Self: n.self, Signer: bls.NewSecretKey(n.key.Vote), Transport: n.transport, Log: n.log,
		Host: host{n}, Door: n.pool,
	}
	if n.Rewire != nil {
		n.Rewire(&wiring)
	}
	return wiring
}
