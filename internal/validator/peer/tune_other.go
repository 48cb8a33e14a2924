//go:build !linux

package peer

import "net"

// tune has no portable equivalent, so elsewhere a link takes as long as TCP
// does to recover from a partition.
func tune(net.Conn) error { return nil }
