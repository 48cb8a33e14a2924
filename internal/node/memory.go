package node

import (
	"log/slog"
	"os"
	"runtime"
	"runtime/debug"
	runtimemetrics "runtime/metrics"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/mempool"
	"github.com/tidewater-clearing/tidewater/internal/node/pressure"
)

const (
	// A ledger node leaves validatorMemory to its validator, and one part in offHeapParts to the kernel and its own code.
	validatorMemory, offHeapParts = 64 << 20, 10
	// marginBlocks is how many full blocks a ledger node may have to hold, whatever it takes from desks itself.
	marginBlocks = 3
)

// A memoryBudget is how many bytes the Go runtime of a ledger node or an observer may take.
type memoryBudget int

// budgetWithin returns the budget under a limit on both of a relay's processes.
func budgetWithin(limit uint64) memoryBudget {
	usable := min(limit, 1<<50)
	usable -= usable / offHeapParts
	return memoryBudget(usable - min(validatorMemory, usable/2))
}

// ownBudget goes by the limit of the container, or else by the machine's memory.
func ownBudget() memoryBudget { return budgetWithin(pressure.OwnMemory()) }

// enforce has the collector run as often as it takes to keep to the budget, unless the operator has set GOMEMLIMIT.
func (b memoryBudget) enforce() {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(int64(b))
	}
}

// spare is what the last collection left of the budget.
func (b memoryBudget) spare() int { return int(b) - heapFigure("/gc/heap/live:bytes") }

// margin is what a ledger node needs beyond its ledger to execute whatever the others may ratify.
func margin(maxBlockBytes int) int { return marginBlocks * mempool.MemoryPerLoad * maxBlockBytes }

// warnIfShort is for when the ledger has just been opened.
func (b memoryBudget) warnIfShort(log *slog.Logger, maxBlockBytes int) {
	lack := func() int { return heapFigure("/memory/classes/heap/objects:bytes") + margin(maxBlockBytes) - int(b) }
	if lack() <= 0 {
		return
	}
	if runtime.GC(); lack() > 0 {
		log.Warn("this node has too little memory for full blocks: it will take less from desks, but may be killed by what larger relays take",
			"add_mb", lack()/(offHeapParts-1)*offHeapParts/1e6+1)
	}
}

func heapFigure(name string) int {
	sample := []runtimemetrics.Sample{{Name: name}}
	runtimemetrics.Read(sample)
	return int(sample[0].Value.Uint64())
}
