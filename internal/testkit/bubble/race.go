//go:build race

package bubble

import "runtime"

// Go 1.26 runs all of a bubble's timers in one context of the race detector, which only one thread may use at a time. But
// a goroutine that receives from an overdue timer runs it on its own thread, and two at once crash the detector
// (go.dev/issue/78156). One thread can't. The detector still finds races, since it goes by what orders two accesses, and
// not by whether they overlap.
func init() { runtime.GOMAXPROCS(1) }
