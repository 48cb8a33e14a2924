//go:build !linux

package hugepages

// BackHeap does nothing here.
func BackHeap() {}
