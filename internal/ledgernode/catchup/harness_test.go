package catchup

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/mempool"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/machine/job"
	"github.com/tidewater-clearing/tidewater/internal/p2p/health"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// cluster is relays with real stores and replicas but no consensus, on a simulated clock and network.
type cluster struct {
	testing.TB
	clock
	network *chaintest.Network
	opening []byte
	nodes   []*node
	// leaves are nodes that the others don't take for relays.
	leaves stake.Set

	author  *node // makes the chain, and is not connected
	source  *ledgertest.Source
	finals  []chain.FinalBlock // from height 1
	batches [][][]byte         // signed
}

type node struct {
	*Service
	machine
	cluster   *cluster
	index     stake.Index
	files     disk.FS
	directory string
	options   store.Options
	returnsAt time.Time

	// arrived stands in for the mempool.
	arrived map[chain.Hash]*mempool.Batch
	applied []uint64
	banned  stake.Set
	// conduct, if set, replaces the node's replies. It gets the honest one, and may return none.
	conduct func(request, reply message) *message
	asked   [answered]int
	// isReleased has it ignore ranges, as release 0.3 does.
	isReleased bool
}

func newCluster(t testing.TB, count int, options store.Options) *cluster {
	return foundCluster(t, count, options, 8)
}

// newClusterOfPieces has so many accounts that a checkpoint takes a number of pieces.
func newClusterOfPieces(t testing.TB, count int, options store.Options, pieces int) *cluster {
	const pieceSize, accountSize = 1 << 20, 43
	var holdings []ledger.Holding
	for number := range (pieces*pieceSize - pieceSize/2) / accountSize {
		holdings = append(holdings, ledger.Holding{Account: instruction.Account{Member: 77, ID: fmt.Sprintf("%07d%028d", number, 0)}, Asset: "USD", Quantity: 1 << 60})
	}
	return foundCluster(t, count, options, 8, holdings...)
}

func foundCluster(t testing.TB, count int, options store.Options, checkpointInterval uint32, holdings ...ledger.Holding) *cluster {
	var accounts []ledger.Account
	ledgertest.Holdings(func(account instruction.Account, asset string, quantity uint64) {
		holdings = append(holdings, ledger.Holding{Account: account, Asset: asset, Quantity: quantity})
		accounts = append(accounts, ledger.Account{Account: account, Unsolicited: true})
	})
	c := foundNetwork(t, count, holdings, func(file *genesis.File) {
		ledgertest.Found(file)
		file.Parameters.CheckpointInterval = checkpointInterval
	}, accounts...)
	c.author = c.newNode(disk.NewMemory(), "data", store.Options{})
	c.author.open()
	for range count {
		n := c.newNode(disk.NewMemory(), "data", options)
		c.nodes = append(c.nodes, n)
		n.open()
	}
	for _, n := range c.nodes {
		n.connect()
	}
	return c
}

// foundNetwork makes every validator a relay, and any three of the first four a quorum.
func foundNetwork(t testing.TB, count int, holdings []ledger.Holding, adjust func(*genesis.File), accounts ...ledger.Account) *cluster {
	var opening bytes.Buffer
	hash := must.Get(ledger.WriteOpening(&opening, holdings, accounts...))
	c := &cluster{TB: t, clock: clock{now: time.Unix(1_800_000_000, 0)}, opening: opening.Bytes(), source: ledgertest.NewSource(1)}
	stakes := append(slices.Repeat([]uint64{1000}, 4), slices.Repeat([]uint64{1}, count-4)...)
	c.network = chaintest.New(t, stakes, adjust, func(file *genesis.File) {
		file.Opening, file.Parameters.MinimumRelays = hash, uint32(count)
	})
	return c
}

func (c *cluster) newNode(files disk.FS, directory string, options store.Options) *node {
	n := &node{cluster: c, index: stake.Index(len(c.nodes)), files: files, directory: directory, options: options}
	c.Cleanup(n.stop)
	return n
}

func (n *node) open() {
	c := n.cluster
	n.options.Seed = [32]byte{byte(n.index), byte(n.life)}
	saved := must.Get(store.Open(n.files, n.directory, n.options))
	opening := io.NewSectionReader(bytes.NewReader(c.opening), 0, int64(len(c.opening)))
	n.serve(saved, must.Get(replica.Open(replica.Config{Store: saved, Network: c.network.Network, Opening: opening, Seed: n.options.Seed, Now: n.returnsAt})))
}

func (n *node) serve(saved *store.Store, ledger *replica.Replica) {
	n.Service = New(Config{
		Network: n.cluster.network.Network, Self: n.index, Seed: n.options.Seed, Jobs: n, Peers: n, Health: new(health.View),
		Store: saved, Replica: ledger, Archive: n.options.Archive, Logger: slog.New(slog.DiscardHandler),
		MayRead: func(peer stake.Index) bool { return !n.cluster.leaves.Has(peer) },
		Arrived: func(digest chain.Hash) *mempool.Batch { return n.arrived[digest] },
		Applied: func(_ time.Time, finals []chain.FinalBlock) {
			for _, final := range finals {
				n.applied = append(n.applied, final.Height)
			}
		},
	})
}

// forgetOpening leaves an empty node without the opening positions, so that it needs a snapshot sync.
func (n *node) forgetOpening() {
	n.serve(n.Store, must.Get(replica.Open(replica.Config{Store: n.Store, Network: n.cluster.network.Network})))
}

func (n *node) stop() {
	n.disconnect()
	if n.Service != nil {
		n.Store.Close()
	}
}

func (n *node) memory() *disk.Memory { return n.files.(*disk.Memory) }

func (n *node) restart() {
	n.stop()
	n.open()
	n.connect()
}

