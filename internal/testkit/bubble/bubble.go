// Package bubble runs tests of real servers and clients on an imagined clock, which stands still while any of their
// goroutines can run. So no timeout fires because the machine is busy, and a test that waits a minute takes no time.
//
// A real socket would keep that clock from ever moving, so connections are in memory: see Listen and Dial.
package bubble

import (
	"testing"
	"testing/synctest"
	"time"
)

// start is a minute after the genesis of the tests' chains.
var start = time.UnixMilli(1_800_000_060_000)

// Run runs a test in a bubble of its own, in parallel with others.
func Run(t *testing.T, test func(*testing.T)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(start))
		// The clock stops for good when the test ends, so whatever still sleeps must be let run out first.
		t.Cleanup(func() { time.Sleep(time.Hour) })
		test(t)
	})
}

// Test makes a subtest that calls Run.
func Test(test func(*testing.T)) func(*testing.T) { return func(t *testing.T) { Run(t, test) } }
