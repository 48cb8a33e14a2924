package node_test

import (
	"crypto/rand"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/mempool"
	"github.com/tidewater-clearing/tidewater/internal/validator/node"
	"github.com/tidewater-clearing/tidewater/internal/validator/peer"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// withholding keeps every batch from a validator while it is set.
type withholding struct{ atomic.Bool }

func (*withholding) Outgoing(_ stake.Index, _ peer.Channel, payload []byte) []byte { return payload }

func (w *withholding) Incoming(_ stake.Index, channel peer.Channel, _ []byte) bool {
	return channel != peer.Batch || !w.Load()
}

// A faulty proposer gets a block ratified without showing everyone its batches,
// crowds out their requests with candidates that name made-up ones, and falls silent.
func TestTheTipIsFetchedAfterMadeUpBatchesCrowdItOut(t *testing.T) {
	n := startNetwork(t, 4)
	victim, pools, batches := n.validators[0], make(chan *mempool.Pool, 1), new(withholding)
	victim.stop()
	victim.rewire = func(wiring *node.Wiring) {
		wiring.Transport.Tap(batches)
		pools <- wiring.Door.(*mempool.Pool)
	}
	victim.start()
	victim.awaitVoting(0)

	batches.Store(true)
	for ref := range 150 { // so that every block has batches
		n.check(n.client.Submit(t.Context(), n.instruction(fmt.Sprint(ref)), func(*receipt.Receipt, error) {}))
		if time.Sleep(20 * time.Millisecond); ref == 120 {
			n.validators[3].stop()
		}
	}
	n.validators[1].awaitStalled()
	time.Sleep(2 * time.Second) // for it to catch up with all that is final

	pool, madeUp := <-pools, make([]chain.Hash, genesis.DefaultParameters().MaxBlockBatches)
	for range 10 {
		for i := range madeUp {
			rand.Read(madeUp[i][:])
		}
		pool.Fetch(madeUp, 3)
	}
	batches.Store(false)
	n.transfer("needs its vote")
}
