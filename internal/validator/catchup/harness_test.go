package catchup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/must"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/ledger"
	"github.com/tidewater-clearing/tidewater/internal/validator/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/validator/mempool"
	"github.com/tidewater-clearing/tidewater/internal/validator/peer"
	"github.com/tidewater-clearing/tidewater/internal/validator/peer/peertest"
	"github.com/tidewater-clearing/tidewater/internal/validator/replica"
	"github.com/tidewater-clearing/tidewater/internal/validator/store"
	"github.com/tidewater-clearing/tidewater/internal/validator/store/disk"
)

// cluster is validators on loopback, with real stores and replicas but no consensus.
type cluster struct {
	testing.TB
	network *chaintest.Network
	links   *peertest.Network
	opening string
	nodes   []*node

	author  *node // makes the chain, and is not connected
	source  *ledgertest.Source
	finals  []chain.FinalBlock // from height 1
	batches [][][]byte
}

type node struct {
	*Service
	disk    *disk.Memory
	options store.Options
	applied []uint64
	// conduct, if set, replaces the node's replies. It gets the honest one, and may return none.
	conduct atomic.Pointer[func(request, reply message) *message]
	served  [answered]atomic.Int64
}

func newCluster(t testing.TB, count int, options store.Options) *cluster {
	return foundCluster(t, count, options, 8, nil)
}

// foundCluster makes the first four validators the relays, and the largest.
func foundCluster(t testing.TB, count int, options store.Options, checkpointInterval uint32, holdings []ledger.Holding) *cluster {
	ledgertest.Holdings(func(account instruction.Account, asset string, quantity uint64) {
		holdings = append(holdings, ledger.Holding{Account: account, Asset: asset, Quantity: quantity})
	})
	var opening bytes.Buffer
	hash, err := ledger.WriteOpening(&opening, holdings)
	must.Succeed(t, err)
	c := &cluster{TB: t, opening: filepath.Join(t.TempDir(), "opening"), source: ledgertest.NewSource(1)}
	must.Succeed(t, os.WriteFile(c.opening, opening.Bytes(), 0o600))
	stakes := append(slices.Repeat([]uint64{1000}, 4), slices.Repeat([]uint64{1}, count-4)...)
	c.network = chaintest.New(t, stakes, ledgertest.Found, func(file *genesis.File) {
		file.Opening, file.Parameters.CheckpointInterval, file.Parameters.MinimumRelays = hash, checkpointInterval, 4
		file.Parameters.BlockInterval = 100 // checkpoints are paced by it
	})
	for range count {
		c.nodes = append(c.nodes, &node{disk: disk.NewMemory(), options: options})
	}
	c.author = &node{disk: disk.NewMemory()}
	c.author.Service = &Service{Config: c.open(c.author)}
	c.links = peertest.Start(t, count, c.start)
	return c
}

func (c *cluster) open(n *node) Config {
	chainStore, err := store.Open(n.disk, "data", n.options)
	must.Succeed(c, err)
	ledger, err := replica.Open(chainStore, c.network.Network, c.opening)
	must.Succeed(c, err)
	c.Cleanup(func() {
		ledger.Close()
		chainStore.Close()
	})
	return Config{Network: c.network.Network, Store: chainStore, Replica: ledger}
}

func (c *cluster) start(self stake.Index, transport *peer.Transport) {
	n := c.nodes[self]
	config := c.open(n)
	config.Self, config.Transport = self, transport
	config.Applied = func(final chain.FinalBlock) { n.applied = append(n.applied, final.Height) }
	service := New(config)
	service.timing.answer, service.timing.probe = time.Second, 200*time.Millisecond
	n.Service = service
	transport.Handle(peer.CatchUp, func(from stake.Index, payload []byte) {
		request, err := decodeMessage(payload)
		if err == nil && request.kind.isRequest() {
			n.served[request.kind].Add(1)
			if conduct := n.conduct.Load(); conduct != nil {
				if reply := (*conduct)(request, honestReply(service.server, request)); reply != nil {
					transport.Send(from, peer.CatchUp, reply.encode())
				}
				return
			}
		}
		service.receive(from, payload)
	})
}

func honestReply(s *server, request message) message {
	if request.kind == askStanding {
		return message{kind: answered, id: request.id, body: s.standing(request.height).encode()}
	}
	body, err := s.answer(request)
	if err != nil {
		return message{kind: unavailable, id: request.id}
	}
	return message{kind: answered, id: request.id, body: body}
}

