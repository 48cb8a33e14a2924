package bench

import "runtime/debug"

// SpareMemory has the garbage collector run early, until restore is called. It is for work that holds a whole
// workload or record, and would otherwise take twice their size. No wait is measured during such work.
func SpareMemory() (restore func()) {
	const growthPercent = 30
	usual := debug.SetGCPercent(growthPercent)
	return func() { debug.SetGCPercent(usual) }
}