func (n *node) losePower() {
	n.memory().CutPower()
	n.restart()
}

// receive plays the node's conduct, and what the validator's loop does for any message.
func (n *node) receive(now time.Time, from stake.Index, payload []byte) {
	n.Health.Heard(from, now)
	if request, err := decodeMessage(payload); err == nil && request.kind.isRequest() {
		n.asked[request.kind]++
		if n.isReleased && request.kind == askBlocks {
			request.index = 0
			payload = request.encode()
		}
		if n.conduct != nil {
			if reply := n.conduct(request, n.server.reply(request)); reply != nil {
				n.Send(from, reply.encode())
			}
			return
		}
	}
	n.Receive(now, from, payload)
}

// Ban implements Peers.
func (n *node) Ban(peer stake.Index, _ string) {
	n.banned.Add(peer)
	n.Health.Ban(peer, n.cluster.now)
}

// extend adds a block with these instructions to the chain.
func (c *cluster) extend(instructions [][]byte) {
	var signed [][]byte
	var digests []chain.Hash
	for part := range slices.Chunk(instructions, max(20, len(instructions)/100)) {
		data := mempool.Encode(0, c.source.Uint64(), part)
		signed, digests = append(signed, data), append(digests, must.Get(mempool.Decode(data)).Digest)
	}
	ledger := c.author.Replica
	block := c.network.Child(ledger.Final().Block, ledger.Results(), digests...)
	child := chain.Block{Header: chain.Header{Height: block.Height + 1, Parent: block.Hash(), Results: c.author.execute(block, signed)}}
	seal := c.network.Certify(child.Statement(chain.Seal), 0, 1, 2)
	final := chain.FinalBlock{Block: block, Finality: &chain.Finality{Headers: []chain.Header{block.Header, child.Header}, Validation: block.Validation, Seal: seal}}
	c.author.finalize(final)
	c.finals, c.batches = append(c.finals, final), append(c.batches, signed)
}

// execute and finalize do what consensus has a relay do.
func (n *node) execute(block *chain.Block, signed [][]byte) chain.Results {
	var batches []*mempool.Batch
	for i, data := range signed {
		must.Do(n.Store.PutBatch(block.Batches[i], data))
		batches = append(batches, must.Get(mempool.Decode(data)))
	}
	return must.Get(n.Replica.Execute(block, batches))
}

func (n *node) finalize(final chain.FinalBlock) {
	var jobs job.Manual
	must.Do(n.Replica.Finalize(final))
	n.Replica.StartUpkeep(&jobs)
	must.Do(jobs.Drain(n.cluster.now))
}

// transfer makes an instruction that is well-formed, with room for a signature.
func transfer(ref string) []byte {
	return append(ledgertest.Body(instruction.Instruction{
		Kind: instruction.FOP, Ref: ref, Expiry: 1 << 42, From: instruction.Account{ID: "0"}, To: instruction.Account{Member: 1, ID: "0"}, ISIN: ledgertest.Bonds[0], Quantity: 1,
	}, nil), make([]byte, 64)...)
}

func transfers(count int) (encoded [][]byte) {
	for i := range count {
		encoded = append(encoded, transfer(fmt.Sprint("bulk-", i)))
	}
	return encoded
}

// follow extends the chain to a height with random blocks, and brings nodes up to it as consensus would have.
func (c *cluster) follow(height int, nodes ...*node) {
	for len(c.finals) < height {
		// Every block uses a new ref, which takes a member who keeps its key and is never suspended.
		bodies := slices.DeleteFunc(c.source.Block(60, int64(c.author.Replica.Final().Time), nil), func(body []byte) bool {
			return body[0] == byte(instruction.ReplaceKey) || body[0] == byte(instruction.Suspend)
		})
		c.extend(append(bodies, transfer(fmt.Sprint("height-", len(c.finals)))))
	}
	for _, n := range nodes {
		for at := int(n.height()); at < height; at++ {
			n.execute(c.finals[at].Block, c.batches[at])
			n.finalize(c.finals[at])
		}
	}
}

// reach tells nodes that all blocks so far are final.
func (c *cluster) reach(nodes ...*node) {
	for _, n := range nodes {
		n.post(c.now, func(now time.Time) { n.Reach(now, uint64(len(c.finals))) })
	}
}

// catchUp returns an error unless the nodes are soon caught up, with the right ledger and history.
func (c *cluster) catchUp(nodes ...*node) (err error) {
	c.reach(nodes...)
	for _, n := range nodes {
		caughtUp := c.runUntil(time.Minute, func() bool { return n.failure != nil || n.height() == uint64(len(c.finals)) && !n.Active() })
		if n.failure != nil || !caughtUp {
			return errors.Join(n.failure, fmt.Errorf("validator %d is at height %d", n.index, n.height()))
		}
		err = errors.Join(err, n.compareWithAuthor())
	}
	return err
}

func (n *node) compareWithAuthor() error {
	c := n.cluster
	if n.Replica.Results() != c.author.Replica.Results() || n.Replica.UsedRefs() != c.author.Replica.UsedRefs() {
		return errors.New("the ledger differs")
	}
	for height := n.Store.Oldest(); height <= n.height(); height++ {
		if slices.ContainsFunc(n.Store.Gaps(), func(gap store.Gap) bool { return gap.First <= height && height <= gap.Last }) {
			continue
		}
		final, err := n.Store.Block(height)
		if err != nil || !bytes.Equal(final.Append(nil), c.finals[height-1].Append(nil)) {
			return errors.Join(err, fmt.Errorf("height %d differs", height))
		}
	}
	return nil
}

func asked(kind kind, nodes []*node) (count int) {
	for _, n := range nodes {
		count += n.asked[kind]
	}
	return count
}
