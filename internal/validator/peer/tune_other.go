//go:build !linux

package peer

import "net"

// tune has no portable equivalent, so elsewhere a link takes as long as TCP
// does to recover from a partition.
func tune(net.Conn) error { return nil }

// pathOf has none either, so elsewhere a node never finds itself short of bandwidth.
func pathOf(net.Conn) (found path, known bool) { return found, false }
