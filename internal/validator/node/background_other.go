//go:build !linux

package node

// inBackground has no thread priorities to use here.
func inBackground(work func()) { work() }
