//go:build unix

package api

import "syscall"

// ConnectionRoom is how many connections a listener takes. A ledger node stops if it can't open a file, so callers never get
// more than a quarter of those that the system allows it.
func ConnectionRoom() int {
	var files syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files); err != nil {
		return maxConnections
	}
	return int(min(files.Cur/4, maxConnections))
}
