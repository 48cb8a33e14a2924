package sim

import (
	"os"
	"runtime/debug"
	"testing"
)

// Nearly all that a run allocates is soon garbage.
func TestMain(m *testing.M) {
	debug.SetGCPercent(200)
	os.Exit(m.Run())
}
