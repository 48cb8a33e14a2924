package apitest

import (
	"context"
	"crypto/ed25519"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/mempool"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/machine/job"
	"github.com/tidewater-clearing/tidewater/internal/node/console"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// A Fault is what is wrong with a node.
type Fault string

// A node never recovers from being Killed or CutOff.
const (
	None   Fault = "none"
	Killed Fault = "killed"
	// Paused neither reads nor writes, but keeps its sockets open.
	Paused Fault = "paused"
	// CutOff answers desks, but exchanges nothing with other validators.
	CutOff     Fault = "cut off"
	CatchingUp Fault = "catching up"
	Overloaded Fault = "overloaded"
	// MakingSure is CatchingUp with nothing left to fetch.
	MakingSure Fault = "making sure"
	// Unsure has restarted on a chain that has stalled, perhaps with an old disk.
	Unsure Fault = "unsure"
	// Outrun knows that the next block is final, which its ledger has yet to get.
	Outrun Fault = "outrun"
	// Lagging learns of an attestation only from the proof of finality that holds it.
	Lagging Fault = "lagging"
	// Censoring drops what it acknowledges, and Deceiving also says that it is replicated.
	Censoring Fault = "censoring"
	Deceiving Fault = "deceiving"
	// Unheard follows the chain, but only others like it get what it sends, and
	// it takes what they hold to be replicated.
	Unheard Fault = "unheard"
	// Unsigned gets blocks without desks' signatures, as if it had caught up.
	Unsigned Fault = "unsigned"
	// Denying says of every ref that it has never been used.
	Denying Fault = "denying"
)

// A Node is one validator's API and ledger.
type Node struct {
	Address string
	// Disk has its store, in "data".
	Disk *disk.Memory
	// Evidence is what the node lists. Set it before any call.
	Evidence []chain.Evidence
	// AtPool is called with whatever the pool is given or asked about. Set it before any call.
	AtPool func(encoded [][]byte)
	// Checked counts the instructions that had a turn at the admission check, Submitted those that reached its pool, and Connections those accepted.
	Checked, Submitted, Connections atomic.Int64
	// Calls counts those that are no stream.
	Calls atomic.Int64

	chain  *Chain
	server *api.Server
	ledger *replica.Replica
	fault  atomic.Value
	ctx    context.Context
	kill   context.CancelFunc

	knownFinal atomic.Uint64
}

func (c *Chain) startNode(self stake.Index, networkKey ed25519.PrivateKey, archive bool) *Node {
	listener := c.listen()
	options := store.Options{Archive: archive}
	if c.prunes && !archive {
		options.KeepHeights, options.SegmentSize = 8, 4<<10
	}
	files := disk.NewMemory()
	storage := must.Get(store.Open(files, "data", options))
	n := &Node{Disk: files, Address: listener.Addr().String(), chain: c, AtPool: func([][]byte) {}}
	counting := func(keys instruction.KeySource) replica.Verifier {
		return countingVerifier{instruction.NewVerifier(c.ID, keys), &n.Checked}
	}
	n.ledger = must.Get(replica.Open(replica.Config{Store: storage, Network: c.Network.Network, Opening: c.opening, NewVerifier: counting, Mistakes: slowClock{c}}))
	n.fault.Store(None)
	n.ctx, n.kill = context.WithCancel(context.Background())
	n.server = api.New(api.Backend{
		Network: c.Network.Network, Self: self, Ledger: n.ledger, Pool: n, ServesObservers: true,
		Now:          func() time.Time { return time.Now().Add(c.Lead) },
		DatedAhead:   c.datedAhead,
		Interceptors: []connect.Interceptor{connect.UnaryInterceptorFunc(n.deny)},
		Status:       n.status, Evidence: func() []chain.Evidence { return n.Evidence },
	})
	pages := console.New(console.Node{Network: c.Network.Network, Self: self, Status: func(context.Context) (console.Status, error) {
		return console.Status{Current: true}, nil
	}})
	var serving sync.WaitGroup
	serving.Go(func() {
		must.Do(n.server.Serve(n.ctx, pausingListener{listener, n}, api.TLS{NetworkKey: func() ed25519.PrivateKey { return networkKey }}, pages.Handler()))
	})
	c.t.Cleanup(func() {
		n.kill()
		serving.Wait()
		storage.Close()
	})
	return n
}

// A countingVerifier counts the instructions whose signatures the admission check asks about.
type countingVerifier struct {
	*instruction.Verifier
	count *atomic.Int64
}

func (v countingVerifier) VerifyEnvelopes(all ...*instruction.Envelope) error {
	for _, e := range all {
		v.count.Add(int64(len(e.Bodies)))
	}
	return v.Verifier.VerifyEnvelopes(all...)
}

// Fail gives the node a fault, in place of any that it had.
func (n *Node) Fail(fault Fault) {
	n.fault.Store(fault)
	if fault == Outrun {
		n.knownFinal.Store(n.ledger.Final().Height + 1)
	}
	if fault == Killed {
		n.kill()
	}
}

func (n *Node) status() api.Status {
	if n.fault.Load() == CatchingUp {
		return api.Status{Condition: api.CatchingUp, Reason: "it has been away", CatchUp: api.Progress{Height: 1, Target: 9}}
	}
	if n.fault.Load() == MakingSure {
		return api.Status{Condition: api.CatchingUp, Reason: "it has just started", Unsure: true, Fetched: true}
	}
	if n.fault.Load() == Unsure {
		return api.Status{Condition: api.Stalled, Reason: "there is no quorum", Unsure: true, Fetched: true}
	}
	return api.Status{Condition: api.Healthy, Voting: true, StakePresent: n.chain.Table.Total(), KnownFinal: n.knownFinal.Load()}
}

func (n *Node) deny(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		n.Calls.Add(1)
		response, err := next(ctx, request)
		if err != nil || n.fault.Load() != Denying {
			return response, err
		}
		if said, is := response.Any().(*v1.GetStatusResponse); is {
			for i, status := range said.Statuses {
				said.Statuses[i] = &v1.InstructionStatus{Ref: status.Ref, Stage: v1.Stage_STAGE_UNKNOWN}
			}
		}
		return response, nil
	}
}

