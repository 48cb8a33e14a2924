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
)

// tuneGarbageCollection sets how much garbage may pile up, unless the operator has set GOGC. Go allows
// as much again as is live. But most of what is live here is positions, which hold no pointers and
// cost little to collect around. So we allow a fixed amount, plus twice the memory that must be
// scanned. That part grows with a backlog, when there is no time to spare.
func (f *front) tuneGarbageCollection(ctx context.Context) error {
	if !f.OwnsProcess || os.Getenv("GOGC") != "" {
		return nil
	}
	heap := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}}
	for percent, ticks := 0, time.Tick(tuningInterval); ; {
		slack := uint64(leafSlack)
		if f.keepsLedger() {
			slack = relaySlack
		}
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
