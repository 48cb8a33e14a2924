package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/p2p/gate"
)

// A standby must find out whether it could reach its peers, without disturbing its twin's links, which show the same key.
// So a probe has no pass, and hangs up as soon as the callee has shown its certificate. That tests the path, and proves nothing
// about who is at its end.

var errProbe = errors.New("the call is only a probe")

// Probe reports whether a node that shows one of the keys answers at an address before ctx ends.
func (t *Transport) Probe(ctx context.Context, address string, keys []genesis.Key) bool {
	socket, err := dial(ctx, address)
	if err != nil {
		return false
	}
	defer socket.Close()
	config := newTLS(t.directory.Load().certificate, func(_ string, theirs genesis.Key) error {
		if slices.Contains(keys, theirs) {
			return errProbe
		}
		return errStranger
	}, t.protocols.link)
	return errors.Is(gate.Client(socket, config).Handshake(ctx, maxHandshakeBytes), errProbe)
}

// answerForTwins returns how a validator answers a probe for its active ledger node, or nil if the call is no such probe.
func (t *Transport) answerForTwins(offered []string) *tls.Config {
	p := t.passage.Load()
	if p == nil || p.address == "" || !slices.Equal(offered, []string{p.protocol}) {
		return nil
	}
	return newTLS(t.directory.Load().certificate, func(string, genesis.Key) error { return errProbe }, p.protocol)
}
