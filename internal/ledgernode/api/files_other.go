//go:build !unix

package api

// ConnectionRoom is how many connections a listener takes.
func ConnectionRoom() int { return maxConnections }

// RoomForCalls is the same for calls that take so many descriptors each.
func RoomForCalls(int) int { return maxConnections }
