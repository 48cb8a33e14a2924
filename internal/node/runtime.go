package node

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"sync"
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
	for {
		theCollector.tune(f.slack)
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
		defer theCollector.tune(f.slack)
		defer theCollector.pause()()
	}
	load()
}

// A collector sets the percentage of Go's garbage collector.
type collector struct {
	mutex   sync.Mutex
	percent int
	// loaded is how far the heap grew in the last pause, which followed so many cycles. It counts as live until the next.
	loaded, cycles uint64
}

var theCollector collector

type heapReading struct{ live, scanned, allocated, cycles uint64 }

func readHeap() heapReading {
	heap := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}, {Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/cycles/total:gc-cycles"}}
	runtimemetrics.Read(heap)
	return heapReading{heap[0].Value.Uint64(), heap[1].Value.Uint64(), heap[2].Value.Uint64(), heap[3].Value.Uint64()}
}

func (c *collector) tune(slackFor func(scanned uint64) uint64) {
	const leastHeap = 4 << 20 // Go takes its percentage of no less.
	c.mutex.Lock()
	defer c.mutex.Unlock()
	heap := readHeap()
	if heap.cycles != c.cycles {
		c.loaded = 0
	}
	live := heap.live + c.loaded
	slack := min(slackFor(heap.scanned), max(roomyHeap-min(live, roomyHeap), live/tightParts))
	wanted := max(100*slack/max(live, slack), leastSlackPercent)
	if c.loaded > 0 {
		wanted = max(wanted, (100*c.loaded+wanted*live)/max(heap.live, leastHeap))
	}
	if int(wanted) != c.percent {
		c.percent = int(wanted)
		debug.SetGCPercent(c.percent)
	}
}

// pause stops collections until its result has been called, and then tune.
func (c *collector) pause() (end func()) {
	c.mutex.Lock()
	c.percent = -1
	debug.SetGCPercent(c.percent)
	before := readHeap()
	return func() {
		defer c.mutex.Unlock()
		if before.cycles != c.cycles {
			c.loaded = 0
		}
		c.loaded, c.cycles = c.loaded+readHeap().allocated-before.allocated, before.cycles
	}
}

// nextCollection returns a channel that is closed when the next collection has ended.
func nextCollection() <-chan struct{} {
	ended := make(chan struct{})
	runtime.AddCleanup(new(*byte), func(ended chan struct{}) { close(ended) }, ended)
	return ended
}