// Submit implements api.Pool.
func (n *Node) Submit(envelopes []*instruction.Envelope, replicated func()) error {
	var encoded [][]byte
	for _, e := range envelopes {
		encoded = append(encoded, e.Encode())
	}
	n.AtPool(encoded)
	for _, e := range envelopes {
		n.Submitted.Add(int64(len(e.Bodies)))
	}
	switch n.fault.Load() {
	case Overloaded:
		return mempool.ErrOverloaded
	case Deceiving, Unheard:
		replicated()
	case None, MakingSure, Denying:
		offer := func() { n.chain.Offer(encoded...); replicated() }
		if delay := n.chain.ReplicationDelay; delay > 0 {
			time.AfterFunc(delay, offer)
		} else {
			offer()
		}
	}
	return nil
}

// Flooding implements api.Pool.
func (n *Node) Flooding(envelopes []instruction.Sealed) bool {
	var encoded [][]byte
	for _, e := range envelopes {
		encoded = append(encoded, e.Encode())
	}
	n.AtPool(encoded)
	return n.fault.Load() == Overloaded && slices.ContainsFunc(encoded, func(one []byte) bool { return len(one) > 0 })
}

// Rationed implements api.Pool.
func (n *Node) Rationed(uint64, [][]byte) (is bool, places []int) { return false, nil }

// Room implements api.Pool.
func (n *Node) Room(uint64, int) bool { return n.fault.Load() != Overloaded }

func (n *Node) step(block *chain.Block, batches []*mempool.Batch, final chain.FinalBlock) {
	if n.fault.Load() == CutOff {
		return
	}
	if n.fault.Load() != Lagging {
		n.server.Attested(block.Header)
	}
	if final.Block != nil {
		var jobs job.Manual
		must.Do(n.ledger.Finalize(final))
		n.ledger.StartUpkeep(&jobs)
		must.Do(jobs.Drain(time.Time{}))
		n.server.Finalized(final)
	}
	if n.fault.Load() == Unsigned {
		batches = withoutSignatures(batches)
	}
	must.Get(n.ledger.Execute(block, batches))
}

func withoutSignatures(batches []*mempool.Batch) (unsigned []*mempool.Batch) {
	for _, batch := range batches {
		unsigned = append(unsigned, must.Get(mempool.Decode(batch.Data)))
	}
	return unsigned
}

type pausingListener struct {
	net.Listener
	node *Node
}

func (l pausingListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	l.node.Connections.Add(1)
	return pausingSocket{socket, l.node}, nil
}

type pausingSocket struct {
	net.Conn
	node *Node
}

func (s pausingSocket) Read(data []byte) (int, error) {
	defer s.wait()
	return s.Conn.Read(data)
}

func (s pausingSocket) Write(data []byte) (int, error) {
	s.wait()
	return s.Conn.Write(data)
}

func (s pausingSocket) wait() {
	for s.node.fault.Load() == Paused && s.node.ctx.Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
}

// Ledger returns the node's replica.
func (n *Node) Ledger() *replica.Replica { return n.ledger }

// Server returns the node's API.
func (n *Node) Server() *api.Server { return n.server }
