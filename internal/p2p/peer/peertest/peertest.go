// Package peertest runs real transports on the loopback interface, for tests.
package peertest

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/p2p/peer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// Network is a set of validators' transports, which stop when the test ends.
type Network struct {
	Transports []*peer.Transport
	// Configs are what the transports were made from.
	Configs []peer.Config

	test  testing.TB
	setup func(stake.Index, *peer.Transport)
	stops []func()

	mutex sync.Mutex
	delay time.Duration
	cuts  map[[2]stake.Index]bool
}

// Start runs count transports, all counted as relays. It calls setup on each
// before it runs, which is the time to add handlers.
func Start(test testing.TB, count int, setup func(self stake.Index, transport *peer.Transport)) *Network {
	test.Helper()
	n := &Network{
		Transports: make([]*peer.Transport, count),
		test:       test,
		setup:      setup,
		stops:      make([]func(), count),
		cuts:       make(map[[2]stake.Index]bool),
	}
	peers := make([]peer.Peer, count)
	listeners := make([]net.Listener, count)
	for i := range peers {
		public, private, err := ed25519.GenerateKey(nil)
		must.Succeed(n.test, err)
		listener, err := listen()
		must.Succeed(n.test, err)
		listeners[i] = listener
		self := stake.Index(i)
		peers[i] = peer.Peer{Keys: []genesis.Key{genesis.Key(public)}, Addresses: []string{listener.Addr().String()}, Relay: true}
		n.Configs = append(n.Configs, peer.Config{Directory: peer.Directory{Self: self, Key: private, Peers: peers}, Shaper: shaper{n, self}})
	}
	for i := range peers {
		n.run(stake.Index(i), listeners[i])
	}
	return n
}

// listen prefers a loopback address of its own, where the system has more than
// one. On 127.0.0.1 any outgoing connection may take the port before a Restart.
func listen() (net.Listener, error) {
	address := fmt.Sprintf("127.%d.%d.2:0", 1+rand.IntN(254), rand.IntN(256))
	if listener, err := net.Listen("tcp", address); err == nil {
		return listener, nil
	}
	return net.Listen("tcp", "127.0.0.1:0")
}

// Stop closes a validator's transport.
func (n *Network) Stop(validator stake.Index) { n.stops[validator]() }

// Restart replaces a validator's transport with a new one at the same address.
func (n *Network) Restart(validator stake.Index) {
	n.test.Helper()
	n.Stop(validator)
	listener, err := net.Listen("tcp", n.Configs[validator].Peers[validator].Addresses[0])
	must.Succeed(n.test, err)
	n.run(validator, listener)
}

// SetCut starts or stops silently losing what one validator sends to another.
func (n *Network) SetCut(from, to stake.Index, cut bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.cuts[[2]stake.Index{from, to}] = cut
}

// SetDelay sets the one-way delay of every link.
func (n *Network) SetDelay(delay time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.delay = delay
}

func (n *Network) run(validator stake.Index, listener net.Listener) {
	transport := peer.New(n.Configs[validator])
	n.setup(validator, transport)
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- transport.Run(ctx, listener) }()
	n.Transports[validator] = transport
	n.stops[validator] = sync.OnceFunc(func() {
		cancel()
		must.Succeed(n.test, <-result)
	})
	n.test.Cleanup(n.stops[validator])
}

type shaper struct {
	network *Network
	from    stake.Index
}

func (s shaper) Outbound(to stake.Index) (time.Duration, bool) {
	s.network.mutex.Lock()
	defer s.network.mutex.Unlock()
	return s.network.delay, s.network.cuts[[2]stake.Index{s.from, to}]
}
