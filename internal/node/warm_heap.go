package node

import (
	"context"
	"fmt"
	"os"
	"runtime"
	runtimemetrics "runtime/metrics"
	"strconv"
	"sync/atomic"
	"time"
)

// warmHeapVariable gives the MiB that a ledger node keeps ready for a peak. Where a host hands its virtual machines memory only
// as they touch it, each fresh MiB costs 2 ms, which is a fifth of a ledger node's time in the first half minute of a peak. It is
// off by default, since a quiet node then holds five times the memory, and other machines gain little. Turn it on for such
// machines if peaks exceed 30,000 transfers a second. See journal/head-start.md.
const warmHeapVariable = "TIDEWATER_WARM_HEAP_MIB"

const (
	warmHeapLook = 250 * time.Millisecond
	// A node is busy if it allocates busyAllocation between two looks. After quietLooks without that, it takes warmHeapStep at each.
	busyAllocation, quietLooks, warmHeapStep = 4 << 20, 8, 32 << 20
)

// A warmHeap fills the heap with ballast while the node is quiet, since Go would give free memory back to the system. It drops
// the ballast when the node gets busy.
type warmHeap struct {
	// size is how large a heap it has warmed. Garbage may fill that.
	size    atomic.Uint64
	ballast [][]byte
	// allocated is all that had been allocated by the last look, and quiet counts the looks since the node was busy.
	allocated uint64
	quiet     int
}

func (w *warmHeap) keep(ctx context.Context) error {
	setting := os.Getenv(warmHeapVariable)
	if setting == "" {
		return nil
	}
	mebibytes, err := strconv.ParseUint(setting, 10, 16)
	if err != nil {
		return fmt.Errorf("%s must be a number up to 65535, and is %q", warmHeapVariable, setting)
	}
	heap := []runtimemetrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}}
	for looks := time.Tick(warmHeapLook); ; {
		select {
		case <-looks:
			if runtimemetrics.Read(heap); w.look(heap[0].Value.Uint64(), heap[1].Value.Uint64(), mebibytes<<20) {
				runtime.GC()
			}
		case <-ctx.Done():
			return nil
		}
	}
}

// look reports whether it has dropped its ballast, which a collection must then free.
func (w *warmHeap) look(allocated, used, wanted uint64) (dropped bool) {
	isBusy := allocated > w.allocated+busyAllocation
	switch w.allocated, w.quiet = allocated, w.quiet+1; {
	case isBusy:
		dropped, w.ballast, w.quiet = w.ballast != nil, nil, 0
	case w.quiet > quietLooks && used+warmHeapStep <= wanted:
		more := make([]byte, warmHeapStep)
		for at := 0; at < len(more); at += os.Getpagesize() {
			more[at] = 1
		}
		w.ballast, w.allocated = append(w.ballast, more), allocated+warmHeapStep
		w.size.Store(max(w.size.Load(), used+warmHeapStep))
	}
	return dropped
}
