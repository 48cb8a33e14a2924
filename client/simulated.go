package client

import (
	"context"
	cryptorand "crypto/rand"
	"io"
	"math/rand/v2"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// A Simulation is what this module's simulator gives a client in place of the real clock, randomness and
// network. A desk has no use for it. None of its functions may call the client back before it returns.
type Simulation struct {
	Now    func() time.Time
	After  func(wait time.Duration, do func())
	Random *rand.Rand
	// Votes is what the validators sign with.
	Votes chain.Scheme
	// Dial starts a Settle stream to a node. The simulator reports what happens on the stream by calling the link's
	// methods.
	Dial func(node Node, link SimulatedLink) SimulatedStream
	// Handovers returns, at once, the handovers after an epoch, as any node would give them.
	Handovers func(after uint32) *v1.ListHandoversResponse
	// History stands in for reading the sender's history. It gives the compact receipt of what has used an instruction's ref, or nil.
	History func(in *instruction.Instruction, found func(compact []byte))
	// UnusedTo stands in for the keys that a client follows once it has read the sender's history. It returns the height up
	// to which they show an instruction's ref unused, or 0.
	UnusedTo func(in *instruction.Instruction) uint64
}

// A SimulatedStream carries a link's requests.
type SimulatedStream interface {
	Send(*v1.SettleRequest)
	Close()
}

// A SimulatedLink is the client's end of a simulated stream.
type SimulatedLink struct {
	client *Client
	ctx    context.Context
	link   *link
}

// Simulate returns a client that has no goroutines, and so behaves the same in every run with the same seed. It chooses
// relays, fails over and verifies receipts as a real client does. But it can only submit instructions, and not ask
// questions.
func Simulate(options Options, simulation Simulation) (*Client, error) {
	c, err := newClient(options, simulation.Votes, surroundings{&simulation})
	if err == nil {
		c.refs.simulatedKeys = simulation.UnusedTo
		c.after(0, c.keepReviewing)
	}
	return c, err
}

func (c *Client) keepReviewing() {
	c.review()
	c.after(reviewInterval, c.keepReviewing)
}

func (c *Client) dialSimulated(ctx context.Context, l *link, now time.Time) {
	l.simulated = c.simulation.Dial(l.node.Node, SimulatedLink{c, ctx, l})
	cancel := l.hangUp
	l.hangUp = func() {
		cancel()
		l.connection.Close()
		l.simulated.Close()
	}
	l.ping(now)
}

func (c *Client) inquireSimulated(q *inquiry) {
	c.simulation.History(&q.in, func(compact []byte) {
		var err error
		if q.checked = c.refs.checked(&q.in); compact != nil {
			q.found, err = c.receipts.Verify(compact)
		}
		q.report(err)
	})
}

// Connected gives the key that the node has shown in its handshake.
func (s SimulatedLink) Connected(key genesis.Key) {
	if err := s.link.connection.identify(s.link.node.Node, key, true); err != nil {
		s.Fail(err)
	}
}

// Receive gives the node's next response.
func (s SimulatedLink) Receive(response *v1.SettleResponse) {
	if s.link.dropped {
		return
	}
	if err := s.client.onResponse(s.ctx, s.link, response); err != nil {
		s.Fail(err)
	}
}

// Fail says that the stream has ended, or could not be started.
func (s SimulatedLink) Fail(cause error) {
	_ = s.link.connection.FetchHandovers(s.ctx) // The node may have become a leaf.
	s.client.mutex.Lock()
	defer s.client.mutex.Unlock()
	s.client.followTable(s.client.now())
	s.client.drop(s.link, cause, s.client.now())
}

// surroundings are where failover gets its time and randomness: from a simulation, if there is one.
type surroundings struct{ simulation *Simulation }

func (s surroundings) now() time.Time {
	if s.simulation != nil {
		return s.simulation.Now()
	}
	return time.Now()
}

func (s surroundings) after(wait time.Duration, do func()) {
	if s.simulation != nil {
		s.simulation.After(wait, do)
	} else {
		time.AfterFunc(wait, do)
	}
}

func (s surroundings) random() *rand.Rand {
	if s.simulation != nil {
		return s.simulation.Random
	}
	return processRandom
}

// secrets is where envelopes get their seeds.
func (s surroundings) secrets() io.Reader {
	if s.simulation != nil {
		return rand.NewChaCha8([32]byte{})
	}
	return cryptorand.Reader
}

// processRandom draws from the process's own source, and so is safe for concurrent use.
var processRandom = rand.New(processSource{})

type processSource struct{}

func (processSource) Uint64() uint64 { return rand.Uint64() }
