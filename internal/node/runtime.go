package node

import (
	"os"
	"runtime/debug"
)

// tuneRuntime suits the garbage collector to a leaf, unless the operator has.
// Most of its heap is the positions, which hold no pointers: collecting often is
// cheap, and letting the heap double is not. A relay keeps Go's default, since
// checking signatures and serving desks make several times the garbage, and the
// instructions that it tracks are full of pointers.
func (n *node) tuneRuntime() error {
	if n.OwnsProcess && os.Getenv("GOGC") == "" && !n.network.IsRelay(n.self) {
		debug.SetGCPercent(25)
	}
	return nil
}
