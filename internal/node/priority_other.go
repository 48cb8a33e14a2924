//go:build !linux

package node

// lowerPriority does nothing on systems other than Linux.
func lowerPriority(int) {}
