//go:build !unix

package api

// ConnectionRoom is how many connections a listener takes.
func ConnectionRoom() int { return maxConnections }
