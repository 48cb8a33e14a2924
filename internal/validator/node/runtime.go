package node

import (
	"context"
	"os"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"time"
)

const (
	// The garbage that may pile up between collections. A relay makes several
	// times a leaf's, by checking signatures and serving desks.
	leafSlack  = 8 << 20
	relaySlack = 24 << 20
	// leastSlackPercent keeps collections rare however large the positions grow.
	leastSlackPercent = 10
	pacingInterval    = 2 * time.Second
)

// paceCollector sets how much garbage may pile up, unless the operator has. Go
// allows as much again as is live, but most of what is live here is positions,
// which hold no pointers and cost the collector little. So the slack is a fixed
// amount, plus twice what must be scanned: that grows with a backlog, when there
// is no time to spare.
func (f *front) paceCollector(ctx context.Context) error {
	if !f.OwnsProcess || os.Getenv("GOGC") != "" {
		return nil
	}
	slack := uint64(leafSlack)
	if f.keepsLedger {
		slack = relaySlack
	}
	heap := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}}
	for percent, ticks := 0, time.Tick(pacingInterval); ; {
		runtimemetrics.Read(heap)
		live, scanned := max(heap[0].Value.Uint64(), slack), heap[1].Value.Uint64()
		if wanted := int(min(max(100*(slack+2*scanned)/live, leastSlackPercent), 100)); wanted != percent {
			percent = wanted
			debug.SetGCPercent(percent)
		}
		select {
		case <-ticks:
		case <-ctx.Done():
			return nil
		}
	}
}
