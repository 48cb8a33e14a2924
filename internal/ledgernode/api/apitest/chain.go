// Package apitest runs real API servers and ledgers on loopback, with a stand-in
// for consensus that makes a block when told to, and nodes that fail on command.
package apitest

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/mempool"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// Each founder of ledgertest opens with Holding of Bond in account "0". Its accounts up to "9"
// are open too, and all of them accept what is unsolicited.
const (
	Bond    = "US0378331005"
	Holding = 1_000_000_000
)

// A Chain is a network of nodes with equal stakes.
type Chain struct {
	*chaintest.Network
	Nodes []*Node
	// ReplicationDelay is how long an instruction takes to reach the proposer.
	ReplicationDelay time.Duration
	// Lag is how far blocks are dated behind the clock.
	Lag time.Duration
	// Lead is how far the clocks of all nodes are ahead of the desks'. Set it before any call or block.
	Lead time.Duration
	// RunsAhead has the nodes take a negative Lag for a fault, as real ones do. Otherwise such a block stays fresh until its time.
	RunsAhead bool
	// StoppedAt, if not zero, replaces the clock, so that a block's date doesn't depend on how fast the test runs.
	StoppedAt time.Time
	// ClockBudget, if not 0, replaces ledger.Limits.Budget, so that the settlement clock falls behind.
	ClockBudget int

	t       testing.TB
	listen  func() net.Listener
	opening *io.SectionReader
	prunes  bool

	stepping sync.Mutex
	tip      *chain.Block
	batches  []*mempool.Batch
	// changingTo is the epoch of the last change that was started.
	changingTo      uint32
	isLedgersChange bool

	mutex   sync.Mutex
	pending [][]byte
	seen    map[string]bool
}

// Start starts so many nodes. Everything stops when the test ends.
func Start(t testing.TB, nodes int, adjustments ...func(*genesis.File)) *Chain {
	return StartWithArchives(t, nodes, 0, adjustments...)
}

// StartWithArchives is Start, with so many of the first nodes keeping the archive.
func StartWithArchives(t testing.TB, nodes, archives int, adjustments ...func(*genesis.File)) *Chain {
	return StartOn(onLoopback, t, nodes, archives, adjustments...)
}

// StartPruning is StartWithArchives, where the other nodes keep only a few blocks.
func StartPruning(t testing.TB, nodes, archives int, adjustments ...func(*genesis.File)) *Chain {
	return (&Chain{listen: onLoopback, prunes: true}).start(t, nodes, archives, adjustments)
}

func onLoopback() net.Listener { return must.Get(net.Listen("tcp", "127.0.0.1:0")) }

// StartOn is StartWithArchives on other listeners than loopback's, such as those of bubble.Listen.
func StartOn(listen func() net.Listener, t testing.TB, nodes, archives int, adjustments ...func(*genesis.File)) *Chain {
	return (&Chain{listen: listen}).start(t, nodes, archives, adjustments)
}

func (c *Chain) start(t testing.TB, nodes, archives int, adjustments []func(*genesis.File)) *Chain {
	c.t, c.seen = t, map[string]bool{}
	var holdings []ledger.Holding
	var accounts []ledger.Account
	for _, member := range ledgertest.Members[:ledgertest.Founders] {
		holdings = append(holdings, ledger.Holding{Account: instruction.Account{Member: member, ID: "0"}, Asset: Bond, Quantity: Holding})
		for id := range 10 {
			accounts = append(accounts, ledger.Account{Account: instruction.Account{Member: member, ID: fmt.Sprint(id)}, Unsolicited: true})
		}
	}
	for _, currency := range []string{"EUR", "USD"} { // Nobody has any, and member 2 is their cash agent.
		holdings = append(holdings, ledger.Holding{Account: holdings[0].Account, Asset: currency})
	}
	var opening bytes.Buffer
	hash := must.Get(ledger.WriteOpening(&opening, holdings, accounts...))
	c.opening = io.NewSectionReader(bytes.NewReader(opening.Bytes()), 0, int64(opening.Len()))
	adjustments = append(adjustments, func(file *genesis.File) { file.Opening = hash })
	adjustments = slices.Insert(adjustments, 0, ledgertest.Found, func(file *genesis.File) { file.Parameters.Observers = true })
	c.Network = chaintest.New(t, slices.Repeat([]uint64{1}, nodes), adjustments...)
	c.tip = c.Origin.Block
	for i := range nodes {
		c.Nodes = append(c.Nodes, c.startNode(stake.Index(i), c.NetworkKeys[i], i < archives))
	}
	return c
}

