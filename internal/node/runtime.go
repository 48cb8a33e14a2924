package node

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"sync"

	"github.com/tidewater-clearing/tidewater/internal/node/pressure"
)

const (
	// How many bytes of garbage may pile up between collections. A relay gets more than a leaf, since it handles its
	// leaves' votes too. A ledger node gets most: by checking signatures and serving desks, it makes a hundred times a
	// leaf's garbage.
	leafSlack   = 2 << 20
	relaySlack  = 8 << 20
	ledgerSlack = 24 << 20
	// busySlack is the most that a ledger node gets beyond that, for the blocks and envelopes that it has in hand.
	busySlack = 256 << 20
	// Garbage may take the heap up to roomyHeap. Beyond that, memory is scarcer than time, and garbage may be only one part in
	// tightParts of what is live.
	roomyHeap, tightParts = 2100 << 20, 8
	// leastSlackPercent is the least garbage that is allowed, as a percentage of the live memory. It keeps collections
	// rare however large the positions grow.
	leastSlackPercent = 10
	// Open trades have no pointers, and yet each must be marked. So a collection also counts as what it could have scanned in
	// its time, up to mostMarking.
	scannedPerSecond, mostMarking = 600 << 20, 128 << 20
)

func slackWithLedger(scanned uint64) uint64 {
	return ledgerSlack + 2*scanned + min(2*scanned, busySlack)
}

// startUp takes the steps that come before a node runs, until one fails.
func startUp(steps ...func() error) error {
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// tuneGarbageCollection sets how much garbage may pile up, unless the operator has set GOGC. By default Go allows as
// much garbage as there is live memory. But most of what is live here is positions, which hold no pointers and cost
// little to collect around. So we allow a fixed amount. A node with a ledger gets twice the memory that must be scanned
// on top of that. Such memory grows with a backlog, so collections stay rare when there is no time to spare.
//
// It measures just after each collection. At any later moment, the runtime counts garbage among what must be scanned,
// and so garbage would raise its own allowance.
func (f *front) tuneGarbageCollection(ctx context.Context) error {
	if !f.tunesCollector() {
		return nil
	}
	heap := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}, {Name: "/cpu/classes/gc/total:cpu-seconds"}}
	// Half of a container's memory is left for the other process, and for what is not on the heap.
	roomy := min(roomyHeap, pressure.OwnLimits().Memory/2)
	for percent, spent := 0, 0.0; ; {
		runtimemetrics.Read(heap)
		marking := min(uint64((heap[2].Value.Float64()-spent)*scannedPerSecond), mostMarking)
		spent = heap[2].Value.Float64()
		live, slack := heap[0].Value.Uint64(), f.slack(max(heap[1].Value.Uint64(), marking))
		slack = min(slack, max(roomy-min(live, roomy), live/tightParts))
		if wanted := int(max(100*slack/max(live, slack), leastSlackPercent)); wanted != percent {
			percent = wanted
			tuning.Lock()
			debug.SetGCPercent(percent)
			tuning.Unlock()
		}
		select {
		case <-nextCollection():
		case <-ctx.Done():
			return nil
		}
	}
}

func (f *front) tunesCollector() bool { return f.OwnsProcess && os.Getenv("GOGC") == "" }

// whileLoading holds the collector back while a ledger is loaded. That leaves little garbage, and each collection would go through
// all that has been loaded so far.
func (f *front) whileLoading(load func()) {
	if f.tunesCollector() {
		tuning.Lock()
		defer tuning.Unlock()
		defer debug.SetGCPercent(debug.SetGCPercent(-1))
	}
	load()
}

// tuning is held by whoever sets the collector's percentage.
var tuning sync.Mutex

// nextCollection returns a channel that is closed when the next collection has ended.
func nextCollection() <-chan struct{} {
	ended := make(chan struct{})
	runtime.AddCleanup(new(*byte), func(ended chan struct{}) { close(ended) }, ended)
	return ended
}