func (n *node) behave(conduct func(request, reply message) *message) { n.conduct.Store(&conduct) }

// crash cuts a node's power and starts it again.
func (c *cluster) crash(index stake.Index) {
	n := c.nodes[index]
	c.links.Stop(index)
	n.Store.Close()
	n.Replica.Close()
	n.disk.CutPower()
	c.links.Restart(index)
}

// extend adds a block with these instructions to the chain.
func (c *cluster) extend(instructions [][]byte) {
	var batches []*mempool.Batch
	var encoded [][]byte
	var digests []chain.Hash
	for part := range slices.Chunk(instructions, max(20, len(instructions)/100)) {
		data := mempool.Encode(0, c.source.Uint64(), part)
		decoded, err := mempool.Decode(data)
		must.Succeed(c, err)
		batches, encoded, digests = append(batches, decoded), append(encoded, data), append(digests, decoded.Digest)
	}
	ledger := c.author.Replica
	block := c.network.Child(ledger.Final().Block, ledger.Results(), digests...)
	results, err := ledger.Execute(block, batches)
	must.Succeed(c, err)
	child := chain.Block{Header: chain.Header{Height: block.Height + 1, Parent: block.Hash(), Results: results}}
	seal := c.network.Certify(child.Statement(chain.Seal), 0, 1, 2)
	final := chain.FinalBlock{Block: block, Finality: &chain.Finality{Headers: []chain.Header{block.Header, child.Header}, Warrant: block.Warrant, Seal: seal}}
	must.Succeed(c, ledger.Finalize(final))
	c.finals, c.batches = append(c.finals, final), append(c.batches, encoded)
}

// grow extends the chain to a height with random blocks.
func (c *cluster) grow(height int) {
	for len(c.finals) < height {
		c.extend(c.source.Block(60, int64(c.author.Replica.Final().Time), nil))
	}
}

// transfers makes instructions that are all well-formed.
func transfers(count int) (encoded [][]byte) {
	for i := range count {
		body := ledgertest.Body(instruction.Instruction{
			Kind: instruction.FOP, Ref: fmt.Sprint("bulk-", i), Expiry: 1 << 42, To: instruction.Account{Member: 1},
			ISIN: ledgertest.Bonds[0], Quantity: 1,
		}, nil)
		encoded = append(encoded, append(body, make([]byte, 64)...))
	}
	return encoded
}

// follow brings nodes up to a height, as consensus would have, with their checkpoints written.
func (c *cluster) follow(height int, nodes ...*node) {
	c.grow(height)
	for _, n := range nodes {
		for at := int(n.height()); at < height; at++ {
			for i, signed := range c.batches[at] { // as a relay keeps them
				must.Succeed(c, n.Store.PutBatch(c.finals[at].Batches[i], signed))
			}
			must.Succeed(c, n.Replica.Apply(c.finals[at], c.batches[at]))
		}
	}
	interval := int(c.network.Parameters.CheckpointInterval)
	vouched := uint64(max(height-interval/2, 0) / interval * interval)
	for _, n := range nodes {
		eventually(func() bool { return vouched == 0 || slices.Contains(n.Store.Checkpoints(), vouched) })
	}
}

func eventually(condition func() bool) {
	for !condition() {
		time.Sleep(time.Millisecond)
	}
}

// catchUp tries as a node does: again, while the peers let it down.
func (c *cluster) catchUp(n *node) error {
	ctx, cancel := context.WithTimeout(c.Context(), time.Minute)
	defer cancel()
	for n.height() < uint64(len(c.finals)) {
		if err := n.Run(ctx); err != nil && !errors.Is(err, ErrUnfinished) {
			return err
		}
	}
	if n.Replica.Results() != c.author.Replica.Results() || n.Store.Refs().Len() != c.author.Store.Refs().Len() {
		return errors.New("the ledger differs")
	}
	for height := n.Store.Oldest(); height <= n.height(); height++ {
		final, err := n.Store.Block(height)
		if err == nil && !bytes.Equal(final.Append(nil), c.finals[height-1].Append(nil)) {
			err = fmt.Errorf("height %d differs", height)
		}
		if err != nil && !errors.Is(err, store.ErrPruned) {
			return err
		}
	}
	return nil
}

func served(kind kind, nodes []*node) (count int64) {
	for _, n := range nodes {
		count += n.served[kind].Load()
	}
	return count
}
