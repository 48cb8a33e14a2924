package peer

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// maxUnsent bounds the unsent bytes that the kernel holds for a connection. So a backlog stays in our own queues, where
// votes can overtake it.
const maxUnsent = 128 << 10

// tune has a connection recover quickly from a partition. Since Linux 6.15 the kernel can keep trying every second. It
// then gives up only after about 15 s without a word from the other machine, and never gives up on a peer that is
// merely slow or paused.
func tune(socket net.Conn) error {
	tcp, ok := socket.(*net.TCPConn)
	if !ok {
		return nil
	}
	_ = tcp.SetKeepAlivePeriod(keepAliveGap) // Only the cost of idle links depends on it.
	raw, err := tcp.SyscallConn()
	if err != nil {
		return err
	}
	return raw.Control(func(descriptor uintptr) {
		// Some sandboxes lack these options, and only speed depends on them.
		if unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, int(maxRetransmissionGap.Milliseconds())) != nil {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(stuckTimeout.Milliseconds()))
		}
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsent)
	})
}

// sendOnlyFullPackets sends what it has held back once it is turned off, or after 200 ms.
func sendOnlyFullPackets(socket net.Conn, on bool) {
	tcp, ok := socket.(*net.TCPConn)
	if !ok {
		return
	}
	value := 0
	if on {
		value = 1
	}
	if raw, err := tcp.SyscallConn(); err == nil { // Only speed depends on any of this.
		_ = raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CORK, value)
		})
	}
}

func pathOf(socket net.Conn) (found path, known bool) {
	// recovering is the kernel's TCP_CA_Recovery, the first of the two states in which it sends lost packets again.
	const recovering = 3
	tcp, ok := socket.(*net.TCPConn)
	if !ok {
		return found, false
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return found, false
	}
	_ = raw.Control(func(descriptor uintptr) { // It fails only if the socket has just been closed.
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			found, known = path{
				queueing:  (time.Duration(info.Rtt) - time.Duration(info.Min_rtt)) * time.Microsecond,
				isSending: info.Unacked > 0 || info.Probes > 0,
				losing:    info.Ca_state >= recovering,
				probing:   info.Probes > 1,
				quietFor:  time.Duration(info.Last_ack_recv) * time.Millisecond,
			}, true
		}
	})
	return found, known
}
