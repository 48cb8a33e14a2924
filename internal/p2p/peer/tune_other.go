//go:build !linux

package peer

import "net"

// tune does nothing: its socket options are Linux's own. So on other systems a link takes as long as TCP does to
// recover from a partition.
func tune(net.Conn) error { return nil }

func sendOnlyFullPackets(net.Conn, bool) {}

// pathOf knows nothing on other systems than Linux, so there a node never finds itself short of bandwidth.
func pathOf(net.Conn) (found path, known bool) { return found, false }
