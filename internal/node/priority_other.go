//go:build !linux

package node

// These do nothing on systems other than Linux.

func lowerPriority(int)         {}
func lowerOwnPriority(int) bool { return true }
