package node_test

import (
	"context"
	"encoding/binary"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/node"
	"github.com/tidewater-clearing/tidewater/internal/node/config"
	"github.com/tidewater-clearing/tidewater/internal/p2p/peer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

func TestALeafKeepsNoLedgerAndRefersDesksToRelays(t *testing.T) {
	n := startNetwork(t, 9) // Eight are relays.
	leaf, settled := n.validators[8], n.transfer("first")
	leaf.awaitVoting(settled.Height)
	_, err := leaf.api.Service().ListBlocks(t.Context(), &v1.ListBlocksRequest{})
	if connect.CodeOf(err) != connect.CodeFailedPrecondition || !strings.Contains(err.Error(), "ask a relay") {
		t.Errorf("asked for its blocks: %v", err)
	}
	stream, err := leaf.api.Service().WatchBlocks(t.Context(), &v1.WatchBlocksRequest{})
	n.check(err)
	defer stream.Close()
	if !stream.Receive() {
		t.Fatalf("it reports no blocks: %v", stream.Err())
	}
	isSettled := func(block *v1.Block) bool {
		return block.Stage == v1.Stage_STAGE_FINAL && block.Height >= settled.Height
	}
	if blocks := stream.Msg().Blocks; !slices.ContainsFunc(blocks, isSettled) {
		t.Errorf("its first reports: %v", blocks)
	}
	if _, err := os.Stat(leaf.home.Ledger.Data); err == nil {
		t.Error("it keeps a chain")
	}
}

// askForABlock stops a validator, and uses its key to ask validator 0 for the first block. It returns the size of the reply.
func (v *validator) askForABlock() int {
	v.stop()
	directory := peer.Directory{Self: stake.Index(v.number), Key: must.Get(config.ReadValidatorKey(v.home.Paths.Key)).Network.Ed25519()}
	for number, listed := range v.cluster.Genesis.Validators {
		directory.Peers = append(directory.Peers, peer.Peer{Keys: []genesis.Key{listed.NetworkKey}, Relay: number == 0})
	}
	directory.Peers[0].Addresses = []string{v.validators[0].home.Ledger.Peer}
	transport := peer.New(peer.Config{ChainID: node.LedgerNetwork(v.client.ChainID()), Version: 1, Directory: directory})
	const askBlocks, id, height, count = 2, 77, 1, 1
	request := must.Get(binary.Append([]byte{askBlocks}, binary.BigEndian, struct {
		ID, Height   uint64
		Index, Count uint32
		Patient      bool
	}{ID: id, Height: height, Count: count}))
	replies := make(chan int, 1024)
	transport.Handle(peer.Consensus, func(stake.Index, []byte) {})
	transport.Handle(peer.Batch, func(stake.Index, []byte) {})
	transport.Handle(peer.CatchUp, func(_ stake.Index, payload []byte) {
		if binary.BigEndian.Uint64(payload[1:]) == id {
			replies <- len(payload)
		}
	})
	ctx, stop := context.WithTimeout(v.Context(), patience)
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	running.Go(func() { _ = transport.Run(ctx, must.Get(net.Listen("tcp", "127.0.0.1:0"))) })
	for ctx.Err() == nil {
		transport.Send(0, peer.CatchUp, request)
		select {
		case size := <-replies:
			return size
		case <-time.After(time.Second):
		}
	}
	v.Fatalf("validator %d got no reply", v.number)
	return 0
}

func TestALeafCannotFetchWhatARelayCan(t *testing.T) {
	const refusal = 9 // its kind, and the request's id
	n := startNetwork(t, 9)
	n.validators[0].awaitVoting(n.transfer("private").Height)
	if leaf, relay := n.validators[8].askForABlock(), n.validators[7].askForABlock(); leaf != refusal || relay <= refusal {
		t.Errorf("a leaf got %d bytes, and a relay %d", leaf, relay)
	}
}
