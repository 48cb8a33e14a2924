package bench

import (
	"os"
	"runtime/debug"
)

// SpareMemory has the garbage collector run early, until restore is called. It is for work that holds a whole
// workload or record, and would otherwise take twice their size. No wait is measured during such work.
func SpareMemory() (restore func()) {
	const growthPercent = 30
	usual := debug.SetGCPercent(growthPercent)
	return func() { debug.SetGCPercent(usual) }
}

// spendMemory has the garbage collector run late while the heap is small, since it delays the rows whose waits are
// measured, and early when a backlog would take a desk over 8 GB. GOGC and GOMEMLIMIT overrule it.
func spendMemory() (restore func()) {
	const growthPercent, limit = 200, 6 << 30
	if os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" {
		return func() {}
	}
	usualGrowth, usualLimit := debug.SetGCPercent(growthPercent), debug.SetMemoryLimit(limit)
	return func() {
		debug.SetGCPercent(usualGrowth)
		debug.SetMemoryLimit(usualLimit)
	}
}
