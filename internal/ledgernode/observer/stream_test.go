package observer

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/mempool"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// Blocks were once allowed 4 MiB, and now only 1. The observer is repairing one of the large ones.
func TestAStreamHasRoomForTheBlocksOfAnyEpochAndNoMore(t *testing.T) {
	const small, large = 1 << 20, 4 << 20
	network := chaintest.New(t, []uint64{1}, ledgertest.Found, func(file *genesis.File) { file.Parameters.MaxBlockBytes = small })
	for step, limit := range []uint32{large, small} {
		parameters := network.Parameters
		parameters.MaxBlockBytes = limit
		network.Change(uint64(10*step+11), network.Approve(&epoch.Upgrade{Version: chain.FirstVersion, Parameters: parameters}, ledgertest.Signer(0, 0), ledgertest.Signer(1, 0)))
	}
	ledger := must.Get(replica.Open(replica.Config{Store: must.Get(store.Open(disk.NewMemory(), "data", store.Options{})), Network: network.Network}))
	s := &stream{Observer: &Observer{history: network.History, replica: ledger}, repairs: true, held: map[chain.Hash]heldBatch{}}
	in := instruction.Instruction{Kind: instruction.ReplaceKey, Ref: "key", Expiry: 1, By: 1, Key: ledgertest.Key(1, 1)}
	in.Sign(network.ID, ledgertest.Signer(1, 0))
	copies := slices.Repeat([][]byte{in.Encode()}, 50)
	for serial := uint64(0); s.hold([][]byte{mempool.Encode(0, serial, copies)}) == nil; serial++ {
	}
	if s.heldBytes < large || s.heldBytes > maxHeldBlocks*large+mempool.MaxSize {
		t.Errorf("it gives up after %d bytes", s.heldBytes)
	}
}

// Only two relays serve observers, and it takes a minute to try all the others.
func TestALongProofIsTakenOnceEveryRelayHasHadItsTurn(t *testing.T) {
	block := &wholeBlock{FinalBlock: chain.FinalBlock{Block: new(chain.Block), Finality: &chain.Finality{Headers: make([]chain.Header, 10)}}}
	var d doubt
	for _, opinion := range []struct {
		from  stake.Index
		after time.Duration
		taken bool
	}{{1, 0, false}, {1, time.Second, false}, {2, 30 * time.Second, false}, {1, time.Minute, true}, {2, time.Minute, true}} {
		if _, err := d.resolveInTurn(block, opinion.from, time.Unix(0, 0).Add(opinion.after)); (err == nil) != opinion.taken {
			t.Fatalf("%+v: %v", opinion, err)
		}
	}
}