// Transfer returns a signed transfer from member 1 to member 2.
func (c *Chain) Transfer(ref any, quantity uint64) *instruction.Instruction {
	in := &instruction.Instruction{
		Kind: instruction.FOP, Ref: fmt.Sprint(ref), Expiry: time.Now().Add(time.Hour).UnixMilli(),
		From: instruction.Account{Member: 1, ID: "0"}, To: instruction.Account{Member: 2, ID: "7"}, ISIN: Bond, Quantity: quantity,
	}
	in.Sign(c.ID, sender)
	return in
}

var sender = ledgertest.Signer(1, 0)

// Offer puts instructions in the next block, as a batcher would: without copies.
func (c *Chain) Offer(encoded ...[]byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, item := range encoded {
		if !c.seen[string(item)] {
			c.seen[string(item)], c.pending = true, append(c.pending, item)
		}
	}
}

// Step attests a block of all that has been offered, which makes the block
// before it final. Node 0 must not be cut off.
func (c *Chain) Step() {
	c.stepping.Lock()
	defer c.stepping.Unlock()
	results := c.Nodes[0].ledger.Results()
	if c.tip.Height > 0 {
		results = must.Get(c.Nodes[0].ledger.Execute(c.tip, c.batches))
	}
	block, batches := c.propose(results)
	final := chain.FinalBlock{}
	if c.tip.Height > 0 {
		final = c.Finalize(c.tip, block)
		c.handOver(block, final.Finality)
	}
	var nodes sync.WaitGroup
	for _, node := range c.Nodes {
		nodes.Go(func() { node.step(block, batches, c.asSeenBy(node, final)) })
	}
	nodes.Wait()
	c.tip, c.batches = block, batches
}

// asSeenBy leaves the votes of Unheard nodes out of the seals that others have.
func (c *Chain) asSeenBy(viewer *Node, final chain.FinalBlock) chain.FinalBlock {
	var heard []stake.Index
	for index, node := range c.Nodes {
		if node.fault.Load() != Unheard {
			heard = append(heard, stake.Index(index))
		}
	}
	if final.Block == nil || len(heard) == len(c.Nodes) || viewer.fault.Load() == Unheard {
		return final
	}
	proof := *final.Finality
	proof.Seal = c.Certify(proof.Seal.Statement, heard...)
	return chain.FinalBlock{Block: final.Block, Finality: &proof}
}

func (c *Chain) propose(results chain.Results) (*chain.Block, []*mempool.Batch) {
	c.mutex.Lock()
	pending := c.pending
	c.pending = nil
	c.mutex.Unlock()
	var batches []*mempool.Batch
	var digests []chain.Hash
	for len(pending) > 0 {
		count := mempool.Fitting(ledgertest.Sealed(pending[:min(500, len(pending))]...))
		b := must.Get(mempool.Decode(mempool.Encode(0, c.tip.Height, pending[:count])))
		pending = pending[count:]
		batches, digests = append(batches, b), append(digests, b.Digest)
	}
	block := c.Child(c.tip, results, digests...)
	block.Time = uint64(cmp.Or(c.StoppedAt, time.Now()).Add(c.Lead - c.Lag).UnixMilli())
	c.nameNext(&block.Header)
	block.Validation = c.Certify(c.ValidationFor(&block.Header))
	return block, batches
}

func (c *Chain) datedAhead() time.Duration {
	if c.RunsAhead {
		return c.Parameters.ClockTolerance.Duration()
	}
	return 100 * 365 * 24 * time.Hour
}

// Run makes a block at each interval, until the test ends or stop is called.
func (c *Chain) Run(interval time.Duration) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		for ticks := time.Tick(interval); ; {
			select {
			case <-ticks:
				c.Step()
			case <-ctx.Done():
				return
			}
		}
	})
	stop = func() { cancel(); running.Wait() }
	c.t.Cleanup(stop)
	return stop
}
