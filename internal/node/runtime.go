package node

import (
	"os"
	"runtime/debug"
)

// TuneRuntime suits the garbage collector to a process that is one validator,
// unless the operator has. Most of its heap is the positions, which hold no
// pointers: collecting often is cheap, and letting the heap double is not.
func TuneRuntime() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(25)
	}
}
