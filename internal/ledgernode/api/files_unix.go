//go:build unix

package api

import "syscall"

// ConnectionRoom is how many connections a listener takes. A ledger node stops if it can't open a file, so callers never get
// more than a quarter of those that the system allows it.
func ConnectionRoom() int { return RoomForCalls(1) }

// RoomForCalls is the same for calls that take so many descriptors each.
func RoomForCalls(descriptors int) int {
	var files syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files); err != nil {
		return maxConnections
	}
	return int(min(uint64(files.Cur/4)/uint64(descriptors), maxConnections))
}
