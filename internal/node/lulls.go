package node

import (
	"context"
	"runtime"
	runtimemetrics "runtime/metrics"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// A ledger node makes garbage fastest while it executes a block, so that is when Go tends to start a collection, which
// competes for the same cores. lulls brings it forward, to the time between one block's receipts and the next block.
type lulls struct {
	// coming has the time until the next lull.
	coming chan time.Duration
	// lastDated is the time in the last block. Only noteFinal uses it.
	lastDated time.Time
	// allocated is all that had been allocated by the last lull.
	allocated uint64
}

func newLulls() *lulls { return &lulls{coming: make(chan time.Duration, 1)} }

// noteFinal takes a block of transfers that has become final. It expects the next after the same gap, and never waits.
func (l *lulls) noteFinal(now, dated time.Time, network *chain.Network) {
	l.expect(now.Sub(dated), min(max(dated.Sub(l.lastDated), network.Parameters.BlockInterval.Duration()), network.LongestGap()))
	l.lastDated = dated
}

// expect takes how long ago the last block opened, and the gap until the next does.
func (l *lulls) expect(age, interval time.Duration) {
	forReceipts, forCollecting := interval/10, interval/6
	if age+forReceipts+forCollecting < interval {
		select {
		case l.coming <- forReceipts:
		default:
		}
	}
}

func (l *lulls) collect(ctx context.Context) error {
	heap := []runtimemetrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/goal:bytes"}}
	var lull <-chan time.Time
	for {
		select {
		case wait := <-l.coming:
			lull = time.After(wait)
		case <-lull:
			if runtimemetrics.Read(heap); l.isDue(heap[0].Value.Uint64(), heap[1].Value.Uint64(), heap[2].Value.Uint64(), heap[3].Value.Uint64()) {
				runtime.GC()
			}
		case <-ctx.Done():
			return nil
		}
	}
}

// isDue takes the heap at a lull, and reports whether a collection would start before the next. Go starts one a little
// short of its goal. None is due before a third of the room is used, since it would hardly put that off.
func (l *lulls) isDue(allocated, live, used, goal uint64) bool {
	pace, room := allocated-l.allocated, goal-min(live, goal)
	l.allocated = allocated
	return used+pace > goal-room/10 && used > live+room/3
}
