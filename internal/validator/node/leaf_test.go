package node_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"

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
	if _, err := os.Stat(filepath.Join(leaf.home.Paths.Data, "chain")); err == nil {
		t.Error("it keeps a chain")
	}
}
