// Package invariant asserts what must always hold, in builds with the tag "invariants". `make check` and `make test` set
// that tag, also for the simulator and for the nodes that tests start. A release doesn't, and the compiler then drops the
// checks, so they may be slow:
//
//	if invariant.Enabled {
//		invariant.Check(sum == supply, "the positions add up to %d, and the supply is %d", sum, supply)
//	}
//
// An invariant is about our own state. Input that is wrong gets an error.
package invariant

import "fmt"

// Check panics if an invariant is broken.
func Check(holds bool, format string, args ...any) {
	if Enabled && !holds {
		panic("broken invariant: " + fmt.Sprintf(format, args...))
	}
}
