package node

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"time"
)

const (
	// How many bytes of garbage may pile up between collections. A relay gets more than a leaf, since it handles its
	// leaves' votes too. A ledger node gets most: by checking signatures and serving desks, it makes a hundred times a
	// leaf's garbage.
	leafSlack   = 2 << 20
	relaySlack  = 8 << 20
	ledgerSlack = 24 << 20
	// leastSlackPercent is the least garbage that is allowed, as a percentage of the live memory. It keeps collections
	// rare however large the positions grow.
	leastSlackPercent = 10
)

func slackWithLedger(scanned uint64) uint64 { return ledgerSlack + 2*scanned }

// startUp takes the steps that come before a node runs, until one fails.
func startUp(steps ...func() error) error {
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// A niceness says how far a process lowers its priority: while it is returning, and once it is back.
type niceness struct{ returning, back int }

// Where cores are short, the kernel gives each of these four about a third of what it gives the one before:
//
//   - A validator that votes. It needs little time, but in an outage every round waits for it.
//   - A ledger node that has caught up. It has far more work, and a round needs only some of the ledger nodes.
//   - A validator that is returning. Hundreds may start together, and none can vote until the others have made a block.
//   - A ledger node that is catching up, which takes seconds of a core.
var validatorNiceness, ledgerNiceness = niceness{returning: 10}, niceness{returning: 15, back: 5}

// standBackUntil lowers the node's priority. It returns a function, to be run as one of the node's parts, that raises
// the priority once isBack is true, or after longestStandBack.
func (f *front) standBackUntil(levels niceness, isBack func() bool) func(context.Context) error {
	if !f.OwnsProcess {
		return func(context.Context) error { return nil }
	}
	restore, began := standBack(levels), time.Now()
	return func(ctx context.Context) error {
		defer restore()
		for !isBack() && time.Since(began) < longestStandBack && sleep(ctx, standBackPoll) {
		}
		return nil
	}
}

// tuneGarbageCollection sets how much garbage may pile up, unless the operator has set GOGC. By default Go allows as
// much garbage as there is live memory. But most of what is live here is positions, which hold no pointers and cost
// little to collect around. So we allow a fixed amount. A node with a ledger gets twice the memory that must be scanned
// on top of that. Such memory grows with a backlog, so collections stay rare when there is no time to spare.
//
// It measures just after each collection. At any later moment, the runtime counts garbage among what must be scanned,
// and so garbage would raise its own allowance.
func (f *front) tuneGarbageCollection(ctx context.Context) error {
	if !f.OwnsProcess || os.Getenv("GOGC") != "" {
		return nil
	}
	heap := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}}
	for percent := 0; ; {
		runtimemetrics.Read(heap)
		live, slack := heap[0].Value.Uint64(), f.slack(heap[1].Value.Uint64())
		if wanted := int(max(100*slack/max(live, slack), leastSlackPercent)); wanted != percent {
			percent = wanted
			debug.SetGCPercent(percent)
		}
		select {
		case <-nextCollection():
		case <-ctx.Done():
			return nil
		}
	}
}

// nextCollection returns a channel that is closed when the next collection has ended.
func nextCollection() <-chan struct{} {
	ended := make(chan struct{})
	runtime.AddCleanup(new(*byte), func(ended chan struct{}) { close(ended) }, ended)
	return ended
}
